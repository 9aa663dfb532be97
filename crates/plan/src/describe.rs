//! A [`Program`] as JSON, for `explain`.

use std::cell::RefCell;

use serde_json::{Value, json};

use crate::{Formula, Group, Kind, Plan, Program, Select, Slot, Triple, Var};

/// An explanation repeats names and terms at every level of the plan, so long ones are cut.
const TEXT_BYTES_MAX: usize = 200;

fn abridged(text: &str) -> String {
    let end = text.floor_char_boundary(TEXT_BYTES_MAX);
    if end < text.len() { format!("{}…", &text[..end]) } else { text.to_owned() }
}

impl Program {
    /// The tree, and its groups in the order in which it numbers them. Only the engine has the statistics to
    /// say how each will be joined.
    pub fn describe(&self) -> (Value, Vec<&Group>) {
        let describer = Describer { program: self, groups: RefCell::default() };
        (describer.select(&self.select), describer.groups.into_inner())
    }

    pub fn var_text(&self, var: Var) -> String {
        match self.names.get(var) {
            Some(name) if !name.is_empty() => format!("?{}", abridged(name)),
            _ => format!("?_{var}"),
        }
    }

    /// The constant with this number, as in Turtle.
    pub fn constant_text(&self, constant: usize) -> String {
        abridged(&self.constants[constant].as_ref().to_rdf().to_string())
    }

    pub fn slot_text(&self, slot: Slot) -> String {
        match slot {
            Slot::Var(var) => self.var_text(var),
            Slot::Const(constant) => self.constant_text(constant),
        }
    }

    pub fn triple_text(&self, triple: &Triple) -> String {
        [triple.subject, triple.predicate, triple.object].map(|slot| self.slot_text(slot)).join(" ")
    }
}

struct Describer<'a> {
    program: &'a Program,
    groups: RefCell<Vec<&'a Group>>,
}

impl<'a> Describer<'a> {
    fn vars(&self, vars: impl IntoIterator<Item = Var>) -> Value {
        vars.into_iter().map(|var| self.program.var_text(var)).collect()
    }

    fn select(&self, select: &'a Select) -> Value {
        object([
            ("operator", "select".into()),
            ("columns", self.vars(select.columns.iter().copied())),
            ("distinct", select.distinct.into()),
            ("order", select.order.iter().map(|key| self.formula(&key.formula)).collect()),
            ("offset", select.offset.into()),
            ("limit", select.limit.into()),
            ("inputs", vec![self.plan(&select.input)].into()),
        ])
    }

    fn formula(&self, formula: &'a Formula) -> Value {
        let tests = formula.tests.iter().map(|(_, pattern)| self.plan(pattern)).collect();
        object([("reads", self.vars(formula.mentions().iter())), ("exists", tests)])
    }

    fn plan(&self, plan: &'a Plan) -> Value {
        let (operator, detail, inputs): (_, _, Vec<&Plan>) = match &plan.kind {
            Kind::Select(select) => return self.select(select),
            Kind::Group(group) => {
                self.groups.borrow_mut().push(group);
                ("join", json!({ "join": self.groups.borrow().len() - 1 }), group.members.iter().collect())
            }
            Kind::Values { rows, .. } => ("values", json!({ "rows": rows.len() }), Vec::new()),
            Kind::Closure(closure) => {
                let ends = [closure.subject, closure.object].map(|end| self.program.slot_text(end));
                ("closure", json!({ "ends": ends }), closure.parts().collect())
            }
            Kind::Service(service) => {
                let endpoint = self.program.slot_text(service.endpoint);
                let names = |is_sent| {
                    let columns =
                        service.remote.columns.iter().filter(|it| service.sent.contains(it.var) == is_sent);
                    Vec::from_iter(columns.map(|column| self.program.var_text(column.var)))
                };
                let detail = json!({
                    "endpoint": endpoint,
                    "pattern": service.remote.pattern,
                    "values_sent_for": names(true),
                    "values_not_sent_for": names(false),
                });
                ("service", detail, Vec::new())
            }
            Kind::Union(branches) => ("union", Value::Null, branches.iter().collect()),
            Kind::Optional { left, right, condition } => (
                "optional",
                condition.as_ref().map(|formula| self.formula(formula)).into(),
                vec![left, right],
            ),
            Kind::Minus { left, right } => ("minus", Value::Null, vec![left, right]),
            Kind::Filter { input, formula } => ("filter", self.formula(formula), vec![input]),
            Kind::Extend { input, formula, .. } => ("bind", self.formula(formula), vec![input]),
            Kind::Aggregate { input, keys, .. } => {
                ("group", json!({ "keys": self.vars(keys.iter().copied()) }), vec![input])
            }
            Kind::EachGraph { name, inner } => {
                ("graph", json!({ "name": self.program.slot_text(*name) }), vec![inner])
            }
            Kind::Construct { input, .. } => ("construct", Value::Null, vec![input]),
        };
        // Listing its inputs' variables again would make the size of a long chain's description quadratic.
        let binds = inputs.iter().fold(plan.vars.clone(), |vars, input| vars.difference(&input.vars));
        let inputs = inputs.into_iter().map(|input| self.plan(input)).collect();
        object([
            ("operator", operator.into()),
            ("binds", self.vars(binds.iter())),
            ("detail", detail),
            ("inputs", inputs),
        ])
    }
}

/// Unlike `json!`, this moves its values. Copying them at each level of a plan would take quadratic time.
fn object<const N: usize>(fields: [(&str, Value); N]) -> Value {
    fields.into_iter().collect()
}
