//! Threads of low priority, for work that should have only the cores that nothing else wants.
//!
//! Giving way now and then is not enough. What is queued behind a long task waits for all of its turn, and
//! the kernel, which knows nothing of turns, shares the cores evenly among all threads of all nodes on the
//! machine. On threads of its own, long work is in nobody's queue, and the kernel interrupts it at once.

use std::future::poll_fn;
use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

/// About a ninth of an ordinary thread's weight. With much less, a lock that it holds would stay held for long.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;
/// Planning and evaluating recurse on the depth of a query, which the parser bounds to fit in this. Pages
/// that are never touched cost nothing.
pub const STACK_BYTES: usize = 8 << 20;

/// The threads are started by their first task. Most nodes never have one.
#[derive(Default)]
pub(crate) struct Background(OnceLock<Option<Runtime>>);

impl Background {
    /// If the threads cannot be started, it runs on the ordinary ones.
    pub fn spawn<F>(&self, future: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let (ordinary, mut future) = (Handle::current(), Box::pin(future));
        let threads = self.0.get_or_init(|| start(ordinary.metrics().num_workers()));
        let handle = threads.as_ref().map_or(&ordinary, Runtime::handle).clone();
        // The tasks, timers and connections that it starts belong to the ordinary threads.
        handle.spawn(poll_fn(move |context| {
            let _entered = ordinary.enter();
            future.as_mut().poll(context)
        }))
    }
}

fn start(threads: usize) -> Option<Runtime> {
    // Only Linux has a priority for each thread.
    let lower_priority = || {
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(NICENESS);
    };
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name("hexad-long").thread_stack_size(STACK_BYTES);
    builder.on_thread_start(lower_priority).build().ok()
}

impl Drop for Background {
    fn drop(&mut self) {
        self.0.take().flatten().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::SeqCst;

    use crate::Tasks;

    fn is_in_background() -> bool {
        std::thread::current().name() == Some("hexad-long")
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn work_moves_once_it_is_long_and_the_tasks_that_it_starts_do_not() {
        let (tasks, is_long) = (Tasks::new(), Arc::new(AtomicBool::new(false)));
        let (spawner, flag) = (tasks.clone(), is_long.clone());
        let work = async move {
            let at_first = is_in_background();
            flag.store(true, SeqCst);
            tokio::task::yield_now().await;
            [at_first, is_in_background(), spawner.spawn(async { is_in_background() }).await]
        };
        assert_eq!(tasks.making_way(|| is_long.load(SeqCst), work).await, [false, true, false]);
    }
}
