//! The four failures of scale, each as a named scenario: `hexad bench --scenario NAME`.
//!
//! A scenario provokes one failure and gives a list of findings, each a figure beside its target. Unlike the
//! main job, scenarios need hexad itself: they read `explain=analyze`, `/admin/cluster` and the metrics.

mod hops;
mod hubs;
mod inspector;
mod memory;
mod overload;
mod slow;

use std::fmt;

use anyhow::Result;
use serde::Serialize;

use self::inspector::Inspector;
use crate::report::Run;
use crate::session::Session;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// Type patterns, whole classes, balance, a term that becomes a hub, and a subject with millions of edges.
    Hubs,
    /// What chains of five hops ship, against what they must.
    Hops,
    /// The main job while the processes of --victims are frozen, and while they are slowed twentyfold.
    SlowShards,
    /// Queries far larger than memory: alone, fifty at once, and beside short ones.
    Memory,
    /// Three times the top rate and then half of it, and half of it beside one client who floods or sends huge queries.
    Overload,
}

#[derive(Debug, Default, Serialize)]
pub struct Findings(Vec<Finding>);

#[derive(Debug, Serialize)]
struct Finding {
    what: String,
    figure: f64,
    /// The least and the most that it should be.
    target: [Option<f64>; 2],
}

impl Scenario {
    pub async fn run(self, session: &Session) -> Result<Findings> {
        let (inspector, mut findings) = (Inspector::new(session).await?, Findings::default());
        match self {
            Self::Hubs => hubs::run(&inspector, &mut findings).await,
            Self::Hops => hops::run(&inspector, &mut findings).await,
            Self::SlowShards => slow::run(&inspector, &mut findings).await,
            Self::Memory => memory::hogs(&inspector, &mut findings).await,
            Self::Overload => overload::run(&inspector, &mut findings).await,
        }?;
        Ok(findings)
    }
}

impl Findings {
    pub fn missed(&self) -> usize {
        self.0.iter().filter(|finding| !finding.is_met()).count()
    }

    fn note(&mut self, what: impl Into<String>, figure: f64) {
        self.add(what.into(), figure, [None, None]);
    }

    fn at_most(&mut self, what: impl Into<String>, figure: f64, most: f64) {
        self.add(what.into(), figure, [None, Some(most)]);
    }

    fn at_least(&mut self, what: impl Into<String>, figure: f64, least: f64) {
        self.add(what.into(), figure, [Some(least), None]);
    }

    fn exactly(&mut self, what: impl Into<String>, figure: f64, right: f64) {
        self.add(what.into(), figure, [Some(right); 2]);
    }

    fn limits_of_classes(&mut self, case: &str, run: &Run) {
        for class in &run.classes {
            self.at_most(format!("{case}, {}: p99, ms", class.class), class.waits.p99_ms, class.limit_ms);
        }
        self.exactly(format!("{case}: failed queries"), run.queries.errors as f64, 0.0);
        run.errors.iter().for_each(|(count, reason)| eprintln!("{count} x {reason}"));
    }

    /// Printed at once, since a scenario takes minutes.
    fn add(&mut self, what: String, figure: f64, target: [Option<f64>; 2]) {
        let finding = Finding { what, figure, target };
        println!("{finding}");
        self.0.push(finding);
    }
}

impl Finding {
    fn is_met(&self) -> bool {
        let [least, most] = self.target;
        least.is_none_or(|least| self.figure >= least) && most.is_none_or(|most| self.figure <= most)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let short = |number: f64| (number * 100.0).round() / 100.0;
        let target = match self.target.map(|bound| bound.map(short)) {
            [None, None] => return write!(f, "{:7}{}: {}", "", self.what, short(self.figure)),
            [Some(right), Some(_)] => format!("exactly {right}"),
            [Some(least), None] => format!("at least {least}"),
            [None, Some(most)] => format!("at most {most}"),
        };
        let verdict = if self.is_met() { "met" } else { "MISSED" };
        write!(f, "{verdict:7}{}: {} ({target})", self.what, short(self.figure))
    }
}
