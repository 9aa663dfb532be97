//! Finding where a scan's keys have entries in one run, a group of blocks ahead of reading them.

use hexad_model::Result;

use super::layer::Join;
use crate::codec::{IndexBlock, Span};
use crate::entry::key_of;
use crate::file::{GROUP_BLOCKS, Sweep, Visit};
use crate::run::IndexRun;

/// A key's position, and its entries in one block.
pub(super) type Hit = (u32, Span);

pub(super) struct Seeker {
    sweep: Sweep<IndexBlock>,
    visits: Vec<Visit<IndexBlock>>,
    /// At most one for each entry of the visited blocks.
    hits: Vec<Hit>,
    /// Where the hits of each visit end.
    ends: [u16; GROUP_BLOCKS],
    visits_taken: usize,
}

impl Seeker {
    pub fn new() -> Self {
        Self { sweep: Sweep::new(), visits: Vec::new(), hits: Vec::new(), ends: [0; _], visits_taken: 0 }
    }

    pub fn buffer_bytes(&self) -> usize {
        self.hits.capacity() * size_of::<Hit>()
    }

    /// The next block that keys fall in, and their hits in it, if any.
    #[inline]
    pub fn next(&mut self, join: &Join<'_>, run: &IndexRun) -> Result<Option<(&IndexBlock, &[Hit])>> {
        if self.peek(join, run)?.is_none() {
            return Ok(None);
        }
        self.visits_taken += 1;
        Ok(Some(self.visit(self.visits_taken - 1)))
    }

    /// What [`Seeker::next`] will give.
    #[inline]
    pub fn peek(&mut self, join: &Join<'_>, run: &IndexRun) -> Result<Option<(&IndexBlock, &[Hit])>> {
        let has_more = self.visits_taken < self.visits.len() || self.seek_group(join, run)?;
        Ok(has_more.then(|| self.visit(self.visits_taken)))
    }

    #[inline]
    fn visit(&self, visit: usize) -> (&IndexBlock, &[Hit]) {
        let start = visit.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        (&self.visits[visit].block, &self.hits[start.into()..self.ends[visit].into()])
    }

    fn seek_group(&mut self, join: &Join<'_>, run: &IndexRun) -> Result<bool> {
        self.hits.clear();
        self.visits_taken = 0;
        if !self.sweep.next_group(&run.table, join.keys, key_of, Some(join.prefix_len), &mut self.visits)? {
            return Ok(false);
        }
        for visit in &self.visits {
            visit.block.prefetch_join(join.prefix_len, &join.keys[visit.keys.clone()]);
        }
        for (visit, end) in self.visits.iter().zip(&mut self.ends) {
            visit.block.join(join.prefix_len, &join.keys[visit.keys.clone()], |position, span| {
                self.hits.push(((visit.keys.start + position) as u32, span));
            });
            *end = self.hits.len() as u16;
        }
        Ok(true)
    }
}
