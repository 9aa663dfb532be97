//! Finding where a scan's keys have entries in one run, a group of blocks ahead of reading them.

use hexad_model::Result;

use super::layer::Join;
use crate::codec::{Found, IndexBlock, Place, Span};
use crate::entry::{gallop, key_of};
use crate::file::{Sweep, Visit};
use crate::run::IndexRun;

/// With more keys than this in one block, the processor's own prefetching does well enough.
const PREFETCHED_KEYS_MAX: usize = 4;

struct Hit {
    key: u32,
    visit: u16,
    span: Span,
}

pub(super) struct Seeker {
    sweep: Sweep<IndexBlock>,
    visits: Vec<Visit<IndexBlock>>,
    /// At most one for each entry of the visited blocks.
    hits: Vec<Hit>,
    taken: usize,
}

impl Seeker {
    pub fn new() -> Self {
        Self { sweep: Sweep::new(), visits: Vec::new(), hits: Vec::new(), taken: 0 }
    }

    /// The next stretch of entries that match a key, with their block and the key's position.
    #[inline]
    pub fn next(&mut self, join: &Join<'_>, run: &IndexRun) -> Result<Option<(&IndexBlock, usize, Span)>> {
        while self.taken == self.hits.len() {
            if !self.seek_group(join, run)? {
                return Ok(None);
            }
        }
        let hit = &self.hits[self.taken];
        self.taken += 1;
        Ok(Some((&self.visits[usize::from(hit.visit)].block, hit.key as usize, hit.span)))
    }

    fn seek_group(&mut self, join: &Join<'_>, run: &IndexRun) -> Result<bool> {
        self.hits.clear();
        self.taken = 0;
        if !self.sweep.next_group(&run.table, join.keys, key_of, Some(join.prefix_len), &mut self.visits)? {
            return Ok(false);
        }
        for visit in &self.visits {
            for key in join.keys[visit.keys.clone()].iter().take(PREFETCHED_KEYS_MAX) {
                visit.block.prefetch_search(join.prefix_len, &key_of(key));
            }
        }
        for (index, visit) in (0..).zip(&self.visits) {
            let (block, keys) = (&**visit.block, &join.keys[..visit.keys.end]);
            let (mut position, mut place) = (visit.keys.start, Place::default());
            while position < keys.len() {
                match block.find(join.prefix_len, &key_of(&keys[position]), &mut place) {
                    Found::Span(span) => {
                        block.prefetch_entries(span);
                        self.hits.push(Hit { key: position as u32, visit: index, span });
                    }
                    Found::NothingBefore(next) => {
                        position += gallop(&keys[position + 1..], |key| key_of(key) < next)
                    }
                }
                position += 1;
            }
        }
        Ok(true)
    }
}
