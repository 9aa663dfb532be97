//! What a long job shows while it runs, and how it is told to stop.

use std::sync::OnceLock;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use hexad_model::{Error, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::signals;

const LINE_EVERY: Duration = Duration::from_secs(30);

/// The first reason why the job cannot go on. Threads check it between pieces of work.
#[derive(Default)]
pub(crate) struct Stop(OnceLock<Error>);

impl Stop {
    pub fn raise(&self, reason: Error) {
        let _ = self.0.set(reason);
    }

    #[inline]
    pub fn check(&self) -> Result<()> {
        self.0.get().map_or(Ok(()), |reason| Err(reason.clone()))
    }

    /// As [`Stop::check`], but sure to see any signal that has been sent by now. It costs a system call.
    pub fn check_signals(&self) -> Result<()> {
        // A signal is taken only after it has raised this, so in this order it is seen in one place or the other.
        if signals::is_pending() {
            self.raise(interrupted());
        }
        self.check()
    }
}

/// The error of a job that Ctrl-C or SIGTERM has ended.
pub(crate) fn interrupted() -> Error {
    Error::Invalid("interrupted".into())
}

pub(crate) enum Amount {
    Bytes(Option<u64>),
    Pieces(usize),
    Quads,
}

/// Shows one step at a time on standard error, and times each. Where that is no terminal, a long step gets a line now and then.
pub(crate) struct Steps {
    quiet: bool,
    pub times: Vec<(&'static str, Duration)>,
}

impl Steps {
    pub fn new(quiet: bool) -> Self {
        Self { quiet, times: Vec::new() }
    }

    pub fn run<T>(&mut self, name: &'static str, amount: Amount, step: impl FnOnce(&ProgressBar) -> T) -> T {
        let bar = progress_bar(name, amount, self.quiet);
        let started = Instant::now();
        let result = std::thread::scope(|scope| {
            let (_running, ended) = mpsc::channel::<()>();
            if !self.quiet && bar.is_hidden() {
                let bar = &bar;
                scope.spawn(move || {
                    while ended.recv_timeout(LINE_EVERY) == Err(RecvTimeoutError::Timeout) {
                        let done =
                            bar.length().map(|all| format!(", {}%", 100 * bar.position() / all.max(1)));
                        eprintln!("{name}: {} s{}", started.elapsed().as_secs(), done.unwrap_or_default());
                    }
                });
            }
            step(&bar)
        });
        self.times.push((name, started.elapsed()));
        result
    }
}

pub(crate) fn progress_bar(name: &'static str, amount: Amount, quiet: bool) -> ProgressBar {
    if quiet {
        return ProgressBar::hidden();
    }
    let (bar, template) = match amount {
        Amount::Bytes(Some(total)) => {
            (ProgressBar::new(total), "{prefix:>10} {wide_bar} {bytes}/{total_bytes}, {eta} left")
        }
        Amount::Bytes(None) => (ProgressBar::no_length(), "{prefix:>10} {spinner} {bytes}, {bytes_per_sec}"),
        Amount::Quads => {
            (ProgressBar::no_length(), "{prefix:>10} {spinner} {human_pos} quads {elapsed} {msg}")
        }
        Amount::Pieces(total) => {
            (ProgressBar::new(total as u64), "{prefix:>10} {wide_bar} {percent}% {elapsed} {msg}")
        }
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = bar.with_style(style).with_prefix(name).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(200));
    bar
}
