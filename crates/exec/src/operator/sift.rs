//! A bitmap semijoin: tests many rows against one range of an index, as in `?x a :Trial`, without sorting or seeking them.
//!
//! The range is read into a [`MemberSet`], and each row is then one look-up. If it can, the set is made of the runs alone, and
//! left in the node's cache for later queries. The few rows that the memtables mention are then left to the merge join.

use std::ops::Range;
use std::sync::Arc;

use hexad_model::{Id, Result};
use hexad_plan::Var;
use hexad_store::{Matches, RunsVersion, Scan};

use super::Site;
use super::graph_filter::GraphFilter;
use super::members::{Class, Domain, Lookup, MemberSet};
use super::step::Step;
use crate::budget::Grant;
use crate::physical::{GraphSet, Graphs, Match, Place};
use crate::rows::{Batch, Extent, SievedTable, Table};

/// Fewer rows are sought as quickly as a set is found in the cache, and as a set is made for them.
const CACHED_ROWS_MIN: f64 = 24.0;
const ROWS_MIN: f64 = 512.0;
/// Reading an entry in passing costs about this many times less than sorting and seeking a row.
const ENTRIES_PER_ROW_MAX: u64 = 16;
const BITMAP_BYTES_PER_ROW_MAX: u64 = 256;
/// For the sake of later queries, a task reads this many entries, which takes some milliseconds, or this many for each
/// of its own rows.
const SHARED_ENTRIES_MAX: u64 = 4 << 20;
const SHARED_ENTRIES_PER_OWN_ROW_MAX: u64 = 256;
const READ_ROWS: usize = 2_048;
/// The id, and its place in a table and in a sieve.
const UNSETTLED_BYTES: usize = 64;

/// One pattern's set, once some batch has been worth having it for.
#[derive(Default)]
pub(super) struct Semijoin {
    members: Option<Box<Members>>,
    /// Whether the batch in the input is for the merge join.
    is_passing: bool,
}

/// The ids within a range that match the pattern.
struct Members {
    set: Arc<MemberSet>,
    range: Range<Id>,
    /// The ids about which the set may be wrong.
    unsettled: Option<SievedTable>,
    making: Option<Making>,
    grant: Grant,
}

struct Making {
    scan: Scan,
    matches: Matches,
    /// How many rows it is being made for.
    rows: u64,
    /// What the grant has for the unsettled ids.
    other_bytes: usize,
    for_cache: Option<(Class, RunsVersion)>,
}

impl Semijoin {
    /// Takes the batch, once it can give the rows that match. `None` if the merge join is to find them.
    pub fn step(
        &mut self,
        site: &dyn Site,
        pattern: &Match,
        filter: &mut GraphFilter,
        input: &mut Option<Batch>,
    ) -> Result<Option<Step>> {
        let ([Place::Const(first), Place::Const(second), Place::Bound(var)], None, Some(batch)) =
            (pattern.places, pattern.graph, &*input)
        else {
            return Ok(None);
        };
        if std::mem::take(&mut self.is_passing) {
            return Ok(None);
        }
        if let Some(members) = self.members.as_mut().filter(|members| members.making.is_some()) {
            let step = members.read(site, pattern, filter)?;
            if step.is_none() {
                self.members = None;
            }
            return Ok(step);
        }
        let is_one_graph = matches!(pattern.graphs.within(site.scope().dataset), Some(GraphSet::Among([_])));
        let is_large = batch.len as f64 >= site.tuned(CACHED_ROWS_MIN);
        if !(is_large || self.members.is_some()) || !(is_one_graph || pattern.merged) {
            return Ok(None);
        }
        let ids = batch.column(var);
        if !self.members.as_ref().is_some_and(|members| members.covers(&ids)) {
            self.members = None;
            self.members = Members::find(site, pattern, [first, second], var, &ids)?.map(Box::new);
        }
        let Some(members) = &self.members else { return Ok(None) };
        if members.making.is_some() {
            return Ok(Some(Step::Worked));
        }

        site.spend(batch.len / 4);
        let mut kept = members.set.select(&ids);
        let unsettled: Vec<u32> =
            members.unsettled.iter().flat_map(|table| table.find(batch)).map(|(row, _)| row).collect();
        let mut batch = input.take().expect("it has been looked at");
        if !unsettled.is_empty() {
            let mut rest = unsettled.iter().peekable();
            kept.retain(|row| {
                while rest.next_if(|other| *other < row).is_some() {}
                rest.peek() != Some(&row)
            });
            (*input, self.is_passing) = (Some(batch.take(&unsettled)), true);
        }
        batch.columns.retain(|(var, _)| !pattern.dropped.contains(var));
        // A test of a type often removes nothing.
        Ok(Some(Step::Rows(if kept.len() == batch.len { batch } else { batch.take(&kept) })))
    }
}

impl Members {
    /// A set for `ids`, which may be yet to be made. `None` if they are better sought.
    fn find(site: &dyn Site, pattern: &Match, prefix: [Id; 2], var: Var, ids: &[Id]) -> Result<Option<Self>> {
        let Some(domain) = Domain::of(ids, site.snapshot().shard()) else { return Ok(None) };
        let graph = match pattern.graphs {
            Graphs::Only(Some(graph)) => Some(Some(graph)),
            Graphs::All => Some(None),
            _ => None,
        };
        let Some((graph, version)) = graph.and_then(|it| Some((it, site.snapshot().runs_version(pattern.order)?)))
        else {
            return Self::for_task(site, pattern, prefix, domain, ids);
        };
        let class = Class { shard: site.snapshot().shard(), order: pattern.order, prefix, graph, domain };
        match Self::shared(site, class, version, var, site.tuned(ids.len() as f64) as u64)? {
            None => Self::for_task(site, pattern, prefix, domain, ids),
            found => Ok(found),
        }
    }

    /// The cache's set, or one that is to be made for the cache.
    fn shared(site: &dyn Site, class: Class, version: RunsVersion, var: Var, rows: u64) -> Result<Option<Self>> {
        let (sets, snapshot, mut grant) = (site.member_sets(), site.snapshot(), site.grant());
        let lookup = sets.look_up(class, &version, rows);
        if matches!(lookup, Lookup::NotDue) {
            return Ok(None);
        }
        let unsettled_max = usize::try_from(rows * ENTRIES_PER_ROW_MAX).unwrap_or(usize::MAX);
        let Some(unsettled) = snapshot.unsettled(class.order, class.prefix, unsettled_max) else { return Ok(None) };
        let other_bytes = unsettled.len() * UNSETTLED_BYTES;
        if !grant.try_reserve_spillable(other_bytes) {
            return Ok(None);
        }
        let range = class.domain.ids();
        let (set, making) = match lookup {
            // The cache may let go of it while the task still has it.
            Lookup::Found(set) if !grant.try_reserve_spillable(other_bytes + set.size_bytes()) => return Ok(None),
            Lookup::Found(set) => (set, None),
            Lookup::NotDue => unreachable!("it has returned"),
            Lookup::Due(sought_rows) => {
                let runs = snapshot.runs_alone();
                let entries = runs.estimate_range(class.order, &class.prefix, range.clone())?.entries;
                let due_rows = (entries / ENTRIES_PER_ROW_MAX).max(site.tuned(ROWS_MIN) as u64);
                sets.postpone(class, due_rows);
                if sought_rows < due_rows || entries > SHARED_ENTRIES_MAX.max(rows * SHARED_ENTRIES_PER_OWN_ROW_MAX) {
                    return Ok(None);
                }
                sets.begin(class);
                let (scan, matches) = (runs.scan_range(class.order, &class.prefix, range.clone()), Matches::default());
                let making = Making { scan, matches, rows: sought_rows, other_bytes, for_cache: Some((class, version)) };
                (Arc::new(MemberSet::new(class.domain)), Some(making))
            }
        };
        let unsettled = (!unsettled.is_empty()).then(|| {
            let mut table = Table::new(&[var]);
            table.insert(&Batch::blank(unsettled.len()).bind([(var, unsettled)]));
            SievedTable::new(table)
        });
        Ok(Some(Self { set, range, unsettled, making, grant }))
    }

    /// A set that is to be made of the whole snapshot, for the ids around `ids`, if those alone are worth it.
    fn for_task(site: &dyn Site, pattern: &Match, prefix: [Id; 2], domain: Domain, ids: &[Id]) -> Result<Option<Self>> {
        if (ids.len() as f64) < site.tuned(ROWS_MIN) {
            return Ok(None);
        }
        let Extent { least, most } = Extent::of(ids).expect("a batch has rows");
        // Later batches are likely to have ids just beyond those of this one.
        let margin = (most.0 - least.0) / 16;
        let range = Id(least.0.saturating_sub(margin))..Id(most.0.saturating_add(margin + 1));
        let (rows, snapshot) = (site.tuned(ids.len() as f64) as u64, site.snapshot());
        if domain.bitmap_bytes(least, most) > rows * BITMAP_BYTES_PER_ROW_MAX
            || snapshot.estimate_range(pattern.order, &prefix, range.clone())?.entries > rows * ENTRIES_PER_ROW_MAX
        {
            return Ok(None);
        }
        let (scan, matches) = (snapshot.scan_range(pattern.order, &prefix, range.clone()), Matches::default());
        let making = Some(Making { scan, matches, rows, other_bytes: 0, for_cache: None });
        Ok(Some(Self { set: Arc::new(MemberSet::new(domain)), range, unsettled: None, making, grant: site.grant() }))
    }

    fn covers(&self, ids: &[Id]) -> bool {
        let (domain, Range { start, end }) = (self.set.domain, self.range.clone());
        ids.iter().fold(true, |all, &id| all & domain.contains(id) & (start <= id) & (id < end))
    }

    /// Adds the next entries that are in the pattern's graphs. `None` if the set turns out too sparse, or too large.
    fn read(&mut self, site: &dyn Site, pattern: &Match, filter: &mut GraphFilter) -> Result<Option<Step>> {
        let Making { scan, matches, rows, other_bytes, for_cache } = self.making.as_mut().expect("it is being made");
        if !filter.is_blocked() && !scan.next(matches, READ_ROWS)? {
            if let Some((class, version)) = for_cache.take() {
                site.member_sets().keep(class, version, &self.set);
            }
            self.making = None;
            return Ok(Some(Step::Worked));
        }
        let [_, _, found, graphs] = &mut matches.columns;
        let Some(wanted) = filter.wanted(site, &pattern.graphs, graphs) else {
            return Ok(Some(Step::Blocked));
        };
        site.spend(found.len() / 4);
        if !wanted.contains_all(graphs) {
            let mut graphs = graphs.iter();
            found.retain(|_| graphs.next().is_some_and(|graph| wanted.contains(*graph)));
        }
        let reserve = |bytes: usize| {
            bytes as u64 <= 2 * *rows * BITMAP_BYTES_PER_ROW_MAX && self.grant.try_reserve_spillable(*other_bytes + bytes)
        };
        if Arc::get_mut(&mut self.set).expect("nobody else has it yet").extend(found, reserve) {
            return Ok(Some(Step::Worked));
        }
        if let Some((class, _)) = for_cache {
            site.member_sets().postpone(*class, rows.saturating_mul(4));
        }
        Ok(None)
    }
}
