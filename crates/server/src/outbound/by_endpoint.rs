//! Settings that an operator gives for each of some endpoints.

use std::collections::BTreeMap;

use super::Places;

#[derive(Debug, Clone, PartialEq)]
pub(super) struct ByEndpoint<T>(Vec<(Places, T)>);

impl<T> Default for ByEndpoint<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> ByEndpoint<T> {
    /// `convert` is given each URL with what is `written` for it.
    pub fn new<W>(
        written: BTreeMap<String, W>,
        convert: impl Fn(&str, W) -> Result<T, String>,
    ) -> Result<Self, String> {
        let mut entries = Vec::<(Places, T)>::new();
        for (endpoint, value) in written {
            let (value, place) = (convert(&endpoint, value)?, Places::try_from(vec![endpoint.clone()])?);
            let is_same = |other: &Places| {
                other.admit_endpoint(&endpoint).is_some()
                    && place.admit_endpoint(other.0[0].as_str()).is_some()
            };
            if entries.iter().any(|(other, _)| is_same(other)) {
                return Err(format!("the endpoint {endpoint} is listed twice, in two spellings"));
            }
            entries.push((place, value));
        }
        // A URL without a dataset also admits those that add one, so it must come after them.
        entries.sort_by_key(|(place, _)| std::cmp::Reverse(place.0[0].query_pairs().count()));
        Ok(Self(entries))
    }

    /// That of the most exact entry which admits the `endpoint`.
    pub fn of(&self, endpoint: &str) -> Option<&T> {
        self.0.iter().find_map(|(place, value)| place.admit_endpoint(endpoint).map(|_| value))
    }
}
