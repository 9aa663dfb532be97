//! The [operations of an update](https://www.w3.org/TR/sparql11-query/#rUpdate).

use std::mem::take;
use std::sync::Arc;

use hexad_model::Result;
use oxrdf::NamedNode;
use spargebra::algebra::{GraphPattern, GraphTarget, QueryDataset};
use spargebra::term::{GraphName, GraphNamePattern, NamedNodePattern, Quad, QuadPattern, TriplePattern};

use super::Parser;
use super::limits::NODE_BYTES;
use super::token::Kind;
use super::triples::{Triples, Usage};
use crate::{Operation, Transfer, Update};

impl Parser<'_, '_> {
    pub(super) fn update(&mut self) -> Result<Update> {
        let mut operations = Vec::new();
        loop {
            self.prologue()?;
            if self.tokens.peek()?.kind == Kind::End {
                return Ok(Update { operations, has_document: false });
            }
            // Each operation is planned alone.
            self.limits.operators = 0;
            self.graph_variables = Default::default();
            self.limits.spend(2 * size_of::<Operation>())?;
            operations.push(self.subtree(Self::operation)?);
            if !self.tokens.take(";")? {
                self.tokens.expect(Kind::End, "`;` or the end of the update")?;
            }
        }
    }

    fn operation(&mut self) -> Result<Operation> {
        let verb = self.tokens.next()?;
        if verb.is("INSERT") && self.tokens.take("DATA")? {
            self.block = self.new_block();
            let data = self.quads(Usage::InsertData, None, |quad| Quad::try_from(quad).ok())?;
            Ok(Operation::InsertData { data })
        } else if verb.is("DELETE") && self.tokens.take("DATA")? {
            let data =
                self.quads(Usage::DeleteData, None, |quad| Quad::try_from(quad).ok()?.try_into().ok())?;
            Ok(Operation::DeleteData { data })
        } else if verb.is("DELETE") && self.tokens.take("WHERE")? {
            self.delete_where()
        } else if verb.is_any(&["INSERT", "DELETE"]) {
            self.modify(None, verb.is("DELETE"))
        } else if verb.is("WITH") {
            let graph = self.graph_iri()?;
            match self.tokens.next()? {
                verb if verb.is_any(&["INSERT", "DELETE"]) => self.modify(Some(graph), verb.is("DELETE")),
                other => Err(self.tokens.unexpected(other, "DELETE or INSERT")),
            }
        } else if verb.is("LOAD") {
            let (silent, source) = (self.tokens.take("SILENT")?, self.iri()?);
            let destination =
                if self.tokens.take("INTO")? { self.named_graph()?.into() } else { GraphName::DefaultGraph };
            Ok(Operation::Load { silent, source, destination })
        } else if verb.is("CLEAR") {
            Ok(Operation::Clear { silent: self.tokens.take("SILENT")?, graph: self.graph_target()? })
        } else if verb.is("DROP") {
            Ok(Operation::Drop { silent: self.tokens.take("SILENT")?, graph: self.graph_target()? })
        } else if verb.is("CREATE") {
            Ok(Operation::Create { silent: self.tokens.take("SILENT")?, graph: self.named_graph()? })
        } else if verb.is("ADD") {
            self.transfer(Transfer::Add)
        } else if verb.is("COPY") {
            self.transfer(Transfer::Copy)
        } else if verb.is("MOVE") {
            self.transfer(Transfer::Move)
        } else {
            Err(self.tokens.unexpected(verb, "an update operation, such as INSERT or DELETE"))
        }
    }

    fn named_graph(&mut self) -> Result<NamedNode> {
        self.tokens.require("GRAPH")?;
        self.graph_iri()
    }

    fn graph_target(&mut self) -> Result<GraphTarget> {
        match self.tokens.next()? {
            token if token.is("GRAPH") => self.graph_iri().map(GraphTarget::NamedNode),
            token if token.is("DEFAULT") => Ok(GraphTarget::DefaultGraph),
            token if token.is("NAMED") => Ok(GraphTarget::NamedGraphs),
            token if token.is("ALL") => Ok(GraphTarget::AllGraphs),
            token => Err(self.tokens.unexpected(token, "GRAPH, DEFAULT, NAMED or ALL")),
        }
    }

    fn graph_or_default(&mut self) -> Result<GraphName> {
        if self.tokens.take("DEFAULT")? {
            return Ok(GraphName::DefaultGraph);
        }
        self.tokens.take("GRAPH")?;
        self.graph_iri().map(GraphName::NamedNode)
    }

    fn transfer(&mut self, kind: Transfer) -> Result<Operation> {
        let spent_bytes = self.limits.spent_bytes;
        let (silent, from) = (self.tokens.take("SILENT")?, self.graph_or_default()?);
        self.tokens.require("TO")?;
        let to = self.graph_or_default()?;
        // Before it runs, it is replaced by up to four operations. They have a pattern, a template, and two more
        // copies of each name.
        let name_bytes = self.limits.spent_bytes - spent_bytes;
        self.limits.spend(4 * 2 * size_of::<Operation>() + 2 * NODE_BYTES + 2 * name_bytes)?;
        Ok(Operation::Transfer { kind, silent, from, to })
    }

    /// Reads the rest of `DELETE … INSERT … WHERE`, after its first `DELETE` or `INSERT`.
    fn modify(&mut self, with: Option<NamedNode>, has_delete: bool) -> Result<Operation> {
        let (mut delete, mut insert) = (Vec::new(), Vec::new());
        if has_delete {
            delete = self.quads(Usage::DeleteTemplate, with.as_ref(), |quad| quad.try_into().ok())?;
        }
        if !has_delete || self.tokens.take("INSERT")? {
            insert = self.quads(Usage::Template, with.as_ref(), Some)?;
        }
        let using = self.dataset("USING")?;
        let using =
            using.or(with.map(|graph| QueryDataset { default: vec![graph], named: None })).map(Arc::new);
        self.tokens.require("WHERE")?;
        // The pattern's blank node labels have nothing to do with those of other operations.
        let data_labels = take(&mut self.blank_node_blocks);
        let pattern = Box::new(self.group()?);
        self.blank_node_blocks = data_labels;
        self.limits.spend(self.base.as_ref().map_or(0, |base| base.len()))?;
        Ok(Operation::DeleteInsert { delete, insert, using, pattern, base_iri: self.base.clone() })
    }

    fn delete_where(&mut self) -> Result<Operation> {
        let spent_bytes = self.limits.spent_bytes;
        let (quads, empty_graphs) = self.quads_and_empty_graphs(Usage::DeleteWhere, None, Some)?;
        // The template is the pattern too, so it is held twice.
        self.limits.spend(self.limits.spent_bytes - spent_bytes + NODE_BYTES)?;
        let mut blocks = Vec::new();
        for block in quads.chunk_by(|a, b| a.graph_name == b.graph_name) {
            let triple = |quad: &QuadPattern| {
                let QuadPattern { subject, predicate, object, .. } = quad.clone();
                TriplePattern { subject, predicate, object }
            };
            let inner = Box::new(GraphPattern::Bgp { patterns: block.iter().map(triple).collect() });
            self.limits.count_operators(1)?;
            blocks.push(match block[0].graph_name.clone() {
                GraphNamePattern::DefaultGraph => *inner,
                GraphNamePattern::NamedNode(name) => GraphPattern::Graph { name: name.into(), inner },
                GraphNamePattern::Variable(name) => GraphPattern::Graph { name: name.into(), inner },
            });
        }
        for name in empty_graphs {
            blocks.push(GraphPattern::Graph { name, inner: Box::default() });
        }
        let pattern = Box::new(match blocks.is_empty() {
            true => GraphPattern::default(),
            false => self.limits.balance(blocks, |left, right| GraphPattern::Join { left, right })?,
        });
        let delete = quads.into_iter().map(|quad| quad.try_into().expect("it has no blank nodes")).collect();
        Ok(Operation::DeleteInsert { delete, insert: Vec::new(), using: None, pattern, base_iri: None })
    }

    /// Reads triples and `GRAPH` blocks in braces. Those outside any block go in the graph `with`, if there is one.
    /// `narrow` converts each to the type that has room for only the terms that `usage` allows.
    fn quads<T>(
        &mut self,
        usage: Usage,
        with: Option<&NamedNode>,
        narrow: fn(QuadPattern) -> Option<T>,
    ) -> Result<Vec<T>> {
        Ok(self.quads_and_empty_graphs(usage, with, narrow)?.0)
    }

    /// In a `DELETE WHERE`, it also gives the graphs of blocks without triples. These match only if the graph exists.
    fn quads_and_empty_graphs<T>(
        &mut self,
        usage: Usage,
        with: Option<&NamedNode>,
        narrow: fn(QuadPattern) -> Option<T>,
    ) -> Result<(Vec<T>, Vec<NamedNodePattern>)> {
        let (mut quads, mut empty_graphs, mut block) = (Vec::new(), Vec::new(), Triples::new(usage));
        let mut read_into = |parser: &mut Self, graph: Option<NamedNodePattern>| {
            let (graph, graph_bytes) = match graph {
                None => (GraphNamePattern::DefaultGraph, 0),
                Some(NamedNodePattern::NamedNode(name)) => (name.clone().into(), name.as_str().len()),
                Some(NamedNodePattern::Variable(name)) => (name.clone().into(), name.as_str().len()),
            };
            // Converting after each statement keeps a large block from being held twice.
            let mut has_more = true;
            while has_more && parser.is_at_triples()? {
                parser.statement(&mut block)?;
                parser.limits.spend(block.triples.len().saturating_mul(graph_bytes))?;
                quads.extend(block.triples.drain(..).map(|TriplePattern { subject, predicate, object }| {
                    narrow(QuadPattern { subject, predicate, object, graph_name: graph.clone() })
                        .expect("its terms were checked as they were read")
                }));
                has_more = parser.tokens.take(".")?;
            }
            Ok(())
        };
        self.bracketed(["{", "}"], |parser| {
            loop {
                parser.limits.spend(with.map_or(0, |graph| graph.as_str().len()))?;
                read_into(parser, with.cloned().map(NamedNodePattern::from))?;
                if !parser.tokens.take("GRAPH")? {
                    return Ok(());
                }
                let token = parser.tokens.next()?;
                let graph = match token.kind {
                    Kind::Variable => parser.variable_in(token, usage)?.into(),
                    _ => parser.iri_of(token)?.into(),
                };
                parser.check_graph(&graph, token.at)?;
                parser.bracketed(["{", "}"], |parser| {
                    if usage != Usage::DeleteWhere || parser.is_at_triples()? {
                        return read_into(parser, Some(graph));
                    }
                    empty_graphs.push(graph);
                    parser.limits.count_operators(1)
                })?;
                parser.tokens.take(".")?;
            }
        })?;
        Ok((quads, empty_graphs))
    }
}
