//! Which replica of a shard to ask. A slow machine has as many files to take and merge as its peers, so they get its look-ups.

use std::time::{Duration, Instant};

use hexad_model::NodeId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct AnswerTimes(Mutex<FxHashMap<NodeId, Calls>>);

#[derive(Default)]
struct Calls {
    under_way: u32,
    latest: Option<Duration>,
}

impl AnswerTimes {
    /// How long a further call may take. A node that was never asked comes first, and one that owes its first answer last.
    pub fn expected(&self, node: NodeId) -> Duration {
        match self.0.lock().get(&node) {
            None => Duration::ZERO,
            Some(calls) => calls.latest.map_or(Duration::MAX, |latest| latest * (calls.under_way + 1)),
        }
    }

    pub fn time<T>(&self, node: NodeId, call: impl FnOnce() -> T) -> T {
        self.0.lock().entry(node).or_default().under_way += 1;
        let (began, outcome) = (Instant::now(), call());
        self.0.lock().entry(node).and_modify(|calls| {
            *calls = Calls { under_way: calls.under_way - 1, latest: Some(began.elapsed()) };
        });
        outcome
    }

    /// To be called for a node that another was preferred to, so that one slow answer is not held against it for good.
    pub fn pass_over(&self, node: NodeId) {
        self.0.lock().entry(node).and_modify(|calls| calls.latest = calls.latest.map(|it| it * 15 / 16));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_node_is_passed_over_but_not_for_ever() {
        let times = AnswerTimes::default();
        times.time(1, || assert!(times.expected(1) > times.expected(2)));
        for (node, millis) in [(1, 40), (2, 10)] {
            times.0.lock().entry(node).or_default().latest = Some(Duration::from_millis(millis));
        }
        let is_slower = |_: &u32| times.expected(1) > times.expected(2);
        assert_eq!((0..100).take_while(is_slower).inspect(|_| times.pass_over(1)).count(), 22);
    }
}
