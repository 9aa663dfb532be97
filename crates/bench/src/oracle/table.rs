//! A template's solution modifiers: grouping, `HAVING`, `DISTINCT`, `ORDER BY`, `OFFSET` and `LIMIT`.

use std::cmp::Reverse;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::answers::Emit;
use crate::graph::Graph;
use crate::workload::varied::{Aggregate, Select, Term};

type Cells = SmallVec<[Option<Term>; 2]>;

/// The solutions so far, by the values of their projected variables.
pub(super) struct Table<'a> {
    select: &'a Select,
    groups: FxHashMap<Cells, Group>,
}

#[derive(Default)]
struct Group {
    solutions: u64,
    /// For each aggregate, the values of its argument.
    arguments: Vec<Vec<Term>>,
}

/// One of an `ORDER BY`'s keys.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum SortKey {
    Ascending(Option<Term>),
    Descending(Reverse<Option<Term>>),
}

impl<'a> Table<'a> {
    pub(super) fn new(select: &'a Select) -> Table<'a> {
        let mut table = Table { select, groups: FxHashMap::default() };
        // Without a GROUP BY there is one group, even if there are no solutions.
        if select.columns.is_empty() {
            table.group(Cells::new());
        }
        table
    }

    fn group(&mut self, key: Cells) -> &mut Group {
        let empty = || Group { solutions: 0, arguments: vec![Vec::new(); self.select.aggregates.len()] };
        self.groups.entry(key).or_insert_with(empty)
    }

    pub(super) fn add(&mut self, solution: &[Option<Term>]) {
        let select = self.select;
        let group = self.group(select.columns.iter().map(|&var| solution[var].clone()).collect());
        group.solutions += 1;
        for (&(aggregate, _), values) in select.aggregates.iter().zip(&mut group.arguments) {
            use Aggregate::*;
            if let CountDistinct(var) | Min(var) | Max(var) | Sum(var) = aggregate {
                values.extend(solution[var].clone());
            }
        }
    }

    pub(super) fn emit(self, graph: &Graph, emit: Emit) {
        let select = self.select;
        let mut rows = Vec::new();
        for (mut row, group) in self.groups {
            let times = if select.is_distinct || !select.aggregates.is_empty() { 1 } else { group.solutions };
            for (&(aggregate, _), values) in select.aggregates.iter().zip(group.arguments) {
                row.push(total(aggregate, group.solutions, values));
            }
            if select.count_above.is_none_or(|count| row[select.columns.len()] > Some(Term::Integer(count))) {
                rows.push((row, times as usize));
            }
        }
        if !select.order.is_empty() {
            rows.sort_by_cached_key(|(row, _)| sort_keys(select, row, graph));
        }
        let mut buffers = vec![String::new(); select.projection().count()];
        let repeated = rows.iter().flat_map(|(row, times)| std::iter::repeat_n(row, *times));
        for row in repeated.skip(select.offset).take(select.limit.unwrap_or(usize::MAX)) {
            let cells = row.iter().zip(&mut buffers);
            let values = cells.map(|(term, buffer)| Some(term.as_ref()?.spell(graph, buffer)));
            emit(&values.collect::<SmallVec<[_; 8]>>());
        }
    }
}

fn total(aggregate: Aggregate, solutions: u64, values: Vec<Term>) -> Option<Term> {
    let integer = |term| match term {
        Term::Integer(number) => number,
        other => unreachable!("the grammar sums only integers, not {other:?}"),
    };
    match aggregate {
        Aggregate::Count => Some(Term::Integer(solutions)),
        Aggregate::CountDistinct(_) => Some(Term::Integer(FxHashSet::from_iter(values).len() as u64)),
        Aggregate::Min(_) => values.into_iter().min(),
        Aggregate::Max(_) => values.into_iter().max(),
        Aggregate::Sum(_) => Some(Term::Integer(values.into_iter().map(integer).sum())),
    }
}

/// A column's terms are all of one type, whose own order is SPARQL's once entities are spelled as IRIs.
fn sort_keys(select: &Select, row: &Cells, graph: &Graph) -> SmallVec<[SortKey; 2]> {
    let key = |&(var, is_descending)| {
        let column = select.projection().position(|projected| projected == var);
        let term = match &row[column.expect("the grammar sorts only by columns")] {
            Some(Term::Entity(entity)) => Some(Term::Iri(graph.iri(*entity).into())),
            other => other.clone(),
        };
        if is_descending { SortKey::Descending(Reverse(term)) } else { SortKey::Ascending(term) }
    };
    select.order.iter().map(key).collect()
}
