//! Overload: more queries than the cluster can serve, from all clients alike and then from one of them.

use std::time::Duration;

use anyhow::{Context, Result};

use super::memory::{aftermath, all_at_once};
use super::{Findings, Inspector};
use crate::report::{Run, WRITES_KEPT_UP};
use crate::session::{Further, Session};

const OVERLOAD_TIMES: f64 = 3.0;
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(3);
/// Beyond the steps of any search, so that each run has queries of its own.
const FIRST_STEP: u64 = 100;

pub async fn run(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let (session, pace) = (inspector.session, inspector.session.args.pace());
    let top = top_rate(session).await?;
    let (half, too_many) = (top / 2.0, top * OVERLOAD_TIMES);
    findings.note("the top rate, queries/s", top);
    let calm = session.measure(Some(half), pace, None, FIRST_STEP).await?;
    findings.note("at half of it: p99, ms", calm.queries.p99_ms);

    let afterwards = Further::Afterwards { rate: half, warm_up: RECOVERY_TIME_MAX };
    let ((overloaded, recovered), attempts) = inspector
        .counting_failed_attempts(session.measure_with(
            Some(afterwards),
            Some(too_many),
            pace,
            None,
            FIRST_STEP + 1,
        ))
        .await?;
    report_overload(findings, &overloaded, top, attempts);
    findings.exactly("back at half: failed queries", recovered.queries.errors as f64, 0.0);
    findings.at_most("back at half: p99, ms", recovered.queries.p99_ms, 2.0 * calm.queries.p99_ms);
    let mut wrong = calm.verdict.wrong + overloaded.verdict.wrong;

    // A lone client has nobody to be protected from.
    if session.args.clients > 1 {
        let flood = Some(Further::Flood(too_many));
        let (others, flood) = session.measure_with(flood, Some(half), pace, None, FIRST_STEP + 2).await?;
        findings.note("a flood: its queries/s served", flood.finished_queries_per_s);
        findings.limits_of_classes("beside a flood", &others);
        wrong += others.verdict.wrong;

        let hog = session.lone_client()?;
        let hogs = async {
            all_at_once(&hog).await;
            std::future::pending().await
        };
        let others = tokio::select! {
            others = session.measure(Some(half), pace, None, FIRST_STEP + 3) => others?,
            never = hogs => never,
        };
        findings.limits_of_classes("beside huge queries", &others);
        wrong += others.verdict.wrong;
    }
    findings.exactly("wrong answers", wrong as f64, 0.0);
    aftermath(inspector, findings).await
}

async fn top_rate(session: &Session) -> Result<f64> {
    if let Some(known) = session.args.top_rate {
        return Ok(known.into());
    }
    let passes = |run: &Run| if session.args.within_limits { run.within_limits } else { run.kept_up };
    let rates = session.search().await?.into_iter().filter(passes).map(|run| run.finished_queries_per_s);
    rates.reduce(f64::max).context("the cluster keeps up with no rate at all")
}

fn report_overload(findings: &mut Findings, run: &Run, top_rate: f64, failed_attempts: f64) {
    let what = |figure: &str| format!("at three times it: {figure}");
    findings.at_least(what("% of it still served"), 100.0 * run.finished_queries_per_s / top_rate, 90.0);
    findings.at_most(what("p99 of answers, ms"), run.answered.p99_ms, 2_000.0);
    findings.note(what("the slowest answer, ms"), run.answered.max_ms);
    findings.at_most(what("p99 of 429s, ms"), run.refused.p99_ms, 100.0);
    findings.note(what("p99 of this client's own lag, ms"), run.client_lag.p99_ms);
    findings.note(what("cores that the nodes kept busy"), run.busy_cores());
    findings.exactly(what("failures other than 429"), (run.queries.errors - run.refused.count) as f64, 0.0);
    let repeated = 100.0 * failed_attempts / run.answered.count.max(1) as f64;
    findings.at_most(what("% of answered queries begun again"), repeated, 5.0);
    if let Some(writes) = &run.writes {
        let offered = writes.offered_triples_per_s.unwrap_or_default();
        findings.at_least(what("triples/s written"), writes.triples_per_s, WRITES_KEPT_UP * offered);
        findings.exactly(what("failed tries of writes"), writes.failed_tries as f64, 0.0);
    }
    run.errors.iter().for_each(|(count, reason)| eprintln!("{count} x {reason}"));
}
