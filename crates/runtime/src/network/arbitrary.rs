//! The way in for fuzzers.

use std::io::Cursor;

use super::frame::{KINDS, encode, seal};
use super::{Network, Stream, TrafficClass, handshake, inbound};

impl Network {
    /// Decodes `bytes` as a request or reply of a type that has a handler, or reads them as a connection.
    /// Their first byte chooses which. No handler runs: what a peer asks in well-formed words is trusted.
    pub async fn decode_arbitrary(&self, bytes: &[u8]) {
        let Some((&choice, bytes)) = bytes.split_first() else { return };
        if let Some(handler) = self.0.handlers.nth(choice.into()) {
            return handler.decode_only(bytes);
        }
        // A fuzzer would never guess a checksum, so it gets some frames with true ones before its own bytes.
        let stranger = Self::offline(self.0.node, &self.0.tasks);
        let mut stream = if choice % 2 == 0 {
            handshake::hello(&stranger.0, self.0.node, TrafficClass::Control, false)
        } else {
            Vec::new()
        };
        let mut rest = bytes;
        while let Some((&[kind, number, len], tail)) = rest.split_first_chunk()
            && let (Some(&kind), Some((payload, tail))) =
                (KINDS.get(usize::from(kind)), tail.split_at_checked(len.into()))
        {
            let header = encode(&()).expect("an empty payload fits");
            stream.extend(seal([&header, payload].concat(), kind, number.into(), number.into()));
            rest = tail;
        }
        stream.extend(rest);
        let stream = Stream {
            reader: Box::new(Cursor::new(stream)),
            writer: Box::new(tokio::io::sink()),
            is_proven: true,
            door: None,
        };
        inbound::serve(stranger.0, super::TrafficClass::Query, async { Ok(stream) }).await;
    }
}
