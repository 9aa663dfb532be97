//! A bitmap semijoin: tests many rows against a short range of an index, as in `?x a :Trial`, without sorting them.
//!
//! When the range is not much longer than the batch, a merge join reads all of it anyway. So it is read once into a
//! bitmap, which serves the task's later batches too, and each row is one lookup.

use hexad_model::{Id, Result};
use hexad_store::{Matches, Scan};

use super::Site;
use super::graph_filter::GraphFilter;
use super::step::Step;
use crate::budget::Grant;
use crate::physical::{GraphSet, Match, Place};
use crate::rows::{Batch, Bitmap, Extent};

const ROWS_MIN: f64 = 512.0;
/// Reading an entry in passing costs about this many times less than sorting and seeking a row.
const ENTRIES_PER_ROW_MAX: u64 = 16;
const BITMAP_BYTES_PER_ROW_MAX: u64 = 256;
const READ_ROWS: usize = 2_048;

/// One pattern's bitmap, once some batch has been worth making it for.
#[derive(Default)]
pub(super) struct Semijoin(Option<Box<Members>>);

/// The ids within an extent that match the pattern.
struct Members {
    bitmap: Bitmap,
    extent: Extent,
    /// Until all have been read.
    scan: Option<(Scan, Matches)>,
    _grant: Grant,
}

impl Semijoin {
    /// Takes the batch, once it can give the rows that match. `None` if a merge join is the better way to find them.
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
        if let Some(members) = self.0.as_mut().filter(|members| members.scan.is_some()) {
            if let Some(step) = members.read(site, pattern, filter)? {
                return Ok(Some(step));
            }
        } else {
            let is_one_graph =
                matches!(pattern.graphs.within(site.scope().dataset), Some(GraphSet::Among([_])));
            let is_large = batch.len as f64 >= site.tuned(ROWS_MIN);
            if !(is_large || self.0.is_some()) || !(is_one_graph || pattern.merged) {
                return Ok(None);
            }
            let Some(needed) = Extent::of(&batch.column(var)) else { return Ok(None) };
            self.0
                .take_if(|members| needed.least < members.extent.least || members.extent.most < needed.most);
            if self.0.is_none() {
                self.0 = Members::begin(site, pattern, [first, second], needed, batch.len)?.map(Box::new);
                return Ok(self.0.as_ref().map(|_| Step::Worked));
            }
        }
        site.spend(batch.len / 4);
        let kept = self.0.as_ref().expect("it covers the batch").bitmap.select(&batch.column(var));
        Ok(input.take().map(|mut batch| {
            batch.columns.retain(|(var, _)| !pattern.dropped.contains(var));
            // A test of a type often removes nothing.
            Step::Rows(if kept.len() == batch.len { batch } else { batch.take(&kept) })
        }))
    }
}

impl Members {
    /// `None` if a bitmap is not worth making for so many `rows`, whose ids have the `needed` extent.
    fn begin(
        site: &dyn Site,
        pattern: &Match,
        prefix: [Id; 2],
        needed: Extent,
        rows: usize,
    ) -> Result<Option<Self>> {
        // Later batches are likely to have ids just beyond those of this one.
        let margin = (needed.most.0 - needed.least.0) / 16;
        let extent = Extent {
            least: Id(needed.least.0.saturating_sub(margin)),
            most: Id(needed.most.0.saturating_add(margin).min(Id::MAX.0 - 1)),
        };
        let (rows, mut grant) = (site.tuned(rows as f64) as u64, site.grant());
        let range = extent.least..Id(extent.most.0 + 1);
        if extent.bitmap_bytes() > rows * BITMAP_BYTES_PER_ROW_MAX
            || site.snapshot().estimate_range(pattern.order, &prefix, range.clone())?.entries
                > rows * ENTRIES_PER_ROW_MAX
            || !grant.try_reserve_spillable(extent.bitmap_bytes() as usize)
        {
            return Ok(None);
        }
        let scan = Some((site.snapshot().scan_range(pattern.order, &prefix, range), Matches::default()));
        Ok(Some(Self { bitmap: Bitmap::new(extent), extent, scan, _grant: grant }))
    }

    /// Adds the next entries that are in the pattern's graphs. `None` if none were left.
    fn read(&mut self, site: &dyn Site, pattern: &Match, filter: &mut GraphFilter) -> Result<Option<Step>> {
        let Some((scan, matches)) = &mut self.scan else { return Ok(None) };
        if !filter.is_blocked() && !scan.next(matches, READ_ROWS)? {
            self.scan = None;
            return Ok(None);
        }
        let [_, _, found, graphs] = &matches.columns;
        let Some(wanted) = filter.wanted(site, &pattern.graphs, graphs) else {
            return Ok(Some(Step::Blocked));
        };
        if wanted.contains_all(graphs) {
            self.bitmap.extend(found.iter().copied());
        } else {
            let entries = found.iter().zip(graphs).filter(|(_, graph)| wanted.contains(**graph));
            self.bitmap.extend(entries.map(|(id, _)| *id));
        }
        site.spend(matches.len() / 4);
        Ok(Some(Step::Worked))
    }
}
