//! The grammar's productions for what a walk returns: its rows, the top few, a count, or groups.

use super::draft::{Draft, Node};
use super::{Aggregate, Select, Var, schema};
use crate::graph::Predicate;

/// Nobody reads more rows than this, so a walk that is expected to make more is ranked or counted.
const ROWS_LISTED: f64 = 3000.0;
const LIMITS: [usize; 6] = [5, 10, 20, 25, 50, 100];

/// `nodes` are the walk's variables, in order. The question is usually about the last.
pub fn draw(draft: &mut Draft, nodes: &[Node]) -> Select {
    let (&last, earlier) = nodes.split_last().expect("a walk has a hop");
    match draft.dice.below(100) {
        0..36 if draft.rows <= ROWS_LISTED => rows(draft, last, earlier),
        0..12 | 36..58 => top(draft, last),
        12..18 | 58..70 => {
            let count = count(draft, last);
            Select { aggregates: vec![count], ..Select::default() }
        }
        _ => groups(draft, last, earlier),
    }
}

/// Every path, or the distinct ends of the paths.
fn rows(draft: &mut Draft, last: Node, earlier: &[Node]) -> Select {
    let count = draft.dice.below(3);
    let mut columns: Vec<_> = draft.some_of(earlier, count).iter().map(|node| node.var).collect();
    columns.push(last.var);
    add_details(draft, last, &mut columns);
    if draft.percent(25) {
        let predicate = draft.dice.pick(schema::optional(last.kind));
        columns.push(draft.optional_attribute(last, predicate));
    }
    Select { columns, is_distinct: draft.percent(55), ..Select::default() }
}

/// Adds up to two single-valued attributes.
fn add_details(draft: &mut Draft, node: Node, columns: &mut Vec<Var>) {
    let label = draft.percent(60).then_some(node.kind.label());
    let other = draft.percent(30).then(|| draft.dice.pick(schema::required(node.kind)));
    for predicate in label.into_iter().chain(other) {
        let var = draft.attribute(node, predicate);
        if !columns.contains(&var) {
            columns.push(var);
        }
    }
}

/// The first entities by a number or by their label. The entity breaks ties and decides the other columns.
fn top(draft: &mut Draft, node: Node) -> Select {
    let numbers = schema::numbers(node.kind);
    let (predicate, is_descending) = if numbers.is_empty() || draft.percent(20) {
        (node.kind.label(), false)
    } else {
        (draft.dice.pick(&numbers), draft.percent(70))
    };
    let key = draft.attribute(node, predicate);
    let mut columns = vec![node.var, key];
    add_details(draft, node, &mut columns);
    let limit = draft.dice.pick(&LIMITS);
    Select {
        columns,
        is_distinct: draft.percent(80),
        order: vec![(key, is_descending), (node.var, false)],
        offset: if draft.rows > 4.0 * limit as f64 && draft.percent(15) { limit } else { 0 },
        limit: Some(limit),
        ..Select::default()
    }
}

fn count(draft: &mut Draft, node: Node) -> (Aggregate, Var) {
    let aggregate = if draft.percent(60) { Aggregate::CountDistinct(node.var) } else { Aggregate::Count };
    (aggregate, draft.variable("count"))
}

/// A count for each value of a category, or for each entity on the way.
fn groups(draft: &mut Draft, last: Node, earlier: &[Node]) -> Select {
    let by_last = earlier.is_empty() || draft.percent(50);
    let by = if by_last { last } else { draft.dice.pick(earlier) };
    let categories = schema::categories(by.kind);
    let by_category = !categories.is_empty() && draft.percent(55);
    let mut select = Select::default();
    if by_category {
        let predicate = draft.dice.pick(categories);
        select.columns.push(draft.attribute(by, predicate));
    } else {
        select.columns.push(by.var);
        if draft.percent(40) {
            select.columns.push(draft.attribute(by, by.kind.label()));
        }
    }
    let counted = match earlier.last() {
        _ if by_category || !by_last => count(draft, last),
        Some(&before) => count(draft, before),
        None => (Aggregate::Count, draft.variable("count")),
    };
    select.aggregates.push(counted);
    let numbers = schema::numbers(last.kind);
    if !numbers.is_empty() && !by_last && draft.percent(40) {
        let predicate = draft.dice.pick(&numbers);
        let var = draft.attribute(last, predicate);
        let (aggregate, name) = match predicate {
            Predicate::Enrolment => (Aggregate::Sum(var), "total"),
            _ => draft.dice.pick(&[(Aggregate::Min(var), "least"), (Aggregate::Max(var), "most")]),
        };
        select.aggregates.push((aggregate, draft.variable(name)));
    }
    select.count_above = draft.percent(15).then_some(1);
    if (!by_category && draft.rows > ROWS_LISTED) || draft.percent(55) {
        select.order = vec![(counted.1, true), (select.columns[0], false)];
        select.limit = Some(draft.dice.pick(&LIMITS));
    } else if draft.percent(40) {
        select.order = vec![(select.columns[0], false)];
    }
    select
}
