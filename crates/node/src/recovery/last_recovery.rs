//! A note in the cluster's folder of where the last recovery's numbers began.
//!
//! The nodes' folders forget a recovery if old copies take their places. Its leaders have drawn numbers ahead of the clock, so
//! the next one might count lower. Without the note, their numbers still differ, by chance.

use hexad_model::{CommitNumber, Result, Timeline};
use hexad_runtime::Disk;
use hexad_stored::{Stored, Syntax};
use serde::{Deserialize, Serialize};

use super::{Plan, Report};

const FILE: &str = "last-recovery.json";

#[derive(Serialize, Deserialize)]
struct LastRecovery {
    first_number: CommitNumber,
}

impl Stored for LastRecovery {
    const KIND: &'static str = "last-recovery";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
    const SYNTAX: Syntax = Syntax::Text;
}

impl Report {
    /// Has the new commits' numbers pass those of the last recovery, if there is a note of it. This blocks.
    pub fn count_beyond_last_recovery(&mut self, cluster: &Disk) -> Result<()> {
        if let Some(LastRecovery { first_number }) = cluster.read_record(FILE)? {
            self.unix_us = Timeline::pass_number(first_number, self.unix_us).0;
        }
        Ok(())
    }
}

impl Plan {
    /// Leaves the note for the next recovery. This blocks.
    pub fn note_numbers_in(&self, cluster: &Disk) -> Result<()> {
        if self.format() < Timeline::LEADERS_DRAW_SINCE {
            return Ok(());
        }
        let first_number = self.restart.layout.timeline.number_of(self.commit + 1);
        cluster.write_record(FILE, &LastRecovery { first_number })
    }
}
