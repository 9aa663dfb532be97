//! Lets the compiler write an operator's state machine, from an `async` stream.
//!
//! That suits `SERVICE` and the graph algorithms, which pause deep inside nested loops. It costs a few allocations for
//! each batch, which is nothing beside their work, and too much for the operators of a short query.

use std::sync::Arc;
use std::task::Poll;

use async_stream::try_stream;
use futures::StreamExt;
use futures::stream::BoxStream;
use hexad_model::Result;
use parking_lot::Mutex;

use super::Site;
use super::feed::Batches;
use super::step::{BoxOperator, Input, Need, Operator, Step};
use crate::rows::Batch;

pub(crate) type Rows<'a> = BoxStream<'a, Result<Batch>>;

/// The input, as the operator and the stream inside it share it.
#[derive(Default)]
struct Handover {
    input: Input,
    is_starved: bool,
}

struct Coroutine<'a> {
    output: Rows<'a>,
    handover: Arc<Mutex<Handover>>,
    /// What came of its last run.
    step: Option<Step>,
}

/// `body` turns the input into the output. While it waits for input it must wait for nothing else.
pub(super) fn coroutine<'a>(body: impl FnOnce(Rows<'a>) -> Result<Rows<'a>>) -> Result<BoxOperator<'a>> {
    let handover = Arc::<Mutex<Handover>>::default();
    let shared = handover.clone();
    // It needs no waker: the driver comes back as soon as there is a batch.
    let input = futures::stream::poll_fn(move |_| {
        let Handover { input, is_starved } = &mut *shared.lock();
        *is_starved = input.batch.is_none() && !input.has_ended;
        if *is_starved { Poll::Pending } else { Poll::Ready(input.take().map(Ok)) }
    });
    Ok(Box::new(Coroutine { output: body(input.boxed())?, handover, step: None }))
}

impl Operator for Coroutine<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        if let Some(step) = self.step.take() {
            return Ok(step);
        }
        let handover = &mut *self.handover.lock();
        if std::mem::take(&mut handover.is_starved) {
            handover.input = Input { batch: input.take(), has_ended: input.has_ended };
        }
        Ok(Step::Blocked)
    }

    fn need(&mut self) -> Need<'_> {
        Need::Work(Box::pin(std::future::poll_fn(|waker| {
            self.step = Some(match self.output.poll_next_unpin(waker)? {
                Poll::Ready(batch) => batch.map_or(Step::Done, Step::Rows),
                Poll::Pending if self.handover.lock().is_starved => Step::Starved,
                Poll::Pending => return Poll::Pending,
            });
            Poll::Ready(Ok(()))
        })))
    }
}

/// `batches` as a stream that pays for each before it gives it.
pub(crate) fn paced<'a>(site: &'a dyn Site, batches: impl Batches + 'a) -> Rows<'a> {
    Box::pin(try_stream! {
        for batch in batches {
            site.pace(0).await?;
            yield batch?;
        }
    })
}
