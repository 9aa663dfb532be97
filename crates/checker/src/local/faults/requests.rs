//! Requests and commands that are hard in themselves, while no machine fails.

use std::io::{BufRead, BufReader, Read as _, Write as _};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::{Blow, HOLD, Nemesis};
use crate::history::{Failure, Promise};
use crate::lane::{BULK_RECORDS, Lane, NAMESPACE};
use crate::local::run;
use crate::record::client::{Endpoint, Request};
use crate::record::stand_in::{SERVICE, serve_during};
use crate::record::{PATIENCE, eventually};

const DUMP_LINES_KEPT: usize = 1_000;

impl Nemesis<'_> {
    /// Queries that are short, but deep or wide. Each may be refused. The watchers see if a node ends or outgrows its budget.
    pub(super) fn hostile_queries(&self, blow: &Blow) -> Result<()> {
        let nested = |levels: usize, conditions: usize| {
            let outer = "?s :version ?o FILTER EXISTS { ".repeat(levels);
            let condition = "&&?s=?x".repeat(conditions);
            format!(
                "SELECT ?s {{ {outer} ?s :version ?x FILTER(BOUND(?x){condition}) {} }}",
                "}".repeat(levels)
            )
        };
        let graphs: String = (0..20_000).map(|number| format!("FROM :g{number} ")).collect();
        let level =
            format!("?s :value ?o {} OPTIONAL {{", "OPTIONAL { ?s :value 0,1,2,3,4,5,6,7 } ".repeat(3));
        let wide = format!("SELECT ?s FROM :draws {graphs} {{ {} {} }}", level.repeat(50), "}".repeat(50));
        for text in [nested(110, 3_700), nested(60, 3_950), nested(124, 3_000), wide] {
            let request = Request::sparql("query", format!("PREFIX : <{NAMESPACE}> {text}"));
            let reply = self.clients.client().send(&blow.struck[0].endpoint(), &request, 2 * HOLD);
            let is_proper =
                matches!(reply, Ok(_) | Err(Failure::Status { code: 400 | 413 | 422 | 429 | 503 | 504, .. }));
            let what = format!("a query of {} bytes is answered or refused: {:?}", text.len(), reply.err());
            self.recorder.observe(Promise::ExplicitFailure, what, is_proper);
        }
        self.cluster.start(&blow.all)
    }

    /// An update that is valid on every state races with another client's inserts. It must never be called invalid.
    pub(super) fn race_refusals(&self, blow: &Blow) -> Result<()> {
        let graph = format!("GRAPH <{NAMESPACE}scratch>");
        let end = Instant::now() + 3 * HOLD;
        let repeat = |to: Endpoint, text: String| {
            let (client, request) = (self.clients.client(), Request::sparql("update", text));
            let mut replies = Vec::new();
            while Instant::now() < end {
                replies.push(client.send(&to, &request, HOLD).map(drop));
                sleep(Duration::from_millis(10));
            }
            replies
        };
        let replies = thread::scope(|scope| {
            scope
                .spawn(|| repeat(blow.all[0].endpoint(), format!("INSERT DATA {{ {graph} {{ [] a [] }} }}")));
            repeat(
                blow.struck[0].endpoint(),
                format!("DELETE WHERE {{ {graph} {{ ?s ?p ?o }} }}; CREATE {graph}"),
            )
        });
        let refusal = replies.iter().find(|reply| matches!(reply, Err(Failure::Status { code: 400, .. })));
        let what = format!("each of {} refusals or commits fits some order: {refusal:?}", replies.len());
        self.recorder.observe(Promise::Serializable, what, refusal.is_none());
        Ok(())
    }

    /// The first load's records are joined with a `SERVICE SILENT` that knows none of them, and whose endpoint answers
    /// some requests and then fails. So there must be no row if the service counts as working, and else all of them.
    pub(super) fn failing_service(&self, blow: &Blow) -> Result<()> {
        let listener = TcpListener::bind(SERVICE)?;
        let text = format!(
            "PREFIX : <{NAMESPACE}> SELECT (COUNT(*) AS ?n) {{ ?r :in <{}> SERVICE SILENT <http://{SERVICE}/> {{ ?r :p ?o }} }}",
            Lane::BASE.iri()
        );
        let request = Request::sparql("query", text).with("Accept", "text/csv");
        for (works_again, allowed) in [(true, &[0][..]), (false, &[0, BULK_RECORDS])] {
            let works = AtomicBool::new(true);
            let answer = |connection| answer_without_rows(connection, works.swap(works_again, Relaxed));
            let ask = || self.clients.client().send(&blow.struck[0].endpoint(), &request, PATIENCE);
            let count = match serve_during(&listener, answer, ask)? {
                Ok(mut response) => {
                    response.body_mut().read_to_string()?.lines().nth(1).context("a count")?.parse()?
                }
                Err(failure) => {
                    ensure!(!works_again, "a SERVICE that works is joined: {failure:?}");
                    continue;
                }
            };
            let what = format!("a silent SERVICE leaves one of {allowed:?} rows: {count}");
            self.recorder.observe(Promise::Exact, what, allowed.contains(&count));
        }
        Ok(())
    }

    /// A dump loses its reader. Then what was read of it, and a backup's folder, are given to `hexad load`. All must fail.
    pub(super) fn cut_copies(&self, blow: &Blow) -> Result<()> {
        let hexad = |verb: &str| {
            let mut command = self.cluster.hexad();
            command.args([verb, "--endpoint", &blow.struck[0].http]);
            command
        };
        let must_fail = |what: &str, command: &mut Command| {
            let has_failed = command.output()?.status.code() == Some(1);
            self.recorder.observe(Promise::Exact, format!("{what} is refused"), has_failed);
            anyhow::Ok(())
        };
        let mut dump = hexad("dump").stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let lines = BufReader::new(dump.stdout.take().expect("it is piped")).lines();
        let lines: Vec<_> = lines.take(DUMP_LINES_KEPT).collect::<Result<_, _>>()?;
        ensure!(lines.len() == DUMP_LINES_KEPT, "a dump begins");
        self.recorder.observe(Promise::Exact, "a dump that lost its reader fails", !dump.wait()?.success());
        let (fragment, backup) = (self.images.join("fragment.nq"), self.images.join("backup"));
        std::fs::write(&fragment, lines.join("\n") + "\n")?;
        must_fail("a dump that is cut off", hexad("load").arg(&fragment))?;

        let is_made = || {
            std::fs::remove_dir_all(&backup).ok();
            run(hexad("backup").arg(&backup)).is_ok()
        };
        ensure!(eventually(PATIENCE, is_made), "a backup is made");
        must_fail("a backup's folder", hexad("load").arg(&backup))
    }
}

/// A SPARQL endpoint that has no data, or else is overloaded.
fn answer_without_rows(mut connection: TcpStream, works: bool) -> std::io::Result<()> {
    let mut reader = BufReader::new(&connection);
    let head: Vec<_> =
        (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let length =
        head.iter().find_map(|line| line.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
    std::io::copy(&mut reader.take(length.unwrap_or(0)), &mut std::io::sink())?;
    let body = json!({ "head": { "vars": ["r", "o"] }, "results": { "bindings": [] } }).to_string();
    let status = if works { "200 OK" } else { "429 Too Many Requests" };
    let head = format!("Content-Type: application/sparql-results+json\r\nContent-Length: {}", body.len());
    connection.write_all(format!("HTTP/1.1 {status}\r\nConnection: close\r\n{head}\r\n\r\n{body}").as_bytes())
}
