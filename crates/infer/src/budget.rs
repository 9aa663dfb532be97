//! Bounds on what an ontology may make of a query. A few chains of properties can expand exponentially.

use hexad_model::{Error, Result};
use hexad_sparql::Reserve;
use oxrdf::NamedNode;

use crate::way::Way;

/// How many edges of hierarchies may be followed, which takes about a second.
const STEPS_MAX: usize = 20_000_000;
/// The reserve is asked again after so many, since it also says when nobody waits for the work any more.
const STEPS_UNASKED_MAX: usize = 100_000;
/// How many triple patterns may be written. Each can take a stage.
const PATTERNS_MAX: usize = 1_000;
/// With more than this, it pays to ask first which properties are in use.
pub(crate) const FEW_PATTERNS_MAX: usize = 48;
const PATTERN_BYTES: usize = 4 << 10;
/// A term of `VALUES` is in the algebra, twice in the plan, and in the look-up of its id.
const TERM_COPIES: usize = 4;
const RESERVE_STEP_BYTES: usize = 64 << 10;

pub(crate) struct Budget<'a> {
    reserve: Reserve<'a>,
    reserved_bytes: usize,
    spent_bytes: usize,
    steps: usize,
    patterns: usize,
    pub patterns_max: usize,
}

pub(crate) fn too_large(why: &str) -> Error {
    Error::OverBudget(format!(
        "with `infer` this request expands too far: {why}. Name the properties and classes that it needs, or choose \
         fewer axioms with `axioms`"
    ))
}

/// With its allocation, and its place in a collection.
pub(crate) fn name_bytes(name: &NamedNode) -> usize {
    name.as_str().len() + 2 * size_of::<NamedNode>()
}

impl<'a> Budget<'a> {
    pub fn new(reserve: Reserve<'a>) -> Self {
        Self { reserve, reserved_bytes: 0, spent_bytes: 0, steps: 0, patterns: 0, patterns_max: PATTERNS_MAX }
    }

    pub fn follow(&mut self, steps: usize) -> Result<()> {
        self.steps += steps;
        if self.steps % STEPS_UNASKED_MAX < steps {
            (self.reserve)(self.reserved_bytes)?;
        }
        if self.steps > STEPS_MAX {
            return Err(too_large(&format!("it takes over {STEPS_MAX} steps through the hierarchies")));
        }
        Ok(())
    }

    pub fn add_pattern(&mut self) -> Result<()> {
        self.patterns += 1;
        self.check_patterns(self.patterns)?;
        self.spend(PATTERN_BYTES)
    }

    /// For a copy of it.
    pub fn add_way(&mut self, way: &Way) -> Result<()> {
        self.check_patterns(way.patterns())?;
        self.spend(way.size_bytes())
    }

    fn check_patterns(&self, count: usize) -> Result<()> {
        if count > self.patterns_max {
            return Err(too_large(&format!("it takes over {} further triple patterns", self.patterns_max)));
        }
        Ok(())
    }

    pub fn add_name(&mut self, name: &NamedNode) -> Result<()> {
        self.spend(TERM_COPIES * name_bytes(name))
    }

    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.spent_bytes += bytes;
        if self.spent_bytes > self.reserved_bytes {
            self.reserved_bytes = self.spent_bytes + RESERVE_STEP_BYTES;
            (self.reserve)(self.reserved_bytes)?;
        }
        Ok(())
    }
}
