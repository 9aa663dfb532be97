//! Joining on a variable that holds [language tags](super::language_tags), whatever their case.
//!
//! Each side binds a variable of its own, and they are joined on a key that is spelled as a tag is. That a join is of this
//! kind shows only once both sides are lowered, so a query that has one is lowered twice.

use std::collections::BTreeMap;
use std::mem::replace;

use hexad_model::Result;
use hexad_sparql::Expr;
use oxrdf::{Literal, Variable};
use rustc_hash::FxHashMap;
use spargebra::algebra::GraphPattern;
use spargebra::term::GroundTerm;

use super::language_tags::{Holds, LanguageTags, respelled, respelled_text};
use super::{Lowering, in_scope, shallow};
use crate::{Formula, Kind, Plan, Var, VarSet};

#[derive(Default)]
pub(super) struct TagJoins {
    /// The variables on which tags meet other values, by the number of their join or `EXISTS`.
    found: BTreeMap<usize, Vec<(Variable, Holds)>>,
    is_second_pass: bool,
    joins_so_far: usize,
    /// For each variable, `joins_so_far` when it was last bound.
    last_bound: FxHashMap<Var, usize>,
    /// Those of the `EXISTS` around the pattern that is being lowered.
    tested: LanguageTags,
}

impl TagJoins {
    /// What a second pass starts with, if there must be one.
    pub fn for_second_pass(&mut self) -> Option<Self> {
        let is_needed = !self.is_second_pass && !self.found.is_empty();
        is_needed.then(|| Self {
            found: std::mem::take(&mut self.found),
            is_second_pass: true,
            ..Self::default()
        })
    }

    fn next(&mut self) -> (usize, Vec<(Variable, Holds)>) {
        self.joins_so_far += 1;
        (self.joins_so_far, self.found.get(&self.joins_so_far).cloned().unwrap_or_default())
    }
}

/// One variable of such a join.
struct Meeting {
    name: Variable,
    holds: Holds,
    var: Var,
    key: Var,
    /// What stands for `var` on each side.
    own: [Var; 2],
}

impl Lowering {
    /// Lowers the two sides of a join, an `OPTIONAL` or a `MINUS`, and has `combine` make one plan of them.
    pub(super) fn joined(
        &mut self,
        sides: [&GraphPattern; 2],
        combine: impl FnOnce(&mut Self, Box<Plan>, Box<Plan>) -> Result<Plan>,
    ) -> Result<Plan> {
        let (number, names) = self.tag_joins.next();
        let meetings = self.meetings(names);
        let before = self.tags.clone();
        let left = self.side(sides[0], 0, &meetings)?;
        let of_left = replace(&mut self.tags, before.clone());
        let right = self.side(sides[1], 1, &meetings)?;
        self.note_meetings(number, &of_left, &left.vars.intersection(&right.vars));
        self.tags.merge(&of_left, &VarSet::default());
        // For the condition of an `OPTIONAL`.
        self.scope.extend(meetings.iter().map(|it| (it.name.clone(), it.key)));
        let plan = combine(self, left, right)?;
        // The right side of a `MINUS` binds nothing outside.
        self.tags.retain(&plan.vars.union(&before.vars()));
        self.reunited(plan, meetings)
    }

    fn meetings(&mut self, names: Vec<(Variable, Holds)>) -> Vec<Meeting> {
        let mut meetings = Vec::new();
        for (name, holds) in names {
            let var = self.variable(&name);
            // In such an `EXISTS` both sides have the tested row's spelling.
            if self.tag_joins.tested.get(var) == Holds::NoTag {
                meetings.push(Meeting {
                    name,
                    holds,
                    var,
                    key: self.fresh(),
                    own: [self.fresh(), self.fresh()],
                });
            }
        }
        meetings
    }

    fn side(&mut self, pattern: &GraphPattern, side: usize, meetings: &[Meeting]) -> Result<Box<Plan>> {
        self.scope.extend(meetings.iter().map(|it| (it.name.clone(), it.own[side])));
        let mut plan =
            self.pattern(without_other_spellings(pattern, meetings).as_ref().unwrap_or(pattern))?;
        for Meeting { holds, key, own, .. } in meetings {
            plan = extended(plan, *key, key_of(own[side], *holds))?;
            self.tags.set(*key, *holds);
        }
        Ok(Box::new(plan))
    }

    /// Notes those of the `shared` variables that hold a tag here or in `other`, and something else too.
    fn note_meetings(&mut self, number: usize, other: &LanguageTags, shared: &VarSet) {
        for var in self.tags.vars().union(&other.vars()).intersection(shared).iter() {
            let sides = [self.tags.get(var), other.get(var)];
            if sides != [Holds::Tag; 2] && !self.tag_joins.is_second_pass {
                let name = Variable::new_unchecked(&self.names[var]);
                self.tag_joins.found.entry(number).or_default().push((name, sides[0].max(sides[1])));
            }
        }
    }

    /// Binds the variables of the `meetings`. A stored string keeps its spelling, so that it can be found again.
    fn reunited(&mut self, mut plan: Plan, meetings: Vec<Meeting>) -> Result<Plan> {
        for Meeting { name, var, own, .. } in meetings {
            let mut own = Vec::from_iter(own.into_iter().filter(|&own| plan.vars.contains(own)));
            own.sort_by_key(|&own| self.tags.get(own));
            let value = Expr::Coalesce(own.into_iter().map(Expr::Column).collect());
            self.tags.set(
                var,
                match self.tags.of(&value) {
                    Holds::Text => Holds::Joined,
                    holds => holds,
                },
            );
            self.scope.insert(name, var);
            plan = extended(plan, var, value)?;
        }
        Ok(plan)
    }

    /// The pattern of an `EXISTS`.
    pub(super) fn tested_pattern(&mut self, pattern: &GraphPattern) -> Result<Plan> {
        let (number, names) = self.tag_joins.next();
        let (of_row, enclosing, older_vars) =
            (self.tags.clone(), self.tag_joins.tested.clone(), self.names.len());
        for (name, holds) in names {
            let var = self.variable(&name);
            self.tag_joins.tested.set(var, holds);
        }
        let plan = self.pattern(pattern)?;
        let shared =
            plan.mentions.iter().filter(|&var| var < older_vars && self.rebinds(var, number)).collect();
        self.note_meetings(number, &LanguageTags::default(), &shared);
        (self.tags, self.tag_joins.tested) = (of_row, enclosing);
        Ok(plan)
    }

    /// Lowers a `pattern` that has none inside it with `lower`, and gives what it binds the tested row's spelling.
    pub(super) fn leaf(
        &mut self,
        pattern: &GraphPattern,
        lower: impl FnOnce(&mut Self) -> Result<Plan>,
    ) -> Result<Plan> {
        let names = if self.tested_row.is_some() { in_scope(pattern) } else { Vec::new() };
        let vars = Vec::from_iter(names.iter().map(|name| self.variable(name)));
        let own = Vec::from_iter(vars.iter().map(|&var| self.stand_in(var)));
        self.scope.extend(names.iter().cloned().zip(own.iter().copied()));
        let plan = lower(self)?;
        self.scope.extend(names.into_iter().zip(vars.iter().copied()));
        vars.into_iter().zip(own).try_fold(plan, |plan, (var, own)| self.spelled_as_tested(plan, var, own))
    }

    /// The variable to bind in place of `var`, before [`Self::spelled_as_tested`].
    pub(super) fn stand_in(&mut self, var: Var) -> Var {
        self.tag_joins.last_bound.insert(var, self.tag_joins.joins_so_far);
        if self.tag_joins.tested.get(var) == Holds::NoTag { var } else { self.fresh() }
    }

    pub(super) fn spelled_as_tested(&mut self, plan: Plan, var: Var, own: Var) -> Result<Plan> {
        if own == var {
            return Ok(plan);
        }
        let is_same =
            Expr::SameTerm(Box::new([own, var].map(|it| key_of(it, self.tag_joins.tested.get(var)))));
        let tested = Expr::If(Box::new([is_same, Expr::Column(var), Expr::Error]));
        self.tags.set(var, self.tags.get(var).max(Holds::Text));
        extended(plan, var, Expr::Coalesce(vec![tested, Expr::Column(own)]))
    }

    /// Whether something has bound `var` since the `EXISTS` with this `number` began.
    fn rebinds(&self, var: Var, number: usize) -> bool {
        self.tag_joins.last_bound.get(&var) >= Some(&number)
    }
}

fn key_of(var: Var, holds: Holds) -> Expr {
    respelled(&Expr::Column(var), holds).unwrap_or(Expr::Column(var))
}

fn extended(input: Plan, var: Var, expr: Expr) -> Result<Plan> {
    shallow(Plan::new(Kind::Extend { input: Box::new(input), var, formula: Formula::of(expr) }))
}

/// A `VALUES` that lists a tag in two spellings, to be sure of finding it, finds it once.
fn without_other_spellings(pattern: &GraphPattern, meetings: &[Meeting]) -> Option<GraphPattern> {
    let (GraphPattern::Values { variables, bindings }, [_, ..]) = (pattern, meetings) else { return None };
    let key = |(name, term): (&Variable, &Option<GroundTerm>)| match (
        meetings.iter().find(|it| it.name == *name),
        term,
    ) {
        (Some(meeting), Some(GroundTerm::Literal(tag))) if tag.datatype() == oxrdf::vocab::xsd::STRING => {
            Some(Literal::from(respelled_text(tag.value(), meeting.holds)).into())
        }
        _ => term.clone(),
    };
    let mut spellings = FxHashMap::default();
    let is_first = |row: &&Vec<_>| {
        *spellings
            .entry(Vec::from_iter(variables.iter().zip(*row).map(key)))
            .or_insert_with(|| (*row).clone())
            == **row
    };
    Some(GraphPattern::Values {
        variables: variables.clone(),
        bindings: bindings.iter().filter(is_first).cloned().collect(),
    })
}
