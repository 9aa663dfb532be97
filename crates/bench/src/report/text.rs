//! The report, for a terminal.

use std::fmt::{Display, Formatter, Result};

use super::{ClassFigures, Report, Run, Waits};
use crate::command::Mode;

/// Above this many, only the total and the busiest are listed. The JSON has them all.
const NODES_LISTED: usize = 12;
const TEMPLATES_LISTED: usize = 10;

impl Report {
    pub(super) fn title(&self) -> String {
        let cores = self.cores.map(|cores| format!(", on {cores} cores")).unwrap_or_default();
        let mix = self.mix_seed.map(|seed| format!(", varied mix {seed}")).unwrap_or_default();
        let void = if self.is_void { " (VOID: wrong answers)" } else { "" };
        format!(
            "{} triples, seed {}, traffic seed {}{mix}{cores}{void}",
            self.triples, self.seed, self.traffic_seed
        )
    }

    /// The run to show in full: one with a wrong answer, or else the fastest that kept up.
    pub(super) fn main_run(&self) -> &Run {
        let is_highest = |run: &&Run| run.kept_up && run.offered_queries_per_s == self.highest_queries_per_s;
        let void = self.runs.iter().find(|run| run.verdict.wrong > 0);
        void.or(self.runs.iter().find(is_highest)).or(self.runs.last()).expect("a report has a run")
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let run = self.main_run();
        writeln!(f, "{}\n\n{run}", self.title())?;
        match (self.mode, self.highest_queries_per_s) {
            (Mode::Search, Some(rate)) => {
                let void = if self.is_void { " (VOID)" } else { "" };
                writeln!(f, "highest rate with p99 under 1 s: {rate:.0} queries/s{void}")?;
                match self.highest_within_limits_per_s {
                    Some(rate) => writeln!(f, "highest step within all limits: {rate:.0} queries/s{void}"),
                    None => writeln!(f, "no step was within all limits"),
                }
            }
            (Mode::Search, None) => writeln!(f, "no rate passed"),
            (Mode::Serial, _) => writeln!(f, "geometric mean over the mix: {:.3} ms", run.geometric_mean_ms),
            (Mode::Open | Mode::PeakWrites, _) => writeln!(f, "{}", run.in_one_line()),
        }
    }
}

impl Display for Waits {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Waits { count, errors, p50_ms, p99_ms, max_ms, geometric_mean_ms } = self;
        write!(f, "{count:>8} {errors:>6} {geometric_mean_ms:>8.2} {p50_ms:>8.2} {p99_ms:>8.1} {max_ms:>8.1}")
    }
}

impl ClassFigures {
    fn write_line(&self, name: &str, f: &mut Formatter) -> Result {
        let ClassFigures { waits, limit_ms, checked, .. } = self;
        let kilobytes = self.mean_answer_bytes as f64 / 1e3;
        let mark = if self.within_limit { "" } else { " MISSED" };
        writeln!(f, "{name:<18} {waits} {limit_ms:>6} {kilobytes:>8.1} {checked:>7}{mark}")
    }
}

impl Run {
    pub fn in_one_line(&self) -> String {
        let queries = self.offered_queries_per_s.map(|rate| {
            format!("{rate:.0} queries/s: p99 {:.1} ms, {} errors", self.queries.p99_ms, self.queries.errors)
        });
        let writes = self.writes.as_ref().map(|writes| {
            format!("{:.0} triples/s written: p99 {:.1} ms", writes.triples_per_s, writes.waits.p99_ms)
        });
        let outcome = match (self.verdict.wrong, self.kept_up, self.within_limits) {
            (1.., ..) => "VOID",
            (_, false, _) => "did not keep up",
            (_, true, false) => "kept up, but missed a limit",
            (_, true, true) => "within all limits",
        };
        queries.into_iter().chain(writes).chain([outcome.to_owned()]).collect::<Vec<_>>().join("; ")
    }

    fn write_waits(&self, f: &mut Formatter) -> Result {
        writeln!(
            f,
            "waits in ms           count errors  geomean      p50      p99      max  limit  mean kB checked"
        )?;
        self.classes.iter().try_for_each(|class| class.write_line(&class.class, f))?;
        if self.offered_queries_per_s.is_some() {
            writeln!(f, "all queries        {}\n  the client's lag {}", self.queries, self.client_lag)?;
        }
        if let Some(writes) = &self.writes {
            writeln!(f, "writes             {}\n  with WHERE       {}", writes.waits, writes.with_where)?;
        }
        Ok(())
    }

    /// The JSON has them all.
    fn write_templates(&self, f: &mut Formatter) -> Result {
        let mut templates: Vec<_> = self.templates.iter().collect();
        let weight = |figures: &ClassFigures| figures.share * figures.waits.geometric_mean_ms;
        templates.sort_by(|a, b| weight(&b.figures).total_cmp(&weight(&a.figures)));
        writeln!(f, "\nthe templates whose share times their wait is greatest")?;
        templates
            .iter()
            .take(TEMPLATES_LISTED)
            .try_for_each(|each| each.figures.write_line(&each.template, f))
    }

    fn write_minutes(&self, f: &mut Formatter) -> Result {
        writeln!(f, "\nminute  queries errors   p50 ms   p99 ms  triples/s  write p99")?;
        for (minute, period) in (1..).zip(&self.minutes) {
            let Waits { count, errors, p50_ms, p99_ms, .. } = period.queries;
            let (rate, write_p99_ms) = (period.triples_per_s, period.writes.p99_ms);
            writeln!(
                f,
                "{minute:>6} {count:>8} {errors:>6} {p50_ms:>8.2} {p99_ms:>8.1} \
                 {rate:>10.0} {write_p99_ms:>10.1}"
            )?;
        }
        Ok(())
    }

    fn write_nodes(&self, f: &mut Formatter) -> Result {
        writeln!(f, "\nnode                     CPU s  MB to peers  MB to clients  peak MB")?;
        let cpu_s = |node: &super::NodeUse| node.cpu_s.unwrap_or(0.0);
        let megabytes =
            |bytes: Option<f64>| bytes.map_or("-".to_owned(), |bytes| format!("{:.0}", bytes / 1e6));
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        if nodes.len() > NODES_LISTED {
            nodes.sort_by(|a, b| cpu_s(b).total_cmp(&cpu_s(a)));
        }
        for node in nodes.into_iter().take(NODES_LISTED) {
            let [peers, clients, peak] =
                [node.sent_to_peers_bytes, node.sent_to_clients_bytes, node.peak_memory_bytes].map(megabytes);
            writeln!(f, "{:<22} {:>7.1} {peers:>12} {clients:>14} {peak:>8}", node.node, cpu_s(node))?;
        }
        let cores = self.busy_cores();
        writeln!(f, "{} nodes kept {cores:.1} cores busy for {:.0} s", self.nodes.len(), self.seconds)
    }
}

impl Display for Run {
    fn fmt(&self, f: &mut Formatter) -> Result {
        self.write_waits(f)?;
        if !self.templates.is_empty() {
            self.write_templates(f)?;
        }
        if let Some(causes) = &self.causes {
            write!(f, "\n{causes}")?;
        }
        if self.minutes.len() > 1 && (self.offered_queries_per_s.is_some() || self.writes.is_some()) {
            self.write_minutes(f)?;
        }
        if !self.nodes.is_empty() {
            self.write_nodes(f)?;
        }
        writeln!(f)?;
        if self.failovers > 0 {
            writeln!(f, "{} requests were sent to another endpoint", self.failovers)?;
        }
        self.errors.iter().try_for_each(|(count, why)| writeln!(f, "{count} x {why}"))?;
        self.verdict.faults.iter().try_for_each(|fault| writeln!(f, "WRONG: {fault}"))?;
        write!(f, "{} answers checked, {} wrong", self.verdict.checked, self.verdict.wrong)
    }
}
