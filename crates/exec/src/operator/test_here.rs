//! Tests rows against a class where they are, with a copy of every shard's part of it.
//!
//! The last hop of a chain gives by far the most rows, and mostly a type or a status is tested next. Sending the rows to their
//! shards for that costs more than the hop. Among a few shards it is cheaper to bring the [class](MemberSet) to the rows. The
//! test then happens inside the hop's own [merge join](super::matching), before any row is built, and a count builds none.
//!
//! Ids of which no copy can speak are sent to their shards, which seek them.

use std::sync::Arc;

use hexad_model::{BUCKETS, Id, Result, ShardId};
use hexad_store::{Domain, MemberSet};

use super::Site;
use super::step::{BoxOperator, Input, Need, Operator, Step};
use crate::budget::Grant;
use crate::physical::Test;
use crate::rows::select;

/// The members of a class at the query's snapshot, for those shards that could give them.
pub(crate) struct Copies {
    /// A shard that gave none has one with an empty domain, and so do the spare places.
    sets: [Arc<MemberSet>; Test::SHARDS_MAX],
    /// For each bucket, its shard.
    by_bucket: Box<[u8; BUCKETS]>,
    /// The tag of the ids that they speak of, if every shard gave one.
    whole_tag: Option<u64>,
    _grant: Grant,
}

impl Copies {
    pub fn new(tag: u64, given: Vec<(ShardId, Option<Arc<MemberSet>>)>, grant: Grant) -> Self {
        let (none, mut by_bucket) = (Arc::new(MemberSet::new(Domain::EMPTY)), Box::new([0; BUCKETS]));
        let whole_tag = given.iter().all(|(_, set)| set.is_some()).then_some(tag);
        let mut sets = [(); Test::SHARDS_MAX].map(|()| none.clone());
        for (index, (shard, set)) in given.into_iter().enumerate() {
            by_bucket[shard.start.into()..shard.end.into()].fill(index as u8);
            sets[index] = set.unwrap_or_else(|| none.clone());
        }
        Self { sets, by_bucket, whole_tag, _grant: grant }
    }

    #[inline(always)]
    fn shard_of(&self, id: Id) -> usize {
        usize::from(self.by_bucket[id.0 as usize % BUCKETS]) % Test::SHARDS_MAX
    }

    fn knows(&self, id: Id) -> bool {
        self.sets[self.shard_of(id)].domain.contains(id)
    }

    /// True only if it knows them all.
    fn knows_all(&self, ids: &[Id]) -> bool {
        let differences = |tag| ids.iter().fold(0, |bits, id| bits | (id.tag() ^ tag));
        self.whole_tag.is_some_and(|tag| differences(tag) == 0)
    }
}

pub(super) struct Tester<'a> {
    pub test: &'a Test,
    copies: Option<Copies>,
    /// While it is blocked, the ids that it has to ask about.
    question: Vec<Id>,
    /// The members among those, sorted.
    answer: Option<Vec<Id>>,
}

impl<'a> Tester<'a> {
    pub fn new(test: &'a Test) -> Self {
        Self { test, copies: None, question: Vec::new(), answer: None }
    }

    /// The positions of the members among `ids`. After `None`, [fetch](Self::fetch), and ask again about the same.
    pub fn select(&mut self, site: &dyn Site, ids: &[Id]) -> Option<Vec<u32>> {
        site.spend(ids.len() / 4);
        let Some(copies) = &self.copies else {
            self.question.extend(ids.get(ids.len() / 2));
            return ids.is_empty().then(Vec::new);
        };
        let probes = copies.sets.each_ref().map(|set| set.probe());
        let contains = |id: Id| probes[copies.shard_of(id)].contains(id);
        if copies.knows_all(ids) {
            return Some(select(ids, contains));
        }
        let Some(members) = self.answer.take() else {
            self.question.extend(ids.iter().filter(|id| !copies.knows(**id)));
            return None;
        };
        Some(select(
            ids,
            |id| if copies.knows(id) { contains(id) } else { members.binary_search(&id).is_ok() },
        ))
    }

    /// Adds one to the count of each member's key, if it can tell all of `ids` at once.
    pub fn count(&self, site: &dyn Site, keys: &[u32], ids: &[Id], counts: &mut [u64]) -> bool {
        let Some(copies) = self.copies.as_ref().filter(|copies| copies.knows_all(ids)) else { return false };
        site.spend(ids.len() / 4);
        let probes = copies.sets.each_ref().map(|set| set.probe());
        for (&key, &id) in keys.iter().zip(ids) {
            counts[key as usize] += u64::from(probes[copies.shard_of(id)].contains(id));
        }
        true
    }

    pub async fn fetch(&mut self, site: &dyn Site) -> Result<()> {
        let question = std::mem::take(&mut self.question);
        match self.copies {
            None => self.copies = Some(site.copies_of(self.test, question[0].tag()).await?),
            Some(_) => self.answer = Some(site.members_among(self.test, question).await?),
        }
        Ok(())
    }
}

/// The test by itself, for ids that the step before has not just found.
pub(super) fn test_here<'a>(site: &'a dyn Site, test: &'a Test) -> BoxOperator<'a> {
    Box::new(TestHere { site, tester: Tester::new(test) })
}

struct TestHere<'a> {
    site: &'a dyn Site,
    tester: Tester<'a>,
}

impl Operator for TestHere<'_> {
    fn step(&mut self, input: &mut Input) -> Result<Step> {
        let (Some(batch), test) = (&input.batch, self.tester.test) else { return Ok(input.lack()) };
        let Some(kept) = self.tester.select(self.site, &batch.column(test.var)) else {
            return Ok(Step::Blocked);
        };
        Ok(Step::Rows(input.take().expect("it has been looked at").take_without(&kept, &test.dropped)))
    }

    fn need(&mut self) -> Need<'_> {
        Need::Work(Box::pin(self.tester.fetch(self.site)))
    }
}
