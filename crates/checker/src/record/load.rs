//! Bulk loads, by `hexad load`. Each is the one step of a lane of its own, or fills a shelf.

use std::io::Write as _;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::Clients;
use super::client::Endpoint;
use crate::history::{Call, Change, Event, Failure, Write};
use crate::lane::turtle;
use crate::shelf::{Deed, Shelf};

/// The command is killed if it has not ended after `allowed`. A `token` takes the place of the administrator's.
pub fn load(
    clients: &Clients,
    to: &Endpoint,
    change: Change,
    token: Option<&str>,
    allowed: Duration,
) -> Result<Result<u64, Failure>> {
    let (text, flags) = match change {
        Change::Step { lane, version } => (turtle(&lane.step(version).inserts), Vec::new()),
        Change::Shelve { shelf, version } => (shelf.filling(version), flags_of(shelf, version)),
        _ => unreachable!("nothing else is loaded in bulk"),
    };
    let _permit = clients.load_permits.read();
    let recorder = clients.recorder;
    let start_us = recorder.now_us();
    let mut child = Command::new(&clients.options.binary)
        .args(["load", "--format=ttl", "--threads=2", "--memory=128MiB", "--endpoint", &to.url])
        .args(flags)
        .envs(token.map(|token| ("HEXAD_TOKEN", token)))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    let mut input = child.stdin.take().expect("it is piped");
    let deadline = Instant::now() + allowed;
    std::thread::scope(|scope| {
        // A command that gives up early closes its input, and its exit status says so.
        scope.spawn(move || input.write_all(text.as_bytes()).ok());
        while child.try_wait()?.is_none() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(2));
        }
        child.kill()
    })?;
    let reply = outcome(&child.wait_with_output()?);
    let call = Call { node: to.node, start_us, end_us: recorder.now_us() };
    recorder.add(&Event::Write(Write { call, change, reply: reply.clone() }));
    Ok(reply)
}

/// What makes `hexad load` take a shelf to this version.
pub fn flags_of(shelf: Shelf, version: u64) -> Vec<String> {
    let mut flags = vec![format!("--graph={}", shelf.iri())];
    if shelf.deed(version) == Deed::Replace {
        flags.extend(["--replace".into(), "--allow-shrink".into()]);
    }
    flags
}

pub fn outcome(output: &Output) -> Result<u64, Failure> {
    let said = String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned();
    match output.status.code() {
        Some(0) => {
            let commit =
                said.split_once("as commit ").and_then(|(_, rest)| rest.split(' ').next()?.parse().ok());
            commit.ok_or(Failure::Malformed(said))
        }
        Some(1) => Err(Failure::LoadRefused(said)),
        Some(3) | None => Err(Failure::Lost(said)),
        Some(code) => Err(Failure::Malformed(format!("exit status {code}: {said}"))),
    }
}
