//! TLS handshakes take turns on the control threads.
//!
//! Each step of one computes for a fraction of a millisecond, and every node of a cluster may dial a voter at the same moment.
//! As tasks of their own, all of them would come before the next heartbeat. This way only one step does.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use tokio::sync::Mutex;

use crate::threads::is_control_thread;

#[derive(Default)]
pub(super) struct Turns(Mutex<()>);

impl Turns {
    pub async fn run<T>(&self, handshake: impl Future<Output = T>) -> T {
        let mut handshake = pin!(handshake);
        while is_control_thread() {
            let mut turn = Some(self.0.lock().await);
            // The thread looks at its sockets and timers before it comes back.
            tokio::task::yield_now().await;
            let step = poll_fn(|context| match turn.take() {
                Some(_turn) => handshake.as_mut().poll(context).map(Some),
                // It has been woken for its next step.
                None => Poll::Ready(None),
            });
            if let Some(outcome) = step.await {
                return outcome;
            }
        }
        handshake.await
    }
}

#[test]
fn a_heartbeat_does_not_wait_for_a_crowd_of_handshakes() {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    crate::ordinary_threads(1, false).unwrap().block_on(async {
        let control = crate::Tasks::with_own_threads().unwrap().in_pool(crate::ThreadPool::Control);
        let crowd_then_heartbeat = async {
            let thread = tokio::runtime::Handle::current();
            let shared = Arc::new((Turns::default(), AtomicUsize::new(0)));
            for shared in std::iter::repeat_n(shared.clone(), 200) {
                thread.spawn(async move { shared.0.run(async { shared.1.fetch_add(1, SeqCst) }).await });
            }
            let heartbeat = thread.spawn(async move { shared.1.load(SeqCst) });
            // The latest task would run first.
            thread.spawn(async {});
            heartbeat.await.unwrap()
        };
        assert!(control.spawn(crowd_then_heartbeat).await < 10);
    });
}
