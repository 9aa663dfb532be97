//! Lowers [`SERVICE`](https://www.w3.org/TR/sparql11-federated-query/). Its pattern is the endpoint's business,
//! and is only looked at for its variables.

use std::collections::{BTreeSet, HashSet};

use hexad_model::{Error, Result};
use hexad_sparql::operands;
use oxrdf::Variable;
use spargebra::algebra::{AggregateExpression, Expression, GraphPattern, OrderExpression};
use spargebra::term::NamedNodePattern;

use super::sent_values::{takes_one_variable, taking_values};
use super::{Lowering, in_scope, plain_select, subquery};
use crate::{Kind, Plan, Remote, RemoteColumn, Select, Service, VarSet};

/// How a pattern uses its variables.
#[derive(Default)]
struct Uses {
    /// Bound or read anywhere inside.
    mentioned: VarSet,
    /// Bound in every solution.
    certain: VarSet,
    /// See [`Service::substituted_only`].
    substituted_only: VarSet,
    /// See [`Service::miscounted_by_join`].
    miscounted_by_join: VarSet,
}

impl Uses {
    /// Adds an operator that looks at `read` in each solution, and so acts differently where one is unbound.
    fn read_by(self, read: &VarSet) -> Self {
        Self {
            mentioned: self.mentioned.union(read),
            substituted_only: self.substituted_only.union(&read.difference(&self.certain)),
            ..self
        }
    }

    /// Adds another pattern, which leaves `certain` as it is.
    fn beside(self, other: &Self) -> Self {
        Self {
            mentioned: self.mentioned.union(&other.mentioned),
            substituted_only: self.substituted_only.union(&other.substituted_only),
            miscounted_by_join: self.miscounted_by_join.union(&other.miscounted_by_join),
            certain: self.certain,
        }
    }

    /// Hides every variable but those in `kept`.
    fn projected(self, kept: &VarSet) -> Self {
        Self {
            mentioned: self.mentioned.intersection(kept),
            substituted_only: self.substituted_only.intersection(kept),
            miscounted_by_join: self.miscounted_by_join.intersection(kept),
            certain: self.certain.intersection(kept),
        }
    }
}

impl Lowering {
    pub(super) fn service(
        &mut self,
        name: &NamedNodePattern,
        inner: &GraphPattern,
        is_silent: bool,
    ) -> Result<Plan> {
        let Uses { substituted_only, miscounted_by_join, .. } =
            if self.tested_row.is_some() { self.uses(inner)? } else { Uses::default() };
        let taking_values = match inner {
            // The outermost filter only carries the pattern's text.
            GraphPattern::Filter { inner, .. } => taking_values(inner),
            _ => BTreeSet::new(),
        };
        let certain = certainly_bound(inner);
        let column = |name: Variable| RemoteColumn {
            var: self.bound_variable(&name),
            is_certain: certain.contains(&name) || taking_values.contains(&name),
            name: name.into_string(),
        };
        let columns = in_scope(inner).into_iter().map(column).collect();
        let sent: VarSet = taking_values.iter().map(|name| self.variable(name)).collect();
        let takes_values = !sent.is_empty();
        let remote = Remote { pattern: hexad_sparql::service_text(inner), columns, is_silent, takes_values };
        require_bound_inside(inner)?;
        let endpoint = self.name_slot(name);
        self.has_service = true;
        let service = Service {
            endpoint,
            remote,
            sent,
            sends_one: takes_one_variable(inner),
            leads: false,
            substituted_only,
            miscounted_by_join,
        };
        let call = Plan::new(Kind::Service(Box::new(service)));
        // Bindings save the endpoint no work under a `LIMIT`, and could be too many for one request. Under a limit
        // of our own, the pattern is sent without them. A silent failure is one solution.
        Ok(match limit_of(inner) {
            Some(limit) if endpoint.var().is_none() => {
                let columns = call.vars.to_vec();
                subquery(Select { limit: Some(limit.max(1) as u64), ..plain_select(call, columns) })
            }
            _ => call,
        })
    }

    fn numbers(&mut self, variables: &[Variable]) -> VarSet {
        variables.iter().map(|variable| self.variable(variable)).collect()
    }

    fn uses(&mut self, pattern: &GraphPattern) -> Result<Uses> {
        use GraphPattern as P;
        self.check_size()?;
        Ok(match pattern {
            P::Bgp { .. } | P::Path { .. } => {
                let vars = self.numbers(&in_scope(pattern));
                Uses { mentioned: vars.clone(), certain: vars, ..Uses::default() }
            }
            P::Values { variables, bindings } => {
                let is_full = |column: &usize| bindings.iter().all(|row| row[*column].is_some());
                let full = (0..variables.len()).filter(is_full);
                let certain = full.map(|column| self.variable(&variables[column])).collect();
                Uses { mentioned: self.numbers(variables), certain, ..Uses::default() }
            }
            P::Join { left, right } => {
                let (left, right) = (self.uses(left)?, self.uses(right)?);
                Uses { certain: left.certain.union(&right.certain), ..left.beside(&right) }
            }
            P::Union { left, right } => {
                let (left, right) = (self.uses(left)?, self.uses(right)?);
                Uses { certain: left.certain.intersection(&right.certain), ..left.beside(&right) }
            }
            P::LeftJoin { left, right, expression } => {
                let right = self.uses(right)?;
                let read = self.reads(expression)?.union(&right.mentioned);
                self.uses(left)?.read_by(&read).beside(&right)
            }
            P::Minus { left, right } => {
                let (left, mut right) = (self.uses(left)?, self.uses(right)?);
                // The two sides share a variable of the tested row even in solutions that leave it unbound. The
                // endpoint cannot know that, which matters unless they always share some variable anyway.
                if !left.certain.overlaps(&right.certain) {
                    right.substituted_only =
                        right.substituted_only.union(&left.mentioned.intersection(&right.mentioned));
                }
                left.read_by(&right.mentioned).beside(&right)
            }
            P::Filter { inner, expr } => self.uses(inner)?.read_by(&self.reads([expr])?),
            P::Extend { inner, variable, expression } => {
                let mut uses = self.uses(inner)?.read_by(&self.reads([expression])?);
                uses.mentioned.insert(self.variable(variable));
                uses
            }
            P::Graph { name, inner } => {
                let (uses, name) = (self.uses(inner)?, self.name_slot(name).var());
                Uses { mentioned: uses.mentioned.with(name), certain: uses.certain.with(name), ..uses }
            }
            P::Service { name, inner, silent } => {
                let uses = self.uses(inner)?;
                let certain = if *silent { VarSet::default() } else { uses.certain.clone() };
                Uses { mentioned: uses.mentioned.with(self.name_slot(name).var()), certain, ..uses }
            }
            P::Project { inner, variables } => {
                let (uses, kept) = (self.uses(inner)?, self.numbers(variables));
                // Its `ORDER BY` may read any of them, which matters to a slice.
                Uses { mentioned: kept.clone(), ..uses.projected(&kept) }
            }
            P::Group { inner, variables, .. } => {
                let keys = self.numbers(variables);
                let uses = self.uses(inner)?.projected(&keys).read_by(&keys);
                // Its aggregates count the solutions.
                Uses { substituted_only: uses.substituted_only.union(&uses.miscounted_by_join), ..uses }
            }
            P::Distinct { inner } => {
                let uses = self.uses(inner)?;
                Uses { miscounted_by_join: uses.mentioned.difference(&uses.certain), ..uses }
            }
            P::Reduced { inner } | P::OrderBy { inner, .. } => self.uses(inner)?,
            // A slice is taken of the solutions for one tested row.
            P::Slice { inner, .. } => {
                let uses = self.uses(inner)?;
                Uses { substituted_only: uses.mentioned.clone(), ..uses }
            }
        })
    }

    /// The variables that some expressions read. Compiling them would refuse functions that only the endpoint knows.
    fn reads<'a>(&mut self, expressions: impl IntoIterator<Item = &'a Expression>) -> Result<VarSet> {
        use Expression as E;
        let (mut vars, mut pending) = (VarSet::default(), Vec::from_iter(expressions));
        while let Some(expression) = pending.pop() {
            match expression {
                E::Variable(variable) | E::Bound(variable) => vars.insert(self.variable(variable)),
                E::Exists(pattern) => vars = vars.union(&self.uses(pattern)?.mentioned),
                _ => pending.extend(operands(expression)),
            }
        }
        Ok(vars)
    }
}

/// Fails unless a pattern that is sent to an endpoint binds the variable of each `SERVICE ?endpoint` in it. Values from
/// outside do not reach those, and the endpoint may skip a `SERVICE SILENT` that has none without saying so.
fn require_bound_inside(pattern: &GraphPattern) -> Result<()> {
    refuse_endpoints(&unbound_endpoints(pattern)?)
}

fn refuse_endpoints(endpoints: &[&Variable]) -> Result<()> {
    let Some(name) = endpoints.first() else { return Ok(()) };
    Err(Error::Invalid(format!(
        "SERVICE {name} is inside another SERVICE, so {name} must be bound in there too, where that call can see it"
    )))
}

/// The variables of `SERVICE ?endpoint`s that the pattern leaves for its surroundings to bind. It fails if there is one
/// that they could not.
fn unbound_endpoints(pattern: &GraphPattern) -> Result<Vec<&Variable>> {
    use GraphPattern as P;
    let (inner, expressions): (_, Vec<&Expression>) = match pattern {
        P::Bgp { .. } | P::Path { .. } | P::Values { .. } => return Ok(Vec::new()),
        P::Service { name, inner, .. } => {
            require_bound_inside(inner)?;
            return Ok(if let NamedNodePattern::Variable(name) = name { vec![name] } else { Vec::new() });
        }
        P::Union { left, right } => return Ok([unbound_endpoints(left)?, unbound_endpoints(right)?].concat()),
        P::Join { left, right } => {
            let (of_left, of_right) = (unbound_endpoints(left)?, unbound_endpoints(right)?);
            return Ok([not_bound_by(right, of_left), not_bound_by(left, of_right)].concat());
        }
        P::LeftJoin { left, right, expression } => {
            let of_right = [unbound_endpoints(right)?, not_bound_by(right, tested_endpoints(expression)?)];
            return Ok([unbound_endpoints(left)?, not_bound_by(left, of_right.concat())].concat());
        }
        P::Minus { left, right } => return require_bound_inside(right).and(unbound_endpoints(left)),
        P::Slice { inner, .. } => return require_bound_inside(inner).map(|()| Vec::new()),
        P::Project { inner, variables } => {
            let (projected, hidden): (Vec<_>, Vec<_>) =
                unbound_endpoints(inner)?.into_iter().partition(|name| variables.contains(name));
            return refuse_endpoints(&hidden).map(|()| projected);
        }
        P::Graph { inner, .. } | P::Distinct { inner } | P::Reduced { inner } => (inner, Vec::new()),
        P::Filter { inner, expr: expression } | P::Extend { inner, expression, .. } => {
            (inner, vec![expression])
        }
        P::OrderBy { inner, expression } => {
            let keys = expression.iter().map(|(OrderExpression::Asc(key) | OrderExpression::Desc(key))| key);
            (inner, keys.collect())
        }
        P::Group { inner, aggregates, .. } => {
            let arguments = aggregates.iter().filter_map(|(_, aggregate)| match aggregate {
                AggregateExpression::FunctionCall { expr, .. } => Some(expr),
                AggregateExpression::CountSolutions { .. } => None,
            });
            (inner, arguments.collect())
        }
    };
    Ok([unbound_endpoints(inner)?, not_bound_by(inner, tested_endpoints(expressions)?)].concat())
}

/// The [`unbound_endpoints`] of each `EXISTS` in some expressions.
fn tested_endpoints<'a>(expressions: impl IntoIterator<Item = &'a Expression>) -> Result<Vec<&'a Variable>> {
    let (mut endpoints, mut pending) = (Vec::new(), Vec::from_iter(expressions));
    while let Some(expression) = pending.pop() {
        match expression {
            Expression::Exists(pattern) => endpoints.extend(unbound_endpoints(pattern)?),
            _ => pending.extend(operands(expression)),
        }
    }
    Ok(endpoints)
}

fn not_bound_by<'a>(pattern: &GraphPattern, mut endpoints: Vec<&'a Variable>) -> Vec<&'a Variable> {
    if !endpoints.is_empty() {
        let bound = in_scope(pattern);
        endpoints.retain(|name| bound.binary_search(name).is_err());
    }
    endpoints
}

/// The `LIMIT` of a pattern that is a subquery, perhaps with filters and `BIND`s after it.
fn limit_of(pattern: &GraphPattern) -> Option<usize> {
    match pattern {
        GraphPattern::Slice { length, .. } => *length,
        GraphPattern::Filter { inner, .. } | GraphPattern::Extend { inner, .. } => limit_of(inner),
        _ => None,
    }
}

/// Some of the variables that every solution binds.
pub(super) fn certainly_bound(pattern: &GraphPattern) -> HashSet<Variable> {
    let mut certain = HashSet::new();
    add_certainly_bound(pattern, &mut certain);
    certain
}

fn add_certainly_bound(pattern: &GraphPattern, certain: &mut HashSet<Variable>) {
    match pattern {
        GraphPattern::Bgp { .. } | GraphPattern::Path { .. } => certain.extend(in_scope(pattern)),
        GraphPattern::Join { left, right } => {
            add_certainly_bound(left, certain);
            add_certainly_bound(right, certain);
        }
        GraphPattern::LeftJoin { left: inner, .. }
        | GraphPattern::Minus { left: inner, .. }
        | GraphPattern::Filter { inner, .. }
        | GraphPattern::Extend { inner, .. }
        | GraphPattern::Graph { inner, .. } => add_certainly_bound(inner, certain),
        _ => {}
    }
}
