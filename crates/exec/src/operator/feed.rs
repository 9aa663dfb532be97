//! The rows that a pipeline starts from.

use std::sync::Arc;

use hexad_model::Result;

use super::Site;
use super::cluster::{clustered, sought_key};
use super::coroutine::{Rows, coroutine};
use super::step::{BoxOperator, Step, from_fn};
use crate::physical::Op;
use crate::rows::{Batch, Buffer};

/// A task with more batches than this has them [`clustered`].
const CLUSTERED_BATCHES_MIN: usize = 2;

/// An operator without input.
pub(crate) struct Feed<'a>(pub(super) BoxOperator<'a>);

/// Batches that can be had without waiting.
pub(crate) trait Batches: Iterator<Item = Result<Batch>> + Send {}

impl<I: Iterator<Item = Result<Batch>> + Send> Batches for I {}

impl<'a> Feed<'a> {
    pub fn new(mut batches: impl Batches + 'a) -> Self {
        Self(from_fn(move |_| Ok(batches.next().transpose()?.map_or(Step::Done, Step::Rows))))
    }

    pub fn rows(site: &dyn Site, batch: Batch) -> Self {
        Self::new(once(site, batch))
    }

    pub fn buffer(site: &'a dyn Site, buffer: Arc<Buffer>) -> Self {
        Self::new(read(site, buffer))
    }

    pub fn stream(rows: Rows<'a>) -> Self {
        Self(coroutine(|_| Ok(rows)).expect("only the closure could fail"))
    }
}

/// A batch in pieces that the task may hold.
pub(crate) fn once(site: &dyn Site, batch: Batch) -> impl Batches + use<> {
    let rows = site.batch_rows(batch.len);
    batch.chunks(rows).map(Ok)
}

/// Reads a buffer in batches as large as the task may hold. The more keys a merge join has at once, the
/// closer together they lie.
pub(crate) fn read(site: &dyn Site, buffer: Arc<Buffer>) -> impl Batches {
    let (all_rows, mut stored) = (buffer.rows, buffer.read());
    let (mut pieces, mut gathered) = (Batch::default().chunks(1), Batch::default());
    let mut next = move || {
        let rows_max = site.batch_rows(all_rows);
        loop {
            for piece in pieces.by_ref() {
                if gathered.len + piece.len > rows_max || gathered.notes.is_some() {
                    site.spend(gathered.work_rows());
                    return Ok(Some(std::mem::replace(&mut gathered, piece)));
                }
                gathered.append(piece);
            }
            let Some(batch) = stored.next().transpose()? else { break };
            pieces = batch.chunks(rows_max);
        }
        Ok(Some(std::mem::take(&mut gathered)).filter(|rest| !rest.is_empty()))
    };
    std::iter::from_fn(move || next().transpose())
}

/// As [`read`], for the rows that a task starts from, which go to these `ops`. Some batches may be empty.
pub(crate) fn read_source<'a>(site: &'a dyn Site, buffer: Arc<Buffer>, ops: &[Op]) -> impl Batches + use<'a> {
    let (mut read_rows, all_rows) = (0, buffer.rows as u64);
    let is_long = buffer.rows > CLUSTERED_BATCHES_MIN * site.batch_rows(buffer.rows);
    let key = is_long.then(|| sought_key(ops)).flatten();
    clustered(site, read(site, buffer), all_rows as usize, key).inspect(move |batch| {
        read_rows += batch.as_ref().map_or(0, |batch| batch.len as u64);
        if read_rows > 0 {
            site.note_progress(read_rows, all_rows);
        }
    })
}
