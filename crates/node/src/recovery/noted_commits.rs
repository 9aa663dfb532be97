//! What a node has noted of commits that it need not hold.

use hexad_model::{Epoch, Error, History, Result};
use hexad_runtime::Disk;
use serde::{Deserialize, Serialize};

use crate::membership::last_commit;
use crate::membership::shown_commit::{self, Shown};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct NotedCommits {
    /// The latest commits that the node has seen.
    pub seen: History,
    pub shown: Shown,
    /// One line for each file that cannot be read. It holds no data, but may have named a later commit.
    pub unreadable: Vec<String>,
}

impl NotedCommits {
    /// This blocks.
    pub fn read(disk: &Disk, epoch: Epoch) -> Result<Self> {
        let mut unreadable = Vec::new();
        let seen = unless_unreadable(last_commit::FILE, || last_commit::read(disk, epoch), &mut unreadable)?;
        let shown =
            unless_unreadable(shown_commit::FILE, || shown_commit::read(disk, epoch), &mut unreadable)?;
        Ok(Self { seen, shown, unreadable })
    }
}

/// It tries twice, so that a passing error costs no evidence.
fn unless_unreadable<T: Default>(
    file: &str,
    read: impl Fn() -> Result<T>,
    unreadable: &mut Vec<String>,
) -> Result<T> {
    match read().or_else(|_| read()) {
        Err(Error::Disk(_)) => {
            unreadable.push(format!("{file} cannot be read, and may name later commits"));
            Ok(T::default())
        }
        outcome => outcome,
    }
}
