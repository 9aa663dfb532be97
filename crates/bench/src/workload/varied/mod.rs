//! The varied mix: query templates drawn from a grammar over the graph's schema.
//!
//! [`schema`] lists what can be asked about each kind of entity, and [`grammar`] draws a [`Template`] from it,
//! with the building blocks in [`draft`]. A template is a small syntax tree ([`syntax`]). [`text`] writes it
//! as SPARQL, and the oracle evaluates the same tree. An [`Instance`] is a template with its constants drawn.

mod constants;
mod draft;
mod grammar;
mod results;
mod schema;
mod syntax;
mod text;

use std::sync::Arc;

pub use constants::Term;
pub use syntax::{Aggregate, Clause, Condition, Form, Path, Select, Test, Var, Variable};

use crate::dice::Dice;
use crate::graph::Graph;

/// The three classes of the varied mix.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Length {
    /// One entity and its neighbours.
    Short,
    /// Two or three hops.
    Medium,
    /// Four or five hops.
    Long,
}

impl Length {
    pub const ALL: [Length; 3] = [Length::Short, Length::Medium, Length::Long];

    /// Its name in reports and in `--only`.
    pub fn name(self) -> &'static str {
        ["short", "medium", "long"][self as usize]
    }

    /// Its share of the queries.
    pub fn share_percent(self) -> u64 {
        [60, 33, 7][self as usize]
    }

    /// How many of the 100 templates it has. Long queries get more than their share, because they take most
    /// of a store's time, which should not depend on two or three templates.
    pub fn templates(self) -> u8 {
        [45, 35, 20][self as usize]
    }

    /// What its 99th percentile may be.
    pub fn limit_ms(self) -> f64 {
        if self == Length::Short { 100.0 } else { 1000.0 }
    }
}

/// A query whose constants are still to be drawn.
#[derive(Debug, PartialEq, Eq)]
pub struct Template {
    pub length: Length,
    /// From 1, within its class. Its share of the class is in proportion to `1 / rank`.
    pub rank: u8,
    pub variables: Vec<Variable>,
    /// The `WHERE` clause, in an order in which each clause starts from a variable that is already bound.
    /// The text has them in another order.
    pub clauses: Vec<Clause>,
    pub form: Form,
    text: text::Text,
}

impl Template {
    /// The 100 different templates of a seed, by class and then by rank. They do not depend on the graph.
    pub fn draw_all(seed: u64) -> Vec<Arc<Template>> {
        let mut templates: Vec<Arc<Template>> = Vec::new();
        for length in Length::ALL {
            let mut dice = Dice::new(seed).fork(length as u64);
            for rank in 1..=length.templates() {
                let is_new = |new: &Template| templates.iter().all(|old| old.text != new.text);
                let template = std::iter::repeat_with(|| grammar::draw(length, rank, &mut dice)).find(is_new);
                templates.push(Arc::new(template.expect("the iterator is endless")));
            }
        }
        templates
    }

    /// The names of the answer's columns. An `ASK` has none.
    pub fn columns(&self) -> Vec<&str> {
        let Form::Select(select) = &self.form else { return Vec::new() };
        select.projection().map(|var| self.variables[var].name.as_str()).collect()
    }

    /// Whether the order of the rows is part of the answer.
    pub fn is_ordered(&self) -> bool {
        matches!(&self.form, Form::Select(select) if !select.order.is_empty())
    }
}

/// A template with its constants.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Instance {
    pub template: Arc<Template>,
    /// For each of the template's variables, its value if it stands for a constant.
    pub constants: Vec<Option<Term>>,
}

impl Instance {
    /// Draws the template's constants.
    pub fn draw(template: &Arc<Template>, graph: &Graph, dice: &mut Dice) -> Instance {
        let draw = |variable: &Variable| Some(variable.constant.as_ref()?.draw(graph, dice));
        Instance { template: template.clone(), constants: template.variables.iter().map(draw).collect() }
    }

    /// The query in SPARQL, without its prefixes.
    pub fn text(&self, graph: &Graph) -> String {
        self.template.text.fill(&self.constants, graph)
    }
}
