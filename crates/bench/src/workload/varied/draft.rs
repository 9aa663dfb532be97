//! A template under construction, and the patterns and filters that the grammar adds to it.

use std::cmp::Ordering::{Equal, Greater, Less};

use super::constants::Constant;
use super::schema::{self, Hop, Origin};
use super::{Clause, Condition, Path, Term, Test, Var, Variable};
use crate::dice::Dice;
use crate::graph::{Kind, Predicate};

/// A hop that makes more rows than this for each entity may lead through a hub.
const MODEST_FAN_OUT: f64 = 40.0;

/// An entity in the pattern.
#[derive(Debug, Clone, Copy)]
pub struct Node {
    pub var: Var,
    pub kind: Kind,
    pub origin: Origin,
}

pub struct Draft {
    pub dice: Dice,
    pub variables: Vec<Variable>,
    /// The group that is being written.
    pub clauses: Vec<Clause>,
    /// An estimate of the solutions so far.
    pub rows: f64,
    /// An estimate of the edges followed so far.
    pub work: f64,
}

impl Draft {
    pub fn new(dice: Dice) -> Draft {
        Draft { dice, variables: Vec::new(), clauses: Vec::new(), rows: 1.0, work: 0.0 }
    }

    pub fn percent(&mut self, percent: u64) -> bool {
        self.dice.chance(percent, 100)
    }

    /// Up to `count` of `choices`, in a random order.
    pub fn some_of<T: Copy>(&mut self, choices: &[T], count: u64) -> Vec<T> {
        let mut chosen = choices.to_vec();
        self.dice.shuffle(&mut chosen);
        chosen.truncate(count as usize);
        chosen
    }

    /// A new variable, with a number after its name if that is taken.
    pub fn variable(&mut self, stem: &str) -> Var {
        let stem = stem.to_lowercase();
        let names = std::iter::once(stem.clone()).chain((2..).map(|number| format!("{stem}{number}")));
        let mut free = names.filter(|name| self.variables.iter().all(|taken| taken.name != *name));
        let name = free.next().expect("the names are endless");
        self.variables.push(Variable { name, constant: None });
        self.variables.len() - 1
    }

    pub fn constant(&mut self, constant: Constant) -> Var {
        self.variables.push(Variable { name: String::new(), constant: Some(constant) });
        self.variables.len() - 1
    }

    pub fn is_constant(&self, var: Var) -> bool {
        self.variables[var].constant.is_some()
    }

    pub fn pattern(&mut self, from: Var, path: Path, to: Var) {
        self.clauses.push(Clause::Pattern { from, path, to });
    }

    /// The clauses that `write` adds, as a group of their own. They do not change the estimate of rows.
    pub fn group<T>(&mut self, write: impl FnOnce(&mut Draft) -> T) -> (Vec<Clause>, T) {
        let (outer, rows) = (std::mem::take(&mut self.clauses), self.rows);
        let result = write(self);
        self.rows = rows;
        (std::mem::replace(&mut self.clauses, outer), result)
    }

    /// Adds an `OPTIONAL` with the clauses that `write` adds.
    pub fn optional<T>(&mut self, write: impl FnOnce(&mut Draft) -> T) -> T {
        let (group, result) = self.group(write);
        self.clauses.push(Clause::Optional(group));
        result
    }

    /// An entity that the query names by its IRI.
    pub fn named_entity(&mut self, kind: Kind) -> Node {
        Node { var: self.constant(Constant::Entity(kind)), kind, origin: Origin::Named }
    }

    /// An entity that the query finds by its accession, its label or a synonym.
    pub fn entity_by_literal(&mut self, kind: Kind) -> Node {
        let predicate = match self.dice.below(10) {
            0..2 if schema::optional(kind).contains(&Predicate::Synonym) => Predicate::Synonym,
            0..5 => kind.label(),
            _ => Predicate::Accession,
        };
        let (literal, var) = (self.constant(Constant::NameOf(kind, predicate)), self.variable(kind.name()));
        self.pattern(literal, Path::Backward(predicate), var);
        Node { var, kind, origin: Origin::Named }
    }

    /// A few entities in a `VALUES` block.
    pub fn listed_entities(&mut self, kind: Kind) -> Node {
        let (var, count) = (self.variable(kind.name()), self.dice.between(2, 12));
        let constants = (0..count).map(|_| self.constant(Constant::Entity(kind))).collect();
        self.clauses.push(Clause::Values(var, constants));
        self.rows *= count as f64;
        Node { var, kind, origin: Origin::Named }
    }

    /// Binds an attribute of the node, unless this group has done so already.
    pub fn attribute(&mut self, node: Node, predicate: Predicate) -> Var {
        let path = Path::Forward(predicate);
        for clause in &self.clauses {
            if let Clause::Pattern { from, path: other, to } = clause
                && (*from, other) == (node.var, &path)
                && !self.is_constant(*to)
            {
                return *to;
            }
        }
        let var = self.variable(predicate.local_name());
        self.pattern(node.var, path, var);
        var
    }

    /// Binds an attribute in an `OPTIONAL`. Synonyms are usually asked for in certain languages.
    pub fn optional_attribute(&mut self, node: Node, predicate: Predicate) -> Var {
        self.optional(|draft| {
            let var = draft.attribute(node, predicate);
            if predicate == Predicate::Synonym && draft.percent(80) {
                let mut condition = draft.in_a_language(var);
                if draft.percent(25) {
                    condition = Condition::Or(condition.into(), draft.in_a_language(var).into());
                }
                draft.clauses.push(Clause::Filter(condition));
            }
            var
        })
    }

    fn in_a_language(&mut self, var: Var) -> Condition {
        let test = self.dice.pick(&[Test::LanguageIs, Test::LanguageMatches]);
        Condition::Binary(var, test, self.constant(Constant::Language))
    }

    /// States the node's class, which is redundant, as people often do.
    pub fn state_class(&mut self, node: Node) {
        self.has(node, Predicate::Type, Constant::Fixed(Term::named(node.kind.name())));
    }

    fn has(&mut self, node: Node, predicate: Predicate, value: Constant) {
        let value = self.constant(value);
        self.pattern(node.var, Path::Forward(predicate), value);
    }

    /// A hop from the node that does not lead through a hub.
    pub fn modest_hop(&mut self, node: Node) -> Hop {
        let mut hops = Hop::leaving(node.kind);
        hops.retain(|hop| hop.fan_out(node.origin) <= MODEST_FAN_OUT);
        self.dice.pick(&hops)
    }

    /// Counts the rows and the work of a hop.
    pub fn fan_out(&mut self, times: f64) {
        self.rows *= times;
        self.work += self.rows;
    }

    /// Follows one hop to a new variable.
    pub fn follow(&mut self, node: Node, hop: Hop) -> Node {
        let var = self.variable(hop.end().name());
        self.follow_to(node, hop, var)
    }

    /// Follows one hop to a given variable.
    pub fn follow_to(&mut self, node: Node, hop: Hop, var: Var) -> Node {
        self.pattern(node.var, hop.path(), var);
        self.fan_out(hop.fan_out(node.origin));
        Node { var, kind: hop.end(), origin: Origin::By(hop) }
    }

    /// Keeps some of the node's entities: by a range, a text filter, an exact value or a class.
    pub fn restrict(&mut self, node: Node) {
        let (measures, categories) = (schema::measures(node.kind), schema::categories(node.kind));
        self.rows *= match self.dice.below(100) {
            0..40 if !measures.is_empty() => {
                let predicate = self.dice.pick(measures);
                self.restrict_to_range(node, predicate)
            }
            40..65 if !categories.is_empty() => {
                let predicate = self.dice.pick(categories);
                let is_status = predicate == Predicate::Status;
                let value =
                    if is_status { Constant::Status } else { Constant::Typical(node.kind, predicate) };
                self.has(node, predicate, value);
                if node.kind == Kind::Trial { 0.35 } else { 0.05 }
            }
            0..25 | 55..85 => self.restrict_by_text(node),
            _ => {
                self.has(node, Predicate::Type, Constant::Class(node.kind));
                0.15
            }
        };
    }

    /// Returns the share of rows that is kept.
    fn restrict_to_range(&mut self, node: Node, predicate: Predicate) -> f64 {
        let var = self.attribute(node, predicate);
        let bound = |draft: &mut Draft, tests: &[Test], constant: fn(Kind, Predicate) -> Constant| {
            let test = draft.dice.pick(tests);
            Condition::Binary(var, test, draft.constant(constant(node.kind, predicate)))
        };
        let (above, below) = ([Test::Is(Greater), Test::IsNot(Less)], [Test::Is(Less), Test::IsNot(Greater)]);
        let condition = match self.dice.below(5) {
            0 => Condition::And(
                bound(self, &above, Constant::Low).into(),
                bound(self, &below, Constant::High).into(),
            ),
            1 | 2 => bound(self, &above, Constant::Typical),
            _ => bound(self, &below, Constant::Typical),
        };
        self.clauses.push(Clause::Filter(condition));
        0.5
    }

    /// Returns the share of rows that is kept.
    fn restrict_by_text(&mut self, node: Node) -> f64 {
        let var = self.attribute(node, node.kind.label());
        let searches = [Test::Contains, Test::ContainsInLowerCase, Test::Regex];
        let (test, needle) = match node.kind {
            Kind::Paper | Kind::Trial => (self.dice.pick(&searches), Constant::Topic),
            Kind::Gene => (self.dice.pick(&[Test::StartsWith, Test::Contains]), Constant::Initial),
            _ if self.percent(25) => (Test::StartsWith, Constant::Initial),
            _ => (self.dice.pick(&searches), Constant::NameFragment),
        };
        let needle = self.constant(needle);
        self.clauses.push(Clause::Filter(Condition::Binary(var, test, needle)));
        0.15
    }

    /// Keeps the entities that have something, or more often those that lack it, in one of SPARQL's four ways.
    pub fn test_existence(&mut self, node: Node) {
        let (group, witness) = self.group(|draft| match draft.dice.below(10) {
            0..3 if node.kind == Kind::Compound => {
                draft.has(node, Predicate::Type, Constant::Fixed(Term::named("Withdrawn")));
                None
            }
            0..3 => {
                let predicate = draft.dice.pick(schema::optional(node.kind));
                Some(draft.attribute(node, predicate))
            }
            3..5 => {
                draft.restrict(node);
                None
            }
            _ => {
                let hop = draft.modest_hop(node);
                let neighbour = draft.follow(node, hop);
                draft.restrict(neighbour);
                Some(neighbour.var)
            }
        });
        match (self.dice.below(10), witness) {
            (0, Some(witness)) => {
                self.clauses.extend([Clause::Optional(group), Clause::Filter(Condition::Unbound(witness))])
            }
            (1..3, _) => self.clauses.push(Clause::Exists(group)),
            (3..6, _) => self.clauses.push(Clause::Minus(group)),
            _ => self.clauses.push(Clause::NotExists(group)),
        }
        self.rows *= 0.6;
    }

    /// Requires two entities of one kind to differ.
    pub fn keep_apart(&mut self, one: Node, other: Node) {
        self.clauses.push(Clause::Filter(Condition::Binary(one.var, Test::IsNot(Equal), other.var)));
    }
}
