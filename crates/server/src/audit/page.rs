//! Reads a page of the files of one node. With the records, it says which lines it has found sound.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hexad_model::{AllowedGraphs, GraphRule, NodeId, Result};
use hexad_runtime::Disk;
use serde::{Deserialize, Serialize};

use super::folder::Series;
use super::lines::{self, FileName, Mark, PIECE_BYTES};
use super::writer::Tip;
use super::{AuditRecord, text_of_micros};

/// A page is what matches within one piece of a file. Pieces without a match are passed over, so many for one page.
const PIECES_MAX: usize = 64;

/// A node of version 0.3.0 gives only the first three fields.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct AuditPage {
    /// These files have no record from before this time: they are too old, or the node had another disk, or no audit.
    pub begins: String,
    /// They are from the last of the `parts`.
    pub records: Vec<AuditRecord>,
    /// The `after` of the next page.
    pub next: Option<String>,
    /// Where each record is in its file.
    pub offsets: Vec<u64>,
    pub parts: Vec<FilePart>,
    /// It comes with the first page of a node's own files.
    pub holdings: Option<Holdings>,
}

/// What a node knows beside its own files.
#[derive(Serialize, Deserialize)]
pub struct Holdings {
    /// The nodes of whose files it has copies.
    pub copies: Vec<NodeId>,
    pub starts: BTreeMap<NodeId, BTreeSet<FileName>>,
    pub tip: Option<Tip>,
    pub is_failing: bool,
    /// Older records have had their time.
    pub kept_since: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct FilePart {
    pub file: FileName,
    /// The sound lines, by their numbers.
    pub numbered: Vec<Stretch>,
    /// The records of version 0.3.0, by their offsets.
    pub unnumbered: Vec<Stretch>,
    /// Each with its number.
    pub marks: Vec<(u64, Mark)>,
    /// Whether anything in it is neither a line nor the start of one.
    pub is_damaged: bool,
    pub is_empty: bool,
}

/// Lines that follow each other, with the times of the first and the last.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stretch {
    pub places: Range<u64>,
    pub first_time: String,
    pub last_time: String,
}

fn extend(stretches: &mut Vec<Stretch>, places: Range<u64>, time: &str) {
    match stretches.last_mut().filter(|last| last.places.end == places.start) {
        Some(last) => {
            last.places.end = places.end;
            time.clone_into(&mut last.last_time);
        }
        None => stretches.push(Stretch { places, first_time: time.into(), last_time: time.into() }),
    }
}

pub struct Filter {
    pub graphs: Option<AllowedGraphs>,
    pub user: Option<String>,
    /// The hash of a query's text, by the id of each key that is at hand.
    pub hashes: Option<BTreeMap<String, String>>,
    pub since: String,
}

impl Filter {
    /// `None` if that takes a key which is not at hand.
    fn matches(&self, record: &AuditRecord) -> Option<bool> {
        let has_graph = |graphs: &AllowedGraphs| {
            let rule = |text: &String| text.parse().unwrap_or_else(|_| GraphRule::Iri(text.clone()));
            AllowedGraphs::new(record.graphs.iter().map(rule).collect()).intersection(graphs).rules()
                != Some(&[])
        };
        let passes = record.time >= self.since
            && self.user.as_deref().is_none_or(|user| *record.user == *user)
            && self.graphs.as_ref().is_none_or(has_graph);
        let Some(hashes) = self.hashes.as_ref().filter(|_| passes) else { return Some(passes) };
        match &record.key {
            Some(key) => Some(record.query.as_ref() == Some(hashes.get(key)?)),
            None => Some(hashes.values().any(|hash| record.query.as_ref() == Some(hash))),
        }
    }
}

impl AuditPage {
    /// From the place `after`, which is a file and an offset. `kept` is the time for which records are kept, in microseconds.
    /// What cannot be read is left out, and so shows as a gap unless a copy has it. This blocks.
    pub(super) fn read(
        disk: &Disk,
        series: Series,
        after: (FileName, u64),
        filter: &Filter,
        kept: Range<u64>,
    ) -> Result<Self> {
        let all = series.list(disk)?;
        let begins = text_of_micros(all.first().map_or(kept.end, |&begun| begun.max(kept.start)));
        let (mut page, mut pieces) = (Self { begins, ..Self::default() }, 0);
        for (position, &name) in all.iter().enumerate().filter(|(_, name)| **name >= after.0) {
            // The next file was begun after the last record of this one.
            // What was in time for the first page stays so.
            let is_past = |&next: &FileName| {
                (after == (0, 0) && next < kept.start) || text_of_micros(next) < filter.since
            };
            if all.get(position + 1).is_some_and(is_past) {
                continue;
            }
            let Ok((len, file)) = disk.open(series.path_of(name)).and_then(|file| Ok((file.len()?, file)))
            else {
                page.parts.insert(0, FilePart { file: name, is_damaged: true, ..FilePart::default() });
                continue;
            };
            if len == 0 {
                page.parts.insert(0, FilePart { file: name, is_empty: true, ..FilePart::default() });
            }
            let mut at = if name == after.0 { after.1 } else { 0 };
            while at < len {
                if !page.records.is_empty() || pieces == PIECES_MAX {
                    return Ok(Self { next: Some(format!("{name}-{at}")), ..page });
                }
                let mut part = FilePart { file: name, ..FilePart::default() };
                match lines::read_piece(&file, at, len) {
                    Ok(piece) => {
                        for line in lines::split(&piece) {
                            page.take(&mut part, line, at, filter);
                            at += line.len() as u64;
                        }
                    }
                    Err(_) => (part.is_damaged, at) = (true, at + PIECE_BYTES),
                }
                page.parts.push(part);
                pieces += 1;
            }
        }
        Ok(page)
    }

    fn take(&mut self, part: &mut FilePart, line: &[u8], at: u64, filter: &Filter) {
        let number = lines::number_of(line, part.file);
        match (serde_json::from_slice::<AuditRecord>(line), number) {
            (Ok(record), _) if number.is_some() || lines::is_unnumbered(line) => {
                let Some(matches) = filter.matches(&record) else { return };
                match number {
                    Some(number) => extend(&mut part.numbered, number..number + 1, &record.time),
                    None => extend(&mut part.unnumbered, at..at + line.len() as u64, &record.time),
                }
                if matches {
                    self.records.push(record);
                    self.offsets.push(at);
                }
            }
            (_, Some(number)) if let Ok(mark) = serde_json::from_slice::<Mark>(line) => {
                extend(&mut part.numbered, number..number + 1, &mark.time);
                part.marks.push((number, mark));
            }
            _ => {
                let parsed = serde_json::from_slice::<serde::de::IgnoredAny>(line.trim_ascii_end());
                part.is_damaged |= !parsed.is_err_and(|error| error.is_eof());
            }
        }
    }
}
