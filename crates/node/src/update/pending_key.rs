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

#[test]
fn data_is_looked_up_before_its_key_is_known_and_nothing_is_appended() {
    use std::time::Duration;

    use tokio::time::{Instant, timeout};

    use crate::testing::{TestCluster, TestConfig, count_rows};

    const DELAY: Duration = Duration::from_millis(20);
    hexad_runtime::sim::run(1, async |world| {
        let cluster = TestCluster::start_with(&world, TestConfig::with_three_voters(6)).await;
        world.fix_delay(DELAY);
        let node = cluster.node(cluster.leader().unwrap());
        let request = |text: String| super::UpdateRequest {
            id: 1,
            update: hexad_sparql::parse_update(&text, None).unwrap(),
            key: None,
            precondition: None,
            rights: hexad_model::GraphRights::all(),
            union_default_graph: false,
            allow_loss: false,
            inference: None,
            client: "test".into(),
            deadline: Instant::now() + 1000 * DELAY,
            held_bytes: 0,
        };
        let data = String::from_iter((0..20).map(|it| format!("<x:{it}> <x:p> 1 . ")));
        let copy = "INSERT { ?s <x:q> ?o } WHERE { ?s <x:p> ?o }".to_owned();
        for (text, pattern) in [(format!("INSERT DATA {{ {data} }}"), "?s <x:p> ?o"), (copy, "?s <x:q> ?o")] {
            let (release, key) = PendingKey::new();
            let mut update = node.update_with_key(request(text), key);
            assert!(timeout(50 * DELAY, &mut update).await.is_err());
            assert_eq!(count_rows(&node, pattern).await, 0);
            let began = Instant::now();
            release(Some(IdempotencyKey::new(pattern, 0)));
            update.await.unwrap();
            // Raft's two round trips take four delays, and a look-up would take two more.
            assert!(pattern.contains('q') || began.elapsed() < 6 * DELAY, "{:?}", began.elapsed());
            assert_eq!(count_rows(&node, pattern).await, 20);
        }
    });
}
