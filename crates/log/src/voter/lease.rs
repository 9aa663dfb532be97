//! For how long a follower backs a leader that has fallen silent.
//!
//! A short lease makes the loss of a leader cheap. But on busy cores and uneven links, leaders that work fall silent
//! too, and deposing those helps nobody. So the lease follows the gaps between the leader's recent messages.
//!
//! No answer depends on it: a snapshot is confirmed by asking the voters.

/// Four heartbeats.
const LEASE_TICKS_MIN: usize = 4;
/// A longer gap is an outage, and says nothing of the next one. A leader also needs to hear a majority this often.
pub(super) const LEASE_TICKS_MAX: usize = 10;
/// A gap counts for ten seconds.
const MEMORY_TICKS: usize = 200;

#[derive(Default)]
pub(super) struct Lease {
    /// The term of the leader that was heard last, and the ticks since.
    term: u64,
    silent_ticks: usize,
    /// The longest recent gap, and the ticks since.
    gap_ticks: usize,
    gap_age_ticks: usize,
}

impl Lease {
    /// `heard_in` is the leader's term, if one was heard since the last tick.
    pub fn tick(&mut self, heard_in: Option<u64>) {
        if let Some(term) = heard_in {
            let gap_ticks = std::mem::take(&mut self.silent_ticks);
            let is_telling = std::mem::replace(&mut self.term, term) == term && gap_ticks <= LEASE_TICKS_MAX;
            if is_telling && (gap_ticks >= self.gap_ticks || self.gap_age_ticks > MEMORY_TICKS) {
                (self.gap_ticks, self.gap_age_ticks) = (gap_ticks, 0);
            }
        }
        self.silent_ticks += 1;
        self.gap_age_ticks += 1;
    }

    /// Whether more ticks have passed in silence than the lease has.
    pub fn has_run_out(&self) -> bool {
        self.silent_ticks > self.ticks()
    }

    /// Nearly twice the longest gap. Punctual heartbeats can be two ticks apart, which lengthens nothing.
    pub fn ticks(&self) -> usize {
        (2 * self.gap_ticks).saturating_sub(1).clamp(LEASE_TICKS_MIN, LEASE_TICKS_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hiccup_lengthens_the_lease_for_a_while_and_an_outage_or_an_election_does_not() {
        let mut lease = Lease::default();
        let mut hear_after = |ticks: usize, term: u64| {
            (1..ticks).for_each(|_| lease.tick(None));
            lease.tick(Some(term));
            lease.ticks()
        };
        assert_eq!(
            [(1, 1), (2, 1), (80, 1), (6, 2), (5, 2), (1, 2)].map(|it| hear_after(it.0, it.1)),
            [4, 4, 4, 4, 9, 9]
        );
        assert_eq!((0..MEMORY_TICKS).map(|_| hear_after(1, 2)).min(), Some(4));
    }
}
