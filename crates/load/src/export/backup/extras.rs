//! What a backup holds beside its quads. It is restored after their commit, so that a restore which fails lets nobody in.

use hexad_model::{Layout, Prefixes, Result, Revoked, Tokens};
use hexad_node::backup::{AddPrefix, AddRevoked, AddToken, GetRevoked};
use hexad_stored::named::Named;

use super::keys::SavedKeys;
use crate::cluster::Cluster;

/// Names and IRIs, with `None` for a built-in prefix that has been deleted.
pub type OwnPrefixes = Vec<(String, Option<String>)>;

#[derive(Clone, Default)]
pub struct Extras {
    pub tokens: Tokens,
    pub revoked: Revoked,
    pub prefixes: OwnPrefixes,
    pub keys: Option<SavedKeys>,
    /// What `--at` calls their backup, if its place may get later ones.
    pub label: Option<String>,
}

/// How they differ from those of a new cluster.
pub fn own_prefixes(layout: &Layout) -> OwnPrefixes {
    let (initial, now) = (Prefixes::default().0, &layout.prefixes.0);
    let names = now.keys().chain(initial.keys().filter(|&name| !now.contains_key(name)));
    let changed = names.filter(|&name| now.get(name) != initial.get(name));
    changed.map(|name| (name.clone(), now.get(name).cloned())).collect()
}

impl Extras {
    pub fn is_empty(&self) -> bool {
        self.tokens.is_empty() && self.revoked.is_empty() && self.prefixes.is_empty() && self.keys.is_none()
    }

    /// None of the cluster's own is replaced.
    pub fn restore(self, cluster: &Cluster, quiet: bool) -> Result<()> {
        let at = self.label.map(|label| format!(" --at {label}")).unwrap_or_default();
        let report = |what: String, outcome: Result<(), String>| match outcome {
            Ok(()) if quiet => {}
            Ok(()) => println!("Restored the {what}."),
            Err(reason) => eprintln!(
                "warning: the {what} was left out: {reason}. To add it later, restore with --no-data{at}."
            ),
        };
        if let Some(Err(error)) = self.keys.map(|keys| keys.restore(cluster)) {
            eprintln!(
                "warning: idempotency keys were left out, so a write that is sent again may apply twice: {error}"
            );
        }
        for (name, iri) in self.prefixes {
            let what = if iri.is_some() { "prefix" } else { "deletion of the prefix" };
            report(format!("{what} {name}"), cluster.order(&AddPrefix { name, iri })?);
        }
        if !self.revoked.is_empty() {
            cluster.ask_anyone(&AddRevoked(self.revoked.clone()))?;
        }
        let revoked_here = cluster.ask_anyone(&GetRevoked)?;
        for (name, token) in self.tokens {
            if self.revoked.contains(&token) || revoked_here.contains(&token) {
                eprintln!("warning: the token {name} was left out, since it has been revoked.");
                continue;
            }
            report(format!("token {name}"), cluster.order(&AddToken { name, token: Named(token) })?);
        }
        Ok(())
    }
}
