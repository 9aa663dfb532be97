//! The short way through `INSERT DATA` and `DELETE DATA`: from tokens straight to quads.
//!
//! It knows terms, `GRAPH`, and the `.`, `;` and `,` between them. At anything else (`[ ]`, a collection, a
//! mistake) it gives up, and the whole operation is read again by the full grammar. So it never has to explain
//! a syntax error, and a test need only show that the two agree whenever this one answers.

use hexad_model::Result;
use oxrdf::vocab::rdf;
use oxrdf::{BlankNode, NamedOrBlankNode, Term, TermRef};
use spargebra::GraphUpdateOperation;
use spargebra::term::{GraphName, GroundQuad, Quad};

use super::cost::{Allowance, QUAD_BYTES};
use super::prologue::Prologue;
use super::token::{Kind, Tokens};

/// `None`, with nothing read, unless a plain data operation comes next.
pub(super) fn read(
    tokens: &mut Tokens<'_>,
    prologue: &Prologue,
    allowance: &mut Allowance<'_>,
) -> Result<Option<GraphUpdateOperation>> {
    let spent_bytes = allowance.spent_bytes;
    let mut block = Block { tokens: tokens.clone(), prologue, allowance, quads: Vec::new() };
    let operation = block.operation()?;
    match operation {
        Some(_) => *tokens = block.tokens,
        None => allowance.spent_bytes = spent_bytes,
    }
    Ok(operation)
}

struct Block<'t, 'a, 'r> {
    tokens: Tokens<'t>,
    prologue: &'a Prologue,
    allowance: &'a mut Allowance<'r>,
    quads: Vec<Quad>,
}

impl Block<'_, '_, '_> {
    fn operation(&mut self) -> Result<Option<GraphUpdateOperation>> {
        let verb = self.tokens.next()?;
        if !(verb.is_any(&["INSERT", "DELETE"])
            && self.tokens.take("DATA")?
            && self.graph(&GraphName::DefaultGraph)?)
        {
            return Ok(None);
        }
        let data = std::mem::take(&mut self.quads);
        if verb.is("INSERT") {
            return Ok(Some(GraphUpdateOperation::InsertData { data }));
        }
        let ground: Result<_, ()> = data.into_iter().map(GroundQuad::try_from).collect();
        Ok(ground.ok().map(|data| GraphUpdateOperation::DeleteData { data }))
    }

    /// Reads a pair of braces. Like the methods below, it returns false to give up.
    fn graph(&mut self, graph: &GraphName) -> Result<bool> {
        if !self.tokens.take("{")? {
            return Ok(false);
        }
        while !self.tokens.take("}")? {
            let is_read = if graph == &GraphName::DefaultGraph && self.tokens.take("GRAPH")? {
                let Some(Term::NamedNode(name)) = self.term()? else { return Ok(false) };
                let is_read = self.graph(&name.into())?;
                self.tokens.take(".")?;
                is_read
            } else {
                self.statement(graph)?
                    && (self.tokens.take(".")? || self.tokens.peek()?.is_any(&["}", "GRAPH"]))
            };
            if !is_read {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn statement(&mut self, graph: &GraphName) -> Result<bool> {
        let Some(subject) = self.term()? else { return Ok(false) };
        let graph_bytes = if let GraphName::NamedNode(name) = graph { name.as_str().len() } else { 0 };
        let shared_bytes = QUAD_BYTES + graph_bytes + text_bytes(subject.as_ref());
        let Ok(subject) = NamedOrBlankNode::try_from(subject) else { return Ok(false) };
        loop {
            let predicate = match self.tokens.next()? {
                token if token.text == "a" => rdf::TYPE.into_owned(),
                token if matches!(token.kind, Kind::Iri | Kind::PrefixedName) => {
                    self.prologue.iri(token, &self.tokens)?
                }
                _ => return Ok(false),
            };
            loop {
                let Some(object) = self.term()? else { return Ok(false) };
                self.allowance
                    .spend(shared_bytes + predicate.as_str().len() + text_bytes(object.as_ref()))?;
                let (subject, predicate) = (subject.clone(), predicate.clone());
                self.quads.push(Quad { subject, predicate, object, graph_name: graph.clone() });
                if !self.tokens.take(",")? {
                    break;
                }
            }
            if !self.tokens.take(";")? || self.tokens.peek()?.is_any(&[".", "}"]) {
                return Ok(true);
            }
        }
    }

    fn term(&mut self) -> Result<Option<Term>> {
        let token = self.tokens.next()?;
        Ok(match token.kind {
            Kind::Iri | Kind::PrefixedName => Some(self.prologue.iri(token, &self.tokens)?.into()),
            Kind::Blank => Some(BlankNode::new_unchecked(&token.text[2..]).into()),
            _ => self.prologue.literal(token, &mut self.tokens)?.map(Term::from),
        })
    }
}

/// The heap that a parsed term takes.
pub fn text_bytes(term: TermRef<'_>) -> usize {
    match term {
        TermRef::NamedNode(iri) => iri.as_str().len(),
        TermRef::BlankNode(node) => node.as_str().len(),
        TermRef::Literal(literal) => literal.value().len() + literal.datatype().as_str().len(),
    }
}
