//! The figures of a run. These types are the JSON; [`text`] and [`plot`] show them.
//!
//! A failed query's wait is infinite, and so may a percentile be. JSON has no such number, and says `null`.

mod causes;
mod plot;
mod text;

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::Serialize;

use self::causes::Causes;
use crate::command::{BenchArgs, MixName, Mode};
use crate::session::P99_LIMIT;
use crate::traffic::{Asked, Growth, NodeUse, Pace, QueryFailure, Written};
use crate::verdict::Verdict;
use crate::workload::{Entry, Mix, Shape};

/// Writes keep up if this share of the offered rate is acknowledged within the window.
pub const WRITES_KEPT_UP: f64 = 0.95;
const TIMELINE_POINTS: f64 = 60.0;
const ERRORS_KEPT: usize = 8;

#[derive(Debug, Serialize)]
pub struct Report {
    pub mode: Mode,
    pub mix: MixName,
    pub mix_seed: Option<u64>,
    pub growth: Growth,
    pub triples: u64,
    pub seed: u64,
    pub traffic_seed: u64,
    pub endpoints: Vec<String>,
    pub clients: u16,
    pub cores: Option<u32>,
    pub warm_up_s: f64,
    pub is_void: bool,
    /// The outcome of a search, if any step kept up.
    pub highest_queries_per_s: Option<f64>,
    /// The highest of its steps that was within all limits as well.
    pub highest_within_limits_per_s: Option<f64>,
    /// One, or one for each step of a search.
    pub runs: Vec<Run>,
}

/// What the traffic brought back, warm-up included.
#[derive(Default)]
pub struct Measured {
    pub rate: Option<f64>,
    pub pace: Option<Pace>,
    pub began_unix_s: f64,
    pub seconds: f64,
    pub asked: Vec<Asked>,
    pub written: Vec<Written>,
    pub nodes: Vec<NodeUse>,
    pub failovers: u64,
    pub verdict: Verdict,
}

#[derive(Debug, Serialize)]
pub struct Run {
    pub offered_queries_per_s: Option<f64>,
    pub answered_queries_per_s: f64,
    /// Answers whose last byte came within the window. Under overload, the others are only a backlog.
    pub finished_queries_per_s: f64,
    /// Of the queries that failed, those that got a 429, and how long they waited for it.
    pub refused: Waits,
    /// Those that did not fail.
    pub answered: Waits,
    /// When the warm-up ended.
    pub began_unix_s: f64,
    pub seconds: f64,
    /// The p99 is under a second, and the writes reached their rate.
    pub kept_up: bool,
    /// Besides, every class is within its limit and has no errors.
    pub within_limits: bool,
    pub queries: Waits,
    /// Of the classes' geometric means, or in the varied mix the templates', weighted by their shares.
    pub geometric_mean_ms: f64,
    pub classes: Vec<ClassFigures>,
    /// Of the varied mix. Only classes are held to their limits.
    pub templates: Vec<TemplateFigures>,
    /// With `--param timing=true`.
    pub causes: Option<Causes>,
    pub writes: Option<Writes>,
    pub minutes: Vec<Period>,
    pub timeline: Vec<Period>,
    pub nodes: Vec<NodeUse>,
    /// How late the client itself was in starting queries. It is part of their waits.
    pub client_lag: Waits,
    pub failovers: u64,
    /// The commonest reasons why a query or a try of a write failed, warm-up included, with their counts.
    pub errors: Vec<(usize, String)>,
    pub verdict: Verdict,
}

#[derive(Debug, Default, Serialize)]
pub struct Waits {
    pub count: usize,
    pub errors: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub geometric_mean_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct ClassFigures {
    pub class: String,
    /// Its share of the mix, from 0 to 1.
    pub share: f64,
    #[serde(flatten)]
    pub waits: Waits,
    pub limit_ms: f64,
    pub within_limit: bool,
    pub mean_answer_bytes: u64,
    pub checked: usize,
    /// Of the answers checked, those with the wrong rows.
    pub wrong: usize,
}

#[derive(Debug, Serialize)]
pub struct TemplateFigures {
    pub template: String,
    #[serde(flatten)]
    pub figures: ClassFigures,
}

#[derive(Debug, Serialize)]
pub struct Writes {
    pub offered_triples_per_s: Option<f64>,
    pub triples_per_s: f64,
    #[serde(flatten)]
    pub waits: Waits,
    /// Of those, the `DELETE/INSERT WHERE`s alone.
    pub with_where: Waits,
    pub failed_tries: usize,
}

#[derive(Debug, Serialize)]
pub struct Period {
    pub start_s: f64,
    pub queries: Waits,
    pub writes: Waits,
    pub triples_per_s: f64,
}

impl Report {
    pub fn new(args: &BenchArgs, runs: Vec<Run>) -> Report {
        let highest = |passes: fn(&Run) -> bool| {
            let passed = runs.iter().filter(|run| args.mode == Mode::Search && passes(run));
            passed.filter_map(|run| run.offered_queries_per_s).reduce(f64::max)
        };
        let is_void = runs.iter().any(|run| run.verdict.wrong > 0);
        Report {
            mode: args.mode,
            mix: args.mix,
            growth: args.writes,
            mix_seed: args.template_seed(),
            triples: args.triples,
            seed: args.seed,
            traffic_seed: args.traffic_seed.unwrap_or(args.seed),
            endpoints: args.client.endpoint.iter().map(ToString::to_string).collect(),
            clients: args.clients,
            cores: args.cores,
            warm_up_s: args.warm_up().as_secs_f64(),
            is_void,
            highest_queries_per_s: highest(|run| run.kept_up),
            highest_within_limits_per_s: highest(|run| run.within_limits),
            runs,
        }
    }
}

impl Waits {
    /// Percentiles are by nearest rank: waits that really happened.
    fn of(waits_ms: impl Iterator<Item = f64>) -> Waits {
        let mut waits: Vec<_> = waits_ms.collect();
        waits.sort_unstable_by(f64::total_cmp);
        let Some(&max_ms) = waits.last() else { return Waits::default() };
        let percentile = |percent: usize| waits[(waits.len() * percent).div_ceil(100) - 1];
        Waits {
            count: waits.len(),
            errors: waits.iter().filter(|wait| wait.is_infinite()).count(),
            p50_ms: percentile(50),
            p99_ms: percentile(99),
            max_ms,
            geometric_mean_ms: (waits.iter().map(|wait| wait.ln()).sum::<f64>() / waits.len() as f64).exp(),
        }
    }
}

fn wait_ms(asked: &Asked) -> f64 {
    if asked.answer.is_ok() { asked.wait_ms } else { f64::INFINITY }
}

impl Measured {
    /// Waits belong to the period in which they began, and triples to that in which they were acknowledged.
    fn period(&self, start_s: f64, end_s: f64) -> Period {
        let is_within = |time_s: f64| (start_s..end_s).contains(&time_s);
        let acknowledged =
            self.written.iter().filter(|write| is_within(write.scheduled_s + write.wait_ms / 1000.0));
        let scheduled = self.written.iter().filter(|write| is_within(write.scheduled_s));
        Period {
            start_s,
            queries: Waits::of(self.asked.iter().filter(|asked| is_within(asked.scheduled_s)).map(wait_ms)),
            writes: Waits::of(scheduled.map(|write| write.wait_ms)),
            triples_per_s: acknowledged.map(|write| write.triples).sum::<u64>() as f64 / (end_s - start_s),
        }
    }

    fn periods(&self, length_s: f64) -> Vec<Period> {
        let starts = (0..(self.seconds / length_s).ceil() as u32).map(|index| f64::from(index) * length_s);
        starts.map(|start_s| self.period(start_s, self.seconds.min(start_s + length_s))).collect()
    }

    fn measured(&self) -> impl Iterator<Item = &Asked> {
        self.asked.iter().filter(|asked| asked.scheduled_s >= 0.0)
    }

    fn waits_of(&self, is_wanted: impl Fn(&Asked) -> bool) -> Waits {
        Waits::of(self.measured().filter(|asked| is_wanted(asked)).map(|asked| asked.wait_ms))
    }

    fn finished(&self) -> usize {
        let ends_s = self.asked.iter().map(|asked| asked.scheduled_s + wait_ms(asked) / 1000.0);
        ends_s.filter(|end_s| (0.0..self.seconds).contains(end_s)).count()
    }

    /// The figures of each class that was asked, and of each shape.
    fn by_class_and_shape(&self, mix: &Mix) -> (Vec<ClassFigures>, Vec<(Shape, ClassFigures)>) {
        let mut by_shape = FxHashMap::<Shape, Vec<&Asked>>::default();
        self.measured().for_each(|asked| by_shape.entry(asked.shape).or_default().push(asked));
        let figures = |entries: &[Entry]| {
            let (shapes, first) = (|| entries.iter().map(Entry::shape), entries[0].shape());
            let asked = || shapes().filter_map(|shape| by_shape.get(&shape)).flatten().copied();
            let waits = Waits::of(asked().map(wait_ms));
            let bytes: u64 = asked().filter_map(|asked| Some(asked.answer.as_ref().ok()?.bytes)).sum();
            (waits.count > 0).then(|| ClassFigures {
                class: first.class_name(),
                share: entries.iter().map(|entry| mix.share(entry)).sum(),
                limit_ms: first.limit_ms(),
                within_limit: waits.errors == 0 && waits.p99_ms <= first.limit_ms(),
                mean_answer_bytes: bytes / (waits.count - waits.errors).max(1) as u64,
                checked: shapes().filter_map(|shape| self.verdict.checked_by_shape.get(&shape)).sum(),
                wrong: shapes().filter_map(|shape| self.verdict.wrong_by_shape.get(&shape)).sum(),
                waits,
            })
        };
        let classes = mix.entries().chunk_by(|a, b| a.shape().class_name() == b.shape().class_name());
        let shapes = mix.entries().chunks(1).filter_map(|one| Some((one[0].shape(), figures(one)?)));
        (classes.filter_map(figures).collect(), shapes.collect())
    }

    fn writes(&self, pace: Pace) -> Writes {
        let whole = self.period(0.0, self.seconds);
        let measured = || self.written.iter().filter(|write| write.scheduled_s >= 0.0);
        Writes {
            offered_triples_per_s: if let Pace::TriplesPerSecond(rate) = pace { Some(rate) } else { None },
            triples_per_s: whole.triples_per_s,
            waits: whole.writes,
            with_where: Waits::of(measured().filter(|write| write.triples == 0).map(|write| write.wait_ms)),
            failed_tries: measured().map(|write| write.failures.len()).sum(),
        }
    }

    fn errors(&self) -> Vec<(usize, String)> {
        let of_queries = self.asked.iter().filter_map(|asked| {
            Some(format!("{}: {}", asked.shape.class_name(), asked.answer.as_ref().err()?))
        });
        let of_writes =
            self.written.iter().flat_map(|write| &write.failures).map(|why| format!("write: {why}"));
        // Messages that differ only in their numbers are one reason.
        let mut reasons = BTreeMap::<String, (usize, String)>::new();
        for message in of_queries.chain(of_writes) {
            reasons.entry(message.replace(char::is_numeric, "")).or_insert((0, message)).0 += 1;
        }
        let mut reasons: Vec<_> = reasons.into_values().collect();
        reasons.sort_unstable_by(|a, b| b.cmp(a));
        reasons.truncate(ERRORS_KEPT);
        reasons
    }
}

impl Run {
    /// How many cores the nodes kept busy on average; 0 if they have no metrics.
    pub fn busy_cores(&self) -> f64 {
        self.nodes.iter().filter_map(|node| node.cpu_s).sum::<f64>() / self.seconds
    }

    pub fn new(measured: Measured, mix: &Mix) -> Run {
        let queries = Waits::of(measured.measured().map(wait_ms));
        let (classes, shapes) = measured.by_class_and_shape(mix);
        let weighted_logs: f64 =
            shapes.iter().map(|(_, of)| of.share * of.waits.geometric_mean_ms.ln()).sum();
        let geometric_mean_ms = (weighted_logs / shapes.iter().map(|(_, of)| of.share).sum::<f64>()).exp();
        let templates = shapes.into_iter().filter(|(shape, _)| matches!(shape, Shape::Varied(..)));
        let writes = measured.pace.map(|pace| measured.writes(pace));
        let writes_kept_up = writes.as_ref().is_none_or(|writes| {
            writes.triples_per_s >= WRITES_KEPT_UP * writes.offered_triples_per_s.unwrap_or(0.0)
        });
        let kept_up = writes_kept_up && queries.p99_ms < P99_LIMIT.as_secs_f64() * 1000.0;
        Run {
            offered_queries_per_s: measured.rate,
            finished_queries_per_s: measured.finished() as f64 / measured.seconds,
            refused: measured.waits_of(|asked| asked.answer.as_ref().is_err_and(QueryFailure::is_overload)),
            answered: measured.waits_of(|asked| asked.answer.is_ok()),
            answered_queries_per_s: (queries.count - queries.errors) as f64 / measured.seconds,
            began_unix_s: measured.began_unix_s,
            seconds: measured.seconds,
            kept_up,
            within_limits: kept_up
                && classes.iter().all(|class| class.within_limit)
                && writes.as_ref().is_none_or(|writes| writes.waits.errors == 0),
            queries,
            geometric_mean_ms,
            classes,
            templates: templates
                .map(|(shape, figures)| TemplateFigures { template: shape.to_string(), figures })
                .collect(),
            causes: Causes::of(measured.measured()),
            writes,
            minutes: measured.periods(60.0),
            timeline: measured.periods((measured.seconds / TIMELINE_POINTS).ceil()),
            client_lag: Waits::of(measured.measured().map(|asked| asked.lag_ms)),
            errors: measured.errors(),
            nodes: measured.nodes,
            failovers: measured.failovers,
            verdict: measured.verdict,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_count_as_infinitely_slow() {
        let with_failures =
            |failures| Waits::of((1..=200).map(|n| if n <= failures { f64::INFINITY } else { n.into() }));
        assert_eq!((with_failures(0).p50_ms, with_failures(0).p99_ms), (100.0, 198.0));
        assert_eq!((with_failures(2).p99_ms, with_failures(2).errors), (200.0, 2));
        assert_eq!(with_failures(3).p99_ms, f64::INFINITY);
    }
}
