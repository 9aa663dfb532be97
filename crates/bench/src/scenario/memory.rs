//! Memory and overload: queries that no node could hold, and more queries than the cluster can serve.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;

use super::inspector::{largest, with_prefixes};
use super::{Findings, Inspector};

const AT_ONCE: usize = 50;
const CLEAN_UP_TIME_MAX: Duration = Duration::from_secs(10);
const TASKS: &str = "hexad_tasks_running";
const SPILLED: &str = "hexad_spilled_bytes";

/// Each works through the whole graph or more.
const HOGS: [(&str, &str); 5] = [
    (
        "a star over the type predicate",
        "SELECT ?a ?b ?c (COUNT(*) AS ?n) { ?x a ?a, ?b, ?c } GROUP BY ?a ?b ?c",
    ),
    ("a sort", "SELECT * { ?s ?p ?o } ORDER BY ?o ?s OFFSET 50000000 LIMIT 10"),
    ("a DISTINCT", "SELECT (COUNT(*) AS ?n) { SELECT DISTINCT ?s ?o { ?s ?p ?o } }"),
    ("a GROUP BY", "SELECT ?s ?o (COUNT(?p) AS ?n) { ?s ?p ?o } GROUP BY ?s ?o ORDER BY DESC(?n) LIMIT 10"),
    (
        "a cross product",
        "SELECT (COUNT(*) AS ?n) { SELECT DISTINCT ?x ?y { ?x a lg:Paper . ?y a lg:Trial } }",
    ),
];

/// The status of the reply, or 0 if none came.
async fn status_of(inspector: &Inspector<'_>, query: &str) -> u16 {
    match inspector.session.client.query(with_prefixes(query), false).await {
        Ok(reply) => reply.status.as_u16(),
        Err(error) => {
            let reason = error.to_string();
            eprintln!("{reason}");
            reason.get(..3).and_then(|status| status.parse().ok()).unwrap_or(0)
        }
    }
}

pub async fn hogs(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let (session, args) = (inspector.session, &inspector.session.args);
    for (name, query) in HOGS {
        let began = Instant::now();
        let status = status_of(inspector, query).await;
        findings.note(format!("{name}: seconds"), began.elapsed().as_secs_f64());
        findings.exactly(format!("{name}: status"), status.into(), if status == 422 { 422.0 } else { 200.0 });
    }

    let hogs = join_all(HOGS.iter().cycle().take(AT_ONCE).map(|(_, query)| status_of(inspector, query)));
    let began = Instant::now();
    let hogs = async { (hogs.await, began.elapsed()) };
    let ((statuses, took), beside) =
        tokio::join!(hogs, session.measure(Some(args.rate), args.pace(), None, 0));
    let (count, beside) =
        (|wanted: &[u16]| statuses.iter().filter(|it| wanted.contains(it)).count() as f64, beside?);
    for status in [200, 422, 429, 504] {
        findings.note(format!("{AT_ONCE} at once: status {status}"), count(&[status]));
    }
    findings.exactly(
        format!("{AT_ONCE} at once: finished, or got a 422"),
        count(&[200, 422]),
        AT_ONCE as f64,
    );
    findings.note(format!("{AT_ONCE} at once: seconds until the last ended"), took.as_secs_f64());
    for class in &beside.classes {
        findings.at_most(
            format!("beside them, {}: p99, ms", class.class),
            class.waits.p99_ms,
            class.limit_ms,
        );
    }
    beside.errors.iter().for_each(|(count, reason)| eprintln!("{count} x {reason}"));
    findings.exactly("beside them: wrong answers", beside.verdict.wrong as f64, 0.0);
    aftermath(inspector, findings).await
}

pub async fn overload(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let session = inspector.session;
    let steps = session.search().await?;
    let kept_up = steps.iter().filter(|run| run.kept_up).map(|run| run.finished_queries_per_s);
    let best = kept_up.reduce(f64::max).context("the cluster keeps up with no rate at all")?;
    findings.note("the highest rate served, queries/s", best);

    let (run, repeated) = inspector.main_job(3.0 * best, steps.len() as u64).await?;
    findings.at_least(
        "at three times that: % of it still served",
        100.0 * run.finished_queries_per_s / best,
        80.0,
    );
    let unrefused = run.queries.errors - run.refused.count;
    findings.note("at three times that: p50 of the wait for a 429, ms", run.refused.p50_ms);
    findings.note("at three times that: p99 of the wait for a 429, ms", run.refused.p99_ms);
    findings.note("at three times that: p99 of the wait for an answer, ms", run.answered.p99_ms);
    findings.exactly("at three times that: failures other than 429", unrefused as f64, 0.0);
    findings.at_most("at three times that: % of answered queries begun again", repeated, 5.0);
    if let Some(writes) = &run.writes {
        findings.note("at three times that: triples/s written", writes.triples_per_s);
        findings.exactly("at three times that: failed tries of writes", writes.failed_tries as f64, 0.0);
    }
    findings.exactly("at three times that: wrong answers", run.verdict.wrong as f64, 0.0);
    run.errors.iter().for_each(|(count, reason)| eprintln!("{count} x {reason}"));
    aftermath(inspector, findings).await
}

/// A node that had died would fail to give its metrics.
async fn aftermath(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let began = Instant::now();
    let is_busy = async || anyhow::Ok(inspector.total(TASKS).await? + inspector.total(SPILLED).await? > 0.0);
    while is_busy().await? && began.elapsed() < CLEAN_UP_TIME_MAX {
        tokio::time::sleep(CLEAN_UP_TIME_MAX / 50).await;
    }
    findings.exactly("afterwards: tasks still running", inspector.total(TASKS).await?, 0.0);
    findings.exactly("afterwards: bytes in spill files", inspector.total(SPILLED).await?, 0.0);
    let budgets = inspector.metric("hexad_memory_budget_bytes").await?;
    let peaks = inspector.metric("hexad_memory_peak_bytes").await?;
    let shares = peaks.iter().zip(budgets).map(|(peak, budget)| 100.0 * peak / budget);
    findings.at_most("the most memory that a node ever held, % of its budget", largest(shares), 100.0);
    Ok(())
}
