//! Answers that are checked after the store has gone.
//!
//! The oracle's passes over 40 billion triples take many minutes, and serve any number of queries. So runs can add their
//! sampled answers to a file, a line of JSON for each, and one later command checks them all.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::dice::Dice;
use crate::graph::Graph;
use crate::oracle::Digest;
use crate::traffic::Reading;
use crate::verdict::Verdict;
use crate::workload::{Mix, Moment, Record};

#[derive(Serialize, Deserialize)]
struct Saved {
    mix_seed: Option<u64>,
    shape: String,
    /// The query is drawn again with these.
    dice: Dice,
    at: Moment,
    digest: Result<Digest, String>,
}

/// Adds those of the readings that can be drawn again to the file, and leaves the others.
pub fn save(path: &Path, mix_seed: Option<u64>, readings: &mut Vec<(&Reading, Moment)>) -> Result<()> {
    let mut lines = String::new();
    for &(Reading { query, digest, drawn_with }, at) in readings.iter() {
        let Some(dice) = drawn_with.clone() else { continue };
        let saved = Saved { mix_seed, shape: query.shape().to_string(), dice, at, digest: digest.clone() };
        lines += &(serde_json::to_string(&saved)? + "\n");
    }
    readings.retain(|(reading, _)| reading.drawn_with.is_none());
    let file = File::options().append(true).create(true).open(path);
    file.and_then(|mut file| file.write_all(lines.as_bytes()))
        .with_context(|| format!("cannot save answers in {}", path.display()))
}

pub fn check(path: &Path, graph: &Graph, record: &Record, edges_max: u64) -> Result<Verdict> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (mut mixes, mut readings) = (FxHashMap::default(), Vec::new());
    for (number, line) in (1..).zip(text.lines()) {
        let place = || format!("line {number} of {}", path.display());
        let Saved { mix_seed, shape, mut dice, at, digest } =
            serde_json::from_str(line).with_context(place)?;
        let mix = mixes.entry(mix_seed).or_insert_with(|| mix_seed.map_or_else(Mix::main, Mix::varied));
        let entry = mix.entries().iter().find(|entry| entry.shape().to_string() == shape);
        let query =
            entry.with_context(|| format!("{} names no class or template", place()))?.draw(graph, &mut dice);
        readings.push((Reading { query, digest, drawn_with: None }, at));
    }
    ensure!(!readings.is_empty(), "{} has no answers", path.display());
    let mut verdict = Verdict::default();
    verdict.check_rows(
        graph,
        record,
        readings.iter().map(|(reading, at)| (reading, *at)).collect(),
        edges_max,
    )?;
    Ok(verdict)
}
