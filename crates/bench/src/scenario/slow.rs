//! Slow shards: the main job while some nodes are frozen, or run for only a twentieth of the time.

use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use super::{Findings, Inspector};
use crate::report::Run;

const AWAKE: Duration = Duration::from_millis(2);
const ASLEEP: Duration = Duration::from_millis(38);
const CPU: &str = "process_cpu_seconds_total";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    Frozen,
    Slowed,
}

pub async fn run(inspector: &Inspector<'_>, findings: &mut Findings) -> Result<()> {
    let (session, args) = (inspector.session, &inspector.session.args);
    let victims: Vec<Pid> =
        args.victims.iter().map(|&pid| Pid::from_raw(pid).context("no process")).collect::<Result<_>>()?;
    ensure!(
        !victims.is_empty(),
        "give --victims: the process ids of a node in each zone, none of them an endpoint"
    );
    let main_job = async |step| session.measure(Some(args.rate), args.pace(), None, step).await;

    let cpu_before = inspector.total(CPU).await?;
    let (healthy, failed_attempts) = inspector.counting_failed_attempts(main_job(0)).await?;
    let repeated = 100.0 * failed_attempts / healthy.answered.count.max(1) as f64;
    findings.at_most("healthy: % of queries begun again", repeated, 5.0);
    findings.note("healthy: CPU seconds", inspector.total(CPU).await? - cpu_before);
    let limit_ms = 2.0 * healthy.queries.p99_ms + 100.0;
    report(findings, "healthy", &healthy, 1000.0);

    let cases =
        [Fault::Frozen, Fault::Slowed].into_iter().flat_map(|fault| [(fault, 1), (fault, victims.len())]);
    for (step, (fault, count)) in (1..).zip(cases) {
        let (end, ended) = channel();
        // The fault begins when the warm-up ends, so that the time to notice it is measured too.
        let (victims, delay) = (victims[..count].to_vec(), args.warm_up());
        let tormentor = std::thread::spawn(move || torment(&victims, fault, delay, &ended));
        let run = main_job(step).await;
        drop(end);
        tormentor.join().expect("it does not panic")?;
        report(findings, &format!("{count} {fault:?}").to_lowercase(), &run?, limit_ms);
    }
    Ok(())
}

fn report(findings: &mut Findings, case: &str, run: &Run, limit_ms: f64) {
    findings.note(format!("{case}: p50, ms"), run.queries.p50_ms);
    findings.at_most(format!("{case}: p99, ms"), run.queries.p99_ms, limit_ms);
    findings.note(format!("{case}: the longest wait, ms"), run.queries.max_ms);
    run.writes
        .iter()
        .for_each(|writes| findings.note(format!("{case}: p99 of writes, ms"), writes.waits.p99_ms));
    findings.exactly(
        format!("{case}: errors and wrong answers"),
        (run.queries.errors + run.verdict.wrong) as f64,
        0.0,
    );
    run.errors.iter().for_each(|(count, reason)| eprintln!("{count} x {reason}"));
}

/// Until the sender of `ended` is dropped. It leaves the victims running.
fn torment(victims: &[Pid], fault: Fault, delay: Duration, ended: &Receiver<()>) -> Result<()> {
    let lasts = |time| ended.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    let signal = |signal| victims.iter().try_for_each(|&victim| kill_process(victim, signal));
    let mut awake = delay;
    while lasts(awake) {
        signal(Signal::STOP)?;
        while lasts(ASLEEP) && fault == Fault::Frozen {}
        signal(Signal::CONT)?;
        awake = AWAKE;
    }
    Ok(())
}
