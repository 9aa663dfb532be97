//! A *mapping* is a `CONSTRUCT` in which each column of a table is a variable, as [Tarql](https://tarql.github.io) has it.
//!
//! It reads nothing but one row at a time, so it needs no planner. Its `WHERE` becomes a list of [`Step`]s, each of
//! which fills or tests the row's *slots*, and its template is then written from those.
//!
//! SPARQL leaves a variable unbound if its expression fails, and leaves out a triple that is not valid. For a load that
//! would be a silent loss. So a slot keeps the reason of a failure, and `run` reports it if a triple needs that slot.

mod compile;
mod formula;
mod pairing;
mod run;
mod slots;

use std::collections::HashMap;
use std::time::UNIX_EPOCH;

use hexad_model::{Error, Prefixes, Result, Term};
use hexad_sparql::{Context, Declarations, Expr, parse_mapping};
use oxrdf::Variable;
use regex_automata::meta::Regex;

pub(crate) use self::run::Run;
pub(crate) use self::slots::Slot;

/// The variable that counts a table's rows from 1, unless a column has its name.
const ROW_NUMBER: &str = "ROWNUM";
/// How many of a table's columns an error lists.
const NAMES_SHOWN_MAX: usize = 40;

pub struct Mapping {
    /// The name of each slot's variable.
    names: Vec<String>,
    /// The slots that are read before anything sets them, and so must be columns.
    inputs: Vec<usize>,
    /// Those of the inputs that an `OPTIONAL` only falls back on, and that so need not be columns.
    fallbacks: Vec<usize>,
    /// The slot that tells one row from another, for `BNODE("label")`.
    row_key: Option<usize>,
    steps: Vec<Step>,
    expressions: Vec<Expr>,
    template: Vec<[Place; 3]>,
    prefixes: HashMap<String, String>,
    context: Context,
}

/// Expressions are given by their position in [`Mapping::expressions`].
enum Step {
    Bind {
        expression: usize,
        slot: usize,
    },
    Filter {
        expression: usize,
    },
    /// `tarql:expandPrefixedName`.
    Expand {
        from: usize,
        slot: usize,
    },
    /// `apf:strSplit`. The further steps are taken once for each piece.
    Split {
        from: usize,
        separator: Regex,
        slot: usize,
    },
    /// If no solution reaches the [`Step::Matched`] at `end`, the row goes on from there without `slots`.
    /// Those that have taken a column's name then get its cell, from the first slot of their pair in `kept`.
    Optional {
        end: usize,
        slots: Vec<usize>,
        kept: Vec<(usize, usize)>,
    },
    Matched,
}

/// What stands in one position of the template.
enum Place {
    Constant(Term),
    Slot(usize),
    /// A new blank node for each solution.
    Blank(usize),
}

/// Where one table has what the mapping reads.
pub(crate) struct Columns {
    /// Each slot with the position of its column.
    pub slots: Vec<(usize, usize)>,
    pub row_number: Option<usize>,
}

impl Mapping {
    /// `base` is what relative IRIs are resolved against, unless the text declares its own.
    pub fn parse(text: &str, base: Option<&str>) -> Result<Self> {
        let usual = Prefixes::default();
        let usual = usual.0.iter().map(|(name, iri)| (name.as_str(), iri.as_str()));
        let declarations = Declarations::new(usual.chain(compile::PREFIXES));
        let (query, prefixes) = declarations.parse(text.into(), |text| parse_mapping(text, base))?;
        let now_unix_ms = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as i64);
        let base_iri = query.base_iri().map(|iri| iri.as_str().to_owned());
        compile::compile(query, prefixes, Context { now_unix_ms, base_iri, seed: 0 })
    }

    /// Finds each variable among a table's `headings`.
    pub(crate) fn columns(&self, headings: &[String]) -> Result<Columns> {
        let variables = Vec::from_iter(headings.iter().map(|heading| variable_of(heading)));
        let mut columns = Columns { slots: Vec::new(), row_number: None };
        for &slot in &self.inputs {
            let name = &self.names[slot];
            let mut found = (0..variables.len()).filter(|&column| variables[column] == *name);
            match (found.next(), found.next()) {
                (Some(column), None) => columns.slots.push((slot, column)),
                (None, _) if name == ROW_NUMBER => columns.row_number = Some(slot),
                (None, _) if self.fallbacks.contains(&slot) => {}
                (None, _) => return Err(no_column(name, &variables)),
                (Some(first), Some(second)) => {
                    return Err(Error::Invalid(format!(
                        "the columns {} and {} are both ?{name}; rename one",
                        first + 1,
                        second + 1
                    )));
                }
            }
        }
        Ok(columns)
    }
}

/// A heading, with `_` for each character that a variable's name cannot have.
fn variable_of(heading: &str) -> String {
    let fits = |character: char| character.is_alphanumeric() && Variable::new(character).is_ok();
    heading.trim().replace(|character| !fits(character), "_")
}

fn no_column(name: &str, variables: &[String]) -> Error {
    let shown = Vec::from_iter(variables.iter().take(NAMES_SHOWN_MAX).map(|it| format!("?{it:.60}")));
    let more = if variables.len() > NAMES_SHOWN_MAX { " …" } else { "" };
    Error::Invalid(format!(
        "the mapping reads ?{name}, which is no column and is not set by an earlier BIND. The columns are {}{more}",
        shown.join(" ")
    ))
}
