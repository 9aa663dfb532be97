//! One link is cut for 2 s, and TCP then delivers what was sent on it, although that has long gone another way.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::prelude::*;
use ureq::http::Method;

use super::{Blow, CALM, HOLD, Nemesis, isolate};
use crate::history::{Due, Failure, Promise};
use crate::local::cluster::Node;
use crate::local::network;
use crate::record::client::Request;

const ROUNDS: usize = 5;
const PUBLISHERS: usize = 16;
const CUT: Duration = Duration::from_secs(2);

impl Nemesis<'_> {
    /// No request is under way when the link heals, so no graph whose writes were all answered may change then.
    pub(super) fn deliver_late_copies(&mut self, blow: &Blow) -> Result<()> {
        let mut compared = 0;
        for _ in 0..ROUNDS {
            let all = self.settle()?;
            let Some(leader) = all.iter().find(|node| node.leader) else { continue };
            let entry = all.iter().filter(|node| node.zone != leader.zone).choose(&mut self.random);
            let (entry, round) = (entry.context("there is a second zone")?, self.random.random::<u64>());
            let graphs = Vec::from_iter((0..PUBLISHERS).map(|number| format!("urn:late:{round}:{number}")));
            self.window(blow, Due::Nothing, || {
                let settled = self.publish_into_a_cut(entry, leader, &graphs)?;
                let read = || Vec::from_iter(settled.iter().map(|graph| self.read_graph(leader, graph)));
                let before = read();
                network::heal()?;
                sleep(HOLD);
                let pairs =
                    Vec::from_iter(before.into_iter().zip(read()).filter_map(|(old, new)| old.zip(new)));
                let changed = pairs.iter().find(|(old, new)| old != new);
                let what = format!("no graph changes after its last write is answered: {changed:?}");
                self.recorder.observe(Promise::Durable, what, changed.is_none());
                compared += pairs.len();
                Ok(())
            })?;
        }
        let what = format!("graphs were compared across the end of a cut: {compared}");
        self.recorder.observe(Promise::Evidence, what, compared > 0);
        Ok(())
    }

    /// Each graph is replaced over and over, without a key. They are dropped as the cut begins, so that the log refuses
    /// second copies whose first it might take later. It gives the graphs whose writes all had a known outcome.
    fn publish_into_a_cut<'a>(
        &self,
        entry: &Node,
        leader: &Node,
        graphs: &'a [String],
    ) -> Result<Vec<&'a String>> {
        let (client, is_over) = (self.clients.client(), AtomicBool::new(false));
        let publish = |graph: &'a String| {
            let is_answered = |version: u64| {
                let triple = format!("<urn:late> <urn:version> \"{version}\" .");
                let request = Request::triples(Method::PUT, format!("/store?graph={graph}"), triple);
                let reply = client.send(&entry.endpoint(), &request, 2 * HOLD);
                matches!(reply, Ok(_) | Err(Failure::Status { code: 400..500 | 503, .. }))
            };
            (1..).take_while(|_| !is_over.load(Relaxed)).all(is_answered).then_some(graph)
        };
        thread::scope(|scope| {
            let publishers = Vec::from_iter(graphs.iter().map(|graph| scope.spawn(|| publish(graph))));
            sleep(CALM);
            let cut = isolate(std::slice::from_ref(entry), std::slice::from_ref(leader));
            let drops = Vec::from_iter(graphs.iter().map(|graph| format!("DROP SILENT GRAPH <{graph}>")));
            let dropped = client.send(&leader.endpoint(), &Request::sparql("update", drops.join(";")), HOLD);
            sleep(CUT);
            is_over.store(true, Relaxed);
            let settled = publishers.into_iter().filter_map(|it| it.join().expect("it does not panic"));
            cut.map(|()| settled.filter(|_| dropped.is_ok()).collect())
        })
    }

    /// `None` if it cannot be read.
    fn read_graph(&self, from: &Node, graph: &str) -> Option<String> {
        let request = Request::sparql("query", format!("SELECT ?v {{ GRAPH <{graph}> {{ ?s ?p ?v }} }}"));
        let reply = self.clients.client().send(&from.endpoint(), &request.with("Accept", "text/csv"), HOLD);
        reply.ok()?.body_mut().read_to_string().ok()
    }
}
