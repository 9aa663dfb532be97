//! `DISTINCT` by a bitmap, for keys of which one has many values that lie close together, and the others have few.
//!
//! A shard's ids are dense, so millions of them fit in the processor's cache as bits, where a hash table would miss it twice for
//! each row. The keys that a bitmap speaks of are fixed when it is made. So each key is always judged here, or always by the table.

use std::ops::Range;

use hexad_model::{Id, ShardId};
use hexad_plan::Var;
use hexad_store::Domain;

use crate::budget::Grant;
use crate::operator::Site;
use crate::rows::{Batch, SievedTable, Table};

/// About half of what the table takes.
const BYTES_PER_KEY_MAX: f64 = 16.0;
/// So many of the table's keys decide what a bitmap is to speak of, in so many stretches.
const SAMPLED_KEYS: usize = 2_048;
const SAMPLE_STRETCHES: usize = 16;
/// Each key is tried as the dense one.
const KEYS_MAX: usize = 4;

pub(super) struct Seen {
    dense: Var,
    domain: Domain,
    positions: Range<u64>,
    /// Each combination of the other keys has a bit for each of the `positions`.
    others: Option<SievedTable>,
    words: Vec<u64>,
    _grant: Grant,
}

impl Seen {
    /// One that has seen the keys of `table`, unless it would take too much memory.
    pub fn of(site: &dyn Site, table: &Table, keys: &[Var]) -> Option<Self> {
        if keys.len() > KEYS_MAX {
            return None;
        }
        let (len, mut sample) = (table.len(), Batch::default());
        for start in (0..len).step_by(len.div_ceil(SAMPLE_STRETCHES).max(1)) {
            sample.append(table.keys(start..len.min(start + SAMPLED_KEYS / SAMPLE_STRETCHES)));
        }
        let bytes_max = site.tuned(BYTES_PER_KEY_MAX) * len as f64;
        let mut seen = keys.iter().find_map(|&dense| Self::around(site, &sample, keys, dense, bytes_max))?;
        for start in (0..len).step_by(SAMPLED_KEYS) {
            seen.insert(&table.keys(start..len.min(start + SAMPLED_KEYS)));
        }
        site.spend(len / 4);
        Some(seen)
    }

    /// An empty one for keys like those of the `sample`.
    fn around(site: &dyn Site, sample: &Batch, keys: &[Var], dense: Var, bytes_max: f64) -> Option<Self> {
        let column = sample.get(dense)?;
        let tag = column.get(column.len() / 2).filter(|id| id.is_stored())?.tag();
        let ids = || column.iter().filter(|id| id.tag() == tag);
        let buckets = ShardId {
            start: ids().map(|id| id.bucket()).min()?,
            end: ids().map(|id| id.bucket()).max()? + 1,
        };
        let domain = Domain { tag, buckets };
        let [least, most] = [ids().min()?, ids().max()?].map(|id| domain.position(*id));
        // Other keys are likely to lie just beyond those of the sample.
        let margin = (most - least) / 16;
        let positions = least.saturating_sub(margin)..most + margin + 1;

        let mut others = Table::new(&Vec::from_iter(keys.iter().copied().filter(|&var| var != dense)));
        others.insert(sample);
        let words = (positions.end - positions.start).checked_mul(others.len() as u64)?.div_ceil(64) as usize;
        let (bytes, mut grant) = (words * size_of::<u64>(), site.grant());
        // If the others hardly repeat within the sample, it has missed most of them.
        let fits = others.len() <= sample.len.div_ceil(8)
            && bytes as f64 <= bytes_max
            && grant.try_reserve_spillable(bytes + 2 * others.bytes_with(0));
        fits.then(|| {
            let others = (keys.len() > 1).then(|| SievedTable::new(others));
            Self { dense, domain, positions, others, words: vec![0; words], _grant: grant }
        })
    }

    /// The rows whose keys are new, and those of which it cannot tell.
    pub fn insert(&mut self, batch: &Batch) -> (Vec<u32>, Vec<u32>) {
        let (ids, domain, first) = (batch.column(self.dense), self.domain, self.positions.start);
        let (span, words) = (self.positions.end - first, &mut self.words[..]);
        let (mut new, mut new_count, mut unknown) = (vec![0; batch.len], 0, Vec::new());
        let mut visit = |row: u32, id: Id, others: Option<u32>| {
            let offset = domain.position(id).wrapping_sub(first);
            let Some(others) = others.filter(|_| domain.contains(id) && offset < span) else {
                return unknown.push(row);
            };
            // Each row is written, and counted only if it is new, because a branch would be mispredicted.
            let bit = u64::from(others) * span + offset;
            let word = &mut words[(bit / 64) as usize];
            new[new_count] = row;
            new_count += (!*word >> (bit % 64) & 1) as usize;
            *word |= 1 << (bit % 64);
        };
        let rows = (0..).zip(ids.iter().copied());
        if let Some(others) = &self.others {
            let mut found = others.find(batch).into_iter().peekable();
            rows.for_each(|(row, id)| {
                visit(row, id, found.next_if(|it| it.0 == row).map(|(_, number)| number))
            });
        } else {
            rows.for_each(|(row, id)| visit(row, id, Some(0)));
        }
        new.truncate(new_count);
        (new, unknown)
    }
}
