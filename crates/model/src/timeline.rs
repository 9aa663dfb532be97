//! Which past snapshots the cluster keeps, and what clients call them.
//!
//! All from the *floor* on are kept, and so is each that has a tag. A store forgets only what a committed layout lets it,
//! and the log tags only what its newest layout keeps. So no tag is ever put on a snapshot that some store has lost.
//!
//! A position in the log is used again after a recovery, or by a cluster that starts from old disks or copies, and cannot
//! know it. A client must never see that, so it is given a [`CommitNumber`]. Histories part only where a leader takes
//! office, so each leader counts from a number that it draws at random (`journal/commit-numbers.md`).
//! A restore carries on from another cluster, whose clients know numbers too, so it gives all commits new ones.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Commit, CommitNumber, Error, Format, RandomId, Result};

pub const TAGS_MAX: usize = 1000;
const TAG_BYTES_MAX: usize = 64;
/// The floor moves in steps of this part of the time for which snapshots are kept.
pub const FLOOR_STEPS: u32 = 16;
/// Only nodes that disagree on that time can make more milestones than twice the steps.
const MILESTONES_MAX: usize = 4 * FLOOR_STEPS as usize;
/// A recovery skips at least this many numbers, in case the clocks are wrong.
const SKIPPED_NUMBERS_MIN: u64 = 1_000_000;
/// Where a cluster's own numbers may begin. A spreadsheet keeps 15 digits, and the time in microseconds has 16.
const FIRST_NUMBERS: Range<u64> = 100_000_000_000_000..900_000_000_000_000;
const CLOCK_NUMBERS_START: u64 = 1_000_000_000_000_000;
/// A double holds every number below this.
const EXACT_NUMBERS_END: u64 = 1 << 53;
/// A leader skips up to this part of those that are left, so that they last for a million elections.
const SKIPPED_PART: u64 = 1 << 16;
/// A recovery or a restore goes past the numbers of at least this many leaders that it does not know of.
const UNKNOWN_LEADERS: u64 = 16;
/// Numbers that must be ahead of the clock are so by whole steps of this many microseconds, which are 13 days.
const CLOCK_LEAD_STEP: u64 = 1 << 40;

fn skipped_numbers_max(number: u64) -> u64 {
    (EXACT_NUMBERS_END.saturating_sub(number) / SKIPPED_PART).max(SKIPPED_NUMBERS_MIN)
}

fn draw_after(CommitNumber(number): CommitNumber, RandomId(bits): RandomId) -> CommitNumber {
    CommitNumber(number + 1 + (bits % u128::from(skipped_numbers_max(number))) as u64)
}

/// A number that a history which is known up to this one has hardly reached.
fn far_beyond(CommitNumber(number): CommitNumber) -> CommitNumber {
    let by_leaders =
        if number < FIRST_NUMBERS.start { 0 } else { UNKNOWN_LEADERS * skipped_numbers_max(number) };
    CommitNumber(number + SKIPPED_NUMBERS_MIN + by_leaders)
}

/// A past snapshot, as a client asks for it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SnapshotName {
    Number(CommitNumber),
    Tag(String),
}

impl FromStr for SnapshotName {
    type Err = Error;

    /// A tag stands for itself in a URL's path.
    fn from_str(text: &str) -> Result<Self> {
        let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
        if text.bytes().all(|byte| byte.is_ascii_digit()) {
            text.parse().map(Self::Number).ok()
        } else {
            let begins_well = text.starts_with(|first: char| first.is_ascii_alphanumeric());
            (is_plain && begins_well && text.len() <= TAG_BYTES_MAX).then(|| Self::Tag(text.into()))
        }
        .ok_or_else(|| {
            Error::Invalid(format!(
                "a snapshot is named by a commit's number, or by a tag: a letter or digit, and up to {} more of those and -_.",
                TAG_BYTES_MAX - 1
            ))
        })
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(number) => number.fmt(f),
            Self::Tag(name) => name.fmt(f),
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    floor: Commit,
    tags: BTreeMap<String, Commit>,
    /// The latest that were deleted, or lost in a recovery, so that a client can be told so.
    former_tags: VecDeque<String>,
    /// Where the floor will go, oldest first.
    milestones: VecDeque<Milestone>,
    /// Oldest first.
    jumps: Vec<Jump>,
    /// The commit of the last restore, with which the list of commits begins.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    restored_at: Option<Commit>,
}

/// The last write as of a moment in the log's time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Milestone {
    time_ms: u64,
    commit: Commit,
}

/// A commit whose number does not follow from the one before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Jump {
    commit: Commit,
    number: CommitNumber,
    /// False for a recovery or a restore. If the first is drawn, those that it skips were never given out here.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_drawn: bool,
}

impl Timeline {
    /// With only what gives commits their numbers.
    #[must_use]
    pub fn numbering(&self) -> Self {
        Self { jumps: self.jumps.clone(), ..Self::default() }
    }

    /// The first format that keeps past snapshots.
    pub const SINCE: Format = Format::V14;

    /// The first format in which each cluster has numbers of its own.
    pub const OWN_NUMBERS_SINCE: Format = Format::V15;

    /// The first format in which each leader has numbers of its own, and a restore's commit brings the new ones.
    pub const LEADERS_DRAW_SINCE: Format = Format::V16;

    /// That of a new cluster. Every node works it out for itself, so this is part of the format.
    pub fn founding(format: Format, cluster_id: RandomId) -> Self {
        let mut timeline = Self::default();
        if format >= Self::OWN_NUMBERS_SINCE {
            timeline.draw_numbers_from(1, cluster_id);
        }
        timeline
    }

    /// Gives the commits from this one on numbers of their own, unless they have left their positions already.
    pub fn draw_numbers_from(&mut self, commit: Commit, RandomId(bits): RandomId) {
        if self.jumps.is_empty() {
            let offset = bits % u128::from(FIRST_NUMBERS.end - FIRST_NUMBERS.start);
            self.jumps.push(Jump {
                commit,
                number: CommitNumber(FIRST_NUMBERS.start + offset as u64),
                is_drawn: true,
            });
        }
    }

    /// A number for the first commit of a new leader.
    pub fn draw_number(&self, commit: Commit, now_unix_us: u64, random: RandomId) -> CommitNumber {
        let (next, now) = (self.number_of(commit), CommitNumber(now_unix_us));
        // The clock passes the numbers of much earlier recoveries that this one knows nothing of. It may not tell apart recent ones.
        let follows_recovery = self.jumps.last().is_some_and(|jump| !jump.is_drawn && jump.commit > 1);
        draw_after(if follows_recovery { next.max(now) } else { next }, random)
    }

    /// Has the commits from this one on count from a [drawn](Self::draw_number) number.
    pub fn count_from(&mut self, commit: Commit, number: CommitNumber) {
        self.jumps.push(Jump { commit, number, is_drawn: true });
    }

    /// That of a cluster whose stores may have forgotten anything before `floor`.
    pub fn starting_at(floor: Commit) -> Self {
        Self { floor, ..Self::default() }
    }

    pub fn is_blank(&self) -> bool {
        *self == Self::default()
    }

    pub fn floor(&self) -> Commit {
        self.floor
    }

    pub fn tags(&self) -> &BTreeMap<String, Commit> {
        &self.tags
    }

    pub fn keeps(&self, commit: Commit) -> bool {
        commit >= self.floor || self.tags.values().any(|&tagged| tagged == commit)
    }

    pub fn number_of(&self, commit: Commit) -> CommitNumber {
        let jump = self.jumps.iter().rfind(|jump| jump.commit <= commit);
        CommitNumber(jump.map_or(commit, |jump| jump.number.0 + (commit - jump.commit)))
    }

    /// The number of the first commit after the last recovery or restore before this one. Either may give out an erased id
    /// again, so the two together name one term for good.
    pub fn epoch_of(&self, commit: Commit) -> CommitNumber {
        let start = self.jumps.iter().rfind(|jump| jump.commit <= commit && !jump.is_drawn);
        self.number_of(start.map_or(1, |jump| jump.commit))
    }

    /// A number that this history has hardly reached, if it is known up to `commit`. It is no less than the time, and moves with
    /// that even while it is ahead, since nothing else tells apart two recoveries of the same folders.
    pub fn number_far_beyond(&self, commit: Commit, now_unix_us: u64) -> CommitNumber {
        Self::pass_number(self.number_of(commit), now_unix_us)
    }

    /// As [`Self::number_far_beyond`], for a history of which only this number is known.
    pub fn pass_number(number: CommitNumber, now_unix_us: u64) -> CommitNumber {
        let lead = far_beyond(number).0.saturating_sub(now_unix_us);
        CommitNumber(now_unix_us + lead.next_multiple_of(CLOCK_LEAD_STEP))
    }

    /// Whether the number lies before the cluster's own, and so can only be of an unrelated one.
    fn has_skipped(&self, number: CommitNumber) -> bool {
        self.jumps
            .first()
            .is_some_and(|jump| jump.is_drawn && (jump.commit..jump.number.0).contains(&number.0))
    }

    /// The commit that has this name, whether or not its snapshot is kept. None after `latest` has been made.
    pub fn commit_of(&self, name: &SnapshotName, latest: Commit) -> Result<Commit> {
        let number = match name {
            SnapshotName::Number(number) => *number,
            SnapshotName::Tag(tag) if self.former_tags.contains(tag) => {
                return Err(Error::Gone(format!(
                    "the tag {tag} has been deleted, or was lost in a recovery"
                )));
            }
            SnapshotName::Tag(tag) => {
                let commit = self.tags.get(tag).copied().filter(|&commit| commit <= latest);
                return commit.ok_or_else(|| Error::Invalid(format!("there is no tag called {tag}")));
            }
        };
        let latest = self.number_of(latest);
        // An earlier restore or recovery may have drawn higher numbers than the last.
        let may_be_earlier = latest.0 >= CLOCK_NUMBERS_START
            && (latest.0 + SKIPPED_NUMBERS_MIN + 1..far_beyond(latest).0).contains(&number.0);
        if number.0 == 0 || (number > latest && !may_be_earlier) || self.has_skipped(number) {
            return Err(Error::Invalid(format!(
                "there is no commit {number} in this cluster; the latest is {latest}"
            )));
        }
        let jump = self.jumps.iter().rfind(|jump| jump.number <= number);
        let commit = jump.map_or(number.0, |jump| jump.commit + (number.0 - jump.number.0));
        // Nobody knows how far the machines that a recovery went without had come.
        if may_be_earlier || self.number_of(commit) != number {
            return Err(Error::Gone(format!(
                "if there was a commit {number}, a restore or a recovery has dropped it, or a start from older disks"
            )));
        }
        Ok(commit)
    }

    /// Whether the history that leads up to the commit `last` has one with this number.
    pub fn leads_through(&self, number: CommitNumber, last: CommitNumber) -> bool {
        number <= last && self.commit_of(&SnapshotName::Number(number), Commit::MAX / 2).is_ok()
    }

    /// The end of the commits whose numbers are lower. It may be one that has yet to be made, or one more than a commit's.
    pub fn end_before(&self, number: CommitNumber) -> Result<Commit> {
        const FAR: Commit = Commit::MAX / 2;
        if number.0 == 0 || self.has_skipped(number) {
            return Err(Error::Invalid(format!("there is no commit {number} in this cluster")));
        }
        let find = |number: u64| self.commit_of(&SnapshotName::Number(CommitNumber(number.min(FAR))), FAR);
        find(number.0).or_else(|error| find(number.0 - 1).map(|last| last + 1).map_err(|_| error))
    }

    /// As [`Self::commit_of`], but its snapshot must be kept.
    pub fn snapshot_of(&self, name: &SnapshotName, latest: Commit) -> Result<Commit> {
        let commit = self.commit_of(name, latest)?;
        self.require(commit).map(|()| commit)
    }

    /// Fails unless the snapshot is kept.
    pub fn require(&self, commit: Commit) -> Result<()> {
        if self.keeps(commit) {
            return Ok(());
        }
        let [number, floor] = [commit, self.floor].map(|commit| self.number_of(commit));
        Err(Error::Gone(format!(
            "the snapshot of commit {number} is no longer kept; those from {floor} on are, and those with a tag"
        )))
    }

    /// To give a tag the commit that it has already changes nothing.
    pub fn add_tag(&mut self, name: &str, commit: Commit) -> Result<()> {
        self.require(commit)?;
        match self.tags.get(name) {
            Some(&tagged) if tagged != commit => {
                let number = self.number_of(tagged);
                return Err(Error::Conflict(format!("{name} is the tag of commit {number} already")));
            }
            None if self.tags.len() >= TAGS_MAX => {
                return Err(Error::Conflict(format!("there are {TAGS_MAX} tags; delete some")));
            }
            _ => {}
        }
        self.former_tags.retain(|former| former != name);
        self.tags.insert(name.into(), commit);
        Ok(())
    }

    /// False if there is none of that name.
    pub fn delete_tag(&mut self, name: &str) -> bool {
        let Some((name, _)) = self.tags.remove_entry(name) else { return false };
        self.former_tags.push_back(name);
        self.former_tags.drain(..self.former_tags.len().saturating_sub(TAGS_MAX));
        true
    }

    /// Gives up the snapshots that a write replaced at least `kept_ms` before `now_ms`.
    pub fn age(&mut self, last_write: Commit, now_ms: u64, kept_ms: u64) {
        let step_ms = kept_ms / u64::from(2 * FLOOR_STEPS);
        let is_due = |last: &Milestone| last_write > last.commit && now_ms >= last.time_ms + step_ms;
        if self.milestones.back().map_or(last_write > self.floor, is_due) {
            self.milestones.truncate(MILESTONES_MAX - 1);
            self.milestones.push_back(Milestone { time_ms: now_ms, commit: last_write });
        }
        while let Some(due) = self.milestones.pop_front_if(|it| it.time_ms.saturating_add(kept_ms) <= now_ms)
        {
            self.floor = self.floor.max(due.commit);
        }
    }

    /// Gives up the snapshots before `commit` at once, except those with a tag.
    pub fn raise_floor(&mut self, commit: Commit) {
        self.floor = self.floor.max(commit);
    }

    /// Goes on from `last_kept`, with stores that hold all snapshots from `oldest` on, and those that they `hold`.
    /// Returns the tags that are lost.
    ///
    /// The commits that are dropped may be unknown, and so may other recoveries. So the numbers go on from the time in
    /// microseconds, which no earlier history can have reached. `newest_seen` is the last commit that is known of.
    pub fn recover(
        &mut self,
        last_kept: Commit,
        newest_seen: Commit,
        now_unix_us: u64,
        oldest: Commit,
        hold: impl Fn(Commit) -> bool,
    ) -> Vec<String> {
        self.renumber_after(last_kept, newest_seen, now_unix_us);
        self.floor = self.floor.min(last_kept).max(oldest);
        self.restored_at.take_if(|commit| *commit > last_kept);
        // The log's time may begin again.
        self.milestones.clear();
        let lost = self.tags.iter().filter(|&(_, &commit)| commit > last_kept || !hold(commit));
        let lost = Vec::from_iter(lost.map(|(name, _)| name.clone()));
        lost.iter().for_each(|name| _ = self.delete_tag(name));
        lost
    }

    /// Gives the commits after `last_kept` numbers that no history has used. Their earlier ones are gone.
    pub fn renumber_after(&mut self, last_kept: Commit, newest_seen: Commit, now_unix_us: u64) {
        let newest_seen = self.jumps.last().map_or(newest_seen, |jump| jump.commit.max(newest_seen));
        let number = self.number_far_beyond(newest_seen, now_unix_us);
        self.jumps.retain(|jump| jump.commit <= last_kept);
        self.jumps.push(Jump { commit: last_kept + 1, number, is_drawn: false });
    }

    /// Gives every commit a new number, beyond those of the cluster whose `backup` is restored by `commit`.
    pub fn restore(&mut self, commit: Commit, backup: CommitNumber, now_unix_us: u64, random: RandomId) {
        // Both are a client's word.
        let [backup, now] = [backup.0, now_unix_us].map(|it| CommitNumber(it.min(EXACT_NUMBERS_END)));
        let number = draw_after(far_beyond(backup.max(self.number_of(commit))).max(now), random);
        self.jumps = vec![Jump { commit: 1, number, is_drawn: false }];
        self.restored_at = Some(commit);
    }

    /// Where the list of commits begins.
    pub fn first_listed(&self) -> Commit {
        self.restored_at.unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(timeline: &Timeline, name: impl ToString, latest: Commit) -> Result<Commit, u16> {
        let found = name.to_string().parse().and_then(|name| timeline.snapshot_of(&name, latest));
        found.map_err(|error| if matches!(error, Error::Gone(_)) { 410 } else { 400 })
    }

    #[test]
    fn a_snapshot_is_kept_until_it_has_been_replaced_for_long_enough_or_has_no_tag() {
        let mut timeline = Timeline::default();
        timeline.age(5, 0, 1000);
        timeline.age(9, 500, 1000);
        timeline.add_tag("v1", 3).unwrap();
        timeline.age(9, 999, 1000);
        assert_eq!(find(&timeline, 2, 12), Ok(2));
        timeline.age(9, 1000, 1000);
        assert_eq!([2, 3, 4, 5].map(|it| find(&timeline, it, 12)), [Err(410), Ok(3), Err(410), Ok(5)]);
        assert!(matches!(timeline.add_tag("late", 4), Err(Error::Gone(_))));
        timeline.age(9, 1_000_000, 1000);
        assert_eq!([8, 9, 13, 0].map(|it| find(&timeline, it, 12)), [Err(410), Ok(9), Err(400), Err(400)]);
        assert!(timeline.delete_tag("v1"));
        assert_eq!(
            ["v1", "3", "v2", "", "-1"].map(|it| find(&timeline, it, 12).unwrap_err()),
            [410, 410, 400, 400, 400]
        );
    }

    #[test]
    fn a_new_cluster_has_numbers_that_follow_from_its_id_and_an_upgraded_one_keeps_its_earlier_ones() {
        let mut new = Timeline::founding(Format::V15, RandomId(800_000_000_000_007));
        assert_eq!([0, 1, 2].map(|it| new.number_of(it).0), [0, 100_000_000_000_007, 100_000_000_000_008]);
        new.recover(10, 12, 1 << 51, 0, |_| true);
        let numbers = [2, 100_000_000_000_006_u64, 100_000_000_000_008, 100_000_000_000_017];
        assert_eq!(numbers.map(|it| find(&new, it, 20)), [Err(400), Err(400), Ok(2), Err(410)]);

        let mut old = Timeline::founding(Format::V14, RandomId(7));
        old.draw_numbers_from(5, RandomId(0));
        assert_eq!([4, 5, FIRST_NUMBERS.start].map(|it| find(&old, it, 20)), [Ok(4), Err(400), Ok(5)]);
    }

    #[test]
    fn numbers_rise_and_stay_exact_in_a_double_through_a_million_elections() {
        let mut timeline = Timeline::founding(Format::V16, RandomId(799_999_999_999_999));
        for commit in 2..1_000_000 {
            let random = RandomId(u128::from(commit) * 0x9e37_79b9_7f4a_7c15);
            timeline.count_from(commit, timeline.draw_number(commit, 0, random));
            assert!(timeline.number_of(commit) > timeline.number_of(commit - 1));
        }
        assert!(timeline.number_of(1_000_000).0 < EXACT_NUMBERS_END);
        let CommitNumber(seventh) = timeline.number_of(7);
        assert_eq!([seventh, seventh + 1].map(|it| find(&timeline, it, 20)), [Ok(7), Err(410)]);
        assert_eq!(timeline.end_before(CommitNumber(seventh + 1)).unwrap(), 8);
    }

    #[test]
    fn a_restore_that_is_rolled_back_hides_no_commit_from_the_list() {
        for (last_kept, first_listed) in [(9, 9), (8, 0)] {
            let mut timeline = Timeline::default();
            timeline.restore(9, CommitNumber(5), 0, RandomId(0));
            timeline.recover(last_kept, 12, 0, 0, |_| true);
            assert_eq!(timeline.first_listed(), first_listed);
        }
    }

    #[test]
    fn the_clock_tells_recoveries_apart_while_the_numbers_are_ahead_of_it() {
        let [first, second] = [1, 2].map(|seconds| {
            let mut timeline = Timeline::default();
            timeline.recover(10, 10, 1 << 51, 0, |_| true);
            timeline.recover(20, 20, (1 << 51) + seconds * 1_000_000, 0, |_| true);
            timeline.number_of(21).0
        });
        assert_eq!(second - first, 1_000_000);
    }

    #[test]
    fn two_recoveries_whose_clocks_show_the_same_time_have_numbers_of_their_own() {
        let [first, second] = [1, 2].map(|random| {
            let mut timeline = Timeline::founding(Format::V16, RandomId(0));
            timeline.recover(10, 10, 1 << 51, 0, |_| true);
            timeline.draw_number(12, (1 << 51) + 1_000_000, RandomId(random << 30))
        });
        assert_eq!(second.0 - first.0, 1 << 30, "they share numbers");
    }

    #[test]
    fn no_number_is_used_again_even_if_a_recovery_goes_back_before_another() {
        let mut timeline = Timeline::default();
        timeline.add_tag("kept", 4).unwrap();
        timeline.add_tag("dropped", 12).unwrap();
        assert_eq!(timeline.recover(10, 12, 5_000_000, 0, |_| true), ["dropped"]);
        assert_eq!([10, 11, 12].map(|it| timeline.number_of(it).0), [10, 5_000_000, 5_000_001]);
        assert_eq!([10, 11, 5_000_001].map(|it| find(&timeline, it, 20)), [Ok(10), Err(410), Ok(12)]);
        assert_eq!(["kept", "dropped"].map(|it| find(&timeline, it, 20)), [Ok(4), Err(410)]);

        // With a clock that has gone back.
        timeline.recover(8, 20, 0, 0, |_| true);
        assert_eq!(timeline.number_of(9).0, CLOCK_LEAD_STEP);
        assert_eq!([8, 9, 5_000_001].map(|it| find(&timeline, it, 20)), [Ok(8), Err(410), Err(410)]);
    }
}
