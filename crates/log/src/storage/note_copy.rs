//! A copy of the last record of the [note](super::synced), in a file that never grows.
//!
//! A note that ends early may have been torn by a crash, or have lost any number of records. Nothing in a file that is appended
//! to tells those apart. The copy does: it is overwritten once the note is synced, and before anybody is told, so a crash tears
//! only one of the two. And no cut turns it into an earlier copy.

use hexad_model::{Format, Result};
use hexad_runtime::Disk;

pub(super) const FILE: &str = "log/voter/last-synced";
const SINCE: Format = Format::V16;

/// Empty if there is none. This blocks.
pub(super) fn read(disk: &Disk) -> Result<Vec<u8>> {
    disk.read(FILE).map(Option::unwrap_or_default)
}

/// Leaves a copy that says `record`, or none, since the log can do without. This blocks.
pub(super) fn write(disk: &Disk, record: &[u8], has_room: impl Fn() -> bool) -> Result<()> {
    let create = || disk.format().get() >= SINCE && has_room() && disk.write_atomically(FILE, record).is_ok();
    if disk.overwrite(FILE, record).is_ok() || create() { Ok(()) } else { remove(disk) }
}

/// Any other name that the file has keeps its contents. This blocks.
pub(super) fn remove(disk: &Disk) -> Result<()> {
    if disk.exists(FILE)? {
        disk.remove(FILE)?;
        disk.sync_dir(super::FOLDER)?;
    }
    Ok(())
}
