//! A node's three pools of threads.
//!
//! The kernel shares the cores evenly among the threads of all processes, and knows nothing of what they do. So
//! work that must never wait, and work that should always give way, each need threads of their own.

use std::any::Any;
use std::cell::{Cell, OnceCell};
use std::io;
use std::pin::Pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use async_task::FallibleTask;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use crate::run_queue::{self, RunQueue};
use crate::stack;

/// A thread that gives way gets about a ninth of another's share of a core. With much less, a lock that it holds
/// would stay held for long.
const NICENESS: i32 = 10;
/// Threads that wait for the disk come and go, so that an idle node has only a handful. One outlasts the second
/// between two checks of the disk, or each check would start a thread.
const IDLE_THREAD_LIFE: Duration = Duration::from_millis(1_250);
/// A node has one control thread for this many cores. They mostly sleep, and a second one is woken in vain at most steps of a
/// commit, which costs 4 to 10% of the main job's CPU (journal/one-control-thread.md).
const CORES_PER_CONTROL_THREAD: usize = 32;

/// How many threads all the pools of this process have, including those that wait for the disk.
static THREADS: AtomicUsize = AtomicUsize::new(0);
static PREPARE_THREAD: OnceLock<fn()> = OnceLock::new();

thread_local! {
    /// On an ordinary or a control thread, a permit for each thread of its pool that may block. That is all but one.
    static SPARE_THREADS: OnceCell<Arc<Semaphore>> = const { OnceCell::new() };
    /// How often the task that is being polled has called [`hand_tasks_over`]. `None` during blocking work.
    static BLOCKING_CALLS: Cell<Option<u32>> = const { Cell::new(Some(0)) };
    static DUTY: Cell<Option<Box<dyn Duty>>> = const { Cell::new(None) };
    static IS_CONTROL_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Something that a task may put down for a moment, but not for as long as a disk may block.
pub(crate) trait Duty: Any {
    /// Starts another task that takes it on.
    fn hand_over(self: Box<Self>);
}

/// Runs `work`, and gives `duty` back unless that has blocked.
pub(crate) fn putting_down<D: Duty>(duty: Box<D>, work: impl FnOnce()) -> Option<Box<D>> {
    DUTY.set(Some(duty));
    work();
    let duty: Box<dyn Any> = DUTY.take()?;
    Some(duty.downcast().expect("work puts down no duty of its own"))
}

pub(crate) fn is_control_thread() -> bool {
    IS_CONTROL_THREAD.get()
}

/// Which of a node's threads run a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ThreadPool {
    /// The commit log and the failure detector, with their connections. No query work runs here, so queries
    /// cannot make a healthy node look dead.
    Control,
    /// Clients' connections, short queries, and all else.
    Ordinary,
    /// Long queries. These threads have a low priority, so the kernel interrupts them for any other work, even
    /// that of another node on the same machine.
    Background,
}

/// The [`ThreadPool::Ordinary`] threads of a node that computes on up to `cores` at once. There is one thread
/// more, so that sockets are read and `/health` is answered while all the others compute.
///
/// With `gives_way` they have a lower priority than the control threads.
pub fn ordinary_threads(cores: usize, gives_way: bool) -> io::Result<Runtime> {
    let niceness = own_niceness() + if gives_way { NICENESS } else { 0 };
    socket_threads("hexad", cores + 1, move || begin_thread(niceness))
}

/// A pool that has sockets and timers. Each of its threads first calls `begin`.
fn socket_threads(
    name: &str,
    threads: usize,
    begin: impl Fn() + Send + Sync + 'static,
) -> io::Result<Runtime> {
    let spare = Arc::new(Semaphore::new(threads - 1));
    let begin = move || {
        begin();
        SPARE_THREADS.with(|cell| _ = cell.set(spare.clone()));
    };
    configure(&mut Builder::new_multi_thread(), name, begin).worker_threads(threads).enable_all().build()
}

/// Has every thread of a pool that starts from now on call `prepare` first. Only the first call counts.
pub fn prepare_threads_with(prepare: fn()) {
    PREPARE_THREAD.get_or_init(|| prepare);
}

/// The memory that the threads of this process may keep without a reservation.
pub fn threads_bytes() -> usize {
    THREADS.load(SeqCst) * stack::KEPT_BYTES
}

pub(crate) fn serves_sockets() -> bool {
    SPARE_THREADS.with(|spare| spare.get().is_some()) && BLOCKING_CALLS.get().is_some()
}

/// Runs `call`, which may block for any time, while the sockets and timers of this thread's pool go on.
///
/// Each further thread has a stack and an allocator's cache, so one is asked for only if the pool has none to spare.
pub(crate) fn without_stalling_sockets<T>(call: impl FnOnce() -> T) -> T {
    if !serves_sockets() {
        return call();
    }
    if let Some(duty) = DUTY.take() {
        duty.hand_over();
    }
    let call = || run_queue::while_blocked(call);
    let Some(_spare) = SPARE_THREADS.with(|spare| spare.get()?.clone().try_acquire_owned().ok()) else {
        return hand_tasks_over(call);
    };
    // Tokio keeps a thread's latest task from the other threads, and lets them sleep with nobody watching the sockets.
    // The first empty task takes that task's place. The second pushes the first out, which wakes another thread.
    for _ in 0..2 {
        Handle::current().spawn(async {});
    }
    call()
}

/// Runs `call` while a further thread takes this one's place in its pool.
fn hand_tasks_over<T>(call: impl FnOnce() -> T) -> T {
    BLOCKING_CALLS.set(BLOCKING_CALLS.get().map(|calls| calls.wrapping_add(1)));
    tokio::task::block_in_place(|| {
        let output = call();
        // If no thread has taken over by now, this one takes its tasks back, and the next call asks for yet another.
        // On a busy machine that starts hundreds. Once one has taken over, the rest of the poll asks for none. That is
        // nearly sure after one wait, and the later ones are for the exceptions.
        if BLOCKING_CALLS.get().is_some_and(u32::is_power_of_two) {
            wait_for_requested_threads();
        }
        output
    })
}

/// Returns once all that was given to the pool of blocking threads has begun. The pool goes in order.
fn wait_for_requested_threads() {
    let (begun, has_begun) = std::sync::mpsc::channel::<()>();
    Handle::current().spawn_blocking(move || drop(begun));
    let _ = has_begun.recv();
}

/// To be called before a task is polled.
pub(crate) fn begin_poll() {
    BLOCKING_CALLS.set(Some(0));
}

/// Runs `work` that has a blocking thread to itself, on which no socket depends. Later the thread may serve some.
pub(crate) fn run_blocking_work<T>(work: impl FnOnce() -> T) -> T {
    BLOCKING_CALLS.set(None);
    let output = work();
    begin_poll();
    output
}

fn own_niceness() -> i32 {
    rustix::process::getpriority_process(None).unwrap_or_default()
}

fn begin_thread(niceness: i32) {
    stack::note_top();
    // Only Linux has a priority for each thread.
    if cfg!(target_os = "linux") {
        let _ = rustix::process::setpriority_process(None, niceness);
    }
}

/// Each of the pool's threads is counted, and first calls `begin`.
fn configure<'a>(
    builder: &'a mut Builder,
    name: &str,
    begin: impl Fn() + Send + Sync + 'static,
) -> &'a mut Builder {
    builder.thread_name(name).thread_stack_size(stack::SIZE_BYTES).thread_keep_alive(IDLE_THREAD_LIFE);
    builder.on_thread_stop(|| _ = THREADS.fetch_sub(1, SeqCst)).on_thread_start(move || {
        THREADS.fetch_add(1, SeqCst);
        PREPARE_THREAD.get().inspect(|prepare| prepare());
        begin();
    })
}

/// The number of cores that was given to [`ordinary_threads`].
pub(crate) fn cores(ordinary: &Handle) -> usize {
    (ordinary.metrics().num_workers() - 1).max(1)
}

/// A task's handle.
pub(crate) enum Spawned<T> {
    Tokio(JoinHandle<T>),
    Queued(FallibleTask<T>),
}

/// A background task. The timers and tasks that it starts belong to the ordinary threads, where they fire on time. It can
/// also start some while it is dropped, as an HTTP client does that puts a connection back.
struct Entering<F> {
    ordinary: Handle,
    /// `None` only while this is being dropped.
    future: Option<Pin<Box<F>>>,
}

impl<F: Future> Future for Entering<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let Self { ordinary, future } = self.get_mut();
        let _entered = ordinary.enter();
        future.as_mut().expect("it has not been dropped").as_mut().poll(context)
    }
}

impl<F> Drop for Entering<F> {
    fn drop(&mut self) {
        let _entered = self.ordinary.enter();
        self.future = None;
    }
}

pub(crate) struct Threads {
    ordinary: Handle,
    run_queue: Arc<RunQueue>,
    /// `None` only while this is being dropped.
    control: Option<Runtime>,
    /// Started by its first task, since most nodes never have one. `None` if that failed.
    background: OnceLock<Option<Runtime>>,
    /// Used only for its pool of blocking threads, so it has no thread while there is no such work.
    background_blocking: OnceLock<Option<Runtime>>,
}

impl Threads {
    /// The caller's runtime supplies the ordinary threads.
    pub fn start() -> io::Result<Self> {
        let ordinary = Handle::current();
        let control_threads = cores(&ordinary).div_ceil(CORES_PER_CONTROL_THREAD);
        let control = socket_threads("hexad-control", control_threads, || IS_CONTROL_THREAD.set(true))?;
        Ok(Self {
            run_queue: RunQueue::new(ordinary.clone()),
            ordinary,
            control: Some(control),
            background: OnceLock::new(),
            background_blocking: OnceLock::new(),
        })
    }

    pub fn cores(&self) -> usize {
        cores(&self.ordinary)
    }

    pub fn spawn<F>(&self, pool: ThreadPool, future: F) -> Spawned<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        match (pool, &self.control) {
            (ThreadPool::Control, Some(control)) => Spawned::Tokio(control.spawn(future)),
            (ThreadPool::Background, _) if let Some(background) = self.background() => {
                let future = Entering { ordinary: self.ordinary.clone(), future: Some(Box::pin(future)) };
                Spawned::Tokio(background.spawn(future))
            }
            _ => Spawned::Queued(self.run_queue.spawn(future)),
        }
    }

    /// Runs `work` on a thread of low priority that may block.
    pub fn spawn_blocking_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let start = || {
            let (niceness, mut builder) = (own_niceness() + NICENESS, Builder::new_current_thread());
            configure(&mut builder, "hexad-long", move || begin_thread(niceness)).build().ok()
        };
        let runtime = self.background_blocking.get_or_init(start).as_ref();
        runtime.map_or(&self.ordinary, Runtime::handle).spawn_blocking(work)
    }

    fn background(&self) -> Option<&Runtime> {
        let start = || {
            let (niceness, mut builder) = (own_niceness() + NICENESS, Builder::new_multi_thread());
            builder.worker_threads(cores(&self.ordinary));
            configure(&mut builder, "hexad-long", move || begin_thread(niceness)).build().ok()
        };
        self.background.get_or_init(start).as_ref()
    }
}

impl Drop for Threads {
    /// A runtime that is simply dropped waits for its threads, and this may be one of them.
    fn drop(&mut self) {
        let runtimes = [
            self.control.take(),
            self.background.take().flatten(),
            self.background_blocking.take().flatten(),
        ];
        runtimes.into_iter().flatten().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Tasks;

    #[test]
    fn a_task_runs_in_the_pool_that_was_named_wherever_it_is_started_from() {
        ordinary_threads(1, false).unwrap().block_on(async {
            let tasks = Tasks::with_own_threads().unwrap();
            let thread_name = async || std::thread::current().name().unwrap().to_owned();
            for (pool, name) in
                [(ThreadPool::Control, "hexad-control"), (ThreadPool::Background, "hexad-long")]
            {
                let ordinary = tasks.clone();
                let names = async move { [thread_name().await, ordinary.spawn(thread_name()).await] };
                assert_eq!(tasks.in_pool(pool).spawn(names).await, [name, "hexad"]);
            }
        });
    }

    #[test]
    fn a_background_task_that_is_cancelled_can_set_a_timer_while_it_is_dropped() {
        struct SetsTimer(tokio::sync::mpsc::UnboundedSender<()>);
        impl Drop for SetsTimer {
            fn drop(&mut self) {
                let fired = self.0.clone();
                Handle::current().spawn(async move {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    fired.send(())
                });
            }
        }
        ordinary_threads(1, false).unwrap().block_on(async {
            let (tasks, (events, mut seen)) =
                (Tasks::with_own_threads().unwrap(), tokio::sync::mpsc::unbounded_channel());
            let task = tasks.in_pool(ThreadPool::Background).spawn(async move {
                let guard = SetsTimer(events);
                guard.0.send(()).unwrap();
                std::future::pending::<()>().await
            });
            seen.recv().await;
            drop(task);
            assert_eq!(seen.recv().await, Some(()));
        });
    }

    #[test]
    fn brief_calls_to_the_disk_start_few_threads_although_threads_are_slow_to_start() {
        static STARTED: AtomicUsize = AtomicUsize::new(0);
        let begin = || {
            STARTED.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::from_millis(50));
        };
        socket_threads("hexad", 1, begin).unwrap().block_on(async {
            let calls = async { (0..400).for_each(|_| without_stalling_sockets(|| ())) };
            Tasks::new().spawn(calls).await;
        });
        assert!(STARTED.load(SeqCst) < 40, "{STARTED:?} threads");
    }

    #[test]
    fn calls_to_the_disk_start_no_thread_while_the_pool_has_one_to_spare() {
        static STARTED: AtomicUsize = AtomicUsize::new(0);
        socket_threads("hexad", 2, || _ = STARTED.fetch_add(1, SeqCst)).unwrap().block_on(async {
            for _ in 0..20 {
                Tasks::new().spawn(async { without_stalling_sockets(|| ()) }).await;
            }
        });
        assert!(STARTED.load(SeqCst) <= 2, "{STARTED:?} threads");
    }

    /// The task that blocks is started last, so it runs next on the same thread.
    #[test]
    fn a_task_that_yielded_just_before_a_blocked_call_can_be_woken() {
        ordinary_threads(1, false).unwrap().block_on(async {
            let tasks = Tasks::with_own_threads().unwrap();
            let (resumed, has_resumed) = std::sync::mpsc::channel();
            let block =
                async move { without_stalling_sockets(|| has_resumed.recv_timeout(Duration::from_secs(60))) };
            let spawner = tasks.clone();
            let yielder = tasks.spawn(async move {
                let blocker = spawner.spawn(block);
                tokio::task::yield_now().await;
                let _ = resumed.send(());
                blocker.await
            });
            while !yielder.is_finished() {
                tokio::time::sleep(Duration::from_millis(20)).await;
                tasks.wake_stranded();
            }
            assert_eq!(yielder.await, Ok(()));
        });
    }

    /// Each call blocks until a task that was started just before it has seen a timer fire.
    #[test]
    fn blocked_calls_hold_up_no_task_and_no_timer() {
        ordinary_threads(2, false).unwrap().block_on(async {
            for calls in [1, 1, 1, 2, 3, 8] {
                let call = async || {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                    let (fired, has_fired) = std::sync::mpsc::channel();
                    Handle::current().spawn(async move {
                        tokio::time::sleep(Duration::from_millis(5)).await;
                        fired.send(())
                    });
                    without_stalling_sockets(|| has_fired.recv_timeout(Duration::from_secs(60)))
                };
                let tasks = Tasks::new();
                for call in (0..calls).map(|_| tasks.spawn(call())).collect::<Vec<_>>() {
                    assert_eq!(call.await, Ok(()));
                }
            }
        });
    }
}
