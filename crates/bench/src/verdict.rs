//! Holds a run's replies to the store's promises.
//!
//! Every reply that names a commit is checked for freshness: it may not be older than any commit, written or
//! read, that had been seen before the request was sent. Sampled answers are checked by the oracle at the
//! commit they name. Together: each answer is one committed snapshot, with every acknowledged write in it.

use std::collections::BTreeMap;

use anyhow::Result;
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::graph::Graph;
use crate::oracle::Oracle;
use crate::traffic::{Answer, Asked, Reading, Written};
use crate::workload::{Moment, Query, Record, Shape};

const FAULTS_KEPT: usize = 5;

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    /// How many answers the oracle checked, for each shape.
    #[serde(skip)]
    pub checked_by_shape: FxHashMap<Shape, usize>,
    /// How many of those were wrong.
    #[serde(skip)]
    pub wrong_by_shape: FxHashMap<Shape, usize>,
    pub checked: usize,
    pub wrong: usize,
    /// How many answers of each shape the oracle gave up on.
    #[serde(skip)]
    pub too_large: BTreeMap<String, usize>,
    /// The first few, in words.
    pub faults: Vec<String>,
    /// The first few queries whose rows were wrong.
    #[serde(skip)]
    pub suspects: Vec<Query>,
}

impl Verdict {
    fn fault(&mut self, words: String) {
        self.wrong += 1;
        if self.faults.len() < FAULTS_KEPT {
            self.faults.push(words);
        }
    }

    pub fn check_writes(&mut self, written: &[Written]) {
        for (own, seen) in written.iter().filter_map(|write| write.committed_in_the_past) {
            self.fault(format!(
                "a write made commit {own}, but commit {seen} had been seen before it was sent"
            ));
        }
    }

    /// Gives the sampled answers, each with the moment that it must be right for. If the store names no commits, nothing
    /// may have been written since the first of `asked`.
    pub fn check_freshness<'a>(
        &mut self,
        record: &Record,
        asked: &'a [Asked],
        names_commits: bool,
    ) -> Vec<(&'a Reading, Moment)> {
        let mut readings = Vec::new();
        for (shape, answer) in
            asked.iter().filter_map(|asked| Some((asked.shape, asked.answer.as_ref().ok()?)))
        {
            let Answer { commit, floor, ref reading, .. } = *answer;
            match commit {
                None if names_commits => self.fault(format!("an answer to {shape} names no commit")),
                Some(commit) if commit < floor => self.fault(format!(
                    "an answer to {shape} is from commit {commit}, but commit {floor} had been seen \
                     before it was asked"
                )),
                _ => {
                    let at = commit.map_or(Moment::LATEST, |commit| record.moment(commit));
                    readings.extend(reading.as_deref().map(|reading| (reading, at)));
                }
            }
        }
        readings
    }

    pub fn check_rows(
        &mut self,
        graph: &Graph,
        record: &Record,
        readings: Vec<(&Reading, Moment)>,
        edges_max: u64,
    ) -> Result<()> {
        let queries: Vec<_> = readings.iter().map(|(reading, _)| &reading.query).collect();
        let mut oracle = Oracle::new(graph, record, &queries)?;
        let asked: Vec<_> = readings.iter().map(|(reading, at)| (&reading.query, *at)).collect();
        let expected = oracle.expected_within(&asked, edges_max);
        for ((Reading { query, digest, .. }, at), expected) in readings.into_iter().zip(expected) {
            let Some(expected) = expected else {
                *self.too_large.entry(query.shape().to_string()).or_default() += 1;
                continue;
            };
            self.checked += 1;
            *self.checked_by_shape.entry(query.shape()).or_default() += 1;
            let found = match digest {
                Ok(digest) if *digest == expected => continue,
                Ok(digest) if digest.rows == expected.rows => "as many, but not the same".to_owned(),
                Ok(digest) => digest.rows.to_string(),
                Err(why) => format!("none that can be read ({why})"),
            };
            let when = if at == Moment::LATEST { String::new() } else { format!(" at commit {}", at.commit) };
            let (shape, rows) = (query.shape(), expected.rows);
            *self.wrong_by_shape.entry(shape).or_default() += 1;
            self.fault(format!(
                "{shape}{when} should have {rows} rows, and has {found}:\n{}",
                query.text(graph)
            ));
            if self.suspects.len() < FAULTS_KEPT {
                self.suspects.push(query.clone());
            }
        }
        Ok(())
    }
}
