//! Between ids and terms, for whole batches, wherever the terms live.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::{try_join, try_join_all};
use hexad_model::{Commit, Error, Id, Inline, Result, TermList, TermRef};
use hexad_plan::Var;
use hexad_runtime::Message;
use smallvec::SmallVec;

use super::Context;
use super::packed::PackedTermsOf;
use crate::budget::Grant;
use crate::operator::{Site, Terms};
use crate::physical::ShardIndex;
use crate::protocol::{BRIEF_ROWS_MAX, Intern, Target, TermsOf};
use crate::rows::{Batch, distinct};

/// The least room that a term is given before the rows are fetched in smaller groups.
const TERM_BYTES_EXPECTED: usize = 96;
const FETCH_BYTES_MIN: usize = 32 << 10;
/// Terms differ in length, so each shard may send more than its part of a fetch. If there is memory, the shards have at
/// least this much of such slack between them.
const SLACK_BYTES_WANTED: usize = 512 << 10;
/// The most text that is fetched, and that is sent to be numbered, at once. However much memory this node has, the text
/// must fit in a message, and in a node that has less.
const TEXT_BYTES_MAX: usize = 16 << 20;
const INTERNED_BYTES_MAX: usize = 4 << 20;
/// A shard is asked for about this many terms in one request. Its threads then share a large batch, and the
/// text that each sorts stays in the processor's cache.
const REQUEST_TERMS: f64 = 8_192.0;
const REQUESTS_PER_SHARD_MAX: usize = 8;
/// Requests take turns by this many buckets, so that few blocks of the dictionary are read for two of them.
const REQUEST_BUCKETS: usize = 64;
/// About what it costs a shard to find the text of one term among many.
const COST_PER_TERM: Duration = Duration::from_nanos(500);
/// Fewer fit in a packet or two as they are.
const PACKED_TERMS_MIN: f64 = 128.0;
/// Marks a place that is still a position in a request. No list has so many terms.
const REQUESTED: u32 = 1 << 31;

impl Context {
    /// The terms of the rows from `start` on, or of as many of them as fit in memory.
    pub async fn terms(&self, batch: &Batch, vars: &[Var], start: usize) -> Result<Terms> {
        let (mut grant, mut rows) = (self.grant(), batch.len - start);
        let vars: SmallVec<[Var; 8]> =
            vars.iter().copied().filter(|&var| Terms::are_needed(batch, var, start)).collect();
        if vars.is_empty() {
            return Ok(Terms::empty(start..batch.len, grant));
        }
        // Each term is held twice for a moment: in a shard's reply, and in the list.
        let term_bytes = TERM_BYTES_EXPECTED.max(*self.last_term_bytes.lock() * 3 / 2);
        let expected_bytes = (rows * vars.len() * term_bytes).max(FETCH_BYTES_MIN);
        let mut max_bytes = self.worker.tuned(expected_bytes as f64).ceil() as usize;
        while max_bytes > FETCH_BYTES_MIN
            && (max_bytes > TEXT_BYTES_MAX || !grant.try_reserve_spillable(2 * max_bytes))
        {
            (rows, max_bytes) = (rows.div_ceil(2), max_bytes / 2);
        }
        loop {
            let range = start..start + rows;
            let slack_bytes = self.reserve_slack(&mut grant, max_bytes, rows * vars.len());
            if let Some((list, columns)) =
                self.fetch(batch, &vars, range.clone(), max_bytes, slack_bytes).await?
            {
                grant.reserve_required(list.size_bytes(), "reading terms")?;
                *self.last_term_bytes.lock() = list.size_bytes() / (rows * vars.len());
                return Ok(Terms { rows: range, list, columns, _grant: grant });
            }
            if rows == 1 {
                return self.terms_one_by_one(batch, &vars, start, 2 * max_bytes, grant).await;
            } else if 4 * max_bytes <= TEXT_BYTES_MAX && grant.try_reserve_spillable(8 * max_bytes) {
                max_bytes *= 4;
            } else {
                rows = rows.div_ceil(4);
            }
        }
    }

    /// How much the shards may send between them beyond `max_bytes`, when they are asked for so many `terms`.
    /// Hundreds of tasks may each be waiting for hundreds of shards, so it is reserved unless it is little.
    fn reserve_slack(&self, grant: &mut Grant, max_bytes: usize, terms: usize) -> usize {
        let useful_bytes = terms.min(self.shards() * REQUESTS_PER_SHARD_MAX) * FETCH_BYTES_MIN;
        let mut slack_bytes = useful_bytes.min(SLACK_BYTES_WANTED.max(2 * max_bytes));
        while slack_bytes > max_bytes && !grant.try_reserve_spillable(max_bytes + slack_bytes) {
            slack_bytes /= 2;
        }
        slack_bytes.max(max_bytes)
    }

    /// For a row with long texts. It may have hundreds, and so may every task. So each gets its room before it is
    /// fetched: `max_bytes` at first, and twice as much until that is enough.
    async fn terms_one_by_one(
        &self,
        batch: &Batch,
        vars: &[Var],
        row: usize,
        mut max_bytes: usize,
        mut grant: Grant,
    ) -> Result<Terms> {
        let (mut list, mut columns) = (TermList::default(), Vec::new());
        for &var in vars.iter().filter(|&&var| batch.get(var).is_some_and(|ids| Terms::has_text(ids[row]))) {
            let term = loop {
                grant.reserve_required(list.size_bytes() + max_bytes, "reading terms")?;
                match self.fetch(batch, &[var], row..row + 1, max_bytes, 0).await? {
                    Some((term, _)) => break term,
                    None => max_bytes *= 2,
                }
            };
            columns.push((var, vec![list.len() as u32]));
            list.append(term);
        }
        grant.reserve_required(list.size_bytes(), "reading terms")?;
        *self.last_term_bytes.lock() = list.size_bytes() / vars.len();
        Ok(Terms { rows: row..row + 1, list, columns, _grant: grant })
    }

    /// `None` if the terms of some shard take more than its part of `max_bytes`, and more than its part of `slack_bytes`.
    async fn fetch(
        &self,
        batch: &Batch,
        vars: &[Var],
        rows: Range<usize>,
        max_bytes: usize,
        slack_bytes: usize,
    ) -> Result<Option<(TermList, Vec<(Var, Vec<u32>)>)>> {
        let request_terms = self.worker.tuned(REQUEST_TERMS).ceil() as usize;
        let turns = (rows.len() * vars.len()).div_ceil(self.shards() * request_terms);
        let (shards, turns) = (self.shards(), turns.next_power_of_two().min(REQUESTS_PER_SHARD_MAX));
        let request_of = |id: Id| {
            let turn = (usize::from(id.bucket()) / REQUEST_BUCKETS) & (turns - 1);
            turn * shards + usize::from(self.router.home(id))
        };
        let mut wanted: Vec<Vec<Id>> = Vec::new();
        let (mut list, mut columns) = (TermList::default(), Vec::with_capacity(vars.len()));
        // At first each cell is a position in `places`, which has one for each different id of each column.
        let mut places = SmallVec::<[(Id, u32); 32]>::new();
        let (recurring, mut fetched) = (self.recurring_text.lock().clone(), Vec::new());
        for &var in vars {
            let (ids, mut cells) = distinct(&batch.column(var)[rows.clone()]);
            let (mut cache, first) = (self.worker.texts.search(ids.len(), shards), places.len() as u32);
            cells.iter_mut().for_each(|cell| *cell += first);
            columns.push((var, cells));
            let brought = self.state.brought_text.read();
            let kept = recurring.as_ref().map(|text| text.read().append(&ids, max_bytes, &mut list));
            let mut kept = kept.unwrap_or_default().into_iter();
            places.extend(ids.into_iter().map(|id| {
                if let Some(Some(position)) = kept.next() {
                    return (id, position);
                }
                if !Terms::has_text(id) {
                    return (id, Terms::NONE);
                }
                if list.size_bytes() < max_bytes
                    && (brought.get(id).map(|term| list.push(term)).is_some() || cache.append(id, &mut list))
                {
                    return (id, list.len() as u32 - 1);
                }
                wanted.resize_with(turns * shards, Vec::new);
                let request = &mut wanted[request_of(id)];
                request.push(id);
                (id, REQUESTED | (request.len() as u32 - 1))
            }));
        }
        if !wanted.is_empty() {
            let mut offsets = SmallVec::<[u32; 16]>::from_elem(0, wanted.len());
            if let Some(own) = wanted.get_mut(usize::from(self.shard)).filter(|_| self.snapshot.is_some()) {
                offsets[usize::from(self.shard)] = list.len() as u32;
                self.read_own_terms(own, max_bytes, &mut list);
            }
            // Boxed, because it is large and is often not needed.
            if wanted.iter().any(|ids| !ids.is_empty())
                && !Box::pin(self.request_terms(&wanted, max_bytes, slack_bytes, &mut list, &mut offsets))
                    .await?
            {
                return Ok(None);
            }
            for (id, place) in places.iter_mut().filter(|(_, place)| (REQUESTED..Terms::NONE).contains(place))
            {
                *place = *place - REQUESTED + offsets[request_of(*id)];
                if recurring.is_some() {
                    fetched.push((*id, *place));
                }
            }
        }
        if let Some(text) = recurring {
            text.write().offer(&fetched, &list);
        }
        let places = &places[..];
        for (_, cells) in &mut columns {
            cells.iter_mut().for_each(|cell| *cell = places[*cell as usize].1);
        }
        Ok(Some((list, columns)))
    }

    /// Appends to `list` the terms of a few `ids` of the task's own shard, and takes those away. Whatever is unusual, a failure
    /// too, it leaves to a request.
    fn read_own_terms(&self, ids: &mut Vec<Id>, max_bytes: usize, list: &mut TermList) {
        let (room_bytes, mut terms) = (max_bytes.saturating_sub(list.size_bytes()), TermList::default());
        if ids.len() <= BRIEF_ROWS_MAX
            && ids.iter().all(|id| id.is_stored())
            && self.worker.texts.read_through(self.snapshot(), ids, room_bytes, &mut terms) == Ok(true)
        {
            list.append(terms);
            ids.clear();
        }
    }

    /// Appends to `list` the terms of the `wanted` ids, which are listed by turn and shard, and notes in `offsets` where those
    /// of each request begin. False where [`Context::fetch`] gives `None`.
    async fn request_terms(
        &self,
        wanted: &[Vec<Id>],
        max_bytes: usize,
        slack_bytes: usize,
        list: &mut TermList,
        offsets: &mut [u32],
    ) -> Result<bool> {
        let (shards, max_bytes) = (self.shards(), max_bytes.saturating_sub(list.size_bytes()));
        let total: usize = wanted.iter().map(Vec::len).sum();
        // The entry node fetches the text of an answer batch after batch, and so would wait its turn again for each.
        // A shard's task is one of many, and their fetches are much of a long query's work.
        let priority = match self.snapshot {
            None => self.job.priority_by_own_size(COST_PER_TERM * total as u32),
            Some(_) => self.job.priority(),
        };
        let requests = wanted.iter().filter(|ids| !ids.is_empty()).count();
        let request_bytes_min = (slack_bytes / requests.max(1)).min(FETCH_BYTES_MIN);
        let ask = |(shard, ids): (ShardIndex, &Vec<Id>)| {
            let max_bytes = (max_bytes / total).saturating_mul(ids.len()).max(request_bytes_min);
            let ids = Batch::blank(ids.len()).bind([(0, ids.clone())]);
            (shard, TermsOf { target: self.header.target(shard, priority), ids, max_bytes })
        };
        let is_packed = self.worker.env.net.format().get() >= PackedTermsOf::SINCE;
        let packed_terms_min = self.worker.tuned(PACKED_TERMS_MIN) as usize;
        let (mut plain_calls, mut packed_calls) = (Vec::new(), Vec::new());
        for of_turn in wanted.chunks(shards) {
            let mut plain = Vec::from_iter((0..).zip(of_turn).filter(|(_, ids)| !ids.is_empty()).map(ask));
            // All or none of those for other nodes, so that they still share the heads of their cells.
            let is_packed = is_packed
                && plain.iter().any(|(shard, it)| it.ids.len >= packed_terms_min && !self.is_here(*shard));
            let packed = plain.extract_if(.., |(shard, _)| is_packed && !self.is_here(*shard));
            packed_calls.push(self.call_each(packed.map(|(shard, it)| (shard, PackedTermsOf(it))).collect()));
            plain_calls.push(self.call_each(plain));
        }
        let (packed, plain) = try_join(try_join_all(packed_calls), try_join_all(plain_calls)).await?;
        for (turn, (packed, plain)) in packed.into_iter().zip(plain).enumerate() {
            let unpacked = packed
                .into_iter()
                .map(|(shard, (terms, epoch))| (shard, (terms.map(|it| it.unpack()), epoch)));
            for (shard, (terms, epoch)) in plain
                .into_iter()
                .map(|(shard, (terms, epoch))| (shard, (terms.map(Ok), epoch)))
                .chain(unpacked)
            {
                self.note_epoch(shard, epoch);
                let Some(terms) = terms else { return Ok(false) };
                let terms = terms?;
                let request = turn * shards + usize::from(shard);
                if terms.len() != wanted[request].len() {
                    return Err(Error::Internal("a shard sent the wrong number of terms".into()));
                }
                // A shard of this node has offered its terms already.
                if !self.is_here(shard) {
                    self.worker.texts.remember(&wanted[request], &terms, total);
                }
                offsets[request] = list.len() as u32;
                list.append(terms);
            }
        }
        Ok(true)
    }

    /// An id for each term, with a commit by which every replica knows it if it is a stored one.
    pub async fn intern(&self, terms: &[TermRef<'_>]) -> Result<Vec<(Id, Commit)>> {
        let (mut found, mut rest) = (Vec::with_capacity(terms.len()), terms);
        while !rest.is_empty() {
            let mut bytes = 0;
            let fits = |term: &&TermRef<'_>| {
                bytes += term.encoded().len();
                bytes <= INTERNED_BYTES_MAX
            };
            let now;
            (now, rest) = rest.split_at(rest.iter().take_while(fits).count().max(1));
            found.extend(self.intern_at_once(now).await?);
        }
        Ok(found)
    }

    async fn intern_at_once(&self, terms: &[TermRef<'_>]) -> Result<Vec<(Id, Commit)>> {
        let mut requests: BTreeMap<ShardIndex, (TermList, Vec<usize>)> = BTreeMap::new();
        let (layout, mut commit) = (self.layout().await?, self.header.commit);
        // A shard answers only if it has applied exactly the erasures up to this commit, so that a term has one id throughout.
        if commit < layout.purge.erased_at {
            if !layout.timeline.keeps(commit) {
                return Err(self.worker.cannot("a purge has given up the query's snapshot"));
            }
            commit = commit.max(self.header.layout_version);
        }
        let (mut found, bands) = (Vec::new(), layout.bands.at(commit));
        for &term in terms {
            let inline = Inline::id_of(term);
            if inline.is_none() {
                let (list, positions) = requests.entry(self.router.owner(bands.bucket(term))).or_default();
                list.push(term);
                positions.push(found.len());
            }
            found.push((inline.unwrap_or_default(), 0));
        }
        let calls = requests.iter_mut().map(|(&shard, (terms, _))| {
            (shard, Intern { target: Target { commit, ..self.target(shard) }, terms: std::mem::take(terms) })
        });
        for (shard, (interned, epoch)) in self.call_each(calls.collect()).await? {
            self.note_epoch(shard, epoch);
            let positions = &requests[&shard].1;
            if positions.len() != interned.ids.len() {
                return Err(Error::Internal("a shard numbered the wrong number of terms".into()));
            }
            positions
                .iter()
                .zip(interned.ids)
                .for_each(|(&position, id)| found[position] = (id, interned.known_by));
        }
        Ok(found)
    }
}
