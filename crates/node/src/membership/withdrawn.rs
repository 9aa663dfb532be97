//! Rights that were taken away in a history which a recovery, or its undoing, gives up.
//!
//! Each machine is recovered by itself and sees other folders, so what it finds cannot go into the layout, on which all
//! must agree. It is noted in the folders instead. A node honours its note from its first request on, commits it as soon
//! as the log runs, and then removes it.
//!
//! A folder that joined the recovered cluster goes when that is undone, and the one that takes its place may not be at hand.
//! So the machine gets a [`MachineNote`] too, which stays.

use std::sync::Arc;

use hexad_log::{Outcome, Record};
use hexad_model::{AccessPolicy, Layout, RandomId, Result, Revoked, Token};
use hexad_runtime::Disk;
use hexad_stored::{Stored, Syntax, decode_record};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Bootstrap;
use super::supervision::LOG_TIMEOUT;
use crate::Node;
use crate::node::confirmed_layout;

const FILE: &str = "withdrawn.json";

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawn {
    tokens: Revoked,
    /// The one that had replaced the policy of the history that goes on.
    pub(super) policy: Option<Arc<AccessPolicy>>,
}

impl Stored for Withdrawn {
    const KIND: &'static str = "withdrawn";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
    const SYNTAX: Syntax = Syntax::Text;
}

/// What is withdrawn for any node that starts on a machine, whichever folder it has. It lies beside the cluster's file.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MachineNote {
    cluster_id: RandomId,
    withdrawn: Withdrawn,
}

impl Stored for MachineNote {
    const KIND: &'static str = "withdrawn-on-machine";
    const VERSION: u32 = 1;
    const IS_DOUBLED: bool = true;
    const SYNTAX: Syntax = Syntax::Text;
}

impl MachineNote {
    pub const FILE: &str = "undone-rights.json";

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Ok(decode_record(bytes, Self::FILE)?.value)
    }

    /// Adds to the note in `folder`. This blocks.
    pub fn add(folder: &Disk, cluster_id: RandomId, withdrawn: &Withdrawn) -> Result<()> {
        let earlier = folder.read_record::<Self>(Self::FILE)?.filter(|it| it.cluster_id == cluster_id);
        let withdrawn = earlier.map(|it| it.withdrawn).unwrap_or_default().and(withdrawn);
        folder.write_record(Self::FILE, &Self { cluster_id, withdrawn })
    }
}

impl Withdrawn {
    /// What was taken away on the way from one layout to a `later` one.
    pub fn between(earlier: Option<&Layout>, later: &Layout) -> Self {
        let mut tokens = Revoked::default();
        if earlier.is_none_or(|it| it.revoked != later.revoked) {
            tokens.add(later.revoked.ids());
        }
        // Before format 16, only its absence shows that a token was revoked.
        let is_gone = |token: &&Token| later.tokens.values().all(|it| it.sha256 != token.sha256);
        tokens.add(&Vec::from_iter(
            earlier.iter().flat_map(|it| it.tokens.values()).filter(is_gone).map(Token::id),
        ));
        Self {
            tokens,
            policy: later.access.clone().filter(|_| earlier.is_none_or(|it| it.access != later.access)),
        }
    }

    pub fn and(mut self, other: &Self) -> Self {
        self.tokens.add(other.tokens.ids());
        let is_later =
            |policy: &Arc<AccessPolicy>| self.policy.as_ref().is_none_or(|own| policy.supersedes(own));
        Self { policy: other.policy.clone().filter(is_later).or(self.policy), tokens: self.tokens }
    }

    /// Adds this to the folder's note. This blocks.
    pub fn note_in(&self, disk: &Disk) -> Result<()> {
        if *self == Self::default() {
            return Ok(());
        }
        disk.write_record(FILE, &Self::read(disk)?.unwrap_or_default().and(self))
    }

    fn read(disk: &Disk) -> Result<Option<Self>> {
        disk.read_record(FILE)
    }

    /// The next record that a cluster with this layout and policy needs, if any.
    fn missing_from(&self, layout: &Layout, in_force: &AccessPolicy) -> Option<Record> {
        let known = std::collections::BTreeSet::from_iter(layout.revoked.ids());
        if !self.tokens.ids().iter().all(|id| known.contains(id)) {
            return Some(Record::Revoke(self.tokens.clone()));
        }
        match layout.tokens.iter().find(|(_, token)| self.tokens.contains(token)) {
            Some((name, _)) => Some(Record::SetToken { name: name.clone(), token: None }),
            None => self.policy.clone().filter(|policy| policy.supersedes(in_force)).map(Record::SetAccess),
        }
    }
}

impl Node {
    /// Whether this token of the layout was revoked in a history that has been given up.
    pub fn is_withdrawn(&self, token: &Token) -> bool {
        self.withdrawn.get().is_some_and(|withdrawn| withdrawn.tokens.contains(token))
    }
}

impl Bootstrap {
    /// Has the node honour this note too. Call it before the start.
    pub fn set_machine_note(&self, note: MachineNote) {
        self.0.machine_note.get_or_init(|| note);
    }

    /// What the folder's note and the machine's say of the cluster with this id.
    pub(super) async fn read_withdrawn(&self, cluster_id: RandomId) -> Result<Option<Withdrawn>> {
        let of_folder = self.env().retry_io(Withdrawn::read).await?;
        Ok(match self.0.machine_note.get().filter(|note| note.cluster_id == cluster_id) {
            Some(note) => Some(of_folder.unwrap_or_default().and(&note.withdrawn)),
            None => of_folder,
        })
    }

    /// Waits until the log has all that the folder's note says.
    pub(super) async fn commit_withdrawn(&self, node: &Node) {
        let Some(withdrawn) = node.withdrawn.get() else { return };
        loop {
            let (_, layout) = confirmed_layout(node.log()).await;
            let Some(record) = withdrawn.missing_from(&layout, node.identity().access_policy(Some(&layout)))
            else {
                break;
            };
            let is_policy = matches!(record, Record::SetAccess(_));
            match node.log().append(record, Instant::now() + LOG_TIMEOUT).await {
                Ok(Outcome::Committed { .. } | Outcome::Repeated { .. }) => {}
                // It may need a format that has been undone too. The note stays, and this node goes by it.
                Ok(Outcome::Refused(_)) if is_policy => return,
                outcome => {
                    tracing::warn!(?outcome, "cannot commit what {FILE} says yet");
                    sleep(self.discovery_pause()).await;
                }
            }
        }
        if let Err(error) = self.env().retry_io(|disk| disk.remove(FILE)).await {
            tracing::warn!(%error, "cannot remove {FILE}");
        }
    }
}
