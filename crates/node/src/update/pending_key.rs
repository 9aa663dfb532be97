//! An idempotency key of which the log is still being asked, so that a write can look its terms up meanwhile.

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use hexad_log::IdempotencyKey;

#[derive(Clone)]
pub struct PendingKey(Shared<oneshot::Receiver<Option<IdempotencyKey>>>);

impl PendingKey {
    /// The function lets the write go on, with its key if it has one.
    pub fn new() -> (impl FnOnce(Option<IdempotencyKey>), Self) {
        let (sender, receiver) = oneshot::channel();
        (|key| _ = sender.send(key), Self(receiver.shared()))
    }

    pub(super) fn known(key: Option<IdempotencyKey>) -> Self {
        let (release, pending) = Self::new();
        release(key);
        pending
    }

    pub(super) fn is_known(&self) -> bool {
        self.get().now_or_never().is_some()
    }

    /// It never completes if the write must not be made.
    pub async fn get(&self) -> Option<IdempotencyKey> {
        match self.0.clone().await {
            Ok(key) => key,
            Err(oneshot::Canceled) => std::future::pending().await,
        }
    }
}
