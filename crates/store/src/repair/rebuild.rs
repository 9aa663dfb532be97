//! Writing lost runs of the dictionary again.
//!
//! Without its root, a run does not even say how many terms it had. But the lost runs held those terms of the shard that
//! the store's other runs do not. So all such terms that can be found are written as one run, and there are two ways to
//! prove that none is missing:
//!
//! - If one run is lost, the new one has the checksum that the manifest lists for it. Several can be [told apart](super::split).
//! - Ids are given out by counters. If the commit log says where those stood, every id below them has its term.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::iter::Peekable;
use std::sync::Arc;

use hexad_model::{Bucket, Error, Id, Result, ShardId, TermKind, TermRef};

use super::TermVisitor;
use crate::codec::Text;
use crate::entry::Key;
use crate::file::{
    DictionaryWriter, FOOTER_BYTES, checksum_in, hash_entry, hash_key, id_of_term_key, term_key,
};
use crate::run::DictionaryRun;

/// The memory for terms that are offered in no order. If there are more, they are asked for again, a range at a time.
const WINDOW_BYTES: usize = 128 << 20;
/// What an offered term takes besides its text.
pub(super) const ENTRY_BYTES: usize = 96;

/// Gives terms with their ids in any order, and the same ones each time.
pub(super) type TermSource = Arc<dyn Fn(TermVisitor<'_>) -> Result<()> + Send + Sync>;

/// How many ids had been given out, for each bucket of a shard and each kind of term.
pub type IdCounts = BTreeMap<(Bucket, TermKind), u64>;

/// Terms in the order of their keys.
type Terms<'a> = Peekable<Box<dyn Iterator<Item = (u64, String)> + 'a>>;

/// Where the terms of the lost runs are.
pub(super) struct Rebuild {
    /// Runs that may hold some of them.
    pub lent: Vec<Arc<DictionaryRun>>,
    /// The store's other runs.
    pub kept: Vec<Arc<DictionaryRun>>,
    /// The terms that were patched into those, or are in runs that were [split off](super::split), by key.
    pub patched: BTreeMap<u64, String>,
    /// If set, later ids are left out.
    pub given: Option<IdCounts>,
    pub shard: ShardId,
    offered: TermSource,
    window_bytes: usize,
    /// A merge writes all terms before any hash. A flush or a load writes both tables at once.
    was_merged: bool,
    /// The number of its terms, if that is what has shown it to be whole.
    counted: Option<u64>,
}

/// A term of the shard.
struct Found<'a> {
    id: Id,
    term: TermRef<'a>,
    /// Whether one of the store's other runs has it.
    is_kept: bool,
    /// Whether some source has another text for the id.
    is_disputed: bool,
}

impl Rebuild {
    pub fn new(shard: ShardId, offered: TermSource) -> Self {
        let (lent, kept, patched, given, was_merged, counted) = Default::default();
        Self { lent, kept, patched, given, shard, offered, window_bytes: WINDOW_BYTES, was_merged, counted }
    }

    /// Whether the terms make the run that has this checksum. If so, that is what it writes from now on.
    pub fn matches(&mut self, checksum: u64) -> Result<bool> {
        for was_merged in [true, false] {
            self.was_merged = was_merged;
            if checksum_in(&self.write(Footer([0; FOOTER_BYTES]))?.0) == checksum {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether each id that was [given](Self::given) has one term, and each lost term has one id.
    pub fn has_every_id(&mut self) -> Result<bool> {
        let Some(given) = &self.given else { return Ok(false) };
        let (mut found, mut lost, mut is_plain) = (0, 0, true);
        let (mut bucket, mut is_hash_kept) = (0, BTreeMap::new());
        self.for_each_term(|Found { id, term, is_kept, is_disputed }| {
            if std::mem::replace(&mut bucket, id.bucket()) != id.bucket() {
                is_hash_kept.clear();
            }
            // A bulk load can give a term a second id. Only the order of the runs told which of them counts.
            let twin = is_hash_kept.insert(term.stable_hash(), is_kept);
            is_plain &= !is_disputed && twin.is_none_or(|is_twin_kept| is_twin_kept && is_kept);
            (found, lost) = (found + 1, lost + u64::from(!is_kept));
            Ok(())
        })?;
        self.counted = (is_plain && found == given.values().sum::<u64>()).then_some(lost);
        Ok(self.counted.is_some())
    }

    /// Whether it writes the very file that was lost.
    pub fn is_identical(&self) -> bool {
        self.counted.is_none()
    }

    /// Visits the run's terms, in the order of their keys.
    pub fn for_each_lost(&self, mut visit: impl FnMut(Id, TermRef<'_>) -> Result<()>) -> Result<()> {
        let mut count = 0;
        self.for_each_term(|found| {
            count += u64::from(!found.is_kept);
            if found.is_kept { Ok(()) } else { visit(found.id, found.term) }
        })?;
        if self.counted.is_some_and(|counted| counted != count) {
            return Err(Error::Disk(format!(
                "the terms of shard {} have changed during its repair",
                self.shard
            )));
        }
        Ok(())
    }

    /// Writes the run, and flushes. Syncing the sink is left to the caller.
    pub fn write<W: Write>(&self, sink: W) -> Result<W> {
        let mut writer = DictionaryWriter::new(sink);
        if !self.was_merged {
            self.for_each_lost(|id, term| writer.push(id, term))?;
            return writer.finish();
        }
        self.for_each_lost(|id, term| writer.push_term(term_key(id), term.encoded()))?;
        let mut end_bucket = |entries: &mut Vec<Key>| {
            entries.sort_unstable();
            entries.drain(..).try_for_each(|entry| writer.push_hash(entry))
        };
        let (mut bucket, mut entries) = (0, Vec::new());
        self.for_each_lost(|id, term| {
            if std::mem::replace(&mut bucket, id.bucket()) != id.bucket() {
                end_bucket(&mut entries)?;
            }
            entries.push(hash_entry(hash_key(term.stable_hash()), id));
            Ok(())
        })?;
        end_bucket(&mut entries)?;
        writer.finish()
    }

    /// Visits each id of all the sources once, in the order of the keys.
    fn for_each_term(&self, mut visit: impl FnMut(Found<'_>) -> Result<()>) -> Result<()> {
        let patched = self.patched.iter().map(|(&key, term)| (key, term.clone()));
        let mut sources = Vec::from_iter(self.kept.iter().map(terms_of).chain([boxed(patched)]));
        let kept_sources = sources.len();
        sources.extend(self.lent.iter().map(terms_of));
        let mut next_window = Some(0);
        while let Some(first) = next_window {
            let (window, last) = self.window_from(first)?;
            sources.push(boxed(window.into_iter()));
            while let Some(key) = sources.iter_mut().filter_map(|terms| Some(terms.peek()?.0)).min()
                && key <= last
            {
                let take = |(source, terms): (usize, &mut Terms<'_>)| {
                    Some((source, terms.next_if(|(next, _)| *next == key)?.1))
                };
                let copies = Vec::from_iter(sources.iter_mut().enumerate().filter_map(take));
                let (id, (source, text)) = (id_of_term_key(key), &copies[0]);
                if self.is_wanted(id) {
                    let (term, is_kept) = (TermRef::from_encoded(text), *source < kept_sources);
                    visit(Found { id, term, is_kept, is_disputed: copies.iter().any(|it| it.1 != *text) })?;
                }
            }
            sources.pop();
            next_window = last.checked_add(1);
        }
        Ok(())
    }

    fn is_wanted(&self, id: Id) -> bool {
        let is_given = |given: &IdCounts| {
            let count = id.kind().and_then(|kind| given.get(&(id.bucket(), kind)));
            id.is_stored() && count.is_some_and(|&count| id.counter() < count)
        };
        self.shard.contains(id.bucket()) && self.given.as_ref().is_none_or(is_given)
    }

    /// All offered terms from the key `first` on, as far as they fit in memory, and the last key that they cover.
    fn window_from(&self, first: u64) -> Result<(BTreeMap<u64, String>, u64)> {
        let (mut window, mut bytes, mut last) = (BTreeMap::new(), 0, u64::MAX);
        (self.offered)(&mut |id, term| {
            let key = term_key(id);
            if self.is_wanted(id) && (first..=last).contains(&key) && !window.contains_key(&key) {
                bytes += ENTRY_BYTES + term.encoded().len();
                window.insert(key, term.encoded().to_owned());
            }
            while bytes > self.window_bytes
                && window.len() > 1
                && let Some((key, term)) = window.pop_last()
            {
                (bytes, last) = (bytes - ENTRY_BYTES - term.len(), key - 1);
            }
        })?;
        Ok((window, last))
    }
}

/// What cannot be read is left out, which either proof shows.
fn terms_of(run: &Arc<DictionaryRun>) -> Terms<'_> {
    boxed(run.terms.readable_blocks().flat_map(|(block, symbols)| {
        let mut text = Text::default();
        (0..block.len()).filter_map(move |index| {
            text.clear();
            block.read(block.locate(index), &symbols, &mut text).ok()?;
            Some((block.key(index), text.as_str().ok()?.to_owned()))
        })
    }))
}

fn boxed<'a>(terms: impl Iterator<Item = (u64, String)> + 'a) -> Terms<'a> {
    (Box::new(terms) as Box<dyn Iterator<Item = _>>).peekable()
}

/// Keeps only the last bytes that are written to it.
struct Footer([u8; FOOTER_BYTES]);

impl Write for Footer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let last = &bytes[bytes.len().saturating_sub(FOOTER_BYTES)..];
        self.0.copy_within(last.len().., 0);
        self.0[FOOTER_BYTES - last.len()..].copy_from_slice(last);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use hexad_model::BUCKETS;

    use super::*;

    const SHARD: ShardId = ShardId { start: 0, end: BUCKETS as u16 };

    /// Gives the texts their ids as the commit log does.
    fn numbered(texts: impl Iterator<Item = String>) -> (Vec<(Id, String)>, IdCounts) {
        let mut given = IdCounts::new();
        let number = |text: String| {
            let bucket = (TermRef::from_encoded(&text).stable_hash() % BUCKETS as u64) as Bucket;
            let count = given.entry((bucket, TermKind::Iri)).or_default();
            *count += 1;
            (Id::stored(TermKind::Iri, bucket, *count - 1), text)
        };
        (texts.map(number).collect(), given)
    }

    fn texts(count: usize) -> impl Iterator<Item = String> {
        (0..count).map(|number| format!("<urn:{number}"))
    }

    fn rebuild_from(terms: Vec<(Id, String)>, given: Option<IdCounts>) -> Rebuild {
        let offered: TermSource = Arc::new(move |visit| {
            terms.iter().for_each(|(id, text)| visit(*id, TermRef::from_encoded(text)));
            Ok(())
        });
        Rebuild { given, window_bytes: 50 * ENTRY_BYTES, ..Rebuild::new(SHARD, offered) }
    }

    #[test]
    fn a_run_is_written_again_from_more_terms_than_fit_in_memory() {
        let (terms, _) = numbered(texts(1000));
        let mut writer = DictionaryWriter::new(Footer([0; FOOTER_BYTES]));
        for (id, text) in BTreeMap::from_iter(terms.iter().map(|it| (term_key(it.0), it))).into_values() {
            writer.push(*id, TermRef::from_encoded(text)).unwrap();
        }
        let checksum = checksum_in(&writer.finish().unwrap().0);
        assert!(!rebuild_from(terms[1..].to_vec(), None).matches(checksum).unwrap());
        assert!(rebuild_from([&terms[..], &terms].concat(), None).matches(checksum).unwrap());
    }

    #[test]
    fn later_terms_do_not_make_up_for_a_missing_one() {
        let ((terms, _), (_, given)) = (numbered(texts(300)), numbered(texts(200)));
        for missing in 0..terms.len() {
            let rest = [&terms[..missing], &terms[missing + 1..]].concat();
            assert_eq!(rebuild_from(rest, Some(given.clone())).has_every_id().unwrap(), missing >= 200);
        }
    }

    #[test]
    fn it_is_not_guessed_which_id_of_a_term_counts_or_which_term_of_an_id() {
        let (terms, given) = numbered(texts(20).chain(texts(1)));
        assert!(!rebuild_from(terms, Some(given)).has_every_id().unwrap());

        let (terms, given) = numbered(texts(20));
        let patched = BTreeMap::from([(term_key(terms[0].0), "<urn:other".to_owned())]);
        assert!(!Rebuild { patched, ..rebuild_from(terms, Some(given)) }.has_every_id().unwrap());
    }
}
