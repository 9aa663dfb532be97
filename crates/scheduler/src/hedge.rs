//! Hedged requests (Dean and Barroso, "The tail at scale", 2013): when one replica is late, another is asked as
//! well, and the first answer counts.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use hexad_model::{Error, NodeId};
use hexad_runtime::Message;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Peers;
use crate::tuning::HEDGES_PER_QUERY;

const SAVED_HEDGES_MAX: f64 = 100.0 * HEDGES_PER_QUERY;

/// Bounds the work that is done twice on a guess. When everything is late, hedging everything would only double
/// the load.
pub struct RetryBudget(Mutex<f64>);

impl Default for RetryBudget {
    fn default() -> Self {
        Self(Mutex::new(SAVED_HEDGES_MAX))
    }
}

impl RetryBudget {
    /// Called once for each query.
    pub fn deposit(&self) {
        let mut hedges = self.0.lock();
        *hedges = SAVED_HEDGES_MAX.min(*hedges + HEDGES_PER_QUERY);
    }

    /// Pays for one hedge, if the budget allows it.
    pub fn try_withdraw(&self) -> bool {
        let mut hedges = self.0.lock();
        let can_pay = *hedges >= 1.0;
        if can_pay {
            *hedges -= 1.0;
        }
        can_pay
    }
}

impl Peers {
    /// Sends `request` to each of `nodes` in turn, without waiting long for any, and gives the first answer.
    /// `work` is how long it may rightly take, beyond a round trip. If no node answers, it gives every failure.
    pub async fn first_answer<M: Message + Clone>(
        &self,
        nodes: &[NodeId],
        request: M,
        work: Duration,
    ) -> Result<M::Reply, Vec<Error>> {
        let mut calls = FuturesUnordered::new();
        let mut untried = nodes.iter().copied();
        let (mut awaited, mut failures) = (Vec::new(), Vec::new());
        loop {
            if let Some(node) = untried.next() {
                let call = self.env().net.call(node, request.clone());
                awaited.push(node);
                calls.push(async move { (node, call.await) });
            }
            // The pings keep the timeout in step with how busy the machines are.
            let newest = awaited.last().copied();
            let late = async {
                tokio::select! {
                    biased;
                    () = async { while let Some(node) = newest { self.falls_silent(node).await; } } => {}
                    () = async { sleep(work).await; sleep(self.timeout()).await } => {}
                }
            };
            tokio::select! {
                biased;
                answer = calls.next() => match answer {
                    Some((node, Ok(reply))) => {
                        let outrun = awaited.iter().take_while(|&&other| other != node);
                        outrun.for_each(|&other| self.blame(other));
                        return Ok(reply);
                    }
                    // The request is at fault, and would be on any node.
                    Some((_, Err(error @ Error::OverBudget(_)))) => return Err(vec![error]),
                    Some((node, Err(error))) => {
                        awaited.retain(|&other| other != node);
                        // That error is a relay's word about other nodes.
                        if !error.is_unavailable() {
                            self.blame(node);
                        }
                        failures.push(error);
                    }
                    None => return Err(failures),
                },
                () = late, if untried.len() > 0 => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Spends the whole budget, and gives the number of hedges that it paid for.
    fn drain(budget: &RetryBudget) -> usize {
        (0..1_000).take_while(|_| budget.try_withdraw()).count()
    }

    #[test]
    fn when_every_query_is_late_a_tenth_of_them_are_hedged() {
        let budget = RetryBudget::default();
        drain(&budget);
        let hedged = (0..1_005).filter(|_| {
            budget.deposit();
            budget.try_withdraw()
        });
        assert_eq!(hedged.count(), 100);
    }

    #[test]
    fn a_budget_starts_with_ten_hedges_and_a_calm_spell_saves_no_more() {
        let budget = RetryBudget::default();
        assert_eq!(drain(&budget), 10);
        (0..10_000).for_each(|_| budget.deposit());
        assert_eq!(drain(&budget), 10);
    }
}
