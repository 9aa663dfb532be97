//! Ruling out the terms that lack some [clues](Clue), in the order in which they are stored and without decompressing them.

use fsst::ESCAPE_CODE;
use hexad_model::{Id, Result};
use hexad_text::{Clue, Seeker, Stride};

use crate::Snapshot;
use crate::codec::{Symbols, TermBlock};
use crate::dictionary::{sorted_term_keys, visit_terms};
use crate::file::bucket_of_term_key;

/// One clue, and what each code of some symbols does to a search for it.
pub struct Sieve {
    clue: Clue,
    symbols_serial: Option<u64>,
    strides: [Stride; 256],
}

impl Sieve {
    pub fn new(clue: Clue) -> Self {
        Self { clue, symbols_serial: None, strides: [Stride::default(); 256] }
    }

    /// The state that each of a block's terms starts from.
    fn enter(&mut self, block: &TermBlock, symbols: &Symbols) -> Seeker {
        if self.symbols_serial.replace(symbols.serial) != Some(symbols.serial) {
            self.strides = std::array::from_fn(|code| self.clue.of_symbol(symbols.text(code as u8)));
        }
        self.clue.seek(block.prefix())
    }

    #[inline]
    fn passes(&self, mut seeker: Seeker, codes: &[u8]) -> bool {
        let mut codes = codes.iter();
        while let Some(&code) = codes.next() {
            if code != ESCAPE_CODE {
                seeker.take(self.strides[usize::from(code)]);
            } else if let Some(&byte) = codes.next() {
                seeker.take(self.clue.of_byte(byte));
            }
        }
        self.clue.may_be_in(seeker)
    }
}

impl Snapshot {
    /// For each of the `ids`, false if its term is in this shard's runs and passes none of the `sieves`. It also returns how many
    /// bytes it has read.
    pub fn sift_terms(&self, ids: &[Id], sieves: &mut [Sieve]) -> Result<(Vec<bool>, usize)> {
        let (mut wanted, mut passed, mut bytes) = (sorted_term_keys(ids), vec![true; ids.len()], 0);
        wanted.retain(|&(key, position)| {
            ids[position].is_stored() && self.shard().contains(bucket_of_term_key(key))
        });
        let mut verdicts = Vec::new();
        let mut is_found = vec![false; ids.len()];
        for (older_runs, run) in self.0.runs().dictionaries.iter().enumerate() {
            // Most are in the oldest run. A young one has gaps everywhere, so each key would take a search of a block.
            if older_runs > 0 {
                wanted.retain(|(_, position)| !is_found[*position]);
            }
            for (piece, wanted) in run.deal(&wanted, |(key, _)| bucket_of_term_key(*key)) {
                visit_terms(piece, wanted, |block, symbols, hits| {
                    verdicts.clear();
                    verdicts.resize(hits.len(), false);
                    for sieve in &mut *sieves {
                        let (start, mut previous) =
                            (sieve.enter(block, symbols), (usize::MAX..usize::MAX, false));
                        bytes += block.prefix().len();
                        for ((_, codes), verdict) in hits.iter().zip(&mut verdicts) {
                            // Rows with the same term are side by side.
                            if *codes != previous.0 {
                                previous = (codes.clone(), sieve.passes(start, block.codes(codes.clone())?));
                                bytes += codes.len();
                            }
                            *verdict |= previous.1;
                        }
                    }
                    for ((index, _), verdict) in hits.iter().zip(&verdicts) {
                        let position = wanted[*index].1;
                        passed[position] = *verdict;
                        is_found[position] = true;
                    }
                    Ok(true)
                })?;
            }
        }
        Ok((passed, bytes))
    }
}
