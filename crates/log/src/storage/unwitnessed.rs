//! The mark of the last entry that a start has found [unwitnessed](super::Scan::unwitnessed). It means nothing once that entry is
//! committed or overruled.
//!
//! It is a second name of the [note's copy](super::note_copy), and says all in that name. So a full disk can take it.

use hexad_model::Result;
use hexad_runtime::Disk;

use super::{FOLDER, Position, note_copy};

const PREFIX: &str = "unwitnessed-";

fn path(Position { term, index }: Position) -> String {
    format!("{FOLDER}/{PREFIX}{term}-{index}")
}

/// There is at most one, unless a start was cut short. This blocks.
pub(crate) fn list(disk: &Disk) -> Result<Vec<Position>> {
    let parse = |name: &String| {
        let (term, index) = name.strip_prefix(PREFIX)?.split_once('-')?;
        Some(Position { term: term.parse().ok()?, index: index.parse().ok()? })
    };
    Ok(disk.list(FOLDER)?.iter().filter_map(parse).collect())
}

/// It takes the place of earlier marks. This blocks.
pub(super) fn write(disk: &Disk, last: Position) -> Result<()> {
    let marks = list(disk)?;
    if !marks.contains(&last) {
        disk.hard_link(note_copy::FILE, path(last))?;
    }
    disk.sync_dir(FOLDER)?;
    marks.into_iter().filter(|&mark| mark != last).try_for_each(|mark| disk.remove(path(mark)))
}

/// This blocks.
pub(super) fn remove(disk: &Disk) -> Result<()> {
    list(disk)?.into_iter().try_for_each(|mark| disk.remove(path(mark)))
}
