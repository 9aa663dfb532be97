//! A client that opens more connections than a node can hold, and never finishes a request on any of them.

use std::io::Write as _;
use std::net::TcpStream;

use anyhow::{Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::{Blow, HOLD, Nemesis};
use crate::history::Due;
use crate::question::Question;

/// Three times what a node of 256 MiB takes.
const CONNECTIONS: usize = 3072;
const QUERIES: usize = 8;

pub(super) fn raise_open_files_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

impl Nemesis<'_> {
    /// Once for each place at which a client can fall silent. The node must still answer, within its budget.
    pub(super) fn flood(&self, blow: &Blow) -> Result<()> {
        raise_open_files_limit()?;
        let node = blow.struck[0].endpoint();
        let address = blow.struck[0].http_address()?;
        let token = self.clients.options.token().map(|token| format!("Authorization: Bearer {token}\r\n"));
        let head = format!("POST /sparql HTTP/1.1\r\nHost: {address}\r\n{}", token.unwrap_or_default());
        let unfinished_body = format!(
            "{head}Content-Type: application/sparql-query\r\nContent-Length: 200000\r\n\r\n{}",
            " ".repeat(100_000)
        );
        for (name, text) in [("silent", ""), ("mid-header", &head), ("mid-body", &unfinished_body)] {
            let connect = || {
                let mut stream = TcpStream::connect_timeout(&address, HOLD).ok()?;
                stream.set_nonblocking(true).ok()?;
                // The node may already have closed it, or have stopped reading.
                stream.write_all(text.as_bytes()).ok();
                Some(stream)
            };
            self.window(blow, Due::Nothing, || {
                let held: Vec<_> = (0..CONNECTIONS).map_while(|_| connect()).collect();
                ensure!(
                    held.len() == CONNECTIONS,
                    "connections are accepted after {} {name} ones",
                    held.len()
                );
                // This wait ends well before the node would give up on a silent client anyway.
                let questions = [Question::Tally; QUERIES];
                let answered = self.clients.ask_at_once(std::slice::from_ref(&node), &questions, 3 * HOLD);
                ensure!(
                    answered == QUERIES,
                    "queries are answered beside {name} connections: {answered} were"
                );
                Ok(())
            })?;
        }
        Ok(())
    }
}
