//! A query that is lowered once, and then run with other subjects and objects.
//!
//! Lowering only numbers those terms. So if the arguments differ from each other and from the query's other constants,
//! as the placeholders do, then putting them into the table of constants gives the very program that their own query would.

use hexad_model::Term;
use hexad_sparql::placeholder;
use rustc_hash::FxHashMap;
use spargebra::Query;

use crate::{Program, RowOrder, lower_if_short};

#[derive(Debug)]
pub struct Prepared {
    program: Program,
    /// The number of the constant that each argument replaces.
    parameters: Vec<usize>,
}

impl Prepared {
    /// Lowers what [`hexad_sparql::parse_parameterised`] gave, unless that is long or fails.
    pub fn new(query: &Query, parameter_count: usize, row_order: RowOrder) -> Option<Self> {
        let program = lower_if_short(query, row_order)?.ok()?;
        let constant_of = |number| program.constant_numbers.get(&placeholder(number)).copied();
        let parameters = (0..parameter_count).map(constant_of).collect::<Option<_>>()?;
        Some(Self { program, parameters })
    }

    /// Gives `None` if an argument equals another constant. That query must be lowered by itself.
    pub fn bind(&self, arguments: Vec<Term>) -> Option<Program> {
        assert_eq!(arguments.len(), self.parameters.len(), "one text has one number of placeholders");
        let Program {
            select,
            constants,
            constant_numbers: _,
            names,
            dataset,
            base_iri,
            text_bytes,
            has_service,
            has_phrases,
        } = &self.program;
        let (mut constants, mut text_bytes) = (constants.clone(), *text_bytes);
        for (&number, argument) in self.parameters.iter().zip(arguments) {
            text_bytes += argument.as_ref().encoded().len();
            constants[number] = argument;
        }
        let constant_numbers: FxHashMap<Term, usize> = constants.iter().cloned().zip(0..).collect();
        (constant_numbers.len() == constants.len()).then(|| Program {
            select: select.clone(),
            constants,
            constant_numbers,
            names: names.clone(),
            dataset: dataset.clone(),
            base_iri: base_iri.clone(),
            text_bytes,
            has_service: *has_service,
            has_phrases: *has_phrases,
        })
    }
}
