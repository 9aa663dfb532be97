//! What a step is expected to cost, and how many rows it is expected to give.

use std::cell::RefCell;

use hexad_model::Side;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{Access, Atom, Column, FILTER_SELECTIVITY, Index, Site, Spread};
use crate::Var;

// Costs, in nanoseconds of CPU time. Only their ratios matter.
const SPARSE_SEEK_NS: f64 = 200.0;
const DENSE_SEEK_NS: f64 = 25.0;
const SKIP_ENTRY_NS: f64 = 2.0;
const COLD_SEEK_NS: f64 = 10_000.0;
/// A shard is expected to keep so many entries of a predicate in its cache.
const CACHED_ENTRIES: f64 = 2e6;
/// Work in a band with a smaller share of the shards counts for more, since few cores must do it, and they are the first to fill.
const NARROW_BAND_SHARE: f64 = 0.25;
const ROW_NS: f64 = 10.0;
const SHIP_ROW_NS: f64 = 20.0;
/// Among more nodes than this, a row is shipped so many times on its way, through the heads of cells.
const UNRELAYED_NODES_MAX: f64 = 12.0;
const RELAYED_TIMES: f64 = 4.0;
const HASH_ROW_NS: f64 = 8.0;
/// Fetching a term from the dictionary, and testing it.
const TEXT_NS: f64 = 300.0;
const STAGE_NS: f64 = 50_000.0;
const TASK_NS: f64 = 20_000.0;
/// Two messages, and waking another node.
const CALL_NS: f64 = 80_000.0;
/// More rows than this are not sent to one shard to be tested there, however many tasks that would save.
const ONE_SHARD_ROWS_MAX: f64 = 65_536.0;
/// Keeps products finite.
const ROWS_MAX: f64 = 1e30;

/// Estimates use this many shared columns of an atom, and as many filtered ones. More would say little, and the
/// search, which cannot be interrupted, would take seconds for atoms with thousands.
const TELLING_COLUMNS_MAX: usize = 8;
/// Fewer columns are combined as soon as the outcome is looked up.
const REMEMBERED_COLUMNS_MIN: usize = 8;

/// A set of atoms, a bit for each.
pub(super) type Atoms = u64;

/// The join of some atoms, made in one particular way.
#[derive(Debug, Clone, Copy)]
pub(super) struct Outcome {
    pub atoms: Atoms,
    pub rows: f64,
    pub site: Site,
    /// Of all the steps so far.
    pub cost_ns: f64,
    /// Of the last step.
    pub side: Side,
}

pub(super) struct Model<'a> {
    pub atoms: Vec<&'a Atom>,
    shards: f64,
    nodes: f64,
    /// For each atom, those that share a variable with it.
    neighbours: Vec<Atoms>,
    /// For each variable, the atoms that have it.
    columns: FxHashMap<Var, SmallVec<[(Atoms, Column); 4]>>,
    /// What [`Model::column`] has found for the centres of large stars.
    met: RefCell<FxHashMap<(Atoms, Var), Option<Column>>>,
    /// For each atom, its columns that bear on an estimate: some that it shares, and some that a filter reads.
    telling: Vec<SmallVec<[Column; 3]>>,
}

pub(super) fn each(atoms: Atoms) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(atoms), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|rest| *rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

/// How many of the `shards` are expected to own any of so many different `values`.
pub fn shards_reached(values: f64, shards: f64) -> f64 {
    // Within a tenth of `shards * (1 - exp(-values / shards))`, which would take much of a search's time.
    let load = values / shards;
    shards * (1.0 - 1.0 / (1.0 + load + 0.7 * load * load))
}

impl<'a> Model<'a> {
    pub fn new(atoms: Vec<&'a Atom>, Spread { shards, nodes }: Spread) -> Self {
        let mut columns: FxHashMap<Var, SmallVec<[(Atoms, Column); 4]>> = FxHashMap::default();
        for (index, atom) in atoms.iter().enumerate() {
            atom.columns
                .iter()
                .for_each(|column| columns.entry(column.var).or_default().push((1 << index, *column)));
        }
        columns.values_mut().for_each(|columns| narrow_domains(columns));
        let around = |atom: &&Atom| {
            atom.columns.iter().flat_map(|column| &columns[&column.var]).fold(0, |all, (one, _)| all | one)
        };
        let telling_of = |atom: &&Atom| {
            let is_shared = |column: &&Column| columns[&column.var].len() > 1;
            let shared = atom.columns.iter().filter(is_shared).take(TELLING_COLUMNS_MAX);
            let filtered = atom.columns.iter().filter(|column| column.filtered && !is_shared(column));
            let narrowed = |column: &Column| {
                let mut domains = columns[&column.var].iter().map(|(_, other)| other.domain);
                Column { domain: domains.find(|it| it.is_finite()).unwrap_or(column.domain), ..*column }
            };
            shared.chain(filtered.take(TELLING_COLUMNS_MAX)).map(narrowed).collect()
        };
        let (neighbours, telling) =
            (atoms.iter().map(around).collect(), atoms.iter().map(telling_of).collect());
        Self {
            neighbours,
            telling,
            atoms,
            shards: shards as f64,
            nodes: nodes as f64,
            columns,
            met: RefCell::default(),
        }
    }

    /// The other atoms that share a variable with one of these.
    pub fn around(&self, atoms: Atoms) -> Atoms {
        each(atoms).fold(0, |all, atom| all | self.neighbours[atom]) & !atoms
    }

    /// What is known of a variable in the join of the atoms, if one of them binds it.
    fn column(&self, atoms: Atoms, var: Var) -> Option<Column> {
        let columns = self.columns.get(&var)?;
        let meet = || {
            columns.iter().filter(|(one, _)| one & atoms != 0).map(|(_, column)| *column).reduce(Column::meet)
        };
        if columns.len() < REMEMBERED_COLUMNS_MIN {
            return meet();
        }
        *self.met.borrow_mut().entry((atoms, var)).or_insert_with(meet)
    }

    /// The same for some rows. A nested plan may have any number of values, but those rows have no more than one each.
    fn column_of(&self, rows: &Outcome, var: Var) -> Option<Column> {
        let column = self.column(rows.atoms, var)?;
        let most = if column.domain.is_finite() { column.distinct } else { rows.rows };
        Some(Column { distinct: column.distinct.min(most), ..column })
    }

    fn ship_row_ns(&self) -> f64 {
        SHIP_ROW_NS * if self.nodes > UNRELAYED_NODES_MAX { RELAYED_TIMES } else { 1.0 }
    }

    /// For a stage that starts from so many `rows`, each on the shard of its own value.
    fn stage_ns(&self, rows: f64) -> f64 {
        self.stage_among_ns(rows, self.shards)
    }

    /// The same, for values that only so many `shards` own.
    fn stage_among_ns(&self, rows: f64, shards: f64) -> f64 {
        let calls = shards_reached(rows, self.nodes.min(shards)).max(1.0) * (self.nodes - 1.0) / self.nodes;
        STAGE_NS + TASK_NS * shards_reached(rows, shards).max(1.0) + CALL_NS * calls
    }

    /// The entries among which rows at a `site` seek the atom's. Its `object` is at that other site.
    fn sought_index(&self, atom: &Atom, site: Site, object: Site) -> Index {
        let own = |shards| Index { entries: atom.rows, shard_entries: atom.rows / shards };
        match site {
            // A hub's entries lie together on each shard, whereas those of any other object lie among all the predicate's.
            Site::Home(var) if object != Site::Scattered => {
                atom.column(var).and_then(|column| column.index).unwrap_or(own(self.shards))
            }
            Site::Shard(_) => own(1.0),
            _ => own(self.shards),
        }
    }

    /// The share of the atom's matches that passes the filters on the variables that it adds to `atoms`.
    fn passing(&self, atoms: Atoms, atom: usize) -> f64 {
        let is_filtered = self.telling[atom]
            .iter()
            .any(|column| column.filtered && self.column(atoms, column.var).is_none());
        if is_filtered { FILTER_SELECTIVITY } else { 1.0 }
    }

    /// What it costs to test the text that so many `matches` of the atom add to `atoms`. Each term is tested once.
    fn text_ns(&self, atoms: Atoms, atom: usize, matches: f64) -> f64 {
        let added = self.telling[atom]
            .iter()
            .filter(|column| column.is_text_read && self.column(atoms, column.var).is_none());
        added.map(|column| matches.min(column.distinct) * TEXT_NS).sum()
    }

    pub fn start(&self, index: usize) -> Outcome {
        let atom = self.atoms[index];
        let start = |side, site, cost_ns: f64| {
            let (rows, cost_ns) = (atom.rows * self.passing(0, index), cost_ns + atom.rows * ROW_NS);
            let cost_ns = cost_ns + self.text_ns(0, index, atom.rows);
            Outcome { atoms: 1 << index, rows, site, cost_ns, side }
        };
        match atom.access {
            Access::Fragment(site) => {
                Outcome { rows: atom.rows, cost_ns: 0.0, ..start(Side::Subject, site, 0.0) }
            }
            Access::Values => start(Side::Subject, Site::Unplaced, 0.0),
            Access::Nested => {
                start(Side::Subject, Site::Scattered, 2.0 * STAGE_NS + atom.rows * SPARSE_SEEK_NS)
            }
            Access::Index { subject: site @ Site::Shard(_), .. } => {
                start(Side::Subject, site, self.stage_ns(1.0))
            }
            Access::Index { object: site @ Site::Shard(_), .. } => {
                start(Side::Object, site, self.stage_ns(1.0))
            }
            Access::Index { subject, object: Site::Scattered } => {
                start(Side::Object, subject, self.stage_ns(ROWS_MAX))
            }
            Access::Index { subject, .. } => start(Side::Subject, subject, self.stage_ns(ROWS_MAX)),
        }
    }

    /// The ways to seek the rows of `from` in an atom.
    pub fn extensions(&self, from: &Outcome, index: usize) -> impl Iterator<Item = Outcome> {
        // In `?x a :Rare`, one shard has the entries for all rows, where their subjects' are on many.
        let has_one_shard = matches!(
            self.atoms[index].access,
            Access::Index { subject: subject @ Site::Home(var), object: Site::Shard(_) }
                if from.site != subject && from.rows <= ONE_SHARD_ROWS_MAX && self.column(from.atoms, var).is_some()
        );
        let at_object = has_one_shard.then(|| self.extend(from, index, true)).flatten();
        self.extend(from, index, false).into_iter().chain(at_object)
    }

    fn extend(&self, from: &Outcome, index: usize, prefers_object: bool) -> Option<Outcome> {
        let atom = self.atoms[index];
        let matches = self.matches(from, index);
        let (atoms, rows) = (from.atoms | 1 << index, matches * self.passing(from.atoms, index));
        let is_connected = self.neighbours[index] & from.atoms != 0;
        let (subject, object) = match atom.access {
            Access::Index { subject, object } => (subject, object),
            Access::Nested if is_connected => {
                let cost_ns =
                    from.cost_ns + 3.0 * self.stage_ns(from.rows) + (from.rows + rows) * 2.0 * SPARSE_SEEK_NS;
                return Some(Outcome { atoms, rows, site: Site::Scattered, cost_ns, side: Side::Subject });
            }
            // A test of constants lets one row through or none, so a nested plan may as well start from that row.
            Access::Nested
                if from.rows <= 1.0 && each(from.atoms).all(|atom| self.atoms[atom].columns.is_empty()) =>
            {
                let alone = self.start(index);
                return Some(Outcome { atoms, cost_ns: alone.cost_ns + from.cost_ns / 2.0, ..alone });
            }
            _ => return None,
        };
        let known = |site| match site {
            Site::Home(var) => self.column(from.atoms, var).is_some(),
            _ => matches!(site, Site::Shard(_)),
        };
        let by_object = from.site != subject
            && known(object)
            && (prefers_object || from.site == object || !known(subject));
        let (side, site) = if by_object { (Side::Object, object) } else { (Side::Subject, subject) };
        if !is_connected && !known(site) {
            return None;
        }
        let sought = from.rows * if known(site) { 1.0 } else { self.shards };
        let (shards, crowding) = match site {
            Site::Shard(_) => (1.0, 1.0),
            Site::Home(var) if let Some(Column { shards, .. }) = self.column(from.atoms, var) => {
                (shards.min(self.shards), (NARROW_BAND_SHARE * self.shards / shards).max(1.0))
            }
            _ => (self.shards, 1.0),
        };
        let work_ns = sought * seek_ns(self.sought_index(atom, site, object), from.rows) + matches * ROW_NS;
        let mut cost_ns = from.cost_ns + work_ns * crowding + self.text_ns(from.atoms, index, matches);
        if from.site != site && self.shards > 1.0 {
            cost_ns += self.stage_among_ns(sought, shards) + sought * self.ship_row_ns();
        }
        Some(Outcome { atoms, rows, site, cost_ns, side })
    }

    pub fn join(&self, a: &Outcome, b: &Outcome) -> Outcome {
        let mut shared: SmallVec<[Var; 4]> = SmallVec::new();
        let mut combinations = 1.0;
        for column in each(self.around(a.atoms) & b.atoms).flat_map(|atom| &self.telling[atom]) {
            if let (Some(ours), Some(theirs)) = (self.column_of(a, column.var), self.column_of(b, column.var))
                && !shared.contains(&column.var)
            {
                shared.push(column.var);
                // Each side has allowed for a filter on it, which is applied only once.
                let passing = if ours.filtered && theirs.filtered { FILTER_SELECTIVITY } else { 1.0 };
                combinations *= values(ours, theirs) * passing;
            }
        }
        let rows = pairs(a.rows, b.rows, combinations);
        let (small, large) = if a.rows <= b.rows { (a, b) } else { (b, a) };
        let (broadcast_rows, exchange_rows) = (small.rows * self.shards, small.rows + large.rows);
        let (site, built_rows) = if broadcast_rows <= exchange_rows {
            (large.site, broadcast_rows)
        } else {
            (Site::Scattered, small.rows)
        };
        // About every other join costs a further stage: to count its smaller side, or to take its rows home again.
        let cost_ns = a.cost_ns
            + b.cost_ns
            + self.stage_ns(small.rows) / 2.0
            + broadcast_rows.min(exchange_rows) * self.ship_row_ns()
            + (3.0 * built_rows + large.rows) * HASH_ROW_NS
            + rows * ROW_NS;
        Outcome { atoms: a.atoms | b.atoms, rows, site, cost_ns, side: Side::Subject }
    }

    /// The matches that the rows of `from` are expected to find in `atom`.
    fn matches(&self, from: &Outcome, atom: usize) -> f64 {
        let shared = self.telling[atom]
            .iter()
            .filter_map(|column| Some(values(self.column_of(from, column.var)?, *column)));
        pairs(from.rows, self.atoms[atom].rows, shared.product())
    }
}

/// For each of so many `keys`. The more of the `index` a shard has, the less of it is cached, until a seek reads a block from the
/// disk, and a skipped entry costs as much as one that is read.
fn seek_ns(index: Index, keys: f64) -> f64 {
    let coldness = (index.shard_entries / CACHED_ENTRIES).max(1.0);
    let skipping_ns = (SKIP_ENTRY_NS * coldness).min(ROW_NS) * index.entries / keys.max(1.0);
    (DENSE_SEEK_NS + skipping_ns).min(SPARSE_SEEK_NS * coldness).min(COLD_SEEK_NS)
}

/// A variable's values all lie in the smallest population that any of its atoms has. Otherwise two classes of one kind of thing
/// would look independent among all things with a class, and so nearly disjoint, whenever they are joined first. They also lie in the
/// narrowest band.
fn narrow_domains(columns: &mut [(Atoms, Column)]) {
    let least = columns.iter().map(|(_, column)| column.domain).fold(f64::INFINITY, f64::min);
    columns.iter_mut().filter(|(_, it)| it.domain.is_finite()).for_each(|(_, it)| it.domain = least);
    let shards = columns.iter().map(|(_, column)| column.shards).fold(f64::INFINITY, f64::min);
    columns.iter_mut().for_each(|(_, column)| column.shards = shards);
}

/// The size of a join in which two rows agree once in `combinations` times. If neither side knows where its
/// values come from, each row of the smaller is taken to have one partner.
fn pairs(a_rows: f64, b_rows: f64, combinations: f64) -> f64 {
    if combinations.is_finite() { (a_rows * b_rows / combinations).min(ROWS_MAX) } else { a_rows.min(b_rows) }
}

/// A row of one side and a row of the other agree on a variable once in this many times.
///
/// The textbook answer is the larger number of distinct values, which takes the smaller set to lie within the
/// larger. That is wrong for two sets that constants have cut from one population, such as a year's papers
/// and a journal's. Those are taken to be independent within the smaller population: so `?c a :Compound`
/// keeps every `?c` that was reached as a compound, although few of all typed things are compounds.
fn values(a: Column, b: Column) -> f64 {
    a.domain.min(b.domain).max(a.distinct).max(b.distinct).max(1.0)
}
