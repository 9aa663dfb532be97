//! Evaluates a template of the varied mix: nested loops over its clauses, in the order of its walk.
//!
//! The solutions go to [`Table`], which applies the modifiers.

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow::{self, Break, Continue};

use rustc_hash::FxHashSet;

use super::Unanswered;
use super::answers::{Emit, Snapshot};
use super::backward::Wanted;
use super::table::Table;
use crate::graph::{Entity, Link, Predicate};
use crate::workload::Edge;
use crate::workload::varied::{Clause, Condition, Form, Instance, Path, Term, Test, Var};

/// A value for each of the template's variables.
type Solution = [Option<Term>];
/// Takes a solution, and says whether more are wanted.
type Next<'a> = &'a mut dyn FnMut(&mut Solution) -> ControlFlow<()>;

struct Evaluator<'a> {
    snapshot: &'a Snapshot<'a>,
    missing: RefCell<Wanted>,
    edges_followed: Cell<u64>,
}

/// Emits the answer's rows; a true `ASK` has one row with no columns. If the query needs backward edges that
/// have not been gathered, it emits nothing and returns the ones that it came across.
pub(super) fn answer(snapshot: &Snapshot, query: &Instance, emit: Emit) -> Result<(), Unanswered> {
    let evaluator = Evaluator { snapshot, missing: RefCell::default(), edges_followed: Cell::new(0) };
    let (clauses, solution) = (&query.template.clauses, &mut query.constants.clone());
    match &query.template.form {
        Form::Ask => {
            let is_true = evaluator.exists(clauses, solution);
            evaluator.finish()?;
            if is_true {
                emit(&[]);
            }
        }
        Form::Select(select) => {
            let mut table = Table::new(select);
            let _ = evaluator.solve(clauses, solution, &mut |solution| {
                table.add(solution);
                Continue(())
            });
            evaluator.finish()?;
            table.emit(snapshot.oracle.graph, emit);
        }
    }
    Ok(())
}

/// Goes on with `var` bound to `value`, unless it is bound to something else.
fn bind(solution: &mut Solution, var: Var, value: Term, next: Next) -> ControlFlow<()> {
    match &solution[var] {
        Some(bound) if *bound == value => next(solution),
        Some(_) => Continue(()),
        None => {
            solution[var] = Some(value);
            let flow = next(solution);
            solution[var] = None;
            flow
        }
    }
}

fn bound(solution: &Solution, var: Var) -> &Term {
    solution[var].as_ref().expect("the grammar uses only variables that are bound")
}

impl Evaluator<'_> {
    fn has_given_up(&self) -> bool {
        self.edges_followed.get() > self.snapshot.oracle.edges_max
    }

    fn finish(self) -> Result<(), Unanswered> {
        if self.has_given_up() {
            return Err(Unanswered::TooLarge);
        }
        let missing = self.missing.into_inner();
        if missing.is_empty() { Ok(()) } else { Err(Unanswered::Wants(missing)) }
    }

    fn exists(&self, clauses: &[Clause], solution: &mut Solution) -> bool {
        self.solve(clauses, solution, &mut |_| Break(())).is_break()
    }

    /// Calls `done` with every extension of `solution` that satisfies `clauses`.
    fn solve(&self, clauses: &[Clause], solution: &mut Solution, done: Next) -> ControlFlow<()> {
        if self.has_given_up() {
            return Break(());
        }
        let Some((clause, rest)) = clauses.split_first() else { return done(solution) };
        let next: Next = &mut |solution| self.solve(rest, solution, done);
        let passes = match *clause {
            Clause::Pattern { from, ref path, to } => {
                let ends = self.follow(bound(solution, from), path);
                return ends.into_iter().try_for_each(|end| bind(solution, to, end, next));
            }
            Clause::AnyPredicate { entity, predicate, other, is_inbound } => {
                for &each in Predicate::ALL.iter().filter(|each| !is_inbound || each.link().is_some()) {
                    let path = if is_inbound { Path::Backward(each) } else { Path::Forward(each) };
                    for end in self.follow(bound(solution, entity), &path) {
                        let name = Term::Iri(each.iri().into());
                        bind(solution, other, end, &mut |with| bind(with, predicate, name.clone(), next))?;
                    }
                }
                return Continue(());
            }
            Clause::Values(var, ref constants) => {
                return constants.iter().try_for_each(|&constant| {
                    let value = bound(solution, constant).clone();
                    bind(solution, var, value, next)
                });
            }
            Clause::Union(ref branches) => {
                return branches.iter().try_for_each(|branch| self.solve(branch, solution, next));
            }
            Clause::Optional(ref group) => {
                let mut is_matched = false;
                self.solve(group, solution, &mut |extended| {
                    is_matched = true;
                    next(extended)
                })?;
                !is_matched
            }
            Clause::Exists(ref group) => self.exists(group, solution),
            Clause::NotExists(ref group) | Clause::Minus(ref group) => !self.exists(group, solution),
            Clause::Filter(ref condition) => holds(condition, solution),
        };
        if passes { next(solution) } else { Continue(()) }
    }

    /// The ends of the path, each as often as it is reached; a closure reaches each once.
    fn follow(&self, start: &Term, path: &Path) -> Vec<Term> {
        let counted = |ends: Vec<Term>| {
            self.edges_followed.update(|edges| edges + ends.len() as u64);
            ends
        };
        match path {
            _ if self.has_given_up() => Vec::new(),
            Path::Forward(predicate) => match *start {
                Term::Entity(entity) => counted(self.objects(entity, *predicate)),
                _ => Vec::new(),
            },
            Path::Backward(predicate) => counted(self.subjects(*predicate, start)),
            Path::Sequence(first, second) => {
                self.follow(start, first).iter().flat_map(|between| self.follow(between, second)).collect()
            }
            Path::ZeroOrMore(step) => self.closure(vec![start.clone()], step),
            Path::OneOrMore(step) => self.closure(self.follow(start, step), step),
        }
    }

    fn closure(&self, mut frontier: Vec<Term>, step: &Path) -> Vec<Term> {
        let mut reached = FxHashSet::default();
        while let Some(term) = frontier.pop() {
            if reached.insert(term.clone()) {
                frontier.extend(self.follow(&term, step));
            }
        }
        reached.into_iter().collect()
    }

    fn objects(&self, entity: Entity, predicate: Predicate) -> Vec<Term> {
        let Snapshot { oracle, at } = *self.snapshot;
        let mut objects = Vec::new();
        match predicate.link() {
            _ if !oracle.history.has_entity(entity, at) => {}
            Some(link) if link.subject() == entity.kind => {
                let numbers = self.snapshot.objects(link, entity.number);
                objects.extend(numbers.map(|number| Term::Entity(Entity::new(link.object(), number))));
            }
            Some(_) => {}
            None => oracle.graph.attribute(entity, predicate, |value| {
                objects.push(match predicate {
                    Predicate::Status => Term::named(self.snapshot.status(entity.number).name()),
                    _ => Term::of_attribute(value),
                })
            }),
        }
        objects
    }

    fn subjects(&self, predicate: Predicate, object: &Term) -> Vec<Term> {
        let Snapshot { oracle, at } = *self.snapshot;
        let edge = |link: Link| match *object {
            Term::Entity(entity) if entity.kind == link.object() => Some((link, entity.number)),
            _ => None,
        };
        let edge = match predicate.link().map(edge) {
            Some(None) => return Vec::new(),
            edge => edge.flatten(),
        };
        let Some(subjects) = oracle.backward.subjects(predicate, object) else {
            self.missing.borrow_mut().insert((predicate, object.clone()));
            return Vec::new();
        };
        let is_there = |subject: &Entity| match edge {
            Some((link, object)) => oracle.history.has_edge(Edge(link, subject.number, object), at),
            None => oracle.history.has_entity(*subject, at),
        };
        subjects.filter(is_there).map(Term::Entity).collect()
    }
}

fn holds(condition: &Condition, solution: &Solution) -> bool {
    match condition {
        Condition::Binary(left, test, right) => {
            passes(bound(solution, *left), *test, bound(solution, *right))
        }
        Condition::IsLiteral(var) => !matches!(bound(solution, *var), Term::Entity(_) | Term::Iri(_)),
        Condition::Unbound(var) => solution[*var].is_none(),
        Condition::And(left, right) => holds(left, solution) && holds(right, solution),
        Condition::Or(left, right) => holds(left, solution) || holds(right, solution),
    }
}

/// The grammar compares only terms of one type, and its needles are in lower case where case is ignored.
fn passes(left: &Term, test: Test, right: &Term) -> bool {
    match (left, test, right) {
        (_, Test::Is(ordering), _) => left.cmp(right) == ordering,
        (_, Test::IsNot(ordering), _) => left.cmp(right) != ordering,
        (Term::Tagged(_, language), Test::LanguageIs | Test::LanguageMatches, Term::Text(wanted)) => {
            language == wanted
        }
        (Term::Text(text), Test::Contains, Term::Text(needle)) => text.contains(&**needle),
        (Term::Text(text), Test::ContainsInLowerCase | Test::Regex, Term::Text(needle)) => {
            text.to_lowercase().contains(&**needle)
        }
        (Term::Text(text), Test::StartsWith, Term::Text(start)) => text.starts_with(&**start),
        _ => unreachable!("the grammar does not apply {test:?} to {left:?} and {right:?}"),
    }
}
