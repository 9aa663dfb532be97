//! Writing a lost run of the dictionary again, byte for byte.
//!
//! Without its root, a run does not even say how many terms it had. But the manifest has its checksum, and it held those
//! terms of the shard that the store's other runs do not. So all such terms that can be found are written as a run, and
//! if that has the same checksum, none is missing.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::iter::Peekable;
use std::sync::Arc;

use hexad_model::{Id, Result, TermRef};

use crate::codec::Text;
use crate::entry::Key;
use crate::file::{
    DictionaryWriter, FOOTER_BYTES, checksum_in, hash_entry, hash_key, id_of_term_key, term_key,
};
use crate::run::DictionaryRun;

/// The memory for terms that are offered in no order. Those of other runs are merged as they are read.
const OFFERED_BYTES_MAX: usize = 128 << 20;
/// What an offered term takes besides its text.
const ENTRY_BYTES: usize = 96;

/// Terms in the order of their keys.
type Terms<'a> = Peekable<Box<dyn Iterator<Item = (u64, String)> + 'a>>;

/// Where the terms of a lost run are.
#[derive(Default)]
pub(super) struct Rebuild {
    /// Runs that may hold some of them.
    pub lent: Vec<Arc<DictionaryRun>>,
    /// The store's other runs.
    pub kept: Vec<Arc<DictionaryRun>>,
    /// The terms that were patched into those, by key.
    pub patched: BTreeMap<u64, String>,
    offered: BTreeMap<u64, String>,
    offered_bytes: usize,
    /// A merge writes all terms before any hash. A flush or a load writes both tables at once.
    was_merged: bool,
}

impl Rebuild {
    /// Adds a term that the run may have held.
    pub fn offer(&mut self, id: Id, term: TermRef<'_>) {
        if self.offered_bytes < OFFERED_BYTES_MAX && !self.offered.contains_key(&term_key(id)) {
            self.offered_bytes += ENTRY_BYTES + term.encoded().len();
            self.offered.insert(term_key(id), term.encoded().to_owned());
        }
    }

    /// Whether the terms make the run that has this checksum. If so, that is what it writes from now on.
    pub fn matches(&mut self, checksum: u64) -> Result<bool> {
        for was_merged in [false, true] {
            self.was_merged = was_merged;
            if checksum_in(&self.write(Footer([0; FOOTER_BYTES]))?.0) == checksum {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The ids of the run.
    pub fn ids(&self) -> impl Iterator<Item = Id> {
        self.terms().map(|(key, _)| id_of_term_key(key))
    }

    /// Writes the run, and flushes. Syncing the sink is left to the caller.
    pub fn write<W: Write>(&self, sink: W) -> Result<W> {
        let mut writer = DictionaryWriter::new(sink);
        if !self.was_merged {
            for (key, term) in self.terms() {
                writer.push(id_of_term_key(key), TermRef::from_encoded(&term))?;
            }
            return writer.finish();
        }
        self.terms().try_for_each(|(key, term)| writer.push_term(key, &term))?;
        let mut terms = self.terms().map(|(key, term)| (id_of_term_key(key), term)).peekable();
        while let Some(bucket) = terms.peek().map(|(id, _)| id.bucket()) {
            let entry = |(id, term): (Id, String)| {
                hash_entry(hash_key(TermRef::from_encoded(&term).stable_hash()), id)
            };
            let of_bucket = std::iter::from_fn(|| terms.next_if(|(id, _)| id.bucket() == bucket));
            let mut entries: Vec<Key> = of_bucket.map(entry).collect();
            entries.sort_unstable();
            entries.into_iter().try_for_each(|entry| writer.push_hash(entry))?;
        }
        writer.finish()
    }

    /// The terms that are lent or offered, but not kept, in the order of their keys.
    fn terms(&self) -> impl Iterator<Item = (u64, String)> {
        let (mut found, mut kept) = (sources(&self.lent, &self.offered), sources(&self.kept, &self.patched));
        std::iter::from_fn(move || {
            loop {
                let key = found.iter_mut().filter_map(|terms| Some(terms.peek()?.0)).min()?;
                let term = take(&mut found, key)?;
                if take(&mut kept, key).is_none() {
                    return Some((key, term));
                }
            }
        })
    }
}

/// What cannot be read is left out, which the checksum shows.
fn sources<'a>(runs: &'a [Arc<DictionaryRun>], loose: &'a BTreeMap<u64, String>) -> Vec<Terms<'a>> {
    let of_run = |run: &'a Arc<DictionaryRun>| -> Box<dyn Iterator<Item = _>> {
        Box::new(run.terms.readable_blocks().flat_map(|(block, symbols)| {
            let mut text = Text::default();
            (0..block.len()).filter_map(move |index| {
                text.clear();
                block.read(block.locate(index), &symbols, &mut text).ok()?;
                Some((block.key(index), text.as_str().ok()?.to_owned()))
            })
        }))
    };
    let loose: Box<dyn Iterator<Item = _>> = Box::new(loose.iter().map(|(&key, term)| (key, term.clone())));
    runs.iter().map(of_run).chain([loose]).map(Iterator::peekable).collect()
}

/// Moves every source past `key`, and gives its term if one of them has it.
fn take(sources: &mut [Terms<'_>], key: u64) -> Option<String> {
    let mut found = None;
    for terms in sources {
        while let Some((next, term)) = terms.next_if(|(next, _)| *next <= key) {
            found = found.or((next == key).then_some(term));
        }
    }
    found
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
