//! A future that shares a task with a busier one, and is polled only when something has woken it.
//!
//! A connection waits for half a dozen rare events beside its next frame. Looking at each of them for every frame would
//! cost more than reading the frame.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;

pub(super) struct Dormant<'a, T> {
    future: BoxFuture<'a, T>,
    alarm: Arc<Alarm>,
}

struct Alarm {
    has_rung: AtomicBool,
    task: AtomicWaker,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, SeqCst);
        self.task.wake();
    }
}

impl<'a, T> Dormant<'a, T> {
    pub fn new(future: impl Future<Output = T> + Send + 'a) -> Self {
        let alarm = Alarm { has_rung: AtomicBool::new(true), task: AtomicWaker::new() };
        Self { future: Box::pin(future), alarm: Arc::new(alarm) }
    }

    /// While `may_have_yielded`, it is polled like any future. Tokio keeps the wake that ends a yield with its thread,
    /// which may block on the disk before it delivers it.
    pub fn wait(&mut self, may_have_yielded: impl Fn() -> bool) -> impl Future<Output = T> {
        poll_fn(move |context| {
            self.alarm.task.register(context.waker());
            if !self.alarm.has_rung.swap(false, SeqCst) && !may_have_yielded() {
                return Poll::Pending;
            }
            let waker = Waker::from(self.alarm.clone());
            self.future.as_mut().poll(&mut Context::from_waker(&waker))
        })
    }
}
