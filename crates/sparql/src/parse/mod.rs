//! A recursive-descent parser for [SPARQL 1.1](https://www.w3.org/TR/sparql11-query/#sparqlGrammar), which
//! [translates to the algebra](https://www.w3.org/TR/sparql11-query/#sparqlQuery) as it goes. The algebra's
//! types are spargebra's.
//!
//! The text may come from anyone. The parser looks one token ahead and never backtracks, so its time follows the
//! size of the tree that it builds, and `limits` bounds that tree's memory and depth while it grows. Names go
//! in the standard library's hash tables, whose collisions cannot be chosen in advance.
//!
//! `token` splits the text and `terms` reads IRIs, literals and variables. `triples`, `pattern`, `expression`,
//! `query` and `update` each hold one part of the grammar, as methods of [`Parser`].

mod expression;
mod limits;
mod magic;
mod options;
mod parameters;
mod pattern;
mod prefixes;
mod query;
mod search;
mod special_graphs;
mod terms;
mod token;
mod triples;
mod update;

use std::collections::HashMap;

use hexad_model::{Error, Result};
use oxiri::Iri;
use oxrdf::Variable;
use spargebra::Query;

use self::limits::Limits;
pub use self::limits::{DEPTH_MAX, Reserve};
pub use self::parameters::{Parameterised, parameterise, parse_parameterised, placeholder};
pub use self::pattern::service_text;
pub use self::prefixes::{Declarations, check_prefix_name, declared_prefixes, undeclared_prefixes};
use self::query::Level;
use self::special_graphs::GraphVariables;
pub use self::special_graphs::check_graph_name;
use self::token::{Kind, Tokens};
use crate::Update;

/// The most memory that a parsed request may take if the caller does not say.
const PARSED_BYTES_MAX: usize = 256 << 20;

/// Parses a query. Relative IRIs are resolved against `base`, unless the query declares its own.
pub fn parse_query(text: &str, base: Option<&str>) -> Result<Query> {
    parse_query_within(text, base, &mut default_reserve)
}

/// Parses an update. Relative IRIs are resolved against `base`, unless the update declares its own.
pub fn parse_update(text: &str, base: Option<&str>) -> Result<Update> {
    parse_update_within(text, base, &mut default_reserve)
}

/// The one magic predicate that a mapping may have.
pub const STR_SPLIT: &str = "http://jena.apache.org/ARQ/property#strSplit";

/// Parses a query that maps a table, and also gives its prefixes.
pub fn parse_mapping(text: &str, base: Option<&str>) -> Result<(Query, HashMap<String, String>)> {
    despite_escapes(text, &mut default_reserve, |text, reserve| {
        let mut parser = Parser { is_mapping: true, ..Parser::new(text, base, reserve)? };
        let query = parser.whole_query()?;
        Ok((query, parser.prefixes.into_iter().map(|(name, iri)| (name.into(), iri)).collect()))
    })
}

fn default_reserve(bytes: usize) -> Result<()> {
    if bytes > PARSED_BYTES_MAX {
        return Err(Error::OverBudget(format!("the request expands to over {PARSED_BYTES_MAX} bytes")));
    }
    Ok(())
}

/// Like [`parse_query`], but asks `reserve` for the memory that the result takes.
pub fn parse_query_within(text: &str, base: Option<&str>, reserve: Reserve<'_>) -> Result<Query> {
    despite_escapes(text, reserve, |text, reserve| Parser::new(text, base, reserve)?.whole_query())
}

/// Like [`parse_update`], but asks `reserve` for the memory that the result takes.
pub fn parse_update_within(text: &str, base: Option<&str>, reserve: Reserve<'_>) -> Result<Update> {
    despite_escapes(text, reserve, |text, reserve| Parser::new(text, base, reserve)?.update())
}

/// A `\u` escape outside a string or an IRI is so rare that it is looked for only once parsing has failed.
fn despite_escapes<T>(
    text: &str,
    reserve: Reserve<'_>,
    parse: impl Fn(&str, Reserve<'_>) -> Result<T>,
) -> Result<T> {
    match parse(text, reserve) {
        Err(Error::Syntax { .. }) if token::bare_escapes(text).next().is_some() => {
            reserve(text.len())?;
            parse(&token::without_bare_escapes(text), &mut |bytes| reserve(text.len() + bytes))
        }
        parsed => parsed,
    }
}

/// The columns of a `SELECT`, in order. Other forms have none.
pub fn variables(query: &Query) -> Vec<Variable> {
    let mut variables = Vec::new();
    if let Query::Select { pattern, .. } = query {
        pattern.on_in_scope_variable(|variable| variables.push(variable.clone()));
    }
    variables
}

struct Parser<'a, 'r> {
    tokens: Tokens<'a>,
    limits: Limits<'r>,
    base: Option<Iri<String>>,
    prefixes: HashMap<&'a str, String>,
    /// Where each variable is first written, which orders the columns of `SELECT *`.
    variable_positions: HashMap<&'a str, usize>,
    /// The block in which each blank node label was first used. A block is a basic graph pattern or the data of
    /// one `INSERT DATA`, and is known by its number.
    blank_node_blocks: HashMap<&'a str, usize>,
    /// The block that is being read.
    block: usize,
    /// How many blocks have been begun.
    blocks: usize,
    /// The `SELECT`, or other query form, whose clauses are being read.
    level: Level<'a>,
    /// How many variables the parser has made up.
    hidden_variables: usize,
    /// How many calls of `RAND`, `UUID`, `STRUUID` and `BNODE` have been read.
    volatile_calls: usize,
    /// Whether the pattern that is being read is for another endpoint.
    is_in_service: bool,
    is_in_exists: bool,
    is_mapping: bool,
    /// Whether the text is that of a [`Parameterised`] query.
    takes_placeholders: bool,
    graph_variables: GraphVariables,
}

impl<'a, 'r> Parser<'a, 'r> {
    fn new(text: &'a str, base: Option<&str>, reserve: Reserve<'r>) -> Result<Self> {
        let base = base.map(|base| Iri::parse(base.to_owned())).transpose();
        Ok(Self {
            tokens: Tokens::new(text),
            limits: Limits::new(reserve),
            base: base.map_err(|error| Error::Invalid(format!("the base IRI is invalid: {error}")))?,
            prefixes: HashMap::new(),
            variable_positions: HashMap::new(),
            blank_node_blocks: HashMap::new(),
            block: 0,
            blocks: 0,
            level: Level::default(),
            hidden_variables: 0,
            volatile_calls: 0,
            is_in_service: false,
            is_in_exists: false,
            is_mapping: false,
            takes_placeholders: false,
            graph_variables: GraphVariables::default(),
        })
    }

    fn whole_query(&mut self) -> Result<Query> {
        let query = self.query()?;
        self.tokens.expect(Kind::End, "the end of the query")?;
        Ok(query)
    }

    fn new_block(&mut self) -> usize {
        self.blocks += 1;
        self.blocks
    }

    /// A new variable. The hyphen in its name keeps it apart from any that a query can write.
    fn hidden_variable(&mut self, purpose: &str) -> Variable {
        self.hidden_variables += 1;
        Variable::new_unchecked(format!("{purpose}-{}", self.hidden_variables))
    }
}

/// Whether the parser made this variable up, so that `*` does not stand for it.
pub fn is_hidden(variable: &Variable) -> bool {
    variable.as_str().contains('-')
}
