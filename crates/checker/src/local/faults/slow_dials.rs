//! A network on which open connections are quick, and new ones take 3 s to open.

use anyhow::{Result, ensure};

use super::{Blow, HOLD, Nemesis};
use crate::history::{Due, Promise};
use crate::local::cluster::Node;
use crate::local::network;
use crate::question::Question;

impl Nemesis<'_> {
    /// The struck nodes restart, so that they and their peers must dial. Every node must then answer every query.
    pub(super) fn slow_dials(&self, blow: &Blow) -> Result<()> {
        network::slow_dials(&blow.all)?;
        self.window(blow, Due::Nothing, || {
            self.cluster.kill(&blow.struck)?;
            self.cluster.start(&blow.struck)?;
            let nodes: Vec<_> = self.settle()?.iter().map(Node::endpoint).collect();
            let questions = vec![Question::Tally; 2 * nodes.len()];
            let answered = self.clients.ask_at_once(&nodes, &questions, 8 * HOLD);
            ensure!(
                answered == questions.len(),
                "all {} queries are answered: {answered} were",
                questions.len()
            );
            Ok(())
        })?;
        let slowed = network::dials_slowed()?;
        self.recorder.observe(
            Promise::Evidence,
            format!("connections were slow to open: {slowed}"),
            slowed > 0,
        );
        network::heal()
    }
}
