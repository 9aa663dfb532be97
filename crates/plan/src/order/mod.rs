//! Chooses the order of a group's joins, by cost.
//!
//! A group is solved by growing *fragments*. A step starts a fragment from one atom (a triple pattern or
//! a nested plan), extends a fragment by seeking its keys in an atom, or joins two fragments. Several
//! fragments may grow at once, so a chain with two selective ends is walked from both and joined in the
//! middle, and a small fragment becomes an exact filter on a large one before the large one is shipped.
//!
//! The caller takes the steps one by one. When a stage shows that an estimate was far out, it asks again,
//! with the fragments that it has so far as atoms of known size.

mod cost;
mod search;

use hexad_model::Side;
use smallvec::SmallVec;

pub use self::cost::shards_reached;
pub use self::search::{ATOMS_MAX, greedy_order, steps};
use crate::Var;

/// What a filter is expected to let through.
pub const FILTER_SELECTIVITY: f64 = 0.5;
const SAME_POPULATION_RATIO: f64 = 1.25;

/// How many shards a query reads, and how many nodes those are on.
#[derive(Debug, Clone, Copy)]
pub struct Spread {
    pub shards: usize,
    pub nodes: usize,
}

#[derive(Debug, Clone)]
pub struct Atom {
    pub rows: f64,
    pub columns: SmallVec<[Column; 3]>,
    pub access: Access,
}

#[derive(Debug, Clone, Copy)]
pub struct Column {
    pub var: Var,
    /// The different values among the atom's rows.
    pub distinct: f64,
    /// The different values that there would be without the constant at the pattern's other end. Infinite if
    /// the values do not come from a pattern.
    pub domain: f64,
    /// Whether a filter reads it.
    pub filtered: bool,
    /// Whether that filter needs its text, which costs far more than a join.
    pub is_text_read: bool,
    /// How many shards own its values, if they were all as full as the fullest. With bands that is not all. It may be infinite.
    pub shards: f64,
    /// Where its values are sought, if it is an end of a triple pattern.
    pub index: Option<Index>,
}

/// All the entries of a predicate in one ordering, whatever the constant at the pattern's other end.
#[derive(Debug, Clone, Copy)]
pub struct Index {
    pub entries: f64,
    /// On the shard that has the most.
    pub shard_entries: f64,
}

#[derive(Debug, Clone, Copy)]
pub enum Access {
    Index {
        subject: Site,
        object: Site,
    },
    /// Rows that can only be taken whole, such as those that the query itself lists.
    Values,
    /// A nested plan, which takes keys for its columns.
    Nested,
    /// Rows that earlier steps have made.
    Fragment(Site),
}

/// Where rows are, or where an index entry is found.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Site {
    /// On the shard that owns this variable's value.
    Home(Var),
    Shard(u16),
    Scattered,
    /// Not yet sent anywhere.
    Unplaced,
}

/// A fragment is named by the position of the atom that it grew from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Start,
    Extend {
        atom: usize,
    },
    /// Uses up the fragment `other`.
    Join {
        other: usize,
    },
}

#[derive(Debug, Clone, Copy)]
pub struct Step {
    pub fragment: usize,
    pub action: Action,
    /// Which of a triple pattern's two copies to read.
    pub side: Side,
    /// Where the rows are afterwards.
    pub site: Site,
    pub rows_before: f64,
    pub rows: f64,
}

impl Column {
    /// For values that the query lists or computes.
    pub fn of_unknown_domain(var: Var, distinct: f64) -> Self {
        Self {
            var,
            distinct,
            domain: f64::INFINITY,
            filtered: false,
            is_text_read: false,
            shards: f64::INFINITY,
            index: None,
        }
    }

    /// The same variable, once two atoms that have it are joined.
    fn meet(self, other: Self) -> Self {
        Self {
            distinct: self.distinct.min(other.distinct),
            domain: self.domain.min(other.domain),
            shards: self.shards.min(other.shards),
            ..self
        }
    }
}

impl Atom {
    /// Rows of which only the number is known, such as the keys that are passed into a subquery. One column alone
    /// has that many values. Of several, any may have just a few, each of which then finds all its matches.
    pub fn given(rows: f64, vars: &[Var]) -> Self {
        let distinct = if vars.len() == 1 { rows } else { 1.0 };
        let columns = vars.iter().map(|&var| Column::of_unknown_domain(var, distinct)).collect();
        Self { rows, columns, access: Access::Values }
    }

    pub fn column(&self, var: Var) -> Option<Column> {
        self.columns.iter().find(|column| column.var == var).copied()
    }

    /// Adds the rows of another arm of a union.
    pub fn unite(&mut self, other: &Self) {
        self.rows += other.rows;
        self.merge_columns(other, |a, b| {
            // Two populations of nearly one size are most likely the same, as for a link in both directions.
            let is_one_population = a.domain.max(b.domain) <= SAME_POPULATION_RATIO * a.domain.min(b.domain);
            let most = if is_one_population { a.domain.max(b.domain) } else { f64::INFINITY };
            let distinct = (a.distinct + b.distinct).min(most);
            Column {
                distinct,
                domain: a.domain.max(b.domain).max(distinct),
                shards: a.shards.max(b.shards),
                ..a
            }
        });
    }

    /// Adds the variables of an atom that has been joined with this one.
    pub fn absorb(&mut self, other: &Self) {
        self.merge_columns(other, Column::meet);
    }

    fn merge_columns(&mut self, other: &Self, merge: fn(Column, Column) -> Column) {
        for column in &other.columns {
            match self.columns.iter_mut().find(|own| own.var == column.var) {
                Some(own) => *own = merge(*own, *column),
                None => self.columns.push(*column),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: f64 = 1e6;

    fn column(var: Var, distinct: f64) -> Column {
        Column { domain: NODES, ..Column::of_unknown_domain(var, distinct) }
    }

    fn edge(subject: Var, object: Var) -> Atom {
        let access = Access::Index { subject: Site::Home(subject), object: Site::Home(object) };
        Atom {
            rows: 10.0 * NODES,
            columns: [column(subject, NODES), column(object, NODES)][..].into(),
            access,
        }
    }

    fn anchor(var: Var, rows: f64) -> Atom {
        let access = Access::Index { subject: Site::Home(var), object: Site::Shard(0) };
        Atom { rows, columns: [column(var, rows)][..].into(), access }
    }

    #[test]
    fn a_chain_starts_from_its_selective_end_however_it_is_written() {
        let mut atoms = vec![anchor(0, 500_000.0), edge(0, 1), edge(1, 2), anchor(2, 3.0)];
        assert_eq!(steps(&atoms, Spread { shards: 8, nodes: 8 })[0].fragment, 3);
        atoms.reverse();
        assert_eq!(steps(&atoms, Spread { shards: 8, nodes: 8 })[0].fragment, 0);
    }

    #[test]
    fn a_chain_with_two_selective_ends_meets_in_the_middle() {
        let mut atoms: Vec<_> = (0..6).map(|var| edge(var, var + 1)).collect();
        atoms.extend([anchor(0, 10.0), anchor(6, 10.0)]);
        let steps = steps(&atoms, Spread { shards: 8, nodes: 8 });
        assert!(matches!(steps[steps.len() - 1].action, Action::Join { .. }), "{steps:?}");
        assert!(steps.iter().all(|step| step.rows <= 10_000.0), "{steps:?}");
    }

    #[test]
    fn unconnected_patterns_are_multiplied_last() {
        let steps =
            steps(&[anchor(0, 1_000.0), anchor(1, 1_000.0), edge(0, 2)], Spread { shards: 8, nodes: 8 });
        assert!(steps[..steps.len() - 1].iter().all(|step| step.rows <= 10_000.0), "{steps:?}");
    }

    #[test]
    fn a_label_is_fetched_only_for_the_rows_that_survive() {
        let mut atoms = vec![Atom { rows: NODES, ..edge(3, 4) }, anchor(0, 100.0), anchor(3, 20_000.0)];
        atoms.extend((0..3).map(|var| edge(var, var + 1)));
        let steps = steps(&atoms, Spread { shards: 2, nodes: 2 });
        assert_eq!(steps[steps.len() - 1].action, Action::Extend { atom: 0 }, "{steps:?}");
    }

    /// A search through the labels of everything is dearer than walking to those that can matter.
    #[test]
    fn a_filter_on_text_is_no_reason_to_start_from_all_the_labels() {
        let mut labels = Atom { rows: NODES, ..edge(3, 4) };
        (labels.columns[1].filtered, labels.columns[1].is_text_read) = (true, true);
        let mut atoms = vec![labels, anchor(0, 300.0)];
        atoms.extend((0..3).map(|var| edge(var, var + 1)));
        let steps = steps(&atoms, Spread { shards: 2, nodes: 2 });
        assert_eq!(steps[steps.len() - 1].action, Action::Extend { atom: 0 }, "{steps:?}");
    }

    /// 30,000 pairs of a product and one of ten countries, and `?review :for ?product; :by [ :from ?country ]`.
    #[test]
    fn given_rows_are_not_walked_from_a_column_that_may_have_few_values() {
        let [product, review, person, country] = [0, 1, 2, 3];
        let edge = |rows, subject, object, objects| Atom {
            rows,
            columns: [(subject, rows), (object, objects)]
                .map(|(var, distinct)| Column { domain: distinct, ..column(var, distinct) })[..]
                .into(),
            ..edge(subject, object)
        };
        let atoms = [
            Atom { access: Access::Fragment(Site::Scattered), ..Atom::given(30_000.0, &[product, country]) },
            edge(15_000.0, person, country, 10.0),
            edge(280_000.0, review, product, 28_000.0),
            edge(280_000.0, review, person, 15_000.0),
        ];
        let steps = steps(&atoms, Spread { shards: 6, nodes: 6 });
        let first = steps.iter().find(|step| step.fragment == 0);
        assert_ne!(first.map(|step| step.action), Some(Action::Extend { atom: 1 }), "{steps:?}");
    }

    /// `?a :p ?b . ?c :q ?b FILTER(?b != ?x)`, and a dear pattern on `?c`.
    #[test]
    fn a_scan_is_not_taken_to_apply_a_filter_again() {
        let (mut few, mut many) = (anchor(0, 700.0), Atom { rows: NODES, ..edge(1, 0) });
        (few.columns[0].filtered, many.columns[1].filtered) = (true, true);
        let dear = Atom { rows: 1e4 * NODES, access: Access::Nested, ..edge(1, 2) };
        let steps = steps(&[few, many, dear], Spread { shards: 2, nodes: 2 });
        assert!(steps.iter().all(|step| !matches!(step.action, Action::Join { .. })), "{steps:?}");
    }

    /// `?x a :Rare, :Common; :p ?y`, where a hundredth of the things with a class have `:p`.
    #[test]
    fn two_classes_of_one_kind_of_thing_are_not_expected_to_be_disjoint() {
        let class = |rows| Atom {
            columns: [Column { domain: 100.0 * NODES, ..column(0, rows) }][..].into(),
            ..anchor(0, rows)
        };
        let steps = steps(&[class(1_000.0), class(NODES), edge(0, 1)], Spread { shards: 8, nodes: 8 });
        assert_eq!(steps[steps.len() - 1].rows, 10_000.0, "{steps:?}");
    }

    /// `?x :q :rare`, for 30,000 rows of `?x`. Seeking each among all of `:q` would read 30,000 blocks.
    #[test]
    fn a_small_class_is_not_sought_in_a_large_predicate() {
        let mut class = anchor(0, 70_000.0);
        class.columns[0].index = Some(Index { entries: 3e9, shard_entries: 1e8 });
        let rows = Atom { access: Access::Fragment(Site::Home(0)), ..Atom::given(30_000.0, &[0]) };
        let steps = steps(&[rows, class], Spread { shards: 33, nodes: 33 });
        let seeks = |step: &Step| step.action == Action::Extend { atom: 1 } && step.side == Side::Subject;
        assert!(!steps.iter().any(seeks), "{steps:?}");
    }

    /// A link between two sets of rows, which is as long from either end.
    #[test]
    fn the_work_is_kept_out_of_a_narrow_band() {
        for (narrow, wide) in [(0, 1), (1, 0)] {
            let mut link = Atom { rows: 100.0 * NODES, ..edge(0, 1) };
            (link.columns[narrow].shards, link.columns[wide].shards) = (2.0, 20.0);
            let rows = |var| Atom { access: Access::Fragment(Site::Home(var)), ..Atom::given(1e4, &[var]) };
            let steps = steps(&[rows(0), rows(1), link], Spread { shards: 33, nodes: 33 });
            assert_eq!((steps[0].fragment, steps[0].action), (wide, Action::Extend { atom: 2 }), "{steps:?}");
        }
    }

    /// A path with `*` is given a huge size, so that no plan starts from it.
    #[test]
    fn rows_are_not_expected_to_vanish_after_a_path() {
        let columns = [0, 1].map(|var| Column::of_unknown_domain(var, 1e12))[..].into();
        let path = Atom { rows: 1e12, columns, access: Access::Nested };
        let atoms = [anchor(0, 2_000.0), path, edge(1, 2), edge(2, 3)];
        let steps = steps(&atoms, Spread { shards: 8, nodes: 8 });
        assert_eq!(steps[steps.len() - 1].rows, 200_000.0, "{steps:?}");
    }

    #[test]
    fn two_lists_of_values_are_expected_to_have_something_in_common() {
        let steps = steps(
            &[Atom::given(1_000.0, &[0, 1]), Atom::given(50.0, &[0, 1])],
            Spread { shards: 6, nodes: 6 },
        );
        assert_eq!(steps[steps.len() - 1].rows, 50.0);
    }

    #[test]
    fn a_very_long_chain_is_planned_a_connected_part_at_a_time() {
        let mut atoms: Vec<_> =
            (0..500).map(|i| Atom { rows: NODES, ..edge(i * 7 % 500, i * 7 % 500 + 1) }).collect();
        atoms.push(anchor(250, 1.0));
        let steps = steps(&atoms, Spread { shards: 8, nodes: 8 });
        assert!(steps.len() > 10 && steps.iter().all(|step| step.rows <= 1.0), "{steps:?}");
    }
}
