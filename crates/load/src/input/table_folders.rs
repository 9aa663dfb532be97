//! Folders of tables that other programs manage.
//!
//! Delta Lake and its like keep replaced and deleted rows in their files, and only their logs say which files count. A job
//! that has failed leaves parts behind. By Hadoop's convention, all that is no plain part has a name that begins with `_`.

use hexad_model::{Error, Result};
use walkdir::DirEntry;

/// These say nothing about which rows count.
const HARMLESS_FILES: [&str; 3] = ["_SUCCESS", "_metadata", "_common_metadata"];
/// Databricks' records of which parts a job has committed.
const COMMIT_PREFIXES: [&str; 2] = ["_committed_", "_started_"];

/// Whether it only describes the parts beside it.
pub(super) fn is_harmless(entry: &DirEntry) -> bool {
    entry.file_type().is_file() && HARMLESS_FILES.iter().any(|name| entry.file_name() == *name)
}

/// Fails if the entry shows that its folder's files are not simply the rows of the table.
pub(super) fn refuse_managed(entry: &DirEntry) -> Result<()> {
    let name = entry.file_name().to_string_lossy();
    let is_sign = if entry.file_type().is_dir() {
        // A partition such as `_year=2020` is data, and so is a folder that the user has named.
        name == "_delta_log"
            || entry.depth() > 0 && name.starts_with('_') && !name.contains('=')
            || entry.path().join(".hoodie").try_exists()?
    } else {
        name.ends_with(".metadata.json") || COMMIT_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
    };
    if !is_sign {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{} belongs to a table of Delta Lake, Iceberg or Hudi, or to a job of Spark's, whose files may hold rows that \
         are deleted or unfinished. Export the table as plain Parquet, or name the files to load",
        entry.path().display()
    )))
}
