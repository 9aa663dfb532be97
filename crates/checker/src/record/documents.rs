//! Documents that come in many ways: in other syntaxes, by `LOAD`, through a proxy, and from sources that fail.
//!
//! Each is an attempt at the next step of a [shelf](crate::shelf), and states that step's triples. So nothing new has
//! to be judged. If a part of a document is committed, the shelf has the wrong rows; if an attempt that was refused has
//! changed anything, the shelf shows a step too early.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, BufRead, BufReader, Read as _, Write as _};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::thread;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::client::{Endpoint, Request, commit};
use super::stand_in::{DOWNLOADS, serve_during};
use super::{PROBE_TIMEOUT, User, load};
use crate::history::{Change, Event, Failure, Promise, Write};
use crate::shelf::{Deed, Shelf};

/// More than a pipe holds, so that whoever has written it knows that the command is reading.
const PADDING_BYTES: usize = 1 << 20;
/// Faults can fail a few tries in a row. A sound source that fails this many, and never works, is being refused.
const SOUND_TRIES_MAX: u64 = 20;
/// Keys are written in their order, and this one comes before `@value`: a reader meets it first.
const UNMAPPED_KEY: &str = "1st-remark";

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    JsonLd,
    /// `--lenient`, with one invalid line among the N-Triples.
    OneBadLine,
    Download,
    /// A producer that failed before it wrote anything.
    EmptyPipe,
    /// `--lenient`, with a web page that has one valid line in it.
    ErrorPage,
    /// SIGINT when half has been written, and then the end of the pipe.
    Interrupted,
    /// A file that is cut between two lines after the command has begun.
    ShrinkingFile,
    /// JSON-LD whose values have a key that only another member of the array maps.
    OddJsonLd,
    /// `--lenient`, with a statement of Turtle that has a dot in the wrong place.
    DamagedTurtle,
    /// A response without a length, which ends between two lines.
    CutDownload,
    /// `hexad update`, through a proxy that passes the request on and then answers 503.
    Proxy,
}

impl Source {
    fn all_for(deed: Deed) -> &'static [Self] {
        use Source::*;
        match deed {
            Deed::Replace => &[EmptyPipe, ErrorPage, Interrupted, ShrinkingFile, JsonLd, OneBadLine],
            Deed::Load => &[OddJsonLd, DamagedTurtle, JsonLd, OneBadLine],
            Deed::Post => &[Download, Proxy, CutDownload],
            _ => &[],
        }
    }

    /// Whether it is ordinary use, which may not always be refused.
    fn is_sound(self) -> bool {
        matches!(self, Self::JsonLd | Self::OneBadLine | Self::Download)
    }
}

#[derive(Debug, Default, Clone, Copy)]
struct Tally {
    sent: u64,
    committed: u64,
}

impl User<'_> {
    /// Each step is tried from the sources that have been used least, and the shelf is read after each attempt.
    pub(super) fn send_documents(&mut self) {
        let mut tallies = BTreeMap::<Source, Tally>::new();
        while self.goes_on() {
            let [shelf, _] = self.all.new_twins();
            for version in 1.. {
                if !self.step_from_sources(shelf, version, &mut tallies) || !self.goes_on() {
                    break;
                }
            }
        }
        let is_always_refused = |tally: &Tally| tally.committed == 0 && tally.sent >= SOUND_TRIES_MAX;
        let is_enough = tallies.values().any(|tally| tally.committed > 0)
            && !tallies.iter().any(|(source, tally)| source.is_sound() && is_always_refused(tally));
        let counts: Vec<_> = tallies
            .iter()
            .map(|(source, tally)| format!("{source:?} {} of {}", tally.committed, tally.sent))
            .collect();
        let what = format!("documents committed: {}", counts.join(", "));
        self.all.recorder.observe(Promise::Evidence, what, is_enough);
    }

    /// Says whether the step was acknowledged.
    fn step_from_sources(
        &mut self,
        shelf: Shelf,
        version: u64,
        tallies: &mut BTreeMap<Source, Tally>,
    ) -> bool {
        let mut sources = Source::all_for(shelf.deed(version)).to_vec();
        // A sound source that failed for a fault soon has its turn again.
        sources.sort_by_key(|source| {
            tallies
                .get(source)
                .map_or(0, |tally| if source.is_sound() { tally.committed } else { tally.sent })
        });
        for source in sources {
            let (to, start_us) = (self.choose_node(), self.all.recorder.now_us());
            let reply = self.send_document(&to, source, shelf, version).expect("the binary ran before");
            let (call, change) = (self.client.call(&to, start_us), Change::Shelve { shelf, version });
            self.all.recorder.add(&Event::Write(Write { call, change, reply: reply.clone() }));
            let tally = tallies.entry(source).or_default();
            tally.sent += 1;
            tally.committed += u64::from(reply.is_ok());
            while !self.all.fetch_shelf(&self.choose_node(), shelf) && self.goes_on() {}
            if !reply.as_ref().is_err_and(Failure::promises_no_change) || !self.goes_on() {
                return reply.is_ok();
            }
        }
        self.publish(shelf, version, None)
    }

    fn send_document(
        &self,
        to: &Endpoint,
        source: Source,
        shelf: Shelf,
        version: u64,
    ) -> Result<Result<u64, Failure>> {
        let text = shelf.filling(version);
        let (first_line, rest) = text.split_at(text.find('\n').context("there are lines")? + 1);
        let half: String = rest.split_inclusive('\n').take(rest.lines().count() / 2).collect();
        let padding = "# padding\n".repeat(PADDING_BYTES / 10);
        let _permit = self.all.load_permits.read();
        let mut command = Command::new(&self.all.options.binary);
        command.args(["load", "--threads=1", "--memory=128MiB", "--endpoint", &to.url]);
        command.args(load::flags_of(shelf, version));
        let (flags, input): (&[&str], _) = match source {
            Source::Download | Source::CutDownload => {
                let response = match source {
                    Source::Download => format!("Content-Length: {}\r\n\r\n{text}", text.len()),
                    _ => format!("\r\n{half}"),
                };
                return self.download(to, shelf, &response);
            }
            Source::Proxy => {
                return self
                    .update_by_proxy(to, &format!("INSERT DATA {{ GRAPH <{}> {{ {text} }} }}", shelf.iri()));
            }
            Source::Interrupted => {
                let mut child = start(command.arg("--format=nt"))?;
                feed(&mut child, &(half + &padding));
                kill_process(Pid::from_child(&child), Signal::INT)?;
                return Ok(load::outcome(&child.wait_with_output()?));
            }
            Source::ShrinkingFile => {
                let path = self.all.dir.join("shrinking.nt");
                fs::write(&path, rest)?;
                let mut child = start(command.args(["--format=nt", "-"]).arg(&path))?;
                feed(&mut child, &format!("{first_line}{padding}"));
                fs::File::options().write(true).open(&path)?.set_len(half.len() as u64)?;
                return Ok(load::outcome(&child.wait_with_output()?));
            }
            Source::JsonLd | Source::OddJsonLd => {
                (&["--format=jsonld"], json_ld(&text, source == Source::OddJsonLd)?)
            }
            Source::OneBadLine => (&["--format=nt", "--lenient"], format!("{first_line}<a b> <c> .\n{rest}")),
            Source::EmptyPipe => (&["--format=nt"], String::new()),
            Source::ErrorPage => {
                (&["--format=nt", "--lenient"], "<p>Not found</p>\n".repeat(100) + first_line)
            }
            Source::DamagedTurtle => {
                (&["--format=ttl", "--lenient"], format!("PREFIX : <urn:x:>\n:a :b :Inc.(US) .\n{text}"))
            }
        };
        let mut child = start(command.args(flags))?;
        feed(&mut child, &input);
        Ok(load::outcome(&child.wait_with_output()?))
    }

    /// `response` is what follows the usual headers.
    fn download(&self, to: &Endpoint, shelf: Shelf, response: &str) -> Result<Result<u64, Failure>> {
        // A node that was frozen may still ask for an earlier document, which must not be taken for this one.
        let path = format!("/{}", self.all.recorder.now_us());
        let update = format!("LOAD <http://{DOWNLOADS}{path}> INTO GRAPH <{}>", shelf.iri());
        let respond = |mut connection: TcpStream| {
            let lines = BufReader::new(&connection).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            if !head.first().is_some_and(|line| line.starts_with(&format!("GET {path} "))) {
                return Ok(());
            }
            let head = "HTTP/1.1 200 OK\r\nContent-Type: application/n-triples\r\nConnection: close\r\n";
            connection.write_all(format!("{head}{response}").as_bytes())
        };
        let send = || self.client.send(to, &Request::sparql("update", update), PROBE_TIMEOUT);
        Ok(match serve_during(&TcpListener::bind(DOWNLOADS)?, respond, || commit(&send()?))? {
            Err(Failure::Status { code: 400, body }) => Err(Failure::LoadRefused(body)),
            reply => reply,
        })
    }

    fn update_by_proxy(&self, to: &Endpoint, update: &str) -> Result<Result<u64, Failure>> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let pass_on = |client: TcpStream| {
            let node = TcpStream::connect(to.url.trim_start_matches("http://"))?;
            node.set_read_timeout(Some(PROBE_TIMEOUT))?;
            thread::scope(|scope| {
                scope.spawn(|| io::copy(&mut &client, &mut &node));
                // Whatever the node answers, or if it does not, the client is told the same.
                (&node).read_exact(&mut [0]).ok();
                (&client).write_all(b"HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n").ok();
                client.shutdown(Shutdown::Both)
            })
        };
        let mut command = Command::new(&self.all.options.binary);
        command.args(["update", "--timeout=2", &format!("--endpoint=http://{}", listener.local_addr()?)]);
        let mut child = start(&mut command)?;
        feed(&mut child, update);
        Ok(load::outcome(&serve_during(&listener, pass_on, || child.wait_with_output())??))
    }
}

fn start(command: &mut Command) -> io::Result<Child> {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()
}

/// A command that gives up early closes its input, and its exit status says so.
fn feed(child: &mut Child, text: &str) {
    child.stdin.as_mut().expect("it is piped").write_all(text.as_bytes()).ok();
}

/// A shelf's N-Triples, as an array of one node for each. A key that its own context does not map means nothing.
fn json_ld(triples: &str, has_unmapped_keys: bool) -> Result<String> {
    let bare = |term: &str| term.trim_matches(['<', '>', '"']).to_owned();
    let mut nodes = Vec::new();
    for line in triples.lines() {
        let (subject, rest) = line.trim_end_matches(" .").split_once(' ').context("it has a subject")?;
        let (predicate, object) = rest.split_once(' ').context("it has a predicate")?;
        let mut value = json!({ if object.starts_with('"') { "@value" } else { "@id" }: bare(object) });
        let mut node = json!({ "@id": bare(subject) });
        if has_unmapped_keys && nodes.is_empty() {
            node["@context"] = json!({ UNMAPPED_KEY: "urn:x:remark" });
        } else if has_unmapped_keys {
            value[UNMAPPED_KEY] = "means nothing".into();
        }
        node[bare(predicate)] = value;
        nodes.push(node);
    }
    Ok(serde_json::to_string(&nodes)?)
}
