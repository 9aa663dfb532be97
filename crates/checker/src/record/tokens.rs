//! A client that makes, limits and revokes tokens, and tries every door with them, with old ones, with a forged one and with none.
//!
//! A write that should be denied is aimed at the base lane. So if it took effect all the same, answers would show it.

use std::io::Write as _;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use ureq::http::Method;

use super::client::{Client, Endpoint, Request};
use super::{Clients, User};
use crate::history::{Access, Bearer, Call, Door, Event, Failure, Role};
use crate::lane::NAMESPACE;
use crate::local::run;

const TIMEOUT: Duration = Duration::from_secs(2);
const COMMAND_SECONDS_MAX: &str = "5";
const LIFETIME: Duration = Duration::from_secs(20);
const TRIES_PER_TOKEN: usize = 10;
const FORGED: &str = "hexad_AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";

impl User<'_> {
    pub(super) fn try_tokens(&mut self) {
        let mut revoked = Vec::new();
        while self.goes_on() {
            let role = if self.random.random() { Role::Read } else { Role::Write };
            let Ok((name, token)) = self.all.create_token(&self.choose_node(), role) else { continue };
            self.try_doors(Bearer::Holder(role), Some(&token), TRIES_PER_TOKEN);
            if self.all.revoke_token(&self.choose_node(), &name).is_ok() {
                self.try_doors(Bearer::Revoked, Some(&token), TRIES_PER_TOKEN);
                revoked.push(token);
            }
            for old in revoked.choose_multiple(&mut self.random, 3) {
                self.try_doors(Bearer::Revoked, Some(old), 1);
            }
            self.try_doors(Bearer::Stranger, Some(FORGED), 1);
            self.try_doors(Bearer::Stranger, None, 1);
        }
    }

    pub(super) fn try_limited_tokens(&mut self) {
        let flags =
            ["--role=write", &format!("--write-graph={NAMESPACE}note*"), &format!("--expires={LIFETIME:?}")];
        let mut expired = None::<String>;
        while self.goes_on() {
            let valid_until = Instant::now() + LIFETIME;
            let Ok((_, token)) = self.all.create_token_with(&self.choose_node(), &flags) else { continue };
            let expired_by = Instant::now() + LIFETIME;
            while self.goes_on() && Instant::now() < expired_by {
                let (to, door) = self.choose_door();
                let access = self.all.knock(&to, door, Bearer::Limited, Some(&token));
                // A later request may be let in or not.
                if Instant::now() < valid_until {
                    self.all.recorder.add(&Event::Access(access));
                }
                if let Some(old) = &expired {
                    self.try_doors(Bearer::Expired, Some(old), 1);
                }
            }
            expired = Some(token);
        }
    }

    fn choose_door(&mut self) -> (Endpoint, Door) {
        (self.choose_node(), *Door::ALL.choose(&mut self.random).expect("there are doors"))
    }

    fn try_doors(&mut self, bearer: Bearer, token: Option<&str>, tries: usize) {
        for _ in 0..tries {
            let (to, door) = self.choose_door();
            self.all.try_door(&to, door, bearer, token);
            if !self.goes_on() {
                return;
            }
        }
    }
}

impl Clients<'_> {
    /// Gives its name and its text.
    pub fn create_token(&self, at: &Endpoint, role: Role) -> Result<(String, String)> {
        self.create_token_with(at, &[&format!("--role={role:?}").to_lowercase()])
    }

    fn create_token_with(&self, at: &Endpoint, flags: &[&str]) -> Result<(String, String)> {
        let name = format!("bearer-{}", self.serial.fetch_add(1, Relaxed));
        let token = run(&mut self.hexad_at(at, &[&["token", "create", &name], flags].concat()))?;
        Ok((name, token.trim().into()))
    }

    pub fn revoke_token(&self, at: &Endpoint, name: &str) -> Result<()> {
        run(&mut self.hexad_at(at, &["token", "revoke", name])).map(drop)
    }

    pub fn try_every_door_at_once(&self, to: &Endpoint, bearer: Bearer, token: &str) {
        thread::scope(|scope| {
            for door in Door::ALL {
                scope.spawn(move || self.try_door(to, door, bearer, Some(token)));
            }
        });
    }

    fn try_door(&self, to: &Endpoint, door: Door, bearer: Bearer, token: Option<&str>) {
        self.recorder.add(&Event::Access(self.knock(to, door, bearer, token)));
    }

    fn knock(&self, to: &Endpoint, door: Door, bearer: Bearer, token: Option<&str>) -> Access {
        let start_us = self.recorder.now_us();
        let opened = self.opens(to, door, token, bearer.may_open(door));
        let call = Call { node: to.node, start_us, end_us: self.recorder.now_us() };
        Access { call, bearer, door, opened }
    }

    /// None if the request failed for some other reason than its token.
    fn opens(&self, to: &Endpoint, door: Door, token: Option<&str>, is_allowed: bool) -> Option<bool> {
        let triple = format!("<{NAMESPACE}intruder> <{NAMESPACE}text> \"was here\" .");
        let notes = format!("/store?graph={NAMESPACE}notes");
        let request = match door {
            Door::Query => Request::sparql("query", "ASK { <urn:a> <urn:b> <urn:c> }".into()),
            Door::Fetch => Request::bare(Method::GET, format!("/store?graph={NAMESPACE}none")),
            Door::Metrics => Request::bare(Method::GET, "/metrics?".into()),
            Door::Update if is_allowed => Request::sparql(
                "update",
                format!("INSERT DATA {{ GRAPH <{NAMESPACE}notes> {{ {triple} }} }}"),
            ),
            Door::OtherGraphs => {
                let named = format!("GRAPH ?g {{ ?s ?p ?o }} FILTER(?g != <{NAMESPACE}notes>)");
                Request::sparql(
                    "query",
                    format!("SELECT ?p {{ {{ ?s ?p ?o }} UNION {{ {named} }} }} LIMIT 1"),
                )
                .with("Accept", "text/tab-separated-values")
            }
            Door::OtherUpdate if is_allowed => {
                Request::sparql("update", format!("DELETE DATA {{ {triple} }}"))
            }
            Door::Update | Door::OtherUpdate => {
                Request::sparql("update", format!("INSERT DATA {{ {triple} }}"))
            }
            Door::Post if is_allowed => Request::triples(Method::POST, notes, triple),
            Door::Post => Request::triples(Method::POST, "/store?default".into(), triple),
            Door::Load => return self.try_command(to, &["load"], token, &triple),
            Door::Dump => return self.try_command(to, &["dump"], token, ""),
            Door::Tokens => return self.try_command(to, &["token", "list"], token, ""),
        };
        match Client::new(self.recorder, false, token.map(String::from)).send(to, &request, TIMEOUT) {
            Ok(reply) if door == Door::OtherGraphs => {
                Some(reply.into_body().read_to_string().ok()?.contains('<'))
            }
            Ok(_) | Err(Failure::Status { code: 404, .. }) => Some(true),
            Err(Failure::Status { code: 401 | 403, .. }) => Some(false),
            Err(_) => None,
        }
    }

    fn try_command(
        &self,
        to: &Endpoint,
        arguments: &[&str],
        token: Option<&str>,
        input: &str,
    ) -> Option<bool> {
        let mut command = self.hexad_at(to, arguments);
        command.env_remove("HEXAD_TOKEN").envs(token.map(|token| ("HEXAD_TOKEN", token)));
        let child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
        let mut child = child.expect("the binary ran before");
        // A command that is denied at once has closed its input.
        child.stdin.take().expect("it is piped").write_all(input.as_bytes()).ok();
        let output = child.wait_with_output().ok()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let is_denied = said.contains("401 Unauthorized") || said.contains("403 Forbidden");
        (output.status.success() || is_denied).then_some(output.status.success())
    }

    fn hexad_at(&self, to: &Endpoint, arguments: &[&str]) -> Command {
        let mut command = Command::new("timeout");
        command.args(["--foreground", COMMAND_SECONDS_MAX]).arg(&self.options.binary);
        command.args(arguments).args(["--endpoint", &to.url]);
        command
    }
}
