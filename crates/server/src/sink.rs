//! Takes rows from the engine, and turns them into chunks for a spool or straight for the client.

use hexad_model::{AnswerRows, Error, Result};
use hexad_node::AnswerSink;
use hexad_runtime::{Memory, Pool, Reservation};
use tokio::sync::mpsc;

use crate::Problem;
use crate::coding::{Coding, Compressor};
use crate::connections::{Connection, Hold};
use crate::results::{Format, ResultWriter, Shape};
use crate::spool::Spool;

/// Large enough to make system calls rare, and small enough to stay in the processor's cache.
const CHUNK_BYTES: usize = 120 << 10;
/// With room for the row that crosses the line, so that the chunk is not copied to grow.
const CHUNK_CAPACITY_BYTES: usize = 128 << 10;
/// Shorter answers fit in a packet as they are.
const COMPRESSED_BYTES_MIN: usize = 1024;

pub struct Sink {
    writer: ResultWriter,
    output: Output,
    /// For the escaped terms of the batch that is being written.
    escaped: Reservation,
    memory: Memory,
}

struct Output {
    chunk: Vec<u8>,
    destination: Destination,
    /// A few chunks, whatever the answer is. The engine bounds the queries that run, so these are counted without
    /// waiting.
    buffers: Reservation,
}

pub enum Destination {
    Spool {
        spool: Spool,
        coding: Option<Coding>,
        compressor: Option<Compressor>,
    },
    Stream {
        client: mpsc::Sender<Streamed>,
        connection: Connection,
        /// Taken with the first full chunk. A shorter answer never waits for its client, and needs none.
        permit: Option<Hold>,
    },
    /// `explain=analyze` does all the work, and throws the answer away.
    Nowhere,
}

pub enum Streamed {
    Chunk(Vec<u8>),
    Last(Vec<u8>),
    Failed(Problem),
}

impl Sink {
    pub fn new(format: Format, shape: &Shape, destination: Destination, memory: &Memory) -> Self {
        let writer = ResultWriter::new(format, shape);
        let mut chunk = Vec::with_capacity(4096);
        writer.begin(&mut chunk);
        let output = Output { chunk, destination, buffers: memory.empty(Pool::Client) };
        Self { writer, output, escaped: memory.empty(Pool::Client), memory: memory.clone() }
    }

    pub async fn finish(self) -> Result<Destination> {
        let Output { mut chunk, mut destination, buffers: _buffers } = self.output;
        self.writer.end(&mut chunk)?;
        destination.push(chunk, true).await?;
        Ok(destination)
    }
}

impl AnswerSink for Sink {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        let Self { writer, output, escaped, memory } = self;
        // It only saves time, so it leaves half of the pool to requests.
        let reserve = |bytes: usize| {
            memory.used(Pool::Client) + bytes <= memory.limit(Pool::Client) / 2 && escaped.try_grow(bytes)
        };
        if writer.prepare(&batch, reserve)? {
            let mut row = 0;
            while row < batch.rows {
                row = writer.write(&batch, row, &mut output.chunk, CHUNK_BYTES)?;
                output.pass_on_if_full().await?;
            }
        } else {
            for row in 0..batch.rows {
                for mut piece in writer.pieces(&batch, row)? {
                    while piece.write_some(&mut output.chunk) {
                        output.pass_on_if_full().await?;
                    }
                }
            }
        }
        writer.forget_batch();
        escaped.shrink(usize::MAX);
        Ok(())
    }
}

impl Output {
    async fn pass_on_if_full(&mut self) -> Result<()> {
        let held_bytes = self.chunk.capacity() + self.destination.size_bytes();
        if held_bytes > self.buffers.bytes() {
            self.buffers.force_grow(held_bytes - self.buffers.bytes());
        }
        if self.chunk.len() >= CHUNK_BYTES {
            let full = std::mem::replace(&mut self.chunk, Vec::with_capacity(CHUNK_CAPACITY_BYTES));
            self.destination.push(full, false).await?;
            tokio::task::consume_budget().await;
        }
        Ok(())
    }
}

impl Destination {
    pub async fn push(&mut self, mut chunk: Vec<u8>, last: bool) -> Result<()> {
        match self {
            Self::Spool { spool, coding, compressor } => {
                if let Some(coding) =
                    coding.filter(|_| compressor.is_some() || chunk.len() >= COMPRESSED_BYTES_MIN)
                {
                    chunk = compressor.get_or_insert_with(|| Compressor::new(coding)).compress(&chunk, last);
                }
                spool.push(chunk, last).await
            }
            Self::Stream { client, connection, permit } => {
                if permit.is_none() && !last {
                    let refusal =
                        || Error::Overloaded("too many answers are being streamed from this node".into());
                    *permit = Some(connection.begin_stream().await.ok_or_else(refusal)?);
                }
                let piece = if last { Streamed::Last(chunk) } else { Streamed::Chunk(chunk) };
                let _waiting = hexad_runtime::Wait::Client.begin();
                client.send(piece).await.map_err(|_| Error::Invalid("the client hung up".into()))
            }
            Self::Nowhere => Ok(()),
        }
    }

    fn size_bytes(&self) -> usize {
        match self {
            Self::Spool { spool, compressor, .. } => {
                usize::from(spool.is_writing()) * CHUNK_CAPACITY_BYTES
                    + compressor.as_ref().map_or(0, |_| Compressor::SIZE_BYTES)
            }
            Self::Stream { permit: None, .. } => 0,
            Self::Stream { client, .. } => {
                (client.max_capacity() + 1) * CHUNK_CAPACITY_BYTES + Compressor::SIZE_BYTES
            }
            Self::Nowhere => 0,
        }
    }
}
