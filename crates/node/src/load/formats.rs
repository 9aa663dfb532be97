//! Keeping out a loader that does not know the cluster's [`Format`]. Its records and runs might mean something else.

use hexad_model::{Error, Format, Formats, Result};

/// The header in which a client names the formats that it knows.
pub const FORMATS_HEADER: &str = "hexad-formats";

/// This build's value of [`FORMATS_HEADER`].
pub fn known_formats() -> String {
    format!("{}-{}", Formats::KNOWN.oldest, Formats::KNOWN.newest)
}

/// Fails unless a cluster in the format `active` takes a call that has this value of [`FORMATS_HEADER`].
///
/// A proxy may have dropped the header. That is safe, since a client cannot decode a layout with fields that it lacks.
pub fn check_formats(active: Format, header: Option<&str>) -> Result<()> {
    let parse = |header: &str| {
        let (oldest, newest) = header.split_once('-')?;
        Some(Formats { oldest: Format(oldest.parse().ok()?), newest: Format(newest.parse().ok()?) })
    };
    if header.is_none_or(|header| parse(header).is_some_and(|known| known.contains(active))) {
        return Ok(());
    }
    Err(wrong_version(active))
}

/// What a client is told that does not know the format `active`.
pub fn wrong_version(active: Format) -> Error {
    Error::Invalid(format!(
        "the cluster is in format {active}, which this client does not know. Use the version of hexad that the nodes run"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loader_must_know_the_clusters_format() {
        let is_taken = |header| check_formats(Format(14), Some(header)).is_ok();
        assert!(["13-14", "14-14", "13-15"].into_iter().all(is_taken));
        assert!(!["13-13", "15-16", "14", ""].into_iter().any(is_taken));
        assert_eq!(check_formats(Format::NEWEST, Some(&known_formats())), Ok(()));
    }
}
