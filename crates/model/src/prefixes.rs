//! The prefixes that requests need not declare.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Every node holds them all, and is sent them all when one changes.
pub const PREFIXES_BYTES_MAX: usize = 64 << 10;
/// Of one name and its IRI.
pub const PREFIX_BYTES_MAX: usize = 2 << 10;

const INITIAL: [(&str, &str); 7] = [
    ("dcterms", "http://purl.org/dc/terms/"),
    ("foaf", "http://xmlns.com/foaf/0.1/"),
    ("owl", "http://www.w3.org/2002/07/owl#"),
    ("rdf", crate::RDF_NAMESPACE),
    ("rdfs", "http://www.w3.org/2000/01/rdf-schema#"),
    ("skos", "http://www.w3.org/2004/02/skos/core#"),
    ("xsd", "http://www.w3.org/2001/XMLSchema#"),
];

/// From names, without their colon, to IRIs. The default is left out of stored layouts, so it can never change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefixes(pub BTreeMap<String, String>);

impl Default for Prefixes {
    fn default() -> Self {
        Self(INITIAL.iter().map(|&(name, iri)| (name.into(), iri.into())).collect())
    }
}

impl Prefixes {
    pub fn are_initial(&self) -> bool {
        self.0.iter().map(|(name, iri)| (name.as_str(), iri.as_str())).eq(INITIAL)
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(|(name, iri)| name.len() + iri.len()).sum()
    }
}
