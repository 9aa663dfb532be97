//! Memory: queries that no node could hold.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;

use super::inspector::{largest, with_prefixes};
use super::{Findings, Inspector};
use crate::traffic::Client;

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
async fn status_of(client: &Client, query: &str) -> u16 {
    match client.query(with_prefixes(query), false).await {
        Ok(reply) => reply.status.as_u16(),
        Err(error) => {
            let reason = error.to_string();
            eprintln!("{reason}");
            reason.get(..3).and_then(|status| status.parse().ok()).unwrap_or(0)
        }
    }
}

/// The statuses of [`AT_ONCE`] huge queries.
pub async fn all_at_once(client: &Client) -> Vec<u16> {
    join_all(HOGS.iter().cycle().take(AT_ONCE).map(|(_, query)| status_of(client, query))).await
}

pub async fn hogs(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let (session, args) = (inspector.session, &inspector.session.args);
    let client = &session.lone_client()?;
    for (name, query) in HOGS {
        let began = Instant::now();
        let status = status_of(client, query).await;
        findings.note(format!("{name}: seconds"), began.elapsed().as_secs_f64());
        findings.exactly(format!("{name}: status"), status.into(), if status == 422 { 422.0 } else { 200.0 });
    }

    let began = Instant::now();
    let hogs = async { (all_at_once(client).await, began.elapsed()) };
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
    findings.limits_of_classes("beside them", &beside);
    findings.exactly("beside them: wrong answers", beside.verdict.wrong as f64, 0.0);
    aftermath(inspector, findings).await
}

/// A node that had died would fail to give its metrics.
pub async fn aftermath(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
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
