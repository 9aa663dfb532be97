//! The ordinary tasks that are ready to run, and how many threads run them.
//!
//! Tokio wakes a second thread as soon as two tasks are ready. That one then takes over the sockets, so each step of a
//! short query runs on another thread and core, and finds their caches cold. But most tasks are done sooner than a thread
//! can wake. So here they wait in one queue for the thread that is awake, and another is woken only once a task has waited
//! for [`PATIENCE`], or the thread is about to block (journal/one-warm-thread.md).
//!
//! The threads, sockets and timers are still tokio's. It runs *runners*: tasks of its own, which poll ours for a while.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use async_task::{FallibleTask, Runnable};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::task::coop::has_budget_remaining;

/// A few times what it takes to wake a thread and to fill its caches.
const PATIENCE: Duration = Duration::from_micros(250);
/// After this long a runner lets its thread look at the sockets and timers, which an idle thread does meanwhile. Tasks that
/// have yielded go on then too, so on full cores this is also how long frames are gathered (journal/full-cores.md).
const RUN_TIME_MAX: Duration = Duration::from_millis(3);
/// A runner that has not begun after this long may be on a thread that has lost its core. Another may then be called.
const RUNNER_LATE_AFTER: Duration = Duration::from_millis(2);

thread_local! {
    /// The queue whose task this thread is polling.
    static CURRENT: RefCell<Option<Arc<RunQueue>>> = const { RefCell::new(None) };
    static IS_BLOCKED: Cell<bool> = const { Cell::new(false) };
}

pub(crate) struct RunQueue {
    threads: Handle,
    thread_count: usize,
    state: Mutex<State>,
    /// Whether any task is ready. Threads that compute look often, and must not contend for the lock.
    has_ready: AtomicBool,
}

#[derive(Default)]
struct State {
    /// Each with the time since when it waits. A task is here at most once.
    ready: VecDeque<(Runnable, Instant)>,
    /// Those that are at work.
    runners: usize,
    resting_runners: Vec<Waker>,
    /// When tokio was given a further runner, unless one has begun since.
    runner_called_at: Option<Instant>,
    /// Where tasks go once tokio has shut down.
    disposal: Option<mpsc::Sender<Runnable>>,
}

/// Tokio drops this as it shuts down, and then wakes whatever waits for a socket or a timer. Those tasks must be dropped,
/// or their sockets stay open. That takes a thread, since whoever wakes a task may hold a lock that dropping it needs.
struct ShutdownWatch(Weak<RunQueue>);

impl Drop for ShutdownWatch {
    fn drop(&mut self) {
        let Some(queue) = self.0.upgrade() else { return };
        let ((disposal, woken), threads) = (mpsc::channel(), queue.threads.clone());
        let mut state = queue.state.lock();
        state.disposal = Some(disposal);
        let ready = std::mem::take(&mut state.ready);
        drop(state);
        let _ = std::thread::Builder::new().spawn(move || {
            let _context = threads.enter();
            ready.into_iter().map(|(task, _)| task).chain(woken).for_each(drop);
        });
    }
}

impl RunQueue {
    pub fn new(threads: Handle) -> Arc<Self> {
        let thread_count = threads.metrics().num_workers();
        let queue =
            Arc::new(Self { threads, thread_count, state: Mutex::default(), has_ready: false.into() });
        let watch = ShutdownWatch(Arc::downgrade(&queue));
        queue.threads.spawn(async move {
            let _watch = watch;
            std::future::pending::<()>().await;
        });
        queue
    }

    /// Dropping the handle aborts the task. Awaiting it resumes the task's panic.
    pub fn spawn<F>(self: &Arc<Self>, future: F) -> FallibleTask<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let (builder, queue) = (async_task::Builder::new().propagate_panic(true), self.clone());
        let (task, handle) = builder.spawn(|()| future, move |task| queue.push(task));
        self.push(task);
        handle.fallible()
    }

    fn push(self: &Arc<Self>, task: Runnable) {
        // A waker may be dropped while its thread ends.
        let current = CURRENT.try_with(|it| it.borrow().as_ref().map(Arc::as_ptr)).ok().flatten();
        let (now, mut state) = (Instant::now(), self.state.lock());
        if let Some(disposal) = &state.disposal {
            // If the thread could not start, the process's end closes the sockets.
            return disposal.send(task).unwrap_or_else(std::mem::forget);
        }
        state.ready.push_back((task, now));
        self.has_ready.store(true, Relaxed);
        if IS_BLOCKED.get() {
            self.add_runner_elsewhere(state);
        } else if current != Some(Arc::as_ptr(self)) {
            self.add_runner(state);
        }
    }

    /// One of the pool's threads will run it itself, as soon as it is free. Any other wakes one of those.
    fn add_runner(self: &Arc<Self>, mut state: MutexGuard<'_, State>) -> bool {
        if state.ready.is_empty() || state.runner_called_at.is_some_and(|at| at.elapsed() < RUNNER_LATE_AFTER)
        {
            return false;
        }
        state.runner_called_at = Some(Instant::now());
        let resting = state.resting_runners.pop();
        drop(state);
        if let Some(runner) = resting {
            runner.wake();
        } else {
            let queue = self.clone();
            self.threads.spawn(poll_fn(move |context| queue.run(context.waker())));
        }
        true
    }

    fn add_runner_elsewhere(self: &Arc<Self>, state: MutexGuard<'_, State>) {
        if self.add_runner(state) {
            // Tokio keeps a thread's latest task from the other threads. An empty one takes the runner's place.
            self.threads.spawn(async {});
        }
    }

    fn share_if_overdue(self: &Arc<Self>, state: MutexGuard<'_, State>) {
        let is_overdue = |(_, since): &(Runnable, Instant)| since.elapsed() >= PATIENCE;
        if state.runners < self.thread_count && state.ready.front().is_some_and(is_overdue) {
            self.add_runner_elsewhere(state);
        }
    }

    fn run(self: &Arc<Self>, runner: &Waker) -> Poll<()> {
        CURRENT.set(Some(self.clone()));
        let (began, mut state) = (Instant::now(), self.state.lock());
        (state.runners, state.runner_called_at) = (state.runners + 1, None);
        while let Some((task, _)) =
            state.ready.pop_front_if(|_| has_budget_remaining() && began.elapsed() < RUN_TIME_MAX)
        {
            self.has_ready.store(!state.ready.is_empty(), Relaxed);
            self.share_if_overdue(state);
            task.run();
            state = self.state.lock();
        }
        state.runners -= 1;
        let rests = state.resting_runners.len() < self.thread_count;
        state.resting_runners.extend(rests.then(|| runner.clone()));
        let has_more = !state.ready.is_empty();
        drop(state);
        CURRENT.set(None);
        if has_more {
            let _ = pin!(tokio::task::yield_now()).poll(&mut Context::from_waker(&Waker::from(self.clone())));
        }
        if rests { Poll::Pending } else { Poll::Ready(()) }
    }
}

/// The thread of a runner that left tasks behind has looked at its sockets.
impl Wake for RunQueue {
    fn wake(self: Arc<Self>) {
        self.add_runner(self.state.lock());
    }
}

fn with_current<T>(look: impl FnOnce(&Arc<RunQueue>) -> T) -> Option<T> {
    CURRENT.with_borrow(|queue| queue.as_ref().map(look))
}

/// Wakes another thread if tasks have waited long for this one. Work that computes calls it now and then.
pub fn share_waiting_tasks() {
    with_current(|queue| queue.has_ready.load(Relaxed).then(|| queue.share_if_overdue(queue.state.lock())));
}

/// Whether the caller is an ordinary task, and no other is ready.
pub(crate) fn is_only_ready_task() -> bool {
    with_current(|queue| !queue.has_ready.load(Relaxed)).unwrap_or(false)
}

/// Whether the caller is an ordinary task, and others are ready.
pub(crate) fn are_other_tasks_ready() -> bool {
    with_current(|queue| queue.has_ready.load(Relaxed)).unwrap_or(false)
}

/// Runs `call`, which may block. Tasks that are ready, or that it wakes, do not wait for it.
pub(crate) fn while_blocked<T>(call: impl FnOnce() -> T) -> T {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_BLOCKED.set(self.0);
        }
    }
    let _restore = Restore(IS_BLOCKED.replace(true));
    with_current(|queue| queue.add_runner_elsewhere(queue.state.lock()));
    call()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;
    use crate::threads::without_stalling_sockets;
    use crate::{Tasks, ordinary_threads};

    fn in_task<F: Future<Output = ()> + Send + 'static>(cores: usize, test: impl FnOnce(Tasks) -> F) {
        ordinary_threads(cores, false).unwrap().block_on(async {
            let tasks = Tasks::with_own_threads().unwrap();
            tasks.spawn(test(tasks.clone())).await;
        });
    }

    #[test]
    fn tasks_that_compute_get_a_thread_each() {
        static BEGUN: AtomicUsize = AtomicUsize::new(0);
        let compute = async || {
            let began = Instant::now();
            BEGUN.fetch_add(1, SeqCst);
            while BEGUN.load(SeqCst) < 4 {
                assert!(began.elapsed() < Duration::from_secs(60));
                share_waiting_tasks();
            }
        };
        in_task(3, async move |tasks| _ = join_all([(); 4].map(|()| tasks.spawn(compute()))).await);
    }

    #[test]
    fn tasks_that_start_before_or_within_a_blocked_call_do_not_wait_for_it() {
        in_task(1, async |tasks| {
            let (ran, has_run) = mpsc::channel();
            let start = |ran: mpsc::Sender<()>| tasks.spawn(async move { ran.send(()) }).detach();
            start(ran.clone());
            without_stalling_sockets(|| {
                has_run.recv_timeout(Duration::from_secs(60)).unwrap();
                start(ran);
                has_run.recv_timeout(Duration::from_secs(60)).unwrap();
            });
        });
    }

    #[test]
    fn timers_fire_although_tasks_are_always_ready() {
        in_task(1, async |tasks| {
            let restless = |context: &mut Context<'_>| {
                context.waker().wake_by_ref();
                Poll::<()>::Pending
            };
            let restless = [(); 8].map(|()| tasks.spawn(std::future::poll_fn(restless)));
            tokio::time::sleep(Duration::from_millis(20)).await;
            assert!(!restless.iter().any(crate::Task::is_finished));
        });
    }

    #[test]
    fn waiting_tasks_are_dropped_when_the_threads_end() {
        let (held, dropped) = mpsc::channel::<()>();
        in_task(1, async |tasks| {
            tasks.spawn(tokio::time::sleep(Duration::from_secs(3_600)).map(|()| drop(held))).detach();
            tokio::time::sleep(Duration::from_millis(20)).await;
        });
        assert_eq!(dropped.recv_timeout(Duration::from_secs(60)), Err(mpsc::RecvTimeoutError::Disconnected));
    }

    #[test]
    fn a_task_ends_with_its_handle_and_its_panic_reaches_whoever_awaits_it() {
        in_task(1, async |tasks| {
            let (held, dropped) = tokio::sync::oneshot::channel::<()>();
            drop(tasks.spawn(std::future::pending().map(|()| drop(held))));
            assert!(dropped.await.is_err());
            let failing = tasks.spawn(async { panic!("on purpose") });
            assert!(std::panic::AssertUnwindSafe(failing).catch_unwind().await.is_err());
            assert_eq!(tasks.panics(), 1);
        });
    }
}
