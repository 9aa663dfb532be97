//! A bitmap semijoin: tests many rows against one range of an index, as in `?x a :Trial`, without sorting or seeking them.
//!
//! Each row is one look-up in a [`MemberSet`]. That is [the store's](hexad_store::Snapshot::members) if it has one. Otherwise a task with many
//! rows reads the range into a set of its own. Rows of which a set cannot speak, such as the few that the memtables mention, are
//! left to the merge join.

use std::ops::Range;

use hexad_model::{Id, Result, ShardId};
use hexad_plan::Var;
use hexad_store::{Class, Derived, Domain, Matches, MemberSet, SEEK_WORK, Scan, Unsettled};

use super::Site;
use super::graph_filter::GraphFilter;
use super::step::Step;
use crate::budget::Grant;
use crate::physical::{GraphSet, Graphs, Match, Place};
use crate::rows::{Batch, Extent, SievedTable, Table, select};

/// Fewer rows are sought as quickly as a set is found in the store.
const CACHED_ROWS_MIN: f64 = 8.0;
/// Fewer rows are sought as quickly as any set is made.
const ROWS_MIN: u64 = 512;
const BITMAP_BYTES_PER_ROW_MAX: u64 = 256;
const READ_ROWS: usize = 2_048;
/// So many ids of a batch decide which buckets its set is of.
const SAMPLED_IDS: usize = 32;
/// The id, and its place in a table and in a sieve.
const UNSETTLED_BYTES: usize = 64;
/// So many are put in a table in the time that a row is sought.
const UNSETTLED_PER_ROW_MAX: u64 = 8;

/// One pattern's set, once some batch has been worth having it for.
#[derive(Default)]
pub(super) struct Semijoin {
    members: Option<Box<Members>>,
    /// Whether the batch in the input is for the merge join.
    is_passing: bool,
}

/// The ids within a range that match the pattern.
struct Members {
    set: Set,
    range: Range<Id>,
    /// The ids about which the set may be wrong.
    unsettled: Option<SievedTable>,
    has_served: bool,
    grant: Grant,
}

enum Set {
    Stored(Derived<MemberSet>),
    /// It means nothing while it is being read.
    Own(MemberSet, Option<Box<Reading>>),
}

struct Reading {
    scan: Scan,
    matches: Matches,
    bytes_max: u64,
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
        if self.members.is_none() {
            let is_one_graph =
                matches!(pattern.graphs.within(site.scope().dataset), Some(GraphSet::Among([_])));
            if (is_one_graph || pattern.merged) && batch.len as f64 >= site.tuned(CACHED_ROWS_MIN) {
                self.members =
                    Members::find(site, pattern, [first, second], var, &batch.column(var))?.map(Box::new);
            }
        }
        let Some(members) = &mut self.members else { return Ok(None) };
        if matches!(members.set, Set::Own(_, Some(_))) {
            let step = members.read(site, pattern, filter)?;
            self.members.take_if(|_| step.is_none());
            return Ok(step);
        }

        site.spend(batch.len / 4);
        let (kept, unknown) = members.test(batch, var);
        let has_served = std::mem::replace(&mut members.has_served, true);
        let mut batch = input.take().expect("it has been looked at");
        if !unknown.is_empty() {
            // Rows that have moved on to other ids may be worth a set of their own. A new one is always tried once.
            let has_moved_on = has_served && 2 * unknown.len() > batch.len;
            self.members.take_if(|_| has_moved_on);
            self.is_passing = !has_moved_on;
            *input = Some(batch.take(&unknown));
        }
        batch.columns.retain(|(var, _)| !pattern.dropped.contains(var));
        // A test of a type often removes nothing.
        Ok(Some(Step::Rows(if kept.len() == batch.len { batch } else { batch.take(&kept) })))
    }
}

impl Members {
    /// A set for `ids`, which may be yet to be made. `None` if they are better sought.
    fn find(site: &dyn Site, pattern: &Match, prefix: [Id; 2], var: Var, ids: &[Id]) -> Result<Option<Self>> {
        let (shard, mut sample) = (site.snapshot().shard(), ids.iter().step_by(ids.len() / SAMPLED_IDS + 1));
        let buckets = if sample.all(|id| shard.contains(id.bucket())) { shard } else { ShardId::ALL };
        let domain = Domain { tag: ids[ids.len() / 2].tag(), buckets };
        let class = |graph| Class { order: pattern.order, prefix, graph, domain };
        let rows = site.tuned(ids.len() as f64) as u64;
        let shared = match pattern.graphs {
            Graphs::Only(Some(graph)) => Self::shared(site, class(Some(graph)), var, ids, rows)?,
            Graphs::All => Self::shared(site, class(None), var, ids, rows)?,
            _ => None,
        };
        if shared.is_some() || rows < ROWS_MIN {
            return Ok(shared);
        }
        Self::for_task(site, class(None), ids, rows)
    }

    /// The store's set.
    fn shared(site: &dyn Site, class: Class, var: Var, tested: &[Id], rows: u64) -> Result<Option<Self>> {
        let (snapshot, mut grant) = (site.snapshot(), site.grant());
        let Some(set) = snapshot.members(class, rows)? else { return Ok(None) };
        let Unsettled { ids, from } = snapshot.unsettled(class, (rows * UNSETTLED_PER_ROW_MAX) as usize);
        let is_mostly_unsettled =
            from != Id::MAX && 2 * tested.iter().filter(|id| **id >= from).count() > tested.len();
        if is_mostly_unsettled || !grant.try_reserve_spillable(ids.len() * UNSETTLED_BYTES) {
            return Ok(None);
        }
        let unsettled = (!ids.is_empty()).then(|| {
            let mut table = Table::new(&[var]);
            table.insert(&Batch::blank(ids.len()).bind([(var, ids)]));
            SievedTable::new(table)
        });
        Ok(Some(Self { set: Set::Stored(set), range: Id(0)..from, unsettled, has_served: false, grant }))
    }

    /// A set that is to be made of the whole snapshot, for the ids around `ids`, if so many `rows` alone are worth it.
    fn for_task(site: &dyn Site, class: Class, ids: &[Id], rows: u64) -> Result<Option<Self>> {
        let (Class { order, prefix, domain, .. }, snapshot) = (class, site.snapshot());
        let Extent { least, most } = Extent::of(ids).expect("a batch has rows");
        // Later batches are likely to have ids just beyond those of this one.
        let margin = (most.0 - least.0) / 16;
        let range = Id(least.0.saturating_sub(margin))..Id(most.0.saturating_add(margin + 1));
        if !(domain.contains(least) && domain.contains(most))
            || (domain.position(most) - domain.position(least)) / 8 > rows * BITMAP_BYTES_PER_ROW_MAX
            || snapshot.estimate_range(order, &prefix, range.clone())?.entries > rows * SEEK_WORK
        {
            return Ok(None);
        }
        let scan = snapshot.scan_range(order, &prefix, range.clone());
        let reading =
            Reading { scan, matches: Matches::default(), bytes_max: 2 * rows * BITMAP_BYTES_PER_ROW_MAX };
        let set = Set::Own(MemberSet::new(domain), Some(Box::new(reading)));
        Ok(Some(Self { set, range, unsettled: None, has_served: false, grant: site.grant() }))
    }

    /// Takes the reading a step further. `None` if the set turns out too sparse or too large, and must be given up.
    fn read(&mut self, site: &dyn Site, pattern: &Match, filter: &mut GraphFilter) -> Result<Option<Step>> {
        let Set::Own(set, reading) = &mut self.set else { unreachable!("only its own set is read") };
        let Reading { scan, matches, bytes_max } = reading.as_deref_mut().expect("it is being read");
        if !filter.is_blocked() && !scan.next(matches, READ_ROWS)? {
            *reading = None;
            return Ok(Some(Step::Worked));
        }
        let [_, _, found, graphs] = &mut matches.columns;
        let Some(wanted) = filter.wanted(site, &pattern.graphs, graphs) else {
            return Ok(Some(Step::Blocked));
        };
        site.spend(graphs.len() / 4);
        if !wanted.contains_all(graphs) {
            let mut graphs = graphs.iter();
            found.retain(|_| graphs.next().is_some_and(|graph| wanted.contains(*graph)));
        }
        let reserve = |bytes| bytes as u64 <= *bytes_max && self.grant.try_reserve_spillable(bytes);
        Ok(set.change(found.iter().map(|id| (*id, true)), reserve).then_some(Step::Worked))
    }

    /// The rows that surely match, and those of which it cannot tell.
    fn test(&self, batch: &Batch, var: Var) -> (Vec<u32>, Vec<u32>) {
        let set = match &self.set {
            Set::Stored(set) => &**set,
            Set::Own(set, _) => set,
        };
        let (ids, Range { start, end }) = (batch.column(var), self.range.clone());
        let covers = |id: Id| set.domain.contains(id) & (start <= id) & (id < end);
        let (mut covers_all, probe) = (true, set.probe());
        let mut kept = select(&ids, |id| {
            covers_all &= covers(id);
            probe.contains(id)
        });
        let mut unknown = if covers_all { Vec::new() } else { select(&ids, |id| !covers(id)) };
        unknown.extend(self.unsettled.iter().flat_map(|table| table.find(batch)).map(|(row, _)| row));
        if !unknown.is_empty() {
            unknown.sort_unstable();
            unknown.dedup();
            let mut rest = unknown.iter().peekable();
            kept.retain(|row| {
                while rest.next_if(|other| *other < row).is_some() {}
                rest.peek() != Some(&row)
            });
        }
        (kept, unknown)
    }
}
