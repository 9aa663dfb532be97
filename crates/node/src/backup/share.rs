//! The threads on which a node calls a shared folder.
//!
//! A share can hang for days, and no call to it can be cancelled. So such calls have a few threads of their own, and
//! once those are stuck, only other backups and restores wait.

use std::pin::pin;
use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// More than a node's jobs have chunks on their way.
const THREADS_MAX: usize = 32;
const CALL_TIME_MAX: Duration = Duration::from_secs(120);

/// Only its blocking threads are used, since the library takes those of the current runtime for a folder's files. It is
/// never dropped, so a node that stops does not wait for them.
static THREADS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.max_blocking_threads(THREADS_MAX).thread_name("share").build().expect("it opens nothing")
});

/// Awaits a call of the library, whose blocking work goes to these threads.
pub(super) async fn call<T>(call: impl Future<Output = object_store::Result<T>>) -> object_store::Result<T> {
    let mut call = pin!(call);
    let on_own_threads = std::future::poll_fn(|context| {
        let _current = THREADS.enter();
        call.as_mut().poll(context)
    });
    tokio::time::timeout(CALL_TIME_MAX, on_own_threads).await.map_err(|_| object_store::Error::Generic {
        store: "folder",
        source: format!("no answer within {CALL_TIME_MAX:?}; this share hangs, or that of an earlier backup")
            .into(),
    })?
}

pub(super) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> object_store::Result<T> {
    call(async { Ok(THREADS.spawn_blocking(work).await?) }).await
}
