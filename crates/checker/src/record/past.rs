//! Clients of the past. Each compares what it gets with what it got or wrote earlier, so the history has only their verdicts.

use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use rand::prelude::*;
use ureq::http::{Method, Response};

use super::client::{Request, commit, parse};
use super::{RESEND_FOR, User};
use crate::history::{Digest, Failure, Promise};
use crate::lane::NAMESPACE;
use crate::question::Question;

const TIMEOUT: Duration = Duration::from_secs(10);
/// Well inside the default `history`.
const KEPT_FOR: Duration = Duration::from_secs(3000);
const TAG_INTERVAL: Duration = Duration::from_secs(20);
const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);

/// An answer's commit, its numbers in order, and its other rows.
type Answered = (u64, Vec<(u64, u64)>, Digest);

impl User<'_> {
    pub(super) fn read_snapshots_again(&mut self) {
        // Each with what its snapshot is called, and unless that is a tag, when it was asked.
        let mut answers = Vec::<(Question, Answered, String, Option<Instant>)>::new();
        let (mut tagged_at, mut repeats) = (Instant::now() - TAG_INTERVAL, 0);
        while self.goes_on() {
            let (question, mut asked_at) = (self.any_question(), Some(Instant::now()));
            if let Ok(answer) = self.ask_at(question, None) {
                let (mut name, tag) = (answer.0.to_string(), format!("tag-{}", answer.0));
                let create = Request::bare(Method::POST, format!("/tags/{tag}?")).at(&name);
                if tagged_at.elapsed() >= TAG_INTERVAL && self.send_anywhere(&create).is_ok() {
                    (name, asked_at, tagged_at) = (tag, None, Instant::now());
                }
                answers.push((question, answer, name, asked_at));
            }
            let is_kept = |(.., asked_at): &&(_, _, _, Option<Instant>)| {
                asked_at.is_none_or(|at| at.elapsed() < KEPT_FOR)
            };
            let wants_tag = self.random.random_bool(0.2);
            let old = answers
                .iter()
                .filter(is_kept)
                .filter(|it| it.3.is_none() == wants_tag)
                .choose(&mut self.random);
            let Some((question, first, name, _)) = old else { continue };
            match self.ask_at(*question, Some(name)) {
                Ok(again) if again == *first => repeats += 1,
                Err(failure) if !is_judgement(&failure) => {}
                other => {
                    self.object(format!("{question:?} at {name} gives {first:?} again, and not {other:?}"))
                }
            }
        }
        self.all.recorder.observe(
            Promise::Evidence,
            format!("{repeats} past answers came again"),
            repeats > 0,
        );
    }

    /// Only the default graph's triples are kept, as a digest. Of the named graphs it keeps the count.
    pub(super) fn keep_mirror(&mut self) {
        let (mut after, mut triples, mut named_count) = (0, Digest::default(), 0_i64);
        let (mut compared_at, mut comparisons) = (Instant::now(), 0);
        while self.goes_on() {
            let (through, patch) =
                match self.lines_of(&Request::bare(Method::GET, format!("/changes?after={after}"))) {
                    Ok(reply) => reply,
                    Err(failure) if is_judgement(&failure) => {
                        return self.object(format!("/changes follows {after}: {failure:?}"));
                    }
                    Err(_) => continue,
                };
            after = through;
            for line in patch.iter().filter(|line| !["TX .", "TC ."].contains(&line.as_str())) {
                let ((code, quad), is_named) = (line.split_at(2), has_graph(line));
                match (code, is_named) {
                    ("A ", false) => triples.add(quad),
                    (_, false) => triples.remove(quad),
                    (_, true) => named_count += if code == "A " { 1 } else { -1 },
                }
            }
            if compared_at.elapsed() < COMPARISON_INTERVAL {
                continue;
            }
            let query = |text: &str, accept| {
                Request::sparql("query", text.into()).with("Accept", accept).at(&after.to_string())
            };
            let all = self.lines_of(&query("CONSTRUCT WHERE { ?s ?p ?o }", "application/n-triples"));
            let count =
                self.lines_of(&query("SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } }", "text/csv"));
            let (Ok((_, all)), Ok((_, count))) = (all, count) else { continue };
            let mut stored = Digest::default();
            all.iter().for_each(|line| stored.add(line));
            if stored != triples || count[1] != named_count.to_string() {
                return self.object(format!(
                    "the mirror of {after}, {triples:?} and {named_count}, is {stored:?} and {count:?}"
                ));
            }
            (compared_at, comparisons) = (Instant::now(), comparisons + 1);
        }
        self.all.recorder.observe(
            Promise::Evidence,
            format!("the mirror was equal {comparisons} times"),
            comparisons > 0,
        );
    }

    pub(super) fn revert_edits(&mut self) {
        let mut reverts = 0;
        for serial in 0.. {
            let quad = format!("GRAPH <{NAMESPACE}notes> {{ <urn:edit> <urn:number> {serial} }}");
            let edit = Request::sparql("update", format!("INSERT DATA {{ {quad} }}"));
            let Some(edited) = self.commit_once(edit, format!("edit-{serial}")) else { break };
            let revert = Request::bare(Method::POST, format!("/log/{edited}/revert?"));
            let Some(reverted) = self.commit_once(revert, format!("revert-{serial}")) else { break };
            for (made, rows) in [(edited, 1), (reverted, 0)] {
                let query = Request::sparql("query", format!("SELECT (1 AS ?one) {{ {quad} }}"))
                    .with("Accept", "text/csv");
                if self.lines_of(&query.at(&made.to_string())).is_ok_and(|(_, lines)| lines.len() != 1 + rows)
                {
                    self.object(format!("edit {serial} is there from {edited} until {reverted}"));
                }
                let path = format!("/log?graph={NAMESPACE}notes&limit=1&before={}", made + 1);
                let listed = self.send_anywhere(&Request::bare(Method::GET, path)).ok();
                let listed = listed.and_then(|mut response| response.body_mut().read_to_string().ok());
                let listed = listed.and_then(|text| serde_json::from_str::<serde_json::Value>(&text).ok());
                if let Some(listed) = listed.filter(|listed| listed["commits"][0]["commit"] != made) {
                    self.object(format!("commit {made} is listed: {listed}"));
                }
            }
            reverts += 1;
        }
        self.all.recorder.observe(Promise::Evidence, format!("{reverts} edits were reverted"), reverts > 0);
    }

    /// `None` if the run ends first, or the key may have been forgotten.
    fn commit_once(&mut self, request: Request, key: String) -> Option<u64> {
        let (request, began) = (request.with("Idempotency-Key", key), Instant::now());
        while self.goes_on() && began.elapsed() < RESEND_FOR {
            match self.send_anywhere(&request).and_then(|response| commit(&response)) {
                Ok(commit) => return Some(commit),
                Err(failure) if is_judgement(&failure) => {
                    self.object(format!("an edit and its revert are taken: {failure:?}"));
                    break;
                }
                Err(_) => {}
            }
        }
        None
    }

    fn ask_at(&mut self, question: Question, snapshot: Option<&str>) -> Result<Answered, Failure> {
        let request =
            Request::sparql("query", question.text(self.client.is_graph_shared)).with("Accept", "text/csv");
        let response =
            self.send_anywhere(&if let Some(name) = snapshot { request.at(name) } else { request })?;
        let mut answer = parse(commit(&response)?, BufReader::new(response.into_body().into_reader()))?;
        answer.numbers.sort_unstable();
        Ok((answer.commit, answer.numbers, answer.rows))
    }

    fn lines_of(&mut self, request: &Request) -> Result<(u64, Vec<String>), Failure> {
        let response = self.send_anywhere(request)?;
        let (commit, body) = (commit(&response)?, BufReader::new(response.into_body().into_reader()));
        Ok((
            commit,
            body.lines().collect::<Result<_, _>>().map_err(|error| Failure::Lost(error.to_string()))?,
        ))
    }

    fn send_anywhere(&mut self, request: &Request) -> Result<Response<ureq::Body>, Failure> {
        let to = self.choose_node();
        self.client.send(&to, request, TIMEOUT).inspect_err(|failure| self.note(&to, Some(failure)))
    }

    fn object(&self, what: String) {
        self.all.recorder.observe(Promise::History, what, false);
    }
}

/// Whether no fault explains it. A revert may get a 409 for a write that only might have touched its triples.
fn is_judgement(failure: &Failure) -> bool {
    matches!(failure, Failure::Status { code: 400 | 410 | 500, .. } | Failure::Malformed(_))
}

/// Whether a line of a patch has four terms. Only the third can have a space in it, and then it is a literal.
fn has_graph(line: &str) -> bool {
    match line.rsplit_once('"') {
        Some((_, after_literal)) => after_literal.split(' ').count() == 3,
        None => line.split(' ').count() == 6,
    }
}
