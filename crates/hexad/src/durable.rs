//! Changing the files of commands, outside any node's folder, so that no power cut takes the change back.

use std::io::Write;
use std::path::Path;

use anyhow::Result;
use hexad_runtime::sync_ancestors;
use tempfile::NamedTempFile;

/// A file in `folder` whose contents are synced, and which is yet to be given its name. Only its owner can read it.
pub fn draft(folder: &Path, text: &str) -> Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(folder)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// Gives a draft its name, in place of any file that has it.
pub fn persist(draft: NamedTempFile, path: &Path) -> Result<()> {
    draft.persist(path)?;
    Ok(sync_ancestors(path)?)
}

/// Renames within one folder.
pub fn rename(from: &Path, to: &Path) -> Result<()> {
    std::fs::rename(from, to)?;
    // Not by way of `to`, which may be a link to another disk.
    Ok(std::fs::File::open(to.with_file_name("."))?.sync_all()?)
}
