//! The format that a node's cluster is in, as far as one of its parts has been told.

use hexad_model::{Format, Formats};
use tokio::sync::watch;

/// It may lag behind the cluster's, which is safe, since whoever knows a format can read the one before. Clones share it.
#[derive(Clone, Default)]
pub struct ActiveFormat(watch::Sender<Format>);

impl ActiveFormat {
    pub fn get(&self) -> Format {
        *self.0.borrow()
    }

    /// Says that the cluster has been upgraded to `format`, or further.
    pub fn raise(&self, format: Format) {
        assert!(format <= Format::NEWEST, "a node stops at a format that it does not know");
        self.0.send_if_modified(|active| std::mem::replace(active, format.max(*active)) < format);
    }

    /// The formats that the node can still work in.
    pub(crate) fn and_later(&self) -> Formats {
        Formats { oldest: self.get(), ..Formats::KNOWN }
    }

    /// Completes when the cluster has left `format` behind.
    pub async fn passed(&self, format: Format) {
        let _ = self.0.subscribe().wait_for(|&active| active > format).await;
    }
}
