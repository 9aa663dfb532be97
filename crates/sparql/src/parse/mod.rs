//! Parses a request into spargebra's algebra, whatever a stranger sends.
//!
//! The grammar is spargebra's. It is a recursive parser that backtracks, so on its own a few kilobytes can
//! overflow the stack, run for years, or expand to gigabytes. Each operation therefore goes through:
//!
//! 1. `token`: split the text as the specification does, and resolve names (`prologue`).
//! 2. `cost`: refuse what would be too deep, too slow or too large to parse.
//! 3. `guard`: write the tokens out in a plain form that spargebra cannot read in any other way.
//! 4. `tidy`: balance long chains and bound the depth, for all the recursive code that follows.
//!
//! Plain `INSERT DATA` and `DELETE DATA` blocks skip the last three (`data`): they are most of the bytes that a
//! cluster parses, and need no grammar to speak of.

mod cost;
mod data;
mod guard;
mod prologue;
mod tidy;
mod token;

pub use data::text_bytes;
pub use guard::service_text;
use hexad_model::{Error, Result};
use oxrdf::{BlankNode, NamedOrBlankNode, Term, Variable};
use rustc_hash::FxHashSet;
use spargebra::{GraphUpdateOperation, Query, SparqlParser, Update};
pub use tidy::DEPTH_MAX;

use self::cost::Allowance;
use self::guard::PlainText;
use self::prologue::Prologue;
use self::token::{Kind, Tokens};

/// The most memory that a parsed request may take if the caller does not say.
const PARSED_BYTES_MAX: usize = 256 << 20;

/// Is told, as parsing goes, how many bytes the parsed request needs in all, and may refuse.
pub type Reserve<'a> = &'a mut dyn FnMut(usize) -> Result<()>;

pub fn parse_query(text: &str, base: Option<&str>) -> Result<Query> {
    parse_query_within(text, base, &mut default_reserve)
}

pub fn parse_update(text: &str, base: Option<&str>) -> Result<Update> {
    parse_update_within(text, base, &mut default_reserve)
}

fn default_reserve(bytes: usize) -> Result<()> {
    if bytes > PARSED_BYTES_MAX {
        return Err(Error::OverBudget(format!("the request expands to over {PARSED_BYTES_MAX} bytes")));
    }
    Ok(())
}

pub fn parse_query_within(text: &str, base: Option<&str>, reserve: Reserve<'_>) -> Result<Query> {
    let (mut tokens, mut prologue, mut allowance) =
        (Tokens::new(text), Prologue::new(base)?, Allowance::new(reserve));
    prologue.read(&mut tokens, &mut allowance)?;
    let plain = PlainText::read(&mut tokens, &prologue, &mut allowance)?;
    let mut query = plain.parse(&tokens, |text| SparqlParser::new().parse_query(text))?;
    tokens.expect(Kind::End, "the end of the query")?;
    let (Query::Select { pattern, base_iri, .. }
    | Query::Construct { pattern, base_iri, .. }
    | Query::Describe { pattern, base_iri, .. }
    | Query::Ask { pattern, base_iri, .. }) = &mut query;
    *base_iri = prologue.base;
    plain.order_columns(pattern);
    tidy::tidy(pattern)?;
    Ok(query)
}

pub fn parse_update_within(text: &str, base: Option<&str>, reserve: Reserve<'_>) -> Result<Update> {
    let (mut tokens, mut prologue, mut allowance) =
        (Tokens::new(text), Prologue::new(base)?, Allowance::new(reserve));
    let mut operations = Vec::new();
    let mut blank_nodes = FxHashSet::default();
    loop {
        prologue.read(&mut tokens, &mut allowance)?;
        let start = tokens.peek()?;
        if start.kind == Kind::End {
            return Ok(Update { base_iri: prologue.base, operations });
        }
        for mut operation in read_operation(&mut tokens, &prologue, &mut allowance)? {
            match &mut operation {
                GraphUpdateOperation::DeleteInsert { pattern, .. } => tidy::tidy(pattern)?,
                GraphUpdateOperation::InsertData { data } => {
                    let own: FxHashSet<_> = data.iter().flat_map(blank_nodes_of).cloned().collect();
                    if let Some(shared) = own.iter().find(|node| blank_nodes.contains(*node)) {
                        return Err(
                            tokens.error(start.at, format!("{shared} is also in an earlier operation"))
                        );
                    }
                    blank_nodes.extend(own);
                }
                _ => {}
            }
            operations.push(operation);
        }
        if !tokens.take(";")? {
            tokens.expect(Kind::End, "`;` or the end of the update")?;
        }
    }
}

/// `COPY`, `MOVE` and `ADD` are each several operations in the algebra.
fn read_operation(
    tokens: &mut Tokens<'_>,
    prologue: &Prologue,
    allowance: &mut Allowance<'_>,
) -> Result<Vec<GraphUpdateOperation>> {
    if let Some(operation) = data::read(tokens, prologue, allowance)? {
        return Ok(vec![operation]);
    }
    let plain = PlainText::read(tokens, prologue, allowance)?;
    Ok(plain.parse(tokens, |text| SparqlParser::new().parse_update(text))?.operations)
}

fn blank_nodes_of(quad: &spargebra::term::Quad) -> impl Iterator<Item = &BlankNode> {
    let subject = if let NamedOrBlankNode::BlankNode(node) = &quad.subject { Some(node) } else { None };
    subject.into_iter().chain(if let Term::BlankNode(node) = &quad.object { Some(node) } else { None })
}

/// The columns of a `SELECT`, in order. Other forms have none.
pub fn variables(query: &Query) -> Vec<Variable> {
    let mut variables = Vec::new();
    if let Query::Select { pattern, .. } = query {
        pattern.on_in_scope_variable(|variable| variables.push(variable.clone()));
    }
    variables
}
