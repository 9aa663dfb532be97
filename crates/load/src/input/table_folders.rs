//! Folders of tables that other programs manage.
//!
//! Delta Lake and its like keep replaced and deleted rows in their files, and only their logs say which files count. A job
//! that has failed leaves parts behind. By Hadoop's convention, all that is no plain part has a name that begins with `_`.

use std::io;
use std::path::Path;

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

/// Whether `folder` is the top of such a table.
fn has_log(folder: &Path) -> io::Result<bool> {
    let iceberg = folder.join("metadata");
    if iceberg.is_dir() {
        for entry in iceberg.read_dir()? {
            if entry?.file_name().as_encoded_bytes().ends_with(b".metadata.json") {
                return Ok(true);
            }
        }
    }
    Ok(folder.join("_delta_log").try_exists()? || folder.join(".hoodie").try_exists()?)
}

/// Fails if the entry shows that its folder's files are not simply the rows of the table.
pub(super) fn refuse_managed(entry: &DirEntry) -> Result<()> {
    let name = entry.file_name().to_string_lossy();
    let is_sign = if entry.depth() == 0 {
        // It may be one partition of a table.
        let path = entry.path().canonicalize()?;
        path.ancestors().try_fold(false, |found, folder| io::Result::Ok(found || has_log(folder)?))?
    } else if entry.file_type().is_dir() {
        // A partition such as `_year=2020` is data.
        name.starts_with('_') && !name.contains('=') || has_log(entry.path())?
    } else {
        COMMIT_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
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
