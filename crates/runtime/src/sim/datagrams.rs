//! Datagrams beside a simulated stream. A cut loses them, and they pass each other and come twice.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use hexad_model::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep_until};

use super::network::Switch;
use crate::network::{Datagrams, Door};

const FRAME_BYTES_MAX: usize = 1_400;

#[derive(Default)]
struct Mailbox {
    /// By the time at which they arrive.
    frames: BTreeMap<Instant, Vec<Vec<u8>>>,
    timer: Option<Pin<Box<Sleep>>>,
    reader: Option<Waker>,
}

#[derive(Clone)]
pub(super) struct End {
    switch: Switch,
    node: NodeId,
    peer: NodeId,
    /// Who dialled whom.
    dialled: (NodeId, NodeId),
    own: Arc<Mutex<Mailbox>>,
    peers: Arc<Mutex<Mailbox>>,
}

impl End {
    /// The end of the `caller`, and that of the `callee`.
    pub fn pair(switch: &Switch, caller: NodeId, callee: NodeId) -> [Option<Box<dyn Door>>; 2] {
        let mailboxes = [Arc::default(), Arc::default()];
        [(caller, callee, 0), (callee, caller, 1)].map(|(node, peer, side)| {
            let (own, peers) = (Arc::clone(&mailboxes[side]), Arc::clone(&mailboxes[1 - side]));
            Some(Box::new(Self { switch: switch.clone(), node, peer, dialled: (caller, callee), own, peers })
                as _)
        })
    }
}

impl Door for End {
    fn offer(&self) -> Vec<u8> {
        Vec::new()
    }

    fn open(&self, _: Option<&[u8]>) -> io::Result<Arc<dyn Datagrams>> {
        Ok(Arc::new(self.clone()))
    }
}

impl Datagrams for End {
    fn frame_bytes_max(&self) -> usize {
        FRAME_BYTES_MAX
    }

    fn send(&self, frame: &[u8], _: usize) {
        let (delays, mailbox) = (self.switch.datagram_delays(), &mut *self.peers.lock());
        for delay in delays {
            mailbox.frames.entry(Instant::now() + delay).or_default().push(frame.to_vec());
        }
        mailbox.reader.take().into_iter().for_each(Waker::wake);
    }

    fn poll_receive(&self, context: &mut Context<'_>) -> Poll<Vec<u8>> {
        let mailbox = &mut *self.own.lock();
        mailbox.reader = Some(context.waker().clone());
        while let Some(mut first) = mailbox.frames.first_entry() {
            if *first.key() > Instant::now() {
                ready!(mailbox.timer.insert(Box::pin(sleep_until(*first.key()))).as_mut().poll(context));
            }
            match first.get_mut().pop() {
                Some(frame) if self.switch.passes(self.peer, self.node, self.dialled) => {
                    return Poll::Ready(frame);
                }
                Some(_lost) => {}
                None => drop(first.remove()),
            }
        }
        Poll::Pending
    }
}
