//! A tree of losers (Knuth 5.4.1), which finds the least of n inputs' next keys in log n comparisons.

use std::hint::select_unpredictable;

use crate::entry::is_less;

/// Its keys are `N` numbers, of which the first counts most.
pub struct Tournament<const N: usize> {
    heads: Vec<[u64; N]>,
    /// Node i has the children 2i and 2i + 1, and input i is the leaf `heads.len() + i`.
    losers: Vec<u32>,
    winner: usize,
}

impl<const N: usize> Tournament<N> {
    /// The key of an input that has ended.
    pub const ENDED: [u64; N] = [u64::MAX; N];

    /// Takes the first key of each input.
    pub fn new(mut heads: Vec<[u64; N]>) -> Self {
        heads.resize(heads.len().max(1), Self::ENDED);
        let ways = heads.len();
        let (mut winners, mut losers) =
            (Vec::from_iter((0..ways as u32).chain(0..ways as u32)), vec![0; ways]);
        for node in (1..ways).rev() {
            let (left, right) = (winners[2 * node], winners[2 * node + 1]);
            let is_right = is_less(&heads[right as usize], &heads[left as usize]);
            (winners[node], losers[node]) = if is_right { (right, left) } else { (left, right) };
        }
        Self { heads, losers, winner: winners[1] as usize }
    }

    /// The input with the least key, and that key. `None` once all have ended.
    #[inline(always)]
    pub fn winner(&self) -> Option<(usize, &[u64; N])> {
        Some((self.winner, &self.heads[self.winner])).filter(|(_, key)| is_less(key, &Self::ENDED))
    }

    /// The least key of all other inputs.
    #[inline]
    pub fn runner_up(&self) -> [u64; N] {
        let (mut least, mut node) = (&Self::ENDED, (self.heads.len() + self.winner) / 2);
        while node > 0 {
            let rival = &self.heads[self.losers[node] as usize];
            least = select_unpredictable(is_less(rival, least), rival, least);
            node /= 2;
        }
        *least
    }

    /// Gives the winner its next key, and says whether it is still the winner.
    #[inline(always)]
    pub fn advance(&mut self, mut ours: [u64; N]) -> bool {
        let (before, mut winner) = (self.winner, self.winner as u32);
        self.heads[before] = ours;
        let mut node = (self.heads.len() + before) / 2;
        while node > 0 {
            let rival = self.losers[node];
            let theirs = &self.heads[rival as usize];
            // Who wins is a coin toss, so a branch here would be mispredicted half the time.
            let is_beaten = is_less(theirs, &ours);
            self.losers[node] = select_unpredictable(is_beaten, winner, rival);
            winner = select_unpredictable(is_beaten, rival, winner);
            // The key is carried up rather than read again, so that no read waits for a comparison.
            ours = std::array::from_fn(|word| select_unpredictable(is_beaten, theirs[word], ours[word]));
            node /= 2;
        }
        self.winner = winner as usize;
        self.winner == before
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn the_winners_come_in_order_and_each_knows_its_runner_up(
        mut inputs in proptest::collection::vec(proptest::collection::vec([0..4u64, 0..50u64], 0..20), 0..40),
    ) {
        inputs.iter_mut().for_each(|keys| keys.sort_unstable_by(|a, b| b.cmp(a)));
        let head = |keys: &Vec<[u64; 2]>| keys.last().copied().unwrap_or(Tournament::ENDED);
        let mut tournament = Tournament::new(inputs.iter().map(head).collect());
        while let Some((winner, &key)) = tournament.winner() {
            let mut heads = Vec::from_iter(inputs.iter().map(head).chain([Tournament::ENDED]));
            heads.sort_unstable();
            assert_eq!([key, tournament.runner_up()], heads[..2]);
            assert_eq!(inputs[winner].pop(), Some(key));
            tournament.advance(head(&inputs[winner]));
        }
        assert!(inputs.iter().all(Vec::is_empty));
    }
}
