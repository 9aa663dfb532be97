//! Bounds on what a request may make the parser build.
//!
//! - **Memory.** Prefixes expand, and `;`, `,` and `GRAPH` copy terms into every triple, so a tree can be far
//!   larger than its text. Memory is reserved as the tree grows.
//! - **Stack.** The parser recurses on brackets. Everything that later walks, clones or drops the tree recurses on
//!   its depth, which also grows along a chain such as `OPTIONAL { } OPTIONAL { } …`. Chains of an associative
//!   operator are built as balanced trees, so they may be much longer. That stack is reserved too.

use hexad_model::{Error, Result};

use super::Parser;

/// The greatest depth of a parsed request, counting patterns, paths and expressions together.
pub const DEPTH_MAX: usize = 1_200;
/// How many brackets, of any kind, may be open at once.
const BRACKETS_MAX: usize = 128;
/// The most operators that the planner treats one by one, in a query or one operation of an update. Triple
/// patterns, rows of `VALUES` and the insides of expressions do not count.
const OPERATORS_MAX: usize = 4096;

/// A triple or a node of the tree without its text, in a vector that may be half empty, with its allocations.
pub(super) const NODE_BYTES: usize = 320;
/// Walking the tree takes up to this much stack for each level. A thread keeps enough for the first levels anyway.
const LEVEL_STACK_BYTES: usize = 4 << 10;
const UNCOUNTED_LEVELS: usize = 128;
const RESERVE_STEP_BYTES: usize = 64 << 10;

/// Is told, as parsing goes, how many bytes the parsed request needs in all, and may refuse.
pub type Reserve<'a> = &'a mut dyn FnMut(usize) -> Result<()>;

pub(super) struct Limits<'a> {
    reserve: Reserve<'a>,
    reserved_bytes: usize,
    pub spent_bytes: usize,
    pub operators: usize,
    /// The depth of the part of the innermost [`Parser::subtree`] that has been built so far.
    depth: usize,
    /// The depth up to which the stack has been counted.
    counted_depth: usize,
    open_brackets: usize,
}

fn too_complex(why: String) -> Error {
    Error::Invalid(format!("the request is too complex: {why}"))
}

impl<'a> Limits<'a> {
    pub fn new(reserve: Reserve<'a>) -> Self {
        Self {
            reserve,
            reserved_bytes: 0,
            spent_bytes: 0,
            operators: 0,
            depth: 0,
            counted_depth: UNCOUNTED_LEVELS,
            open_brackets: 0,
        }
    }

    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.spent_bytes = self.spent_bytes.saturating_add(bytes);
        if self.spent_bytes > self.reserved_bytes {
            self.reserved_bytes = self.spent_bytes.saturating_add(self.spent_bytes.min(RESERVE_STEP_BYTES));
            (self.reserve)(self.reserved_bytes)?;
        }
        Ok(())
    }

    pub fn count_operators(&mut self, count: usize) -> Result<()> {
        self.operators += count;
        if self.operators > OPERATORS_MAX {
            return Err(too_complex(format!(
                "it has more than {OPERATORS_MAX} operators and clauses (VALUES and IN take long lists)"
            )));
        }
        self.spend(count * NODE_BYTES)
    }

    /// Counts a node that goes on top of what the current subtree holds so far.
    pub fn deepen(&mut self) -> Result<()> {
        self.depth += 1;
        if self.depth > DEPTH_MAX {
            return Err(too_complex(format!(
                "operators and clauses are nested or chained more than {DEPTH_MAX} deep"
            )));
        }
        let new_levels = self.depth.saturating_sub(self.counted_depth);
        self.counted_depth += new_levels;
        self.spend(NODE_BYTES + new_levels * LEVEL_STACK_BYTES)
    }

    /// Counts an operator that goes on top of what the current subtree holds so far.
    pub fn stack_operator(&mut self) -> Result<()> {
        self.count_operators(1)?;
        self.deepen()
    }

    /// Joins one or more operands of an associative operator in a balanced tree, keeping their order.
    pub fn balance<T>(&mut self, mut operands: Vec<T>, join: fn(Box<T>, Box<T>) -> T) -> Result<T> {
        while operands.len() > 1 {
            self.deepen()?;
            let mut level = std::mem::take(&mut operands).into_iter();
            while let Some(left) = level.next() {
                operands.push(match level.next() {
                    Some(right) => join(Box::new(left), Box::new(right)),
                    None => left,
                });
            }
        }
        Ok(operands.pop().expect("there is at least one operand"))
    }
}

impl Parser<'_, '_> {
    /// Reads a sibling of what has been built so far: the deeper of the two counts, not their sum.
    pub(super) fn subtree<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let sibling_depth = std::mem::take(&mut self.limits.depth);
        let tree = read(self)?;
        self.limits.depth = self.limits.depth.max(sibling_depth);
        Ok(tree)
    }

    /// Reads a pair of brackets, and a subtree between them. Every recursion of the parser goes through here.
    pub(super) fn bracketed<T>(
        &mut self,
        [open, close]: [&str; 2],
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.tokens.require(open)?;
        if self.limits.open_brackets == BRACKETS_MAX {
            return Err(too_complex(format!("brackets are nested more than {BRACKETS_MAX} deep")));
        }
        self.limits.open_brackets += 1;
        let tree = self.subtree(read)?;
        self.limits.open_brackets -= 1;
        self.tokens.require(close)?;
        Ok(tree)
    }

    /// Reads one or more operands with an associative operator between them.
    pub(super) fn chain<T>(
        &mut self,
        operator: &str,
        mut operand: impl FnMut(&mut Self) -> Result<T>,
        join: fn(Box<T>, Box<T>) -> T,
    ) -> Result<T> {
        self.subtree(|parser| {
            let first = operand(parser)?;
            if !parser.tokens.peek()?.is(operator) {
                return Ok(first);
            }
            let mut operands = vec![first];
            while parser.tokens.take(operator)? {
                parser.limits.count_operators(1)?;
                operands.push(parser.subtree(&mut operand)?);
            }
            parser.limits.balance(operands, join)
        })
    }
}
