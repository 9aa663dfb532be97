//! When a call is late, how many late calls may be made a second time, and for how long a node that was outrun is avoided.

use std::time::Duration;

use hexad_runtime::Message;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::Priority;
use crate::tuning::{
    FIRST_LOOK_MAX, HEDGES_PER_CALL, HEDGES_PER_DIAL, HEDGES_PER_SECOND, PATIENCE_MIN, PATIENCE_TIMES,
    PINGS_PER_CALL, SAVED_CALL_HEDGES_MAX, SAVED_PINGS_MAX, SHUN_DOUBLINGS_MAX, SHUN_TIME_MIN, SILENCE_MIN,
    TIMELY_CALLS_PER_OUTRUN, TIMEOUT_MIN,
};

/// A longer call raises the estimate by the first factor, and a shorter one lowers it by the second. So it settles
/// where one call in ten is longer, and no outlier moves it far.
const STEPS: (f64, f64) = (1.25, 0.975);

/// Calls that should take about equally long: one type of message, from queries of about one cost.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CallKind(&'static str, u8);

impl CallKind {
    pub fn of<M: Message>(priority: Priority) -> Self {
        Self(M::NAME, priority.class().level)
    }
}

/// Why a call is made a second time.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// It takes longer than its kind does.
    Late,
    /// Its node has left a ping unanswered for a moment.
    Silent,
    /// It has for a whole timeout.
    Certain,
}

/// When to doubt one call.
#[derive(Clone, Copy)]
pub struct Timing {
    /// After this long it is late.
    pub patience: Duration,
    /// After this long its node is pinged.
    pub first_look: Duration,
    /// A ping that takes longer is a sign of a stall.
    pub silence: Duration,
}

/// What one node has learnt from its calls.
pub(crate) struct Patience {
    /// The time within which nine in ten have ended.
    usual: FxHashMap<CallKind, Duration>,
    /// The median of all calls, most of which are little more than a round trip.
    trip: Duration,
    hedges: f64,
    pings: f64,
    paid_until: Instant,
    pub repeated_calls: u64,
}

impl Default for Patience {
    fn default() -> Self {
        Self {
            usual: FxHashMap::default(),
            trip: SILENCE_MIN / PATIENCE_TIMES,
            hedges: SAVED_CALL_HEDGES_MAX,
            pings: SAVED_PINGS_MAX,
            paid_until: Instant::now(),
            repeated_calls: 0,
        }
    }
}

impl Patience {
    pub fn begin_call(&mut self, kind: CallKind) -> Timing {
        self.earn(HEDGES_PER_CALL);
        self.pings = SAVED_PINGS_MAX.min(self.pings + PINGS_PER_CALL);
        let silence = (self.trip * PATIENCE_TIMES).min(TIMEOUT_MIN);
        let patience = self.usual.get(&kind).map_or(silence, |&usual| usual * PATIENCE_TIMES);
        Timing { patience, first_look: patience.min(FIRST_LOOK_MAX.max(2 * silence)), silence }
    }

    pub fn end_call(&mut self, kind: CallKind, took: Duration) {
        let least = PATIENCE_MIN / PATIENCE_TIMES;
        let usual = self.usual.entry(kind).or_insert(self.trip);
        *usual = usual.mul_f64(if took > *usual { STEPS.0 } else { STEPS.1 }).max(least);
        let step = if took > self.trip { 1.0 / STEPS.1 } else { STEPS.1 };
        self.trip = self.trip.mul_f64(step).max(SILENCE_MIN / PATIENCE_TIMES);
    }

    pub fn earn(&mut self, hedges: f64) {
        self.hedges = SAVED_CALL_HEDGES_MAX.min(self.hedges + hedges);
    }

    /// For the time since this was last called, which counts only if it was `calm`.
    pub fn earn_by_time(&mut self, was_calm: bool) {
        let time = std::mem::replace(&mut self.paid_until, Instant::now()).elapsed();
        self.earn(if was_calm { HEDGES_PER_SECOND * time.as_secs_f64() } else { 0.0 });
    }

    pub fn pay_for_ping(&mut self) -> bool {
        let can_pay = self.pings >= 1.0;
        self.pings -= f64::from(u8::from(can_pay));
        can_pay
    }

    /// A call that is merely late leaves half of the budget to those whose nodes are silent.
    pub fn pay(&mut self, doubt: Doubt, is_connected: bool) -> bool {
        let price = if is_connected { 1.0 } else { HEDGES_PER_DIAL };
        let can_pay =
            self.hedges - price >= if doubt == Doubt::Late { SAVED_CALL_HEDGES_MAX / 2.0 } else { 0.0 };
        if can_pay {
            self.hedges -= price;
        }
        can_pay
    }
}

/// How often a stand-in has outrun one peer. Each time doubles the spell for which it is shunned, and timely replies undo that.
#[derive(Default)]
pub(crate) struct Record {
    /// The timely replies that would clear it.
    debt: u32,
    shunned_until: Option<Instant>,
    /// It has been slow, and has not answered a ping since.
    pub is_doubted: bool,
}

impl Record {
    pub fn is_shunned(&self) -> bool {
        self.is_doubted || self.shunned_until.is_some_and(|until| Instant::now() < until)
    }

    /// The calls that met one stall count once.
    pub fn note_outrun(&mut self) {
        if self.shunned_until.is_none_or(|until| until <= Instant::now()) {
            let doublings = (self.debt / TIMELY_CALLS_PER_OUTRUN).min(SHUN_DOUBLINGS_MAX);
            self.shunned_until = Some(Instant::now() + SHUN_TIME_MIN * (1 << doublings));
            self.debt = (doublings + 1) * TIMELY_CALLS_PER_OUTRUN;
        }
    }

    pub fn note_timely(&mut self) {
        self.debt = self.debt.saturating_sub(1);
        self.shunned_until.take_if(|until| *until <= Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use hexad_runtime::sim;
    use tokio::time::sleep;

    use super::*;

    const KIND: CallKind = CallKind("test", 0);

    #[test]
    fn a_call_is_late_at_twice_the_time_that_nine_in_ten_take_whatever_the_slowest_do() {
        let mut patience = Patience::default();
        for call in 0..2_000 {
            let ms = if call % 50 == 7 { 5_000 } else { call * 37 % 100 };
            patience.end_call(KIND, Duration::from_millis(ms));
        }
        let late = patience.begin_call(KIND).patience.as_millis();
        assert!((150..250).contains(&late), "{late}");
        let silence = patience.begin_call(KIND).silence.as_millis();
        assert!((85..=100).contains(&silence), "{silence}");
    }

    #[test]
    fn when_every_call_is_late_few_are_hedged_and_some_hedges_are_left_for_silent_nodes() {
        let mut patience = Patience::default();
        let hedged = (0..10_000).filter(|_| {
            patience.begin_call(KIND);
            patience.pay(Doubt::Late, true)
        });
        assert!((200..=232).contains(&hedged.count()));
        assert_eq!((0..1_000).take_while(|_| patience.pay(Doubt::Silent, true)).count(), 32);
    }

    #[test]
    fn a_node_that_keeps_being_outrun_is_shunned_for_ever_longer_until_it_answers_in_time() {
        sim::run(0, async |_| {
            let mut record = Record::default();
            let spell = async |record: &mut Record| {
                let began = Instant::now();
                (0..3).for_each(|_| record.note_outrun());
                while record.is_shunned() {
                    sleep(SHUN_TIME_MIN).await;
                }
                began.elapsed().as_millis() / SHUN_TIME_MIN.as_millis()
            };
            for times in [1, 2, 4, 8, 16, 32, 32] {
                assert_eq!(spell(&mut record).await, times);
            }
            (0..24).for_each(|_| record.note_timely());
            assert_eq!(spell(&mut record).await, 1);
        });
    }
}
