//! Parsing.

use hexad_model::{Error, Result};
use oxrdf::Variable;
use spargebra::{Query, SparqlParser, Update};

/// The greatest depth of a parsed request, counting patterns, paths and expressions together.
pub const DEPTH_MAX: usize = 128;

/// The most memory that the parsed form of a request of `text_bytes` may take.
pub fn parsed_bytes_max(text_bytes: usize) -> usize {
    (16 * text_bytes).max(8 << 20)
}

fn parser(base: Option<&str>) -> Result<SparqlParser> {
    base.map_or(Ok(SparqlParser::new()), |base| SparqlParser::new().with_base_iri(base))
        .map_err(|error| Error::Invalid(error.to_string()))
}

pub fn parse_query(text: &str, base: Option<&str>) -> Result<Query> {
    parser(base)?.parse_query(text).map_err(|error| Error::Invalid(error.to_string()))
}

pub fn parse_update(text: &str, base: Option<&str>) -> Result<Update> {
    parser(base)?.parse_update(text).map_err(|error| Error::Invalid(error.to_string()))
}

/// The columns of a `SELECT`, in order. Other forms have none.
pub fn variables(query: &Query) -> Vec<Variable> {
    let mut variables = Vec::new();
    if let Query::Select { pattern, .. } = query {
        pattern.on_in_scope_variable(|variable| variables.push(variable.clone()));
    }
    variables
}
