//! Counts memory and work. Shapes share their lists, paths and inner shapes, so a short document can give very much of both.

use hexad_model::Result;
use hexad_sparql::{Reserve, spelt_bytes};
use oxrdf::TermRef;

const RESERVE_STEP_BYTES: usize = 64 << 10;
/// The reserve is asked again after so many steps, since it also says when nobody waits for the work any more.
const STEPS_UNASKED_MAX: usize = 100_000;
/// With its allocations, in a vector that may be half empty.
const TERM_BYTES: usize = 3 * size_of::<oxrdf::Term>();

pub(crate) struct Budget<'a> {
    reserve: Reserve<'a>,
    reserved_bytes: usize,
    spent_bytes: usize,
    unasked_steps: usize,
}

/// The most that one copy of a `term` takes, as it is or spelt out.
pub(crate) fn term_bytes<'a>(term: impl Into<TermRef<'a>>) -> usize {
    TERM_BYTES
        + match term.into() {
            TermRef::NamedNode(it) => it.as_str().len(),
            TermRef::BlankNode(it) => it.as_str().len(),
            TermRef::Literal(it) => {
                spelt_bytes(it.value()) + it.language().unwrap_or(it.datatype().as_str()).len()
            }
        }
}

impl<'a> Budget<'a> {
    pub fn new(reserve: Reserve<'a>) -> Self {
        Self { reserve, reserved_bytes: 0, spent_bytes: 0, unasked_steps: 0 }
    }

    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.spent_bytes += bytes;
        if self.spent_bytes > self.reserved_bytes {
            self.reserved_bytes = self.spent_bytes + RESERVE_STEP_BYTES;
            (self.reserve)(self.reserved_bytes)?;
        }
        Ok(())
    }

    /// For work that leaves nothing behind.
    pub fn work(&mut self, steps: usize) -> Result<()> {
        self.unasked_steps += steps;
        if self.unasked_steps > STEPS_UNASKED_MAX {
            self.unasked_steps = 0;
            (self.reserve)(self.reserved_bytes)?;
        }
        Ok(())
    }
}
