//! Tells which of the graphs that a scan meets its query reads.
//!
//! Rights name graphs by text, and indexes by id. A prefix may stand for 100,000 graphs, and no index lists them. So a task
//! judges only the graphs that it meets. It fetches a name as it would any term's text, and its node remembers the verdict.
//! That holds for good, because a stored id keeps its term.

use hexad_model::{AllowedGraphs, Id, Result};
use hexad_runtime::{CacheShare, Memory, Pool, Reservation};
use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Site;
use crate::physical::{GraphSet, Graphs};
use crate::rows::Batch;

/// An entry and its control byte, in a table that has just doubled.
const VERDICT_BYTES: usize = 39;
const TABLE_BYTES: usize = 256;

/// For each set of rules, whether it allows the graphs that this node has met. It takes no memory until it is used.
pub(crate) struct Verdicts {
    tables: RwLock<Tables>,
    bytes_max: usize,
}

struct Tables {
    by_rules: FxHashMap<AllowedGraphs, FxHashMap<Id, bool>>,
    reservation: Reservation,
}

impl Verdicts {
    pub fn new(memory: &Memory) -> Self {
        let tables = Tables { by_rules: FxHashMap::default(), reservation: memory.empty(Pool::Cache) };
        Self { tables: tables.into(), bytes_max: CacheShare::Verdicts.bytes_max(memory) }
    }

    /// When it is full it forgets all. Tracking which entries are used would cost every row a write.
    fn remember(&self, allowed: &AllowedGraphs, verdicts: &[(Id, bool)]) {
        let Tables { by_rules, reservation } = &mut *self.tables.write();
        let rules_bytes = TABLE_BYTES + allowed.size_bytes();
        let verdicts =
            &verdicts[..verdicts.len().min(self.bytes_max.saturating_sub(rules_bytes) / VERDICT_BYTES)];
        if reservation.bytes() + rules_bytes + verdicts.len() * VERDICT_BYTES > self.bytes_max {
            *by_rules = FxHashMap::default();
            reservation.shrink(reservation.bytes());
        }
        let table = by_rules.entry(allowed.clone()).or_insert_with(|| {
            reservation.force_grow(rules_bytes);
            FxHashMap::default()
        });
        let known = table.len();
        table.extend(verdicts.iter().copied());
        // The block cache evicts to make up for it.
        reservation.force_grow((table.len() - known) * VERDICT_BYTES);
    }
}

/// Judges one column of graphs at a time.
#[derive(Default)]
pub(super) struct GraphFilter {
    allowed: Vec<Id>,
    /// Made only for a column in which some graph is hidden.
    allowed_set: FxHashSet<Id>,
    unjudged: Vec<Id>,
    hides_any: bool,
    is_blocked: bool,
}

impl GraphFilter {
    /// Whether the last column is yet to be asked about again.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// The set by which to filter this `column`. After `None`, [fetch](Self::fetch_names), and ask again.
    #[inline]
    pub fn wanted<'a>(
        &'a mut self,
        site: &'a dyn Site,
        graphs: &'a Graphs,
        column: &[Id],
    ) -> Option<GraphSet<'a>> {
        match graphs {
            Graphs::Allowed(allowed) => self.judge(site, allowed, column),
            _ => graphs.within(site.scope().dataset),
        }
    }

    fn judge(&mut self, site: &dyn Site, allowed: &AllowedGraphs, column: &[Id]) -> Option<GraphSet<'_>> {
        if !std::mem::take(&mut self.is_blocked) {
            self.recall(site.verdicts(), allowed, column);
            if !self.unjudged.is_empty() {
                self.is_blocked = true;
                return None;
            }
        }
        assert!(self.unjudged.is_empty(), "no graph passes without a verdict");
        if !self.hides_any {
            return Some(GraphSet::All);
        }
        self.allowed_set.clear();
        self.allowed_set.extend(&self.allowed);
        Some(GraphSet::Hashed(&self.allowed_set))
    }

    fn recall(&mut self, verdicts: &Verdicts, allowed: &AllowedGraphs, column: &[Id]) {
        self.allowed.clear();
        self.hides_any = false;
        let tables = verdicts.tables.read();
        let (table, allows_default) = (tables.by_rules.get(allowed), allowed.allows_default());
        for graph in column.chunk_by(Id::eq).map(|run| run[0]) {
            let verdict = match graph {
                Id::DEFAULT_GRAPH => Some(allows_default),
                _ => table.and_then(|table| table.get(&graph).copied()),
            };
            match verdict {
                Some(true) => self.allowed.push(graph),
                Some(false) => self.hides_any = true,
                None => self.unjudged.push(graph),
            }
        }
    }

    /// Judges the rest by their names. It keeps these verdicts itself, since the node may forget them at any moment.
    pub async fn fetch_names(&mut self, site: &dyn Site, allowed: &AllowedGraphs) -> Result<()> {
        self.unjudged.sort_unstable();
        self.unjudged.dedup();
        let (batch, mut start) = (Batch::blank(self.unjudged.len()).bind([(0, self.unjudged.clone())]), 0);
        while start < batch.len {
            let names = site.text_of(&batch, &[0], start).await?;
            let is_allowed = |row| names.get(0, row).is_some_and(|name| allowed.allows_term(name));
            let verdicts =
                Vec::from_iter(names.rows.clone().map(|row| (self.unjudged[row], is_allowed(row))));
            site.verdicts().remember(allowed, &verdicts);
            for (graph, is_allowed) in verdicts {
                self.allowed.extend(is_allowed.then_some(graph));
                self.hides_any |= !is_allowed;
            }
            start = names.rows.end;
        }
        self.unjudged.clear();
        Ok(())
    }
}

/// Keeps the rows whose graph, which is their only column, is `allowed`.
pub(crate) async fn keep_allowed_graphs(
    site: &dyn Site,
    allowed: AllowedGraphs,
    batch: Batch,
) -> Result<Batch> {
    let Some(&(var, _)) = batch.columns.first() else { return Ok(batch) };
    let (graphs, mut filter) = (batch.column(var), GraphFilter::default());
    loop {
        if let Some(wanted) = filter.judge(site, &allowed, &graphs) {
            let rows = (0..).zip(graphs.iter()).filter(|(_, graph)| wanted.contains(**graph));
            return Ok(batch.take(&Vec::from_iter(rows.map(|(row, _)| row))));
        }
        filter.fetch_names(site, &allowed).await?;
    }
}

#[test]
fn the_smallest_node_remembers_100_000_verdicts_and_never_more_than_its_share() {
    let memory = Memory::new(hexad_model::MEMORY_BYTES_MIN as _);
    let (verdicts, allowed) = (Verdicts::new(&memory), AllowedGraphs::new(Vec::new()));
    let graphs = Vec::from_iter((1..1_000_000).map(|number| Id::from_parts(1, number)));
    for (index, some) in graphs.chunks(1_000).enumerate() {
        verdicts.remember(&allowed, &Vec::from_iter(some.iter().map(|&graph| (graph, false))));
        assert!(memory.used(Pool::Cache) <= CacheShare::Verdicts.bytes_max(&memory));
        if index == 99 {
            let mut filter = GraphFilter::default();
            filter.recall(&verdicts, &allowed, &graphs[..100_001]);
            assert_eq!(filter.unjudged, [graphs[100_000]]);
        }
    }
}
