//! A node's tasks, which end with their handles or with the node.
//!
//! Dropping a [`Task`] aborts it, so cancelling a query stops all the work that it started. Every task also
//! checks on its node each time that it is polled. That is how one node among many in a process is stopped, or
//! frozen by a simulation.
//!
//! Tokio compiles its task harness four times over for each type of future or closure that it is given. So all work
//! is boxed, and its output too, before tokio sees it (journal/quick-builds.md).

use std::any::Any;
use std::future::poll_fn;
use std::marker::PhantomData;
use std::panic::{AssertUnwindSafe, Location, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, Waker, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use hexad_model::{Error, NodeId};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinError;
use tracing::Span;

use crate::Setbacks;
use crate::repoll::Repoller;
use crate::sim::Delays;
use crate::stack;
use crate::threads::{self, Spawned, ThreadPool, Threads};

/// Most blocking work waits for a disk, so this does not follow the number of cores.
const BLOCKING_THREADS: usize = 16;
const URGENT_THREADS: usize = 4;
/// Each of these threads gets a ninth of an ordinary one's share of a core, so together they get less than half.
/// A larger node has one for every two cores.
const BACKGROUND_THREADS_MIN: usize = 4;

/// What a task or a piece of blocking work gives. Most give `()`, whose box needs no allocation.
type AnyOutput = Box<dyn Any + Send>;

fn erase<T: Send + 'static>(output: T) -> AnyOutput {
    Box::new(output)
}

fn downcast<T: 'static>(output: AnyOutput) -> T {
    *output.downcast().expect("the output has the type that its work was started with")
}

/// Which threads run a piece of blocking work.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Urgency {
    Urgent,
    Ordinary,
    /// Counts as ordinary work, but has the priority of the background.
    Long,
    Background,
}

/// Starts a node's tasks in one of its pools of threads.
#[derive(Clone)]
pub struct Tasks(Arc<Shared>, ThreadPool);

struct Shared {
    stopped: AtomicBool,
    paused: AtomicBool,
    panics: AtomicUsize,
    /// Why the node has stopped itself, if it has.
    fatal: watch::Sender<Option<Error>>,
    setbacks: Setbacks,
    /// One for each task that has started, to make it check on its node.
    wakers: Mutex<Slab<Waker>>,
    blocking: Blocking,
    /// Without them, every task runs on the runtime of whoever starts it.
    threads: Option<Threads>,
    /// Tells the traces of the nodes in one process apart.
    span: Span,
}

enum Blocking {
    Threads { ordinary: Arc<Semaphore>, urgent: Arc<Semaphore>, background: Arc<Semaphore> },
    Inline(Delays),
}

impl Blocking {
    fn on_threads(threads: Option<&Threads>) -> Self {
        let permits = |threads| Arc::new(Semaphore::new(threads));
        Self::Threads {
            ordinary: permits(BLOCKING_THREADS),
            urgent: permits(URGENT_THREADS),
            background: permits(background_threads(threads)),
        }
    }
}

fn background_threads(threads: Option<&Threads>) -> usize {
    BACKGROUND_THREADS_MIN.max(threads.map_or(0, |threads| threads.cores() / 2))
}

impl Default for Tasks {
    fn default() -> Self {
        Self::new()
    }
}

impl Tasks {
    /// For tools and tests, which need no separate pools.
    pub fn new() -> Self {
        Self::with(Blocking::on_threads(None), None, Span::none())
    }

    pub(crate) fn with_own_threads() -> std::io::Result<Self> {
        let threads = Threads::start()?;
        Ok(Self::with(Blocking::on_threads(Some(&threads)), Some(threads), Span::none()))
    }

    pub(crate) fn simulated(node: NodeId, delays: Delays) -> Self {
        Self::with(Blocking::Inline(delays), None, tracing::info_span!("node", id = node))
    }

    fn with(blocking: Blocking, threads: Option<Threads>, span: Span) -> Self {
        let shared = Shared {
            stopped: AtomicBool::new(false),
            paused: AtomicBool::new(false),
            panics: AtomicUsize::new(0),
            fatal: watch::Sender::default(),
            setbacks: Setbacks::default(),
            wakers: Mutex::default(),
            blocking,
            threads,
            span,
        };
        Self(Arc::new(shared), ThreadPool::Ordinary)
    }

    /// The same node's tasks, but those that it starts run in `pool`.
    pub fn in_pool(&self, pool: ThreadPool) -> Self {
        Self(self.0.clone(), pool)
    }

    /// Starts a task, which ends with its handle or with the node.
    pub fn spawn<F>(&self, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        Task(Some(self.spawn_boxed(future.map(erase).boxed())), PhantomData)
    }

    /// Starts a task that nobody awaits, and without which the node would only seem to work. Its panic halts the node.
    #[track_caller]
    pub fn spawn_essential<F>(&self, future: F) -> Task<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let (tasks, place) = (self.clone(), Location::caller());
        self.spawn(AssertUnwindSafe(future).catch_unwind().map(move |outcome| {
            outcome.unwrap_or_else(|panic| {
                tasks.halt(Error::Internal(format!("the task that was started at {place} has panicked")));
                resume_unwind(panic)
            })
        }))
    }

    pub(crate) fn halt(&self, error: Error) {
        tracing::error!("stopping: {error}");
        self.0.fatal.send_modify(|fatal| _ = fatal.get_or_insert(error));
        self.shutdown();
    }

    pub(crate) fn watch_fatal(&self) -> watch::Receiver<Option<Error>> {
        self.0.fatal.subscribe()
    }

    pub fn setbacks(&self) -> &Setbacks {
        &self.0.setbacks
    }

    fn spawn_boxed(&self, future: BoxFuture<'static, AnyOutput>) -> Spawned<Option<AnyOutput>> {
        let future = while_node_runs(self.0.clone(), crate::waits::inherit(future));
        match &self.0.threads {
            Some(threads) => threads.spawn(self.1, future),
            #[expect(clippy::disallowed_methods, reason = "this is the wrapper")]
            None => Spawned::Tokio(tokio::spawn(future)),
        }
    }

    /// Runs `work` where it may block. Once begun it runs to its end, even if the future is dropped.
    pub async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        downcast(self.run_blocking(Urgency::Ordinary, Box::new(|| erase(work()))).await)
    }

    /// As [`Tasks::blocking`], on threads that are kept for the syncs of the commit log and of the audit.
    pub async fn urgent<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        downcast(self.run_blocking(Urgency::Urgent, Box::new(|| erase(work()))).await)
    }

    /// As [`Tasks::blocking`], on a few threads of low priority, which give way to queries and writes.
    pub async fn blocking_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        downcast(self.run_blocking(Urgency::Background, Box::new(|| erase(work()))).await)
    }

    /// As [`Tasks::blocking`]. If the request `is_long`, it gives way to short queries and to writes, but takes none of the few
    /// threads that merges need.
    pub async fn blocking_for_request<T: Send + 'static>(
        &self,
        is_long: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let urgency = if is_long { Urgency::Long } else { Urgency::Ordinary };
        downcast(self.run_blocking(urgency, Box::new(|| erase(work()))).await)
    }

    /// How many calls of [`Tasks::blocking_in_background`] run at once.
    pub fn background_threads(&self) -> usize {
        background_threads(self.0.threads.as_ref())
    }

    async fn run_blocking(&self, urgency: Urgency, work: Box<dyn FnOnce() -> AnyOutput + Send>) -> AnyOutput {
        match &self.0.blocking {
            Blocking::Threads { ordinary, urgent, background } => {
                let threads = match urgency {
                    Urgency::Urgent => urgent,
                    Urgency::Ordinary | Urgency::Long => ordinary,
                    Urgency::Background => background,
                };
                let permit = threads.clone().acquire_owned().await.expect("the semaphore is never closed");
                let work = move || {
                    let _permit = permit;
                    threads::run_blocking_work(|| stack::release_after(work))
                };
                let thread = match &self.0.threads {
                    Some(threads) if matches!(urgency, Urgency::Long | Urgency::Background) => {
                        threads.spawn_blocking_in_background(work)
                    }
                    #[expect(clippy::disallowed_methods, reason = "this is the wrapper")]
                    _ => tokio::task::spawn_blocking(work),
                };
                match thread.await.map_err(JoinError::try_into_panic) {
                    Ok(output) => output,
                    Err(Ok(panic)) => resume_unwind(panic),
                    Err(Err(_runtime_is_ending)) => std::future::pending().await,
                }
            }
            Blocking::Inline(delays) => {
                delays.wait().await;
                let output = work();
                delays.wait().await;
                output
            }
        }
    }

    /// Ends every task at its next `await`, and any that is spawned later at once.
    pub fn shutdown(&self) {
        self.0.stopped.store(true, SeqCst);
        self.wake_all();
    }

    pub fn is_shut_down(&self) -> bool {
        self.0.stopped.load(SeqCst)
    }

    /// Whether the node is neither shut down nor frozen.
    pub(crate) fn may_run(&self) -> bool {
        !self.is_shut_down() && !self.0.paused.load(SeqCst)
    }

    pub fn running(&self) -> usize {
        self.0.wakers.lock().len()
    }

    /// How many tasks have panicked. Each is a bug, even if nobody awaited the task.
    pub fn panics(&self) -> usize {
        self.0.panics.load(Relaxed)
    }

    pub(crate) fn count_panic(&self) {
        self.0.panics.fetch_add(1, Relaxed);
    }

    pub(crate) fn set_paused(&self, paused: bool) {
        self.0.paused.store(paused, SeqCst);
        self.wake_all();
    }

    /// Frees the tasks that are stranded on a thread which has long been blocked in a call to the disk.
    ///
    /// Tokio keeps the waker of a task that yields with its thread, until that thread has run its other tasks. Any other
    /// waker can hand the task to another thread. Simulated tasks have no thread to be stranded on.
    pub fn wake_stranded(&self) {
        if self.0.threads.is_some() {
            self.wake_all();
        }
    }

    fn wake_all(&self) {
        let wakers: Vec<Waker> = self.0.wakers.lock().iter().map(|(_, waker)| waker.clone()).collect();
        wakers.into_iter().for_each(Waker::wake);
    }
}

/// Gives `None` if the node stopped first.
async fn while_node_runs(shared: Arc<Shared>, future: BoxFuture<'static, AnyOutput>) -> Option<AnyOutput> {
    let waker = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let repoller = Repoller::new(waker.clone());
    let key = shared.wakers.lock().insert(waker);
    let _registration = Registration { shared: &shared, key };
    // Declared after the registration, so that the task counts as running until all that it holds is dropped.
    let mut future = future;
    let mut poll_once = |context: &mut Context<'_>| {
        if shared.stopped.load(SeqCst) {
            return Poll::Ready(None);
        }
        if shared.paused.load(SeqCst) {
            return Poll::Pending;
        }
        let _entered = shared.span.enter();
        threads::begin_poll();
        let poll = || stack::release_after(|| future.as_mut().poll(context).map(Some));
        catch_unwind(AssertUnwindSafe(poll)).unwrap_or_else(|panic| {
            shared.panics.fetch_add(1, Relaxed);
            resume_unwind(panic)
        })
    };
    poll_fn(|_| repoller.poll(&mut poll_once)).await
}

struct Registration<'a> {
    shared: &'a Shared,
    key: usize,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let _waker = self.shared.wakers.lock().remove(self.key);
    }
}

/// A running task, which is aborted when this is dropped. Awaiting it gives its output, or resumes its
/// panic. If the node is shut down first, it never completes.
#[must_use = "a task is aborted when it is dropped; call `detach` to keep it running"]
pub struct Task<T>(Option<Spawned<Option<AnyOutput>>>, PhantomData<fn() -> T>);

impl<T> Task<T> {
    /// Lets the task run until it ends or the node stops.
    pub fn detach(mut self) {
        if let Some(Spawned::Queued(handle)) = self.0.take() {
            handle.detach();
        }
    }

    pub fn is_finished(&self) -> bool {
        self.0.as_ref().is_none_or(|handle| match handle {
            Spawned::Tokio(handle) => handle.is_finished(),
            Spawned::Queued(handle) => handle.is_finished(),
        })
    }
}

impl<T: 'static> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let outcome = match &mut self.0 {
            None => return Poll::Pending,
            Some(Spawned::Tokio(handle)) => ready!(Pin::new(handle).poll(context)),
            Some(Spawned::Queued(handle)) => Ok(ready!(Pin::new(handle).poll(context)).flatten()),
        };
        self.0 = None;
        match outcome.map_err(JoinError::try_into_panic) {
            Ok(Some(output)) => Poll::Ready(downcast(output)),
            Err(Ok(panic)) => resume_unwind(panic),
            Ok(None) | Err(Err(_)) => Poll::Pending,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        // The other kind of handle aborts its task by itself.
        if let Some(Spawned::Tokio(handle)) = &self.0 {
            handle.abort();
        }
    }
}

impl<T> std::fmt::Debug for Task<T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Task").field("finished", &self.is_finished()).finish()
    }
}
