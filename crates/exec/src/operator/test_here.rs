//! Tests rows against a class where they are, with a copy of every shard's part of it.
//!
//! The last hop of a chain gives by far the most rows, and mostly a type or a status is tested next. Sending the rows to their
//! shards for that costs more than the hop. Among a few shards it is cheaper to bring the [class](MemberSet) to the rows. The
//! test then happens inside the hop's own [merge join](super::matching), before any row is built, and a count builds none.
//!
//! Ids of which no copy can speak are sent to their shards, which seek them.

use std::sync::Arc;

use hexad_model::{BUCKETS, Id, Result};

use super::Site;
use super::step::{BoxOperator, Input, Need, Operator, Step};
use crate::budget::Grant;
use crate::physical::Test;
use crate::rows::{Domain, MemberSet, select};

/// The members of a class at the query's snapshot, for those shards that could give them.
pub(crate) struct Copies {
    /// The first has an empty domain.
    sets: Vec<Arc<MemberSet>>,
    /// For each bucket, a position in `sets`.
    by_bucket: Box<[u8; BUCKETS]>,
    _grant: Grant,
}

impl Copies {
    pub fn new(given: impl Iterator<Item = Arc<MemberSet>>, grant: Grant) -> Self {
        let (mut sets, mut by_bucket) =
            (vec![Arc::new(MemberSet::new(Domain::EMPTY))], Box::new([0; BUCKETS]));
        for (position, set) in (1..=u8::MAX).zip(given) {
            by_bucket[set.domain.buckets.start.into()..set.domain.buckets.end.into()].fill(position);
            sets.push(set);
        }
        Self { sets, by_bucket, _grant: grant }
    }

    #[inline(always)]
    fn set_of(&self, id: Id) -> &MemberSet {
        &self.sets[usize::from(self.by_bucket[id.0 as usize % BUCKETS])]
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
        let is_known = |id: Id| copies.set_of(id).domain.contains(id);
        if let Some(members) = self.answer.take() {
            return Some(select(ids, |id| match is_known(id) {
                true => copies.set_of(id).contains(id),
                false => members.binary_search(&id).is_ok(),
            }));
        }
        let mut knows_all = true;
        let kept = select(ids, |id| {
            knows_all &= is_known(id);
            copies.set_of(id).contains(id)
        });
        if !knows_all {
            self.question.extend(ids.iter().filter(|id| !is_known(**id)));
        }
        knows_all.then_some(kept)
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
