//! What a backup holds beside its quads. It is restored after their commit, so that a restore which fails lets nobody in.

use hexad_model::{Layout, Prefixes, Result, Tokens};
use hexad_node::backup::{AddPrefix, AddToken};
use hexad_stored::named::Named;

use crate::cluster::Cluster;

/// Names and IRIs.
pub type OwnPrefixes = Vec<(String, String)>;

#[derive(Clone, Default)]
pub struct Extras {
    pub tokens: Tokens,
    pub prefixes: OwnPrefixes,
}

/// Those that a new cluster does not have.
pub fn own_prefixes(layout: &Layout) -> OwnPrefixes {
    let initial = Prefixes::default().0;
    layout.prefixes.0.clone().into_iter().filter(|(name, iri)| initial.get(name) != Some(iri)).collect()
}

impl Extras {
    pub fn is_empty(&self) -> bool {
        self.tokens.is_empty() && self.prefixes.is_empty()
    }

    /// None of the cluster's own is replaced.
    pub fn restore(self, cluster: &Cluster, quiet: bool) -> Result<()> {
        let report = |what: String, outcome: Result<(), String>| match outcome {
            Ok(()) if quiet => {}
            Ok(()) => println!("Restored the {what}."),
            Err(reason) => eprintln!(
                "warning: the {what} was left out: {reason}. To add it later, restore with --no-data."
            ),
        };
        for (name, iri) in self.prefixes {
            report(format!("prefix {name}"), cluster.ask_anyone(&AddPrefix { name, iri })?);
        }
        for (name, token) in self.tokens {
            report(format!("token {name}"), cluster.ask_anyone(&AddToken { name, token: Named(token) })?);
        }
        Ok(())
    }
}
