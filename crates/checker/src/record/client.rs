//! One request at a time, each written to the history with whatever came back.

use std::io::{self, BufRead, BufReader};
use std::time::Duration;

use ureq::http::Response;
use ureq::{Agent, Body};

use crate::history::{Answer, Call, Change, Digest, Event, Failure, NodeId, Read, Recorder, Write};
use crate::main_job::triples;
use crate::question::{COLUMNS, Question};
use crate::ticket;

/// How long after a request's own `timeout` the client hangs up.
const GRACE: Duration = Duration::from_secs(1);

#[derive(Debug, Clone)]
pub struct Endpoint {
    pub node: NodeId,
    pub url: String,
}

pub struct Client<'a> {
    recorder: &'a Recorder,
    agent: Agent,
    is_graph_shared: bool,
}

impl<'a> Client<'a> {
    pub fn new(recorder: &'a Recorder, is_graph_shared: bool) -> Self {
        let config = Agent::config_builder().http_status_as_error(false).proxy(None).max_idle_connections(32);
        Self { recorder, agent: config.build().into(), is_graph_shared }
    }

    pub fn write(
        &self,
        to: &Endpoint,
        change: Change,
        keyed: bool,
        timeout: Duration,
    ) -> Result<u64, Failure> {
        let (text, key) = match change {
            Change::Step { lane, version } => {
                (lane.step(version).as_update(), format!("step-{}-{version}", lane.0))
            }
            Change::Draw { ticket } => (ticket::draw(ticket), format!("draw-{ticket}")),
            Change::Job { .. } => unreachable!("the main job sends its own writes"),
        };
        let mut headers = vec![("Content-Type", "application/sparql-update")];
        headers.extend(keyed.then_some(("Idempotency-Key", key.as_str())));
        let start_us = self.recorder.now_us();
        let reply = self.post(to, "", &headers, &text, timeout).map(|(commit, _)| commit);
        self.recorder.add(&Event::Write(Write {
            call: self.call(to, start_us),
            change,
            reply: reply.clone(),
        }));
        reply
    }

    pub fn read(
        &self,
        to: &Endpoint,
        question: Question,
        stream: bool,
        timeout: Duration,
    ) -> Result<(), Failure> {
        let is_export = question == Question::Export;
        let accept = if is_export { "application/n-triples" } else { "text/csv" };
        let headers = [("Content-Type", "application/sparql-query"), ("Accept", accept)];
        let text = question.text(self.is_graph_shared);
        let start_us = self.recorder.now_us();
        let response = self.post(to, if stream { "&stream=true" } else { "" }, &headers, &text, timeout);
        let reply = response.and_then(|(commit, body)| {
            let body = BufReader::new(body.into_reader());
            if !is_export {
                return parse(commit, body);
            }
            let rows = triples::digest(body).map_err(|error| Failure::Lost(error.to_string()))?;
            Ok(Answer { commit, numbers: Vec::new(), rows })
        });
        let outcome = reply.as_ref().map(|_| ()).map_err(Failure::clone);
        self.recorder.add(&Event::Read(Read { call: self.call(to, start_us), question, reply }));
        outcome
    }

    pub fn is_idle(&self, node: &Endpoint) -> bool {
        let request =
            self.agent.get(format!("{}/metrics", node.url)).config().timeout_global(Some(10 * GRACE));
        let metrics = request.build().call().and_then(|mut reply| reply.body_mut().read_to_string());
        metrics.is_ok_and(|text| text.lines().any(|line| line == "hexad_tasks_running 0"))
    }

    fn call(&self, to: &Endpoint, start_us: u64) -> Call {
        Call { node: to.node, start_us, end_us: self.recorder.now_us() }
    }

    fn post(
        &self,
        to: &Endpoint,
        parameters: &str,
        headers: &[(&str, &str)],
        text: &str,
        timeout: Duration,
    ) -> Result<(u64, Body), Failure> {
        let url = format!("{}/sparql?timeout={}{parameters}", to.url, timeout.as_secs_f64());
        let request = self.agent.post(url).config().timeout_global(Some(timeout + GRACE)).build();
        let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
        match request.send(text) {
            Ok(response) => committed(response),
            Err(ureq::Error::Io(error)) if error.kind() == io::ErrorKind::ConnectionRefused => {
                Err(Failure::NotSent)
            }
            Err(error) => Err(Failure::Lost(error.to_string())),
        }
    }
}

fn committed(mut response: Response<Body>) -> Result<(u64, Body), Failure> {
    if !response.status().is_success() {
        let body = response.body_mut().read_to_string().map_err(|error| Failure::Lost(error.to_string()))?;
        return Err(Failure::Status { code: response.status().as_u16(), body });
    }
    let commit = response.headers().get("Hexad-Commit").and_then(|value| value.to_str().ok()?.parse().ok());
    Ok((commit.ok_or_else(|| Failure::Malformed("no Hexad-Commit".into()))?, response.into_body()))
}

/// A body that ends cleanly is taken for a whole answer, as any client would take it.
fn parse(commit: u64, body: impl BufRead) -> Result<Answer, Failure> {
    let mut answer = Answer { commit, numbers: Vec::new(), rows: Digest::default() };
    let mut strange = None;
    for (index, line) in body.lines().enumerate() {
        let line = line.map_err(|error| Failure::Lost(error.to_string()))?;
        if let Some(row) = line.strip_prefix(",,") {
            match row.split_once(',') {
                Some((subject, rest)) if subject.starts_with("_:") => answer.rows.add(&format!("_:,{rest}")),
                _ => answer.rows.add(row),
            }
        } else if let Some(pair) = key_and_number(&line) {
            answer.numbers.push(pair);
        } else if index > 0 || line != COLUMNS {
            // Read on: a streamed answer that fails writes such a line, and then breaks the connection.
            strange = Some(line);
        }
    }
    strange.map_or(Ok(answer), |line| Err(Failure::Malformed(line)))
}

/// A key is a number, or an IRI that ends with one.
fn key_and_number(line: &str) -> Option<(u64, u64)> {
    let (key, number) = line.strip_suffix(",,,")?.split_once(',')?;
    Some((key.rsplit('-').next()?.parse().ok()?, number.parse().ok()?))
}
