//! Where a variable's values can be listed, and how a plan falls into parts. The first rows of a [page](crate::paging) are
//! found with these, without evaluating all of the plan.

use hexad_sparql::Expr;

use crate::{Closure, Formula, Graph, Group, Kind, Plan, Slot, Triple, Var, VarSet};

/// Something that binds a variable, and is far cheaper than the plan around it.
#[derive(Debug, Clone, Copy)]
pub enum Source<'a> {
    Triple(Triple),
    /// A `VALUES`.
    List(&'a Plan),
    /// A closure whose other end is known.
    Reach(&'a Plan),
}

impl Plan {
    /// Sources that together have every value of `var` in the plan's solutions, and perhaps more. The variables in `known`
    /// have one value each, and are passed in. `None` if it has no such sources, or may leave `var` unbound.
    pub fn sources(&self, var: Var, known: &VarSet) -> Option<Vec<Source<'_>>> {
        self.sources_given(var, Some(known))
    }

    /// Whether every solution takes `var` from the indexes, whatever else binds it too.
    pub(crate) fn takes_from_indexes(&self, var: Var) -> bool {
        self.sources_given(var, None).is_some()
    }

    /// As [`Plan::takes_from_indexes`], for the solutions that bind `var`.
    pub(crate) fn binds_only_stored(&self, var: Var) -> bool {
        let all = |plans: &[Self]| plans.iter().all(|plan| plan.binds_only_stored(var));
        match &self.kind {
            _ if !self.vars.contains(var) => true,
            Kind::Group(group) => self.takes_from_indexes(var) || all(&group.members),
            Kind::Union(arms) => all(arms),
            Kind::Optional { left, right, .. } => {
                left.binds_only_stored(var) && (left.certain.contains(var) || right.binds_only_stored(var))
            }
            Kind::Extend { var: bound, .. } if *bound == var => false,
            _ if let Some(input) = self.row_input() => input.binds_only_stored(var),
            _ => self.takes_from_indexes(var),
        }
    }

    /// Without `known`, it gives only triple patterns.
    fn sources_given(&self, var: Var, known: Option<&VarSet>) -> Option<Vec<Source<'_>>> {
        if !self.certain.contains(var) {
            return None;
        }
        let is_known = |slot: Slot| slot.var().is_none_or(|var| known.is_some_and(|it| it.contains(var)));
        match &self.kind {
            Kind::Group(group) => {
                let own = group.triples.iter().filter(|triple| triple.vars().any(|other| other == var));
                let inner = group.members.iter().filter_map(|member| member.sources_given(var, known));
                let breadth = |source: &Source<'_>| match source {
                    Source::List(_) => 0,
                    Source::Reach(_) => 3,
                    Source::Triple(triple) => {
                        let open = triple.vars().filter(|&var| !is_known(Slot::Var(var))).count();
                        2 * open + usize::from(triple.subject != Slot::Var(var))
                    }
                };
                let all = own.map(|triple| vec![Source::Triple(*triple)]).chain(inner);
                all.min_by_key(|sources| sources.iter().map(breadth).max())
            }
            Kind::Union(arms) => Some(
                arms.iter().map(|arm| arm.sources_given(var, known)).collect::<Option<Vec<_>>>()?.concat(),
            ),
            Kind::Values { .. } => known.map(|_| vec![Source::List(self)]),
            Kind::Closure(closure) => {
                let has_known_end = is_known(closure.subject) || is_known(closure.object);
                if has_known_end && known.is_some() {
                    Some(vec![Source::Reach(self)])
                } else {
                    closure.ends(var)
                }
            }
            Kind::EachGraph { name, inner } => {
                let in_named = |source| match source {
                    Source::Triple(triple) if triple.graph == Graph::Current => {
                        Some(Source::Triple(Triple { graph: Graph::Named(*name), ..triple }))
                    }
                    Source::Reach(_) => None,
                    source => Some(source),
                };
                inner.sources_given(var, known)?.into_iter().map(in_named).collect()
            }
            _ => self.row_input()?.sources_given(var, known),
        }
    }

    /// The variable of which `var` is only another name, as after `(?a AS ?b)`, or else `var`.
    pub fn original_of(&self, var: Var) -> Var {
        let chain = std::iter::successors(Some(self), |plan| plan.row_input());
        chain.fold(var, |var, plan| match &plan.kind {
            Kind::Extend { input, var: alias, formula: Formula { expr: Expr::Column(from), .. } }
                if *alias == var && input.certain.contains(*from) && !input.vars.contains(var) =>
            {
                *from
            }
            _ => var,
        })
    }

    /// Whether `var` is the subject of a triple pattern that every solution matches.
    pub(crate) fn has_subject(&self, var: Var) -> bool {
        match &self.kind {
            Kind::Group(group) => {
                group.triples.iter().any(|triple| triple.subject == Slot::Var(var))
                    || group.members.iter().any(|member| member.has_subject(var))
            }
            Kind::Union(arms) => arms.iter().all(|arm| arm.has_subject(var)),
            _ => self.row_input().is_some_and(|input| input.has_subject(var)),
        }
    }

    /// Plans whose solutions are together its own: one for each arm of a union that binds `var`. There are none without one.
    pub fn alternatives(&self, var: Var) -> impl ExactSizeIterator<Item = Self> + '_ {
        let arms = self.union_of(var).unwrap_or_default();
        arms.iter().map(move |arm| self.with_arm(var, arm))
    }

    fn union_of(&self, var: Var) -> Option<&[Self]> {
        match &self.kind {
            _ if !self.vars.contains(var) => None,
            Kind::Union(arms) => Some(arms),
            Kind::Group(group) => group.members.iter().find_map(|member| member.union_of(var)),
            _ => self.row_input()?.union_of(var),
        }
    }

    /// A copy that has `arm` in place of its [`Plan::union_of`] `var`.
    fn with_arm(&self, var: Var, arm: &Self) -> Self {
        let narrowed = |input: &Self| Box::new(input.with_arm(var, arm));
        Self::new(match &self.kind {
            Kind::Union(_) => return arm.clone(),
            Kind::Group(Group { triples, members, filters }) => {
                let chosen = members.iter().position(|member| member.union_of(var).is_some());
                let member = |(position, member): (usize, &Self)| {
                    if Some(position) == chosen { *narrowed(member) } else { member.clone() }
                };
                let members = members.iter().enumerate().map(member).collect();
                Kind::Group(Group { triples: triples.clone(), members, filters: filters.clone() })
            }
            Kind::Optional { left, right, condition } => {
                Kind::Optional { left: narrowed(left), right: right.clone(), condition: condition.clone() }
            }
            Kind::Minus { left, right } => Kind::Minus { left: narrowed(left), right: right.clone() },
            Kind::Filter { input, formula } => {
                Kind::Filter { input: narrowed(input), formula: formula.clone() }
            }
            Kind::Extend { input, var, formula } => {
                Kind::Extend { input: narrowed(input), var: *var, formula: formula.clone() }
            }
            _ => unreachable!("it has a union"),
        })
    }

    /// If all its rows come from one path between two variables: the solutions that take a single step, and the others.
    pub fn split_by_path_length(&self) -> Option<[Self; 2]> {
        let step = self.only_step().filter(|_| self.can_be_found_in_parts())?;
        let (mut near, step) = (self.clone(), Kind::Group(Group { triples: vec![step], ..Group::default() }));
        near.replace_closure(step.clone());
        let far = Kind::Minus { left: Box::new(self.clone()), right: Box::new(Self::new(step)) };
        Some([near, Self::new(far)])
    }

    /// One step of that path, between the path's ends, if it is a triple pattern.
    fn only_step(&self) -> Option<Triple> {
        let chain = std::iter::successors(Some(self), |plan| match &plan.kind {
            Kind::Group(group) if group.triples.is_empty() && group.members.len() == 1 => {
                group.members.first()
            }
            _ => plan.row_input(),
        });
        let Kind::Closure(closure) = &chain.last()?.kind else { return None };
        let Kind::Group(Group { triples, members, filters }) = &closure.step.kind else { return None };
        let ([step], [], []) = (&triples[..], &members[..], &filters[..]) else { return None };
        let end = |slot| if slot == Slot::Var(closure.from) { closure.subject } else { closure.object };
        let is_open = closure.subject.var()? != closure.object.var()? && closure.many_steps;
        is_open.then(|| Triple { subject: end(step.subject), object: end(step.object), ..*step })
    }

    /// For a plan that has an [`Plan::only_step`], which binds the same variables.
    fn replace_closure(&mut self, step: Kind) {
        match &mut self.kind {
            Kind::Group(group) => group.members[0].replace_closure(step),
            Kind::Optional { left: input, .. }
            | Kind::Minus { left: input, .. }
            | Kind::Filter { input, .. }
            | Kind::Extend { input, .. } => input.replace_closure(step),
            closure => *closure = step,
        }
    }

    /// Whether its solutions may be found in several evaluations, each for some values. They may not if the evaluations could
    /// disagree on something that rows share, such as a new blank node that is then joined.
    pub fn can_be_found_in_parts(&self) -> bool {
        let mut plan = self;
        while let Some(input) = plan.row_input() {
            if matches!(&plan.kind, Kind::Optional { right, .. } | Kind::Minus { right, .. } if right.may_vary())
            {
                return false;
            }
            plan = input;
        }
        !plan.may_vary()
    }
}

impl Closure {
    /// Triple patterns that bind `var` to every node that a path can have at that end.
    fn ends(&self, var: Var) -> Option<Vec<Source<'_>>> {
        let node = Slot::Var(var);
        if self.zero_steps || !self.step.zero_step_ends().is_empty() {
            // A constant leads to itself, even if the store has never seen it.
            self.subject.var().and(self.object.var()).filter(|_| self.further_nodes.is_none())?;
            let (predicate, other, graph) = (Slot::Var(self.from), Slot::Var(self.to), self.graph);
            let triple = |(subject, object)| Source::Triple(Triple { subject, predicate, object, graph });
            return Some([(node, other), (other, node)].map(triple).into());
        }
        let end = if self.subject == node { self.from } else { self.to };
        let rename = |slot| if slot == Slot::Var(end) { node } else { slot };
        let renamed = |source| match source {
            Source::Triple(triple @ Triple { subject, object, .. }) => {
                Source::Triple(Triple { subject: rename(subject), object: rename(object), ..triple })
            }
            _ => unreachable!("only triple patterns were asked for"),
        };
        Some(self.step.sources_given(end, None)?.into_iter().map(renamed).collect())
    }
}
