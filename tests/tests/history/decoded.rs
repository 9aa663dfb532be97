//! Searching a node's files for text. Runs are compressed, so a search of their bytes would miss it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use hexad_model::{Id, Inline, Result, TermParts, TermRef};
use hexad_runtime::{File, Memory, Pool};
use hexad_store::{Cache, for_each_term_in, has_entry_with};

/// Those of `files` that have `text` in their bytes or their terms, or as the id of a long number.
/// A word file is made from its run alone, and so counts
/// unless that run is there and is clean.
pub fn files_with(text: &str, files: &BTreeMap<impl AsRef<Path>, Vec<u8>>) -> Result<Vec<PathBuf>> {
    let (memory, mut verdicts) = (Memory::new(128 << 20), BTreeMap::new());
    let cache = Cache::new(&memory);
    for (path, bytes) in files.iter().map(|(path, bytes)| (path.as_ref(), bytes)) {
        let mut has_it = String::from_utf8_lossy(bytes).contains(text);
        if path.extension().is_some_and(|it| it == "words") {
            has_it |= verdicts.get(&path.with_extension("run")) != Some(&false);
        } else {
            let file = File::in_memory(bytes.clone(), memory.empty(Pool::Query));
            for_each_term_in(file, 0, &cache, &mut |_, _, term| has_it |= term.encoded().contains(text))?;
            if let Some(id) = id_of_number(text) {
                let varint = |id: u64| Vec::from_iter((0..6).map(|it| (id >> (7 * it)) as u8 | 0x80));
                // The log's entries have the tag at the bottom.
                let [varint, packed] = [id.0, id.0.rotate_left(u64::BITS - Id::PAYLOAD_BITS)].map(varint);
                let spellings = [&id.0.to_be_bytes()[2..], &id.0.to_le_bytes()[..6], &varint, &packed];
                has_it |= bytes.windows(6).any(|it| spellings.contains(&it))
                    || has_entry_with(
                        File::in_memory(bytes.clone(), memory.empty(Pool::Query)),
                        &[id],
                        &cache,
                    )?;
            }
        }
        verdicts.insert(path.to_owned(), has_it);
    }
    Ok(verdicts.into_iter().filter_map(|(path, has_it)| has_it.then_some(path)).collect())
}

pub fn id_of_number(text: &str) -> Option<Id> {
    let (number, mut encoded) = (oxrdf::Literal::from(text.parse::<i64>().ok()?), String::new());
    TermParts::from(oxrdf::TermRef::from(&number)).encode_into(&mut encoded);
    Inline::id_of(TermRef::from_encoded(&encoded))
}
