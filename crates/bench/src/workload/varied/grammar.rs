//! The grammar's productions for the `WHERE` clause.
//!
//! A short query is a page, a look-up, a star or an `ASK`. A longer one is a random walk over the schema from
//! a named entity, along links in either direction, with filters and negations on the way; [`results`] then
//! decides what it returns. A walk whose estimated work is outside its class's budget is drawn again.

use std::ops::RangeInclusive;

use super::constants::Constant;
use super::draft::{Draft, Node};
use super::schema::{self, Hop, Origin};
use super::text::Text;
use super::{Clause, Condition, Form, Length, Path, Select, Template, Var, results};
use crate::dice::Dice;
use crate::graph::{Kind, Link, Predicate};

/// Edges followed by a query of two or three hops, on average.
const MEDIUM_WORK: RangeInclusive<f64> = 5.0..=8000.0;
/// The same for four or five hops. The main mix's chain follows about 111,000.
const LONG_WORK: RangeInclusive<f64> = 1000.0..=120_000.0;

/// Ancestors of a disease, and its descendants, on average.
const HIERARCHY_FAN_OUT: f64 = 10.0;

pub fn draw(length: Length, rank: u8, dice: &mut Dice) -> Template {
    // The number of hops is drawn once, so that the budget does not favour the shorter walks.
    let extra_hop = dice.below(2);
    loop {
        let mut draft = Draft::new(Dice::new(dice.bits()));
        let (form, budget) = match length {
            Length::Short => (short(&mut draft), 0.0..=f64::INFINITY),
            Length::Medium => (walk(&mut draft, 2 + extra_hop), MEDIUM_WORK),
            Length::Long => (walk(&mut draft, 4 + extra_hop), LONG_WORK),
        };
        if budget.contains(&draft.work) {
            let text = Text::new(&draft.variables, &draft.clauses, &form, &mut draft.dice);
            return Template { length, rank, variables: draft.variables, clauses: draft.clauses, form, text };
        }
    }
}

fn short(draft: &mut Draft) -> Form {
    let kind = draft.dice.pick(&Kind::ALL);
    let columns = match draft.dice.below(100) {
        0..22 => page(draft, kind),
        22..47 => look_up(draft, kind),
        47..85 => star(draft, kind),
        _ => {
            question(draft, kind);
            return Form::Ask;
        }
    };
    Form::Select(Select { columns, is_distinct: draft.percent(15), ..Select::default() })
}

/// The entity that a query starts from: named by its IRI, or found by a literal.
fn subject(draft: &mut Draft, kind: Kind) -> Node {
    let node = if draft.percent(75) { draft.named_entity(kind) } else { draft.entity_by_literal(kind) };
    if draft.percent(25) {
        draft.state_class(node);
    }
    node
}

/// Everything about one entity, whatever the predicate.
fn page(draft: &mut Draft, kind: Kind) -> Vec<Var> {
    let entity = subject(draft, kind).var;
    let (predicate, other) = (draft.variable("property"), draft.variable("value"));
    let edges = |other, is_inbound| Clause::AnyPredicate { entity, predicate, other, is_inbound };
    let mut columns = vec![predicate, other];
    // Nothing links to genes and papers, and a disease that is asked about has thousands of trials.
    if matches!(kind, Kind::Protein | Kind::Compound | Kind::Trial) && draft.percent(40) {
        let source = draft.variable("source");
        draft.clauses.push(Clause::Union(vec![vec![edges(other, false)], vec![edges(source, true)]]));
        columns.push(source);
        return columns;
    }
    draft.clauses.push(edges(other, false));
    match draft.dice.below(10) {
        0..4 => {
            let label = draft.variable("label");
            draft.optional(|draft| draft.pattern(other, Path::Forward(Predicate::Label), label));
            columns.push(label);
        }
        4..6 => draft.clauses.push(Clause::Filter(Condition::IsLiteral(other))),
        _ => {}
    }
    columns
}

/// From a literal to its entity, and a few facts about it.
fn look_up(draft: &mut Draft, kind: Kind) -> Vec<Var> {
    let node = draft.entity_by_literal(kind);
    if draft.percent(35) {
        draft.state_class(node);
    }
    let (mut columns, count) = (vec![node.var], draft.dice.below(3));
    for predicate in draft.some_of(schema::required(kind), count) {
        columns.push(draft.attribute(node, predicate));
    }
    if draft.percent(30) {
        let predicate = draft.dice.pick(schema::optional(kind));
        columns.push(draft.optional_attribute(node, predicate));
    }
    if draft.percent(25) {
        columns.extend(neighbours(draft, node));
    }
    columns
}

/// Several attributes of one entity, of which at least two are in `OPTIONAL`s.
fn star(draft: &mut Draft, kind: Kind) -> Vec<Var> {
    let node = subject(draft, kind);
    let mut columns = Vec::from_iter((!draft.is_constant(node.var)).then_some(node.var));
    let mut required = draft.some_of(schema::required(kind), 4);
    let mut optional = required.split_off(draft.dice.between(1, required.len() as u64 - 1) as usize);
    optional.truncate(draft.dice.between(1, 2) as usize);
    optional.extend(schema::optional(kind));
    // A page in two languages asks for the synonyms twice.
    if optional.contains(&Predicate::Synonym) && draft.percent(30) {
        optional.push(Predicate::Synonym);
    }
    if draft.percent(15) {
        required.push(Predicate::Type);
    }
    columns.extend(required.into_iter().map(|predicate| draft.attribute(node, predicate)));
    let count = draft.dice.between(2, 4);
    for predicate in draft.some_of(&optional, count) {
        columns.push(draft.optional_attribute(node, predicate));
    }
    match draft.dice.below(10) {
        0..2 => columns.extend(neighbours(draft, node)),
        2..4 => columns.extend(draft.optional(|draft| neighbours(draft, node))),
        _ => {}
    }
    columns
}

/// The entities one hop away, often with their labels.
fn neighbours(draft: &mut Draft, node: Node) -> Vec<Var> {
    let hop = draft.modest_hop(node);
    let neighbour = draft.follow(node, hop);
    let label = draft.percent(60).then(|| draft.attribute(neighbour, neighbour.kind.label()));
    [neighbour.var].into_iter().chain(label).collect()
}

/// The pattern of an `ASK`.
fn question(draft: &mut Draft, kind: Kind) {
    let node = subject(draft, kind);
    let hop = draft.modest_hop(node);
    match draft.dice.below(10) {
        0..3 => draft.restrict(node),
        3..5 => {
            let predicate = draft.dice.pick(schema::optional(kind));
            draft.attribute(node, predicate);
        }
        5 => {
            let other = draft.named_entity(hop.end());
            draft.follow_to(node, hop, other.var);
        }
        _ => {
            let neighbour = draft.follow(node, hop);
            draft.restrict(neighbour);
        }
    }
}

/// A walk of `hops` hops, and what is returned of it.
fn walk(draft: &mut Draft, hops: u64) -> Form {
    let kind = draft.dice.pick(&Kind::ALL);
    let start = if draft.percent(12) { draft.listed_entities(kind) } else { subject(draft, kind) };
    let states_classes = draft.percent(30);
    let (mut nodes, mut hops_left, mut has_closure) = (vec![start], hops, false);
    while hops_left > 0 {
        let here = nodes[nodes.len() - 1];
        let (next, hops_taken) = match draft.dice.below(100) {
            0..60 if here.kind == Kind::Disease && !has_closure => {
                has_closure = true;
                (hierarchy(draft, here), 1)
            }
            60..78 => union(draft, here, hops_left),
            78..86 if hops_left >= 2 => (sequence(draft, here), 2),
            _ => {
                let hop = onward_hop(draft, here);
                (draft.follow(here, hop), 1)
            }
        };
        hops_left -= hops_taken;
        if let Some(&earlier) = nodes.iter().rfind(|earlier| earlier.kind == next.kind)
            && !has_closure
            && draft.percent(40)
        {
            draft.keep_apart(next, earlier);
        }
        if states_classes && draft.percent(60) {
            draft.state_class(next);
        }
        if draft.percent(if hops_left == 0 { 45 } else { 20 }) {
            draft.restrict(next);
        }
        if draft.percent(50 / hops) {
            draft.test_existence(next);
        }
        nodes.push(next);
    }
    // A long walk may have a constant at its far end too, so that a store can start from either.
    let last = nodes[nodes.len() - 1];
    if hops == 4 && last.kind == Kind::Trial && draft.percent(50) {
        let disease = draft.constant(Constant::Entity(Kind::Disease));
        draft.pattern(last.var, Path::Forward(Predicate::Condition), disease);
        draft.rows *= 0.003;
    }
    nodes.retain(|node| !draft.is_constant(node.var));
    Form::Select(results::draw(draft, &nodes))
}

/// Any hop from the node. One that only goes back the way the walk came is drawn less often.
fn onward_hop(draft: &mut Draft, node: Node) -> Hop {
    let hops = Hop::leaving(node.kind);
    loop {
        let hop = draft.dice.pick(&hops);
        let turns_back = node.origin == Origin::By(Hop { is_backward: !hop.is_backward, ..hop });
        if !turns_back || draft.percent(35) {
            return hop;
        }
    }
}

/// `rdfs:subClassOf*` or `+`. It goes down only from a named disease: from many, it would cover the hierarchy.
fn hierarchy(draft: &mut Draft, disease: Node) -> Node {
    let hop =
        Hop { link: Link::SubClassOf, is_backward: disease.origin == Origin::Named && draft.percent(55) };
    let includes_itself = hop.is_backward || draft.percent(50);
    let closure = if includes_itself { Path::ZeroOrMore } else { Path::OneOrMore };
    let var = draft.variable(if hop.is_backward { "subtype" } else { "ancestor" });
    draft.pattern(disease.var, closure(hop.path().into()), var);
    if includes_itself && disease.origin == Origin::Named {
        // The named disease is among those reached, and has more trials than all the others together.
        draft.work += draft.rows * HIERARCHY_FAN_OUT;
        return Node { var, ..disease };
    }
    draft.fan_out(HIERARCHY_FAN_OUT);
    Node { var, origin: if includes_itself { disease.origin } else { Origin::By(hop) }, ..disease }
}

/// Two hops as one property path.
fn sequence(draft: &mut Draft, node: Node) -> Node {
    let first = onward_hop(draft, node);
    let between = Node { kind: first.end(), origin: Origin::By(first), ..node };
    let second = onward_hop(draft, between);
    let var = draft.variable(second.end().name());
    draft.pattern(node.var, Path::Sequence(first.path().into(), second.path().into()), var);
    draft.fan_out(first.fan_out(node.origin));
    draft.fan_out(second.fan_out(between.origin));
    Node { var, kind: second.end(), origin: Origin::By(second) }
}

/// A `UNION` of two routes to the same kind of entity, and the hops of the longer. If the schema has only one
/// route, it is either a plain hop or a `UNION` of that hop with two different restrictions.
fn union(draft: &mut Draft, node: Node, hops_left: u64) -> (Node, u64) {
    let direct = onward_hop(draft, node);
    let mut routes = Vec::new();
    for first in Hop::leaving(node.kind) {
        if first.end() == direct.end() && first != direct {
            routes.push((None, first));
        }
        // A detour that only goes there and back is not one that people write.
        let is_detour = |last: &Hop| last.end() == direct.end() && last.link != first.link && hops_left >= 2;
        routes
            .extend(Hop::leaving(first.end()).into_iter().filter(is_detour).map(|last| (Some(first), last)));
    }
    if routes.is_empty() && draft.percent(70) {
        return (draft.follow(node, direct), 1);
    }
    let other = if routes.is_empty() { (None, direct) } else { draft.dice.pick(&routes) };
    let var = draft.variable(direct.end().name());
    let (mut branches, mut rows) = (Vec::new(), 0.0);
    for (first, last) in [(None, direct), other] {
        let (branch, ()) = draft.group(|draft| {
            let before_last = first.map_or(node, |hop| draft.follow(node, hop));
            let end = draft.follow_to(before_last, last, var);
            if routes.is_empty() {
                draft.restrict(end);
            }
            rows += draft.rows;
        });
        branches.push(branch);
    }
    draft.dice.shuffle(&mut branches);
    draft.clauses.push(Clause::Union(branches));
    draft.rows = rows;
    // Only a link that is followed forwards leads to hubs, so the estimate assumes that branch.
    let origin = Origin::By(if direct.is_backward { other.1 } else { direct });
    (Node { var, kind: direct.end(), origin }, 1 + u64::from(other.0.is_some()))
}
