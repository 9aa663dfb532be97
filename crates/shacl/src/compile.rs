//! Writes each constraint as a pattern whose solutions are its violations.
//!
//! A constraint is written once, as [`Fault`]s of a variable. Joined with the focus nodes, those give a report's results. Inside
//! `NOT EXISTS`, they say whether a node conforms to a shape that another refers to. No expression here can be an error.

use hexad_model::{Error, Result, TermParts};
use hexad_sparql::{Reserve, is_ill_typed};
use oxrdf::vocab::xsd;
use oxrdf::{NamedNode, Term};

use crate::shapes::{Constraint, NESTING_MAX, Qualifier, Shape, ShapeId, Target, Test, too_deep};
use crate::{Probed, Shapes};

/// A shape that several others share is written out for each, so a short document can give exponentially much.
const FAULTS_MAX: usize = 1_000_000;
const QUERY_BYTES_MAX: usize = 4 << 20;

/// The query for one constraint. Each of its rows is a result.
pub struct Check {
    /// The variables of a `SELECT DISTINCT`. The first three are the focus node, the value and the path, as far as they are bound.
    pub columns: String,
    pub pattern: String,
    pub(crate) shape: ShapeId,
    pub(crate) constraint: usize,
    /// The value node may be the focus node, and a variable cannot be selected twice.
    pub(crate) is_value_focus: bool,
}

/// One way to violate a constraint: a solution of the `pattern` for which `holds` is true.
#[derive(Default)]
struct Fault {
    pattern: String,
    holds: String,
    value: Option<String>,
    path: Option<String>,
    /// It tells apart results that look alike.
    key: Option<String>,
}

/// Some of a shape's value nodes. If the `pattern` is empty, the `variable` is the focus node's.
struct Values {
    pattern: String,
    variable: String,
}

impl Values {
    fn fault(&self, pattern: &str, holds: String) -> Fault {
        let value = Some(self.variable.clone());
        Fault { pattern: format!("{}{pattern}", self.pattern), holds, value, ..Fault::default() }
    }
}

impl Fault {
    fn of_focus(holds: String) -> Self {
        Self { holds, ..Self::default() }
    }

    fn exists(&self) -> String {
        exists(&self.pattern, &self.holds)
    }
}

fn filtered(pattern: &str, holds: &str) -> String {
    if holds == "true" { pattern.into() } else { format!("{pattern} FILTER({holds})") }
}

fn exists(pattern: &str, holds: &str) -> String {
    if pattern.is_empty() {
        format!("({holds})")
    } else {
        format!("EXISTS {{ {} }}", filtered(pattern, holds))
    }
}

/// The `operands` with an `operator` between them, or else the value for `none`.
fn chain(operands: impl IntoIterator<Item = String>, operator: &str, none: &str) -> String {
    match &Vec::from_iter(operands)[..] {
        [] => none.into(),
        [only] => only.clone(),
        several => format!("({})", several.join(operator)),
    }
}

fn any(operands: impl IntoIterator<Item = String>) -> String {
    chain(operands, " || ", "false")
}

fn all(operands: impl IntoIterator<Item = String>) -> String {
    chain(operands, " && ", "true")
}

/// The `operand` must be a primary expression, or the result of this function.
fn not(operand: &str) -> String {
    operand.strip_prefix('!').map_or_else(|| format!("!{operand}"), str::to_owned)
}

fn listed<'a, T: ToString + 'a>(terms: impl IntoIterator<Item = &'a T>, between: &str) -> String {
    Vec::from_iter(terms.into_iter().map(T::to_string)).join(between)
}

impl Shapes {
    /// It is told how many bytes they take, as they grow.
    pub fn checks(&self, probed: &Probed, reserve: Reserve<'_>) -> Result<Vec<Check>> {
        let mut compiler = Compiler {
            shapes: self,
            probed,
            reserve,
            checks: Vec::new(),
            bytes: 0,
            variables: 0,
            faults: 0,
            nesting: 0,
        };
        for (id, shape) in self.all.iter().enumerate() {
            if let Some(focus) = compiler.focus_nodes(shape) {
                compiler.add_checks(id, &focus, &mut vec!["?this".into()])?;
            }
        }
        Ok(compiler.checks)
    }
}

struct Compiler<'a> {
    shapes: &'a Shapes,
    probed: &'a Probed,
    reserve: Reserve<'a>,
    checks: Vec<Check>,
    bytes: usize,
    variables: usize,
    faults: usize,
    nesting: usize,
}

fn too_complex(why: &str) -> Error {
    Error::Invalid(format!("nothing was validated, since {why}; simplify them"))
}

impl Compiler<'_> {
    fn fresh(&mut self) -> String {
        self.variables += 1;
        format!("?v{}", self.variables)
    }

    /// A pattern that binds `?this`, perhaps several times. `None` if there are sure to be none.
    fn focus_nodes(&self, shape: &Shape) -> Option<String> {
        let (mut arms, mut nodes) = (Vec::new(), Vec::new());
        for target in &shape.targets {
            match target {
                Target::Node(node) => nodes.push(node),
                Target::Class(class) if !self.probed.may_have_members(class) => {}
                Target::Class(class) => arms.push(format!("?this {} {class} .", self.probed.path_to(class))),
                Target::SubjectsOf(property) => {
                    arms.push(format!("{{ SELECT DISTINCT ?this {{ ?this {property} [] }} }}"))
                }
                Target::ObjectsOf(property) => {
                    arms.push(format!("{{ SELECT DISTINCT ?this {{ [] {property} ?this }} }}"))
                }
            }
        }
        arms.extend((!nodes.is_empty()).then(|| format!("VALUES ?this {{ {} }}", listed(nodes, " "))));
        if arms.len() < 2 { arms.pop() } else { Some(format!("{{ {} }}", arms.join(" } UNION { "))) }
    }

    /// The `focus` binds the `way` of variables from a target to the focus node. A node is reported once for each way.
    fn add_checks(&mut self, id: ShapeId, focus: &str, way: &mut Vec<String>) -> Result<()> {
        let (shape, this) = (&self.shapes.all[id], way[way.len() - 1].clone());
        self.enter()?;
        for (number, (_, constraint)) in shape.constraints.iter().enumerate() {
            if let &Constraint::Property(inner) = constraint {
                for Values { pattern, variable } in self.values(shape, &this) {
                    way.push(variable);
                    self.add_checks(inner, &format!("{focus} {pattern}"), way)?;
                    way.pop();
                }
                continue;
            }
            for Fault { pattern, holds, value, path, key } in self.faults(shape, constraint, &this)? {
                let is_value_focus = value.as_ref() == Some(&this);
                let value = value.filter(|_| !is_value_focus).unwrap_or("?noValue".into());
                let mut columns = vec![this.clone(), value, path.unwrap_or("?noPath".into())];
                for variable in way.iter().chain(&key) {
                    columns.extend((!columns.contains(variable)).then(|| variable.clone()));
                }
                let (columns, pattern) = (columns.join(" "), filtered(&format!("{focus} {pattern}"), &holds));
                self.bytes += size_of::<[Check; 2]>() + columns.capacity() + pattern.capacity();
                (self.reserve)(self.bytes)?;
                self.checks.push(Check { columns, pattern, shape: id, constraint: number, is_value_focus });
            }
        }
        self.nesting -= 1;
        Ok(())
    }

    fn enter(&mut self) -> Result<()> {
        (self.nesting, self.faults) = (self.nesting + 1, self.faults + 1);
        match () {
            () if self.nesting > NESTING_MAX => Err(too_complex(&too_deep())),
            () if self.faults > FAULTS_MAX => {
                Err(too_complex("the shapes refer to each other in too many ways"))
            }
            () => Ok(()),
        }
    }

    /// No node is in two of them. In SPARQL, a path of no steps would miss a focus node that the graph does not mention.
    fn values(&mut self, shape: &Shape, this: &str) -> Vec<Values> {
        let itself = Values { pattern: String::new(), variable: this.into() };
        let Some(path) = &shape.path else { return vec![itself] };
        let variable = self.fresh();
        let pattern = format!("{this} {} {variable} . ", path.sparql);
        match path.has_zero_steps {
            true => vec![
                itself,
                Values { pattern: format!("{pattern} FILTER(!sameTerm({this}, {variable})) "), variable },
            ],
            false => vec![Values { pattern, variable }],
        }
    }

    fn is_value(shape: &Shape, this: &str, node: &str) -> String {
        let is_itself = shape
            .path
            .as_ref()
            .is_none_or(|it| it.has_zero_steps)
            .then(|| format!("sameTerm({this}, {node})"));
        any(is_itself
            .into_iter()
            .chain(shape.path.iter().map(|it| format!("EXISTS {{ {this} {} {node} }}", it.sparql))))
    }

    fn faults(&mut self, shape: &Shape, constraint: &Constraint, this: &str) -> Result<Vec<Fault>> {
        let (values, other) = (self.values(shape, this), self.fresh());
        let each = values.iter();
        Ok(match constraint {
            Constraint::Each(test) => each
                .map(|it| Ok(it.fault("", not(&self.passes(test, &it.variable)?))))
                .collect::<Result<_>>()?,
            &Constraint::Property(inner) => each
                .map(|it| Ok(it.fault("", not(&self.conforms(inner, &it.variable)?))))
                .collect::<Result<_>>()?,
            Constraint::MinCount(0, _) => Vec::new(),
            Constraint::MinCount(count, qualifier) => {
                vec![Fault::of_focus(not(&self.has_at_least(*count, &values, qualifier.as_ref(), this)?))]
            }
            Constraint::MaxCount(count, qualifier) => {
                vec![Fault::of_focus(self.has_at_least(
                    count.saturating_add(1),
                    &values,
                    qualifier.as_ref(),
                    this,
                )?)]
            }
            Constraint::HasValue(value) => {
                vec![Fault::of_focus(not(&Self::is_value(shape, this, &value.to_string())))]
            }
            Constraint::UniqueLang => {
                let (path, value) = (shape.path.as_ref().map_or("", |it| &it.sparql), self.fresh());
                let pattern = format!(
                    "{{ SELECT {this} {other} {{ {this} {path} {value} BIND(LANG({value}) AS {other}) FILTER({other} != '') }}
                        GROUP BY {this} {other} HAVING(COUNT(DISTINCT {value}) > 1) }}"
                );
                vec![Fault { pattern, key: Some(other), ..Fault::of_focus("true".into()) }]
            }
            Constraint::Equals(property) => {
                let theirs = Values { pattern: format!("{this} {property} {other} . "), variable: other };
                let lacking = theirs.fault("", not(&Self::is_value(shape, this, &theirs.variable)));
                let surplus =
                    each.map(|it| it.fault("", format!("!EXISTS {{ {this} {property} {} }}", it.variable)));
                surplus.chain([lacking]).collect()
            }
            Constraint::Disjoint(property) => each
                .map(|it| it.fault(&format!("{this} {property} {} .", it.variable), "true".into()))
                .collect(),
            Constraint::LessThan(operator, property) => {
                let fault = |it: &Values| {
                    let holds = format!("!COALESCE({} {operator} {other}, false)", it.variable);
                    Fault {
                        key: Some(other.clone()),
                        ..it.fault(&format!("{this} {property} {other} ."), holds)
                    }
                };
                each.map(fault).collect()
            }
            Constraint::Closed(allowed) => {
                let property = self.fresh();
                let fault = |it: &Values| Fault {
                    pattern: format!("{} {} {property} {other} .", it.pattern, it.variable),
                    holds: format!("({property} NOT IN ({}))", listed(allowed, ", ")),
                    value: Some(other.clone()),
                    path: Some(property.clone()),
                    key: Some(it.variable.clone()),
                };
                each.map(fault).collect()
            }
        })
    }

    /// Whether so many of the `values` of `this` count. The `count` is not 0.
    fn has_at_least(
        &mut self,
        count: u64,
        values: &[Values],
        qualifier: Option<&Qualifier>,
        this: &str,
    ) -> Result<String> {
        let Some((Values { pattern, variable }, others)) = values.split_first() else {
            return Ok("false".into());
        };
        let mut counts = Vec::new();
        if let Some(Qualifier { shape, siblings }) = qualifier {
            counts.push(self.conforms(*shape, variable)?);
            for &sibling in siblings {
                counts.push(not(&self.conforms(sibling, variable)?));
            }
        }
        let counts = all(counts);
        Ok(match count {
            1 => any([exists(pattern, &counts)].into_iter().chain(match others {
                [] => None,
                _ => Some(self.has_at_least(1, others, qualifier, this)?),
            })),
            _ if pattern.is_empty() => format!(
                "IF({counts}, {}, {})",
                self.has_at_least(count - 1, others, qualifier, this)?,
                self.has_at_least(count, others, qualifier, this)?
            ),
            _ => format!(
                "EXISTS {{ SELECT {this} {{ {} }} GROUP BY {this} HAVING(COUNT(DISTINCT {variable}) >= {count}) }}",
                filtered(pattern, &counts)
            ),
        })
    }

    fn conforms(&mut self, id: ShapeId, node: &str) -> Result<String> {
        let (shape, mut conditions, mut bytes) = (&self.shapes.all[id], Vec::new(), 0);
        self.enter()?;
        for (_, constraint) in &shape.constraints {
            for fault in self.faults(shape, constraint, node)? {
                bytes += fault.pattern.len() + fault.holds.len();
                conditions.push(not(&fault.exists()));
            }
            self.check_length(bytes)?;
        }
        self.nesting -= 1;
        Ok(all(conditions))
    }

    /// For a part of a query, of which each level holds a few copies.
    fn check_length(&mut self, bytes: usize) -> Result<()> {
        if bytes > QUERY_BYTES_MAX {
            return Err(too_complex(&format!(
                "a shape takes over {} MiB with those inside it",
                QUERY_BYTES_MAX >> 20
            )));
        }
        (self.reserve)(self.bytes + 4 * self.nesting * bytes)
    }

    fn each_conforms(&mut self, shapes: &[ShapeId], node: &str) -> Result<Vec<String>> {
        let (mut conditions, mut bytes) = (Vec::new(), 0);
        for &shape in shapes {
            let condition = self.conforms(shape, node)?;
            bytes += condition.len();
            self.check_length(bytes)?;
            conditions.push(condition);
        }
        Ok(conditions)
    }

    fn passes(&mut self, test: &Test, node: &str) -> Result<String> {
        let or_false = |test: String| format!("COALESCE({test}, false)");
        Ok(match test {
            Test::Class(class) => format!("EXISTS {{ {node} {} {class} }}", self.probed.path_to(class)),
            Test::Datatype(datatype) => {
                or_false(format!("sameTerm(DATATYPE({node}), {datatype}){}", is_well_typed(node, datatype)))
            }
            Test::NodeKind(functions) => any(functions.iter().map(|function| format!("{function}({node})"))),
            Test::Range(operator, bound) => or_false(format!("{node} {operator} {bound}")),
            Test::Length(operator, bound) => {
                or_false(format!("!isBlank({node}) && STRLEN(STR({node})) {operator} {bound}"))
            }
            Test::Pattern(pattern, flags) => {
                or_false(format!("!isBlank({node}) && REGEX(STR({node}), {pattern}, {flags})"))
            }
            Test::LanguageIn(ranges) => {
                let matches = any(ranges.iter().map(|range| format!("langMatches(LANG({node}), {range})")));
                or_false(format!("LANG({node}) != '' && {matches}"))
            }
            Test::In(terms) => {
                // `IN` compares other literals by their values.
                let is_plain =
                    |term: &&Term| !matches!(term, Term::Literal(it) if it.datatype() != xsd::STRING);
                let (plain, others): (Vec<_>, Vec<_>) = terms.iter().partition(is_plain);
                let others = others.into_iter().map(|term| format!("sameTerm({node}, {term})"));
                any([or_false(format!("{node} IN ({})", listed(plain, ", ")))].into_iter().chain(others))
            }
            &Test::Not(shape) => not(&self.conforms(shape, node)?),
            Test::And(shapes) => all(self.each_conforms(shapes, node)?),
            Test::Or(shapes) => any(self.each_conforms(shapes, node)?),
            Test::Xone(shapes) => {
                let ones = self.each_conforms(shapes, node)?.into_iter().map(|it| format!("IF({it}, 1, 0)"));
                format!("({} = 1)", chain(ones, " + ", "0"))
            }
        })
    }
}

/// A further condition, if the engine knows the `datatype`. Only a literal that has a value can be compared.
fn is_well_typed(node: &str, datatype: &NamedNode) -> String {
    match is_ill_typed(TermParts::Typed { value: "?", datatype: datatype.as_str() }) {
        true => format!(" && isLiteral({node} <= {node})"),
        false => String::new(),
    }
}
