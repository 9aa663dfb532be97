//! Makes a store file out of a confined loader's list, as its bytes arrive, and refuses a list that breaks a rule.

use std::io::BufWriter;

use hexad_log::ReservedIds;
use hexad_model::{
    Bands, Bucket, Error, Id, Inline, Layout, Order, Result, ShardId, Side, TermKind, TermRef,
};
use hexad_store::{DictionaryWriter, RunWriter};
use sha2::{Digest, Sha256};

use super::id_check::{IdChecker, no_term};
use super::lists::{ListKind, TERM_END, take_triple};
use super::staged::{TripleSum, hash_of_triple};
use crate::load::small::{check_kinds, check_term};
use crate::load::staging::PartialWriter;

type File = BufWriter<PartialWriter>;

/// The memory for making a run: the bytes that have come, their ids, a block, the root, and the output buffer.
pub(super) const RUN_BYTES: usize = 1792 << 10;

/// The memory for making a dictionary of these ids.
pub(super) fn dictionary_bytes(shard: ShardId, ids: &ReservedIds, term_bytes_max: usize) -> usize {
    /// An index page's text, and the compressor's tables.
    const FIXED_BYTES: usize = 3 << 20;
    /// The hashes of one bucket are held, in a list that grows by doubling.
    const BYTES_PER_TERM_OF_BUCKET: usize = 48;
    let terms_in = |bucket| TermKind::ALL.iter().map(|&kind| ids.counts.get(kind, bucket)).sum::<u64>();
    let fullest_bucket = (shard.start..shard.end).map(terms_in).max().unwrap_or(0);
    FIXED_BYTES + 4 * term_bytes_max + BYTES_PER_TERM_OF_BUCKET * fullest_bucket as usize
}

/// One list on its way in.
pub(in crate::load) struct Encoder {
    name: String,
    hash: Sha256,
    /// The start of a term or a triple whose end has not come yet.
    pending: Vec<u8>,
    content: Content,
}

enum Content {
    Terms(Box<Terms>),
    Triples(Box<Triples>),
}

struct Terms {
    writer: DictionaryWriter<File>,
    /// The reserved ids that have no term yet, in the dictionary's order.
    unused_ids: Box<dyn Iterator<Item = Id> + Send>,
    term_bytes_max: usize,
    bands: Bands,
    previous_id: Option<Id>,
    previous_text: String,
}

/// What the triples of one list must keep to.
pub(super) struct TripleRules {
    pub shard: ShardId,
    pub order: Order,
    pub graph: Id,
    pub hash_key: u128,
    /// Its layout is from when the load pinned the hubs, or later.
    pub id_checker: IdChecker,
}

struct Triples {
    writer: RunWriter<File>,
    rules: TripleRules,
    previous: [Id; 3],
    /// Stored ids that [`Encoder::check_ids`] has yet to ask about.
    unchecked_ids: Vec<Id>,
    sum: TripleSum,
}

impl Encoder {
    pub(super) fn of_terms(
        file: File,
        name: &str,
        shard: ShardId,
        ids: ReservedIds,
        term_bytes_max: usize,
        layout: &Layout,
    ) -> Self {
        let places = (shard.start..shard.end).flat_map(|bucket| TermKind::ALL.map(|kind| (kind, bucket)));
        let unused_ids = places.flat_map(move |(kind, bucket): (TermKind, Bucket)| {
            let first = ids.first.get(kind, bucket);
            (first..first + ids.counts.get(kind, bucket))
                .map(move |counter| Id::stored(kind, bucket, counter))
        });
        let terms = Terms {
            writer: DictionaryWriter::new(file).in_format(layout.format),
            unused_ids: Box::new(unused_ids),
            term_bytes_max,
            bands: layout.bands.clone(),
            previous_id: None,
            previous_text: String::new(),
        };
        Self::new(name, Content::Terms(Box::new(terms)))
    }

    pub(super) fn of_triples(file: File, name: &str, rules: TripleRules) -> Self {
        let triples = Triples {
            writer: RunWriter::new(file, rules.order).in_format(rules.id_checker.layout.format),
            rules,
            previous: [Id(0); 3],
            unchecked_ids: Vec::new(),
            sum: 0,
        };
        Self::new(name, Content::Triples(Box::new(triples)))
    }

    fn new(name: &str, content: Content) -> Self {
        Self { name: name.to_owned(), hash: Sha256::new(), pending: Vec::new(), content }
    }

    /// Takes the next bytes of the list. This blocks.
    pub fn push(&mut self, bytes: &[u8]) -> Result<()> {
        self.hash.update(bytes);
        self.pending.extend_from_slice(bytes);
        let mut rest = self.pending.as_slice();
        match &mut self.content {
            Content::Terms(terms) => terms.take_all(&mut rest)?,
            Content::Triples(triples) => triples.take_all(&mut rest)?,
        }
        self.pending.drain(..self.pending.len() - rest.len());
        Ok(())
    }

    /// Asks the shards about the ids that have come since the last call. It must follow each [`Encoder::push`].
    pub async fn check_ids(&mut self) -> Result<()> {
        let Content::Triples(triples) = &mut self.content else { return Ok(()) };
        triples.rules.id_checker.check(std::mem::take(&mut triples.unchecked_ids)).await
    }

    /// Writes the end of the file, if the list is whole and is the one that its name says. This blocks.
    pub fn finish(self) -> Result<TripleSum> {
        let (kind, sum) = match self.content {
            Content::Terms(mut terms) => {
                if terms.unused_ids.next().is_some() {
                    return Err(Error::Invalid("a list has fewer terms than ids were reserved".into()));
                }
                terms.writer.finish()?;
                (ListKind::Terms, 0)
            }
            Content::Triples(triples) => {
                assert!(triples.unchecked_ids.is_empty(), "every id of a list is checked");
                triples.writer.finish()?;
                (ListKind::Triples(triples.rules.order), triples.sum)
            }
        };
        if !self.pending.is_empty() || kind.name(self.hash) != self.name {
            return Err(Error::Invalid(format!("the list {} is cut off, or has another hash", self.name)));
        }
        Ok(sum)
    }
}

impl Terms {
    fn take_all(&mut self, bytes: &mut &[u8]) -> Result<()> {
        loop {
            let end = memchr::memchr(TERM_END, bytes);
            if end.unwrap_or(bytes.len()) > self.term_bytes_max {
                return Err(Error::Invalid(format!("a term is longer than {} bytes", self.term_bytes_max)));
            }
            let Some(end) = end else { return Ok(()) };
            let text =
                str::from_utf8(&bytes[..end]).map_err(|_| Error::Invalid("a term is not UTF-8".into()))?;
            let term = TermRef::from_encoded(text);
            check_term(term)?;
            // A value that is held in its id must not get a second id.
            let fits = |id: &Id| {
                id.bucket() == self.bands.bucket(term)
                    && id.kind() == Some(term.kind())
                    && Inline::id_of(term).is_none()
            };
            let no_id = || Error::Invalid(format!("no id is reserved for {text:.200?}"));
            let id = self.unused_ids.next().filter(fits).ok_or_else(no_id)?;
            // Repeats of a term share its bucket and kind, so this shows every one of them.
            let is_same_place = |other: Id| (other.bucket(), other.kind()) == (id.bucket(), id.kind());
            if self.previous_id.replace(id).is_some_and(is_same_place) && text <= self.previous_text.as_str()
            {
                return Err(Error::Invalid("the terms of a list are not sorted and distinct".into()));
            }
            self.previous_text.clear();
            self.previous_text.reserve_exact(text.len());
            self.previous_text.push_str(text);
            self.writer.push(id, term)?;
            *bytes = &bytes[end + 1..];
        }
    }
}

impl Triples {
    fn take_all(&mut self, bytes: &mut &[u8]) -> Result<()> {
        while let Some(columns) = take_triple(bytes, self.previous)? {
            if columns <= self.previous {
                return Err(Error::Invalid("the triples of a list are not sorted and distinct".into()));
            }
            // Neighbours share most of their ids, which then need no second look. The id 0 is no term's.
            let mut changed =
                columns.iter().zip(self.previous).filter(|(id, above)| **id != *above || id.0 == 0);
            if let Some((id, _)) = changed.find(|(id, _)| !may_have_term(**id)) {
                return Err(no_term(*id));
            }
            // All orderings hold the same triples, so it is enough to look each position up where it comes first.
            let checks_ids = matches!(self.rules.order, Order::Spo | Order::Pso | Order::Ops);
            if checks_ids && columns[0] != self.previous[0] && columns[0].is_stored() {
                self.unchecked_ids.push(columns[0]);
            }
            let key = [columns[0], columns[1], columns[2], self.rules.graph];
            self.rules.check_place(key)?;
            self.sum = self.sum.wrapping_add(hash_of_triple(self.rules.hash_key, self.rules.order.quad(key)));
            self.writer.push(key)?;
            self.previous = columns;
        }
        Ok(())
    }
}

/// Whether the id holds a value, or is of the kind that a dictionary may hold.
#[inline]
fn may_have_term(id: Id) -> bool {
    if !id.is_inline() {
        return id.is_stored();
    }
    match Inline::from_id(id) {
        // Every payload is an integer. Of the other types, some payloads are no value.
        Some(Inline::Integer(_)) => true,
        Some(value) => Inline::id_of(value.to_term().as_ref()) == Some(id),
        None => false,
    }
}

impl TripleRules {
    #[inline]
    fn check_place(&self, key: [Id; 4]) -> Result<()> {
        let quad = self.order.quad(key);
        check_kinds(quad)?;
        let is_with_object =
            self.order.side() == Side::Object && self.id_checker.layout.hubs.get(quad.object).is_none();
        if !self.shard.contains(if is_with_object { quad.object } else { quad.subject }.bucket()) {
            return Err(Error::Invalid(format!("a triple does not belong to shard {}", self.shard)));
        }
        Ok(())
    }
}
