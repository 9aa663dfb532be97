//! Runs a pipeline: steps one operator at a time, carries its batch to the next, and does the waiting for all.
//!
//! It always steps the last operator that has something to do, so each holds one batch at most, and a `LIMIT` stops all
//! before it. It is a loop, so thousands of operators take no more stack than one. A pipeline that needs no text from
//! another node, and less than a morsel of time, runs to its end without ever being suspended.

use hexad_model::Result;

use super::matching::join_index;
use super::step::{BoxOperator, Input, Need, Step};
use super::{Feed, Site};
use crate::physical::Op;
use crate::rows::Batch;

pub(crate) struct Driver<'a> {
    site: &'a dyn Site,
    /// The last operator comes first. Those that are done are dropped, with all that feed them.
    operators: Vec<(BoxOperator<'a>, Input)>,
    current: usize,
}

impl<'a> Driver<'a> {
    /// `last_rows` is the size of batch that suits whoever reads the output.
    pub fn new(site: &'a dyn Site, ops: &'a [Op], feed: Feed<'a>, last_rows: usize) -> Result<Self> {
        // These stop or dwindle by themselves, so what is left of the input says nothing of what is to come.
        if ops.iter().any(Op::stops_early) {
            site.note_progress(1, 1);
        }
        if ops.iter().any(Op::is_uneven) {
            site.note_uneven();
        }
        let (mut operators, mut rows_wanted) = (Vec::with_capacity(ops.len() + 1), last_rows);
        let mut add = |operator| operators.push((operator, Input::default()));
        let mut rest = ops;
        while let Some((op, before)) = rest.split_last() {
            rest = before;
            if let (Op::Test(test), Some((Op::Match(pattern), before))) = (op, before.split_last())
                && pattern.can_apply(test)
            {
                add(join_index(site, pattern, Some(test), rows_wanted));
                (rest, rows_wanted) = (before, usize::MAX);
                continue;
            }
            super::add_operators(site, op, rows_wanted, &mut add)?;
            if op.likes_large_batches() {
                rows_wanted = usize::MAX;
            }
        }
        add(feed.0);
        Ok(Self { site, operators, current: 0 })
    }

    /// For an operator that runs itself again on a part of what it has spilled.
    pub(super) fn of_one(site: &'a dyn Site, operator: BoxOperator<'a>, feed: Feed<'a>) -> Self {
        Self { site, operators: vec![(operator, Input::default()), (feed.0, Input::default())], current: 0 }
    }

    /// The next batch of the output, which may be empty. After an error it must not be called again.
    pub async fn next(&mut self) -> Result<Option<Batch>> {
        let site = self.site;
        loop {
            let step = self.step()?;
            if site.has_spent() {
                site.pace(0).await?;
            }
            match step {
                Step::Rows(batch) => return Ok(Some(batch)),
                Step::Done => return Ok(None),
                Step::Worked | Step::Starved => {}
                Step::Blocked => match self.need() {
                    Need::Text(reader, batch) => reader.fetch(site, batch).await?,
                    Need::Ids(values) => values.number(site).await?,
                    Need::Work(work) => work.await?,
                },
            }
        }
    }

    /// One step of one operator.
    fn step(&mut self) -> Result<Step> {
        let Some((operator, input)) = self.operators.get_mut(self.current) else { return Ok(Step::Done) };
        match (operator.step(input)?, self.current.checked_sub(1)) {
            (Step::Starved, _) => {
                assert!(input.batch.is_none() && !input.has_ended, "an operator starves beside its input");
                self.current += 1;
            }
            (Step::Rows(batch), Some(next)) => {
                (self.operators[next].1.batch, self.current) = (Some(batch), next)
            }
            (Step::Done, next) => {
                self.operators.truncate(self.current);
                let Some(next) = next else { return Ok(Step::Done) };
                (self.operators[next].1.has_ended, self.current) = (true, next);
            }
            (step, _) => return Ok(step),
        }
        Ok(Step::Worked)
    }

    fn need(&mut self) -> Need<'_> {
        self.operators[self.current].0.need()
    }
}

/// The pipeline, if any, that an operator is running inside itself.
#[derive(Default)]
pub(super) struct Inner<'a>(Option<Driver<'a>>);

impl<'a> Inner<'a> {
    pub fn start(&mut self, pipeline: Driver<'a>) -> Step {
        self.0 = Some(pipeline);
        Step::Worked
    }

    /// `None` if none is running, or it has just ended.
    pub fn step(&mut self) -> Result<Option<Step>> {
        let step = self.0.as_mut().map(Driver::step).transpose()?;
        Ok(step.filter(|step| !matches!(step, Step::Done)))
    }

    pub fn need(&mut self) -> Need<'_> {
        self.0.as_mut().expect("only a running pipeline is blocked").need()
    }
}
