//! The text of a long answer on its way from the shards, with each term's start left out where an earlier one had the same.
//!
//! The terms of one shard mostly share a namespace, so that leaves a quarter of the bytes (journal/long-answers.md).

use std::sync::Arc;

use bytes::Bytes;
use hexad_model::{Error, Format, Result, TermList};
use hexad_runtime::{Message, TrafficClass};
use serde::{Deserialize, Serialize};

use super::{Worker, calls, dictionary};
use crate::dispatch::{Bundled, Request};
use crate::protocol::{Bundle, Scattered, Target, TermsOf, WithEpoch};

/// As [`TermsOf`], for many terms.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct PackedTermsOf(pub TermsOf);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PackedTerms {
    /// For each term, how much of it is the start of the last one that was sent whole, and the length of the rest.
    lengths: Vec<(u8, u32)>,
    rests: Bytes,
}

impl Message for PackedTermsOf {
    const NAME: &'static str = "query.PackedTermsOf";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    const SINCE: Format = Format::V17;
    type Reply = WithEpoch<Option<PackedTerms>>;
}

impl Message for Bundle<PackedTermsOf> {
    const NAME: &'static str = "query.Bundle<PackedTermsOf>";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::Query;
    const CANCELLABLE: bool = true;
    const SINCE: Format = PackedTermsOf::SINCE;
    type Reply = Vec<<PackedTermsOf as Message>::Reply>;
}

impl Scattered for PackedTermsOf {
    fn is_brief(&self) -> bool {
        self.0.is_brief()
    }
}

impl Request for PackedTermsOf {
    fn can_repeat(&self) -> bool {
        self.0.can_repeat()
    }
}

impl Bundled for PackedTermsOf {
    fn target(&self) -> Option<Target> {
        self.0.target()
    }
}

pub(super) fn serve(worker: &Arc<Worker>) {
    worker.serve(|worker, PackedTermsOf(call)| {
        worker.clone().run_call(call.target.shard, call.target.priority, async move {
            let (terms, epoch) = dictionary::terms_of(worker, call).await?;
            Ok((terms.as_ref().map(PackedTerms::new), epoch))
        })
    });
    worker.serve(calls::pass_on::<PackedTermsOf>);
}

/// A term that shares less is sent whole, and the next ones are compared with it.
const SHARED_BYTES_MIN: usize = 12;

impl PackedTerms {
    fn new(terms: &TermList) -> Self {
        let (mut lengths, mut rests, mut whole) = (Vec::with_capacity(terms.len()), Vec::new(), "");
        for term in terms.iter().map(|term| term.encoded()) {
            let mut shared = term.floor_char_boundary(shared_bytes(whole, term).min(u8::MAX.into()));
            if shared < SHARED_BYTES_MIN {
                (shared, whole) = (0, term);
            }
            lengths.push((shared as u8, (term.len() - shared) as u32));
            rests.extend_from_slice(&term.as_bytes()[shared..]);
        }
        Self { lengths, rests: rests.into() }
    }

    pub fn unpack(&self) -> Result<TermList> {
        let mut terms = TermList::default();
        let malformed = || Error::Internal("a shard sent malformed terms".into());
        let (mut rests, mut whole) = (std::str::from_utf8(&self.rests).map_err(|_| malformed())?, "");
        terms.reserve(
            self.lengths.len(),
            rests.len() + self.lengths.iter().map(|it| usize::from(it.0)).sum::<usize>(),
        );
        for &(shared, rest_bytes) in &self.lengths {
            let rest;
            (rest, rests) = rests.split_at_checked(rest_bytes as usize).ok_or_else(malformed)?;
            terms.push_halves([whole.get(..shared.into()).ok_or_else(malformed)?, rest]);
            if shared == 0 {
                whole = rest;
            }
        }
        Ok(terms)
    }
}

fn shared_bytes(first: &str, second: &str) -> usize {
    let (first, second) = (first.as_bytes(), second.as_bytes());
    let words =
        first.as_chunks::<8>().0.iter().zip(second.as_chunks::<8>().0).take_while(|(a, b)| a == b).count();
    8 * words + first[8 * words..].iter().zip(&second[8 * words..]).take_while(|(a, b)| a == b).count()
}

#[test]
fn any_terms_come_back_as_they_were_and_those_of_one_namespace_shrink() {
    let texts = ["", "<http://example.org/é", "<http://example.org/è", "<http://example.org/", "\"x", "\"x"];
    let long = ["a", "b"].map(|end| "ж".repeat(200) + end);
    let iris = Vec::from_iter((0..100).map(|it| format!("<https://example.org/study/{it}")));
    let all = texts.into_iter().chain(long.iter().chain(&iris).map(String::as_str));
    let terms = all.map(hexad_model::TermRef::from_encoded).collect();
    let packed = PackedTerms::new(&terms);
    assert_eq!(packed.unpack().unwrap(), terms);
    assert!(4 * packed.rests.len() < terms.size_bytes());
}
