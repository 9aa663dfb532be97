//! The table from types of message to the functions that handle them.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::BoxFuture;
use hexad_model::{Cause, Error, NodeId, Result};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64;

use super::frame::{Header, decode_reply, decode_request, encode_reply};
use super::{Message, TrafficClass};
use crate::Tasks;

pub(super) fn message_type<M: Message>() -> u32 {
    type_of_name(M::NAME)
}

#[inline]
pub(super) fn type_of_name(name: &str) -> u32 {
    xxh3_64(name.as_bytes()) as u32
}

/// A handler, as the reader of a socket sees it.
pub(super) trait AnyHandler: Any + Send + Sync {
    /// Its message's name, and how many have come from peers.
    fn received(&self) -> (&'static str, u64);
    fn traffic_class(&self) -> TrafficClass;
    fn is_cancellable(&self) -> bool;
    fn is_brief(&self) -> bool;
    /// Starts tasks on the threads of the message's traffic class.
    fn tasks(&self) -> &Tasks;
    fn decode_only(&self, payload: &[u8]);
    /// The future gives the encoded reply.
    fn begin_frame(&self, from: NodeId, request: &[u8]) -> Result<BoxFuture<'static, Result<Vec<u8>>>>;
}

type Function<M> = dyn Fn(NodeId, M) -> BoxFuture<'static, Result<<M as Message>::Reply>> + Send + Sync;

struct Handler<M: Message> {
    function: Box<Function<M>>,
    tasks: Tasks,
    received: AtomicU64,
}

impl<M: Message> Handler<M> {
    /// A panic becomes an error, or the caller would wait for ever.
    fn begin(&self, from: NodeId, message: M) -> impl Future<Output = Result<M::Reply>> + use<M> {
        let begun = catch_unwind(AssertUnwindSafe(|| (self.function)(from, message))).ok();
        let tasks = self.tasks.clone();
        async move {
            if let Some(handling) = begun
                && let Ok(reply) = AssertUnwindSafe(handling).catch_unwind().await
            {
                return reply;
            }
            tasks.count_panic();
            Err(Error::Internal(format!("the handler of {} panicked", M::NAME)))
        }
    }
}

impl<M: Message> AnyHandler for Handler<M> {
    fn received(&self) -> (&'static str, u64) {
        (M::NAME, self.received.load(Relaxed))
    }

    fn traffic_class(&self) -> TrafficClass {
        M::TRAFFIC_CLASS
    }

    fn is_cancellable(&self) -> bool {
        M::CANCELLABLE
    }

    fn is_brief(&self) -> bool {
        M::IS_BRIEF
    }

    fn tasks(&self) -> &Tasks {
        &self.tasks
    }

    fn decode_only(&self, payload: &[u8]) {
        let _ = (decode_request::<M>(payload), decode_reply::<M>(payload));
    }

    fn begin_frame(&self, from: NodeId, request: &[u8]) -> Result<BoxFuture<'static, Result<Vec<u8>>>> {
        self.received.fetch_add(1, Relaxed);
        Ok(self.begin(from, decode_request(request)?).map(encode_reply::<M>).boxed())
    }
}

/// Is told the size of a message that was too large to be kept.
type OnExcess = Arc<dyn Fn(usize) + Send + Sync>;

/// Both tables go by the type of message.
#[derive(Default)]
pub(super) struct Handlers {
    functions: RwLock<FxHashMap<u32, Arc<dyn AnyHandler>>>,
    size_limits: RwLock<FxHashMap<u32, (usize, OnExcess)>>,
}

impl Handlers {
    pub fn insert<M, Reply>(
        &self,
        tasks: &Tasks,
        function: impl Fn(NodeId, M) -> Reply + Send + Sync + 'static,
    ) where
        M: Message,
        Reply: Future<Output = Result<M::Reply>> + Send + 'static,
    {
        let function = Box::new(move |from, message| function(from, message).boxed());
        let handler = Arc::new(Handler::<M> {
            function,
            tasks: tasks.in_pool(M::TRAFFIC_CLASS.pool()),
            received: 0.into(),
        });
        let replaced = self.functions.write().insert(message_type::<M>(), handler);
        let is_same_type = |old: Arc<dyn AnyHandler>| (&*old as &dyn Any).is::<Handler<M>>();
        assert!(replaced.is_none_or(is_same_type), "another type of message has the name {}", M::NAME);
    }

    pub fn clear(&self) {
        let _dropped_outside_the_lock = std::mem::take(&mut *self.functions.write());
        let _likewise = std::mem::take(&mut *self.size_limits.write());
    }

    pub fn limit_size<M: Message>(&self, bytes_max: usize, on_excess: OnExcess) {
        self.size_limits.write().insert(message_type::<M>(), (bytes_max, on_excess));
    }

    /// Whom to tell, if the frame is larger than its type of message may be.
    pub fn exceeded_limit(&self, header: &Header) -> Option<OnExcess> {
        let limits = self.size_limits.read();
        let (bytes_max, on_excess) = limits.get(&header.message_type())?;
        (header.payload_bytes() > *bytes_max).then(|| on_excess.clone())
    }

    pub fn get(&self, node: NodeId, message_type: u32) -> Result<Arc<dyn AnyHandler>> {
        let handler = self.functions.read().get(&message_type).cloned();
        handler.ok_or_else(|| Error::Unreachable {
            node,
            cause: Cause::Failed("it is starting or stopping".to_owned()),
        })
    }

    pub fn received(&self) -> Vec<(&'static str, u64)> {
        self.functions.read().values().map(|it| it.received()).filter(|&(_, count)| count > 0).collect()
    }

    pub fn nth(&self, index: usize) -> Option<Arc<dyn AnyHandler>> {
        self.functions.read().values().nth(index).cloned()
    }

    pub async fn call_locally<M: Message>(&self, node: NodeId, message: M) -> Result<M::Reply> {
        let handler = self.typed::<M>(node)?;
        let (sender, reply) = oneshot::channel();
        let task = handler.tasks.clone().spawn(async move {
            let _ = sender.send(handler.begin(node, message).await);
        });
        let _aborted_with_the_call = if M::CANCELLABLE {
            Some(task)
        } else {
            task.detach();
            None
        };
        reply.await.unwrap_or_else(|_| {
            Err(Error::Unreachable { node, cause: Cause::Failed("it is stopping".to_owned()) })
        })
    }

    pub async fn call_in_place<M: Message>(&self, node: NodeId, message: M) -> Result<M::Reply> {
        self.typed::<M>(node)?.begin(node, message).await
    }

    pub fn send_locally<M: Message>(&self, node: NodeId, message: M) {
        if let Ok(handler) = self.typed::<M>(node) {
            handler.tasks.clone().spawn(async move { drop(handler.begin(node, message).await) }).detach();
        }
    }

    fn typed<M: Message>(&self, node: NodeId) -> Result<Arc<Handler<M>>> {
        let handler: Arc<dyn Any + Send + Sync> = self.get(node, message_type::<M>())?;
        handler.downcast().map_err(|_| Error::Internal(format!("two types of message are named {}", M::NAME)))
    }
}
