//! What an operator is: a state machine that does a bounded piece of work at each step, and says what came of it.
//!
//! A step never waits and never calls the operator before it. It asks the [driver](super::Driver) for what it lacks.

use std::ops::ControlFlow;

use futures::future::BoxFuture;
use hexad_model::Result;

use super::text::{Reader, Values};
use crate::rows::Batch;

pub(super) trait Operator: Send {
    fn step(&mut self, input: &mut Input) -> Result<Step>;

    /// Asked only after [`Step::Blocked`].
    fn need(&mut self) -> Need<'_> {
        unreachable!("this operator is never blocked")
    }
}

pub(super) type BoxOperator<'a> = Box<dyn Operator + 'a>;

pub(crate) enum Step {
    Rows(Batch),
    /// It has more to do, but this is a good moment for a pause.
    Worked,
    /// It wants the next batch of its input.
    Starved,
    /// It has a [`Need`].
    Blocked,
    Done,
}

/// The result of a piece of work, or the step that interrupts it. The same call then takes it up again.
pub(super) type Progress<T = ()> = ControlFlow<Step, T>;

pub(super) enum Need<'a> {
    /// The terms of the batch's next rows.
    Text(&'a mut Reader, &'a Batch),
    /// Ids for computed terms.
    Ids(&'a mut Values),
    /// The end of some work that pauses in too many places to be worth cutting into steps.
    Work(BoxFuture<'a, Result<()>>),
}

/// What has come from the operator before.
#[derive(Default)]
pub(super) struct Input {
    pub batch: Option<Batch>,
    pub has_ended: bool,
}

impl Input {
    pub fn take(&mut self) -> Option<Batch> {
        self.batch.take()
    }

    /// The step of an operator that has no batch, and has nothing left to give.
    pub fn lack(&self) -> Step {
        if self.has_ended { Step::Done } else { Step::Starved }
    }
}

struct FromFn<F>(F);

impl<F: FnMut(&mut Input) -> Result<Step> + Send> Operator for FromFn<F> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        self.0(input)
    }
}

/// An operator that is never blocked.
pub(super) fn from_fn<'a>(step: impl FnMut(&mut Input) -> Result<Step> + Send + 'a) -> BoxOperator<'a> {
    Box::new(FromFn(step))
}

/// An operator that gives one batch for each.
pub(super) fn map<'a>(mut change: impl FnMut(Batch) -> Batch + Send + 'a) -> BoxOperator<'a> {
    from_fn(move |input| Ok(input.take().map_or_else(|| input.lack(), |batch| Step::Rows(change(batch)))))
}

/// An operator that gives any number of batches for each.
pub(super) fn flat_map<'a, I: Iterator<Item = Batch> + Send + 'a>(
    mut expand: impl FnMut(Batch) -> I + Send + 'a,
) -> BoxOperator<'a> {
    let mut pieces: Option<I> = None;
    from_fn(move |input| {
        if let Some(piece) = pieces.as_mut().and_then(I::next) {
            return Ok(Step::Rows(piece));
        }
        pieces = input.take().map(&mut expand);
        Ok(if pieces.is_some() { Step::Worked } else { input.lack() })
    })
}
