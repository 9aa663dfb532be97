//! Takes rows from the engine, and turns them into chunks for a spool or straight for the client.

use hexad_model::{AnswerRows, Error, Result};
use hexad_node::AnswerSink;
use hexad_runtime::{Memory, Pool, Reservation};
use tokio::sync::mpsc;

use crate::Problem;
use crate::coding::{Coding, Compressor};
use crate::connections::{Connection, Hold};
use crate::frames::Frame;
use crate::results::{Format, ResultWriter, Shape, Turtle};
use crate::spool::Spool;

/// Large enough to make system calls rare, and small enough to stay in the processor's cache.
pub const CHUNK_BYTES: usize = 120 << 10;
/// With room for the row that crosses the line, so that the chunk is not copied to grow.
pub const CHUNK_CAPACITY_BYTES: usize = 128 << 10;
/// Shorter answers fit in a packet as they are.
const COMPRESSED_BYTES_MIN: usize = 1024;
/// A batch with fewer cells is written in less time than it takes to send a chunk.
const PUT_OFF_CELLS_MIN: usize = 8 << 10;
/// Turtle groups the triples that fit in this much.
const WINDOW_BYTES_MAX: usize = 32 << 20;

pub struct Sink {
    writer: Writer,
    output: Output,
    /// Takes the batches that there is memory to group. `writer` gives the others a line for each triple.
    turtle: Option<Box<Turtle>>,
    /// For the escaped terms of the batch that is being written, or for Turtle's window.
    escaped: Reservation,
    memory: Memory,
}

#[expect(
    clippy::large_enum_variant,
    reason = "nearly every answer is text, which a box would cost an allocation"
)]
enum Writer {
    Text(ResultWriter),
    Frame(Box<Frame>),
}

pub struct Output {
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
        let (writer, mut output) = (ResultWriter::new(format, shape), Output::new(destination, memory));
        writer.begin(&mut output.chunk);
        Self::with(Writer::Text(writer), output, memory)
    }

    pub fn of_frame(frame: Frame, destination: Destination, memory: &Memory) -> Self {
        Self::with(Writer::Frame(Box::new(frame)), Output::new(destination, memory), memory)
    }

    fn with(writer: Writer, output: Output, memory: &Memory) -> Self {
        Self { writer, output, turtle: None, escaped: memory.empty(Pool::Client), memory: memory.clone() }
    }

    #[must_use]
    pub fn with_turtle(self, turtle: Option<Turtle>) -> Self {
        Self { turtle: turtle.map(Box::new), ..self }
    }

    pub async fn finish(mut self) -> Result<Destination> {
        if let Some(turtle) = &mut self.turtle {
            Box::pin(turtle.write_window(&mut self.output)).await?;
        }
        match self.writer {
            Writer::Text(writer) => writer.end(&mut self.output.chunk)?,
            Writer::Frame(frame) => Box::pin(frame.write_to(&mut self.output, &self.memory)).await?,
        }
        self.output.finish().await
    }
}

impl AnswerSink for Sink {
    async fn rows(&mut self, batch: AnswerRows) -> Result<()> {
        let Self { writer, output, turtle, escaped, memory } = self;
        let writer = match writer {
            Writer::Text(writer) => writer,
            Writer::Frame(frame) => return Box::pin(frame.add(&batch)).await,
        };
        // It only saves time, so it leaves half of the pool to requests.
        let reserve = |escaped: &mut Reservation, bytes: usize| {
            memory.used(Pool::Client) + bytes <= memory.limit(Pool::Client) / 2 && escaped.try_grow(bytes)
        };
        if let Some(turtle) = turtle {
            let (bytes, is_streamed) =
                (Turtle::bytes_for(&batch), matches!(output.destination, Destination::Stream { .. }));
            let mut has_room = escaped.bytes() + bytes <= WINDOW_BYTES_MAX && reserve(escaped, bytes);
            if !has_room {
                Box::pin(turtle.write_window(output)).await?;
                escaped.shrink(usize::MAX);
                has_room = reserve(escaped, bytes);
            }
            if has_room {
                turtle.add(batch);
                if is_streamed {
                    Box::pin(turtle.write_window(output)).await?;
                    escaped.shrink(usize::MAX);
                }
                return Ok(());
            }
        }
        if writer.prepare(&batch, |bytes| reserve(escaped, bytes))? {
            let (mut row, left) = (0, output.try_put_off(writer, batch));
            while let Some(batch) = left.as_ref().filter(|batch| row < batch.rows) {
                row = writer.write(batch, row, &mut output.chunk, CHUNK_BYTES)?;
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
    pub fn new(destination: Destination, memory: &Memory) -> Self {
        Self { chunk: Vec::with_capacity(4096), destination, buffers: memory.empty(Pool::Client) }
    }

    /// How much the chunk takes before it is full.
    pub fn room_bytes(&self) -> usize {
        CHUNK_BYTES.saturating_sub(self.chunk.len())
    }

    /// Takes bytes of any length.
    pub async fn put(&mut self, mut bytes: &[u8]) -> Result<()> {
        while let Some((first, rest)) = bytes.split_at_checked(self.room_bytes()) {
            self.chunk.extend_from_slice(first);
            self.pass_on_if_full().await?;
            bytes = rest;
        }
        self.chunk.extend_from_slice(bytes);
        Ok(())
    }

    /// Leaves a prepared batch to be written as it is sent, or gives it back. The length of a compressed answer could not be told.
    fn try_put_off(&mut self, writer: &mut ResultWriter, batch: AnswerRows) -> Option<AnswerRows> {
        if let Destination::Spool { spool, coding: None, .. } = &mut self.destination
            && batch.cells.len() >= PUT_OFF_CELLS_MIN
            && let Some(text_bytes) = writer.text_bytes(&batch)
            && let held_bytes = writer.unwritten_bytes(&batch) + self.chunk.capacity()
        {
            let mut batch = Some(batch);
            spool.try_push_rows(self.chunk.len() + text_bytes, held_bytes, || {
                writer.put_off(std::mem::take(&mut self.chunk), batch.take().expect("it is called once"))
            });
            return batch;
        }
        Some(batch)
    }

    pub async fn finish(self) -> Result<Destination> {
        let Self { chunk, mut destination, buffers: _buffers } = self;
        destination.push(chunk, true).await?;
        Ok(destination)
    }

    /// The caller may add a row to it, and must then call [`Self::pass_on_if_full`].
    pub fn chunk(&mut self) -> &mut Vec<u8> {
        &mut self.chunk
    }

    pub async fn pass_on_if_full(&mut self) -> Result<()> {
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

#[cfg(test)]
mod tests {
    use hexad_model::Term;
    use hexad_runtime::Env;

    use super::*;
    use crate::connections::tests::lone_connection;
    use crate::spool::Spools;

    fn batch(rows: usize) -> AnswerRows {
        let texts = ["plain", "say \"hi\", <é>\n", ""];
        let terms = texts.map(|text| Term::typed(text, "x:type"));
        let cell = |cell: usize| [0, 1, 2, 2, AnswerRows::UNBOUND][cell % 5];
        let (terms, cells) = (terms.iter().map(Term::as_ref).collect(), (0..2 * rows).map(cell).collect());
        AnswerRows { terms, rows, width: 2, cells, ids: Vec::new() }
    }

    #[tokio::test]
    async fn large_batches_are_written_as_they_are_sent_until_the_spool_needs_its_disk() {
        let folder = tempfile::tempdir().unwrap();
        let env = Env::offline(1, folder.path(), 128 << 20).unwrap();
        let (spools, shape) =
            (Spools::new(&env, 1 << 30).unwrap(), Shape::Solutions(vec!["a".into(), "b".into()]));
        let large = PUT_OFF_CELLS_MIN;
        for format in [Format::Json, Format::Xml, Format::Csv, Format::Tsv] {
            let spool = spools.open(&lone_connection());
            let destination = Destination::Spool { spool, coding: None, compressor: None };
            let mut sink = Sink::new(format, &shape, destination, &env.memory);
            let (mut writer, mut expected) = (ResultWriter::new(format, &shape), Vec::new());
            writer.begin(&mut expected);
            for (number, rows) in [large, 3, large, 64 * large, large].into_iter().enumerate() {
                assert!(writer.prepare(&batch(rows), |_| true).unwrap());
                writer.write(&batch(rows), 0, &mut expected, usize::MAX).unwrap();
                sink.rows(batch(rows)).await.unwrap();
                let is_put_off = sink.output.chunk.capacity() == 0;
                assert_eq!(is_put_off, [0, 2].contains(&number), "{format:?}, batch {number}");
            }
            writer.end(&mut expected).unwrap();
            let Destination::Spool { spool, .. } = sink.finish().await.unwrap() else { unreachable!() };
            assert!(spool.file_bytes() > 0);
            assert_eq!(spool.len_bytes(), expected.len() as u64);
            assert!(axum::body::to_bytes(spool.into_body(), usize::MAX).await.unwrap() == expected);
            assert_eq!(env.memory.used(Pool::Client), 0);
        }
    }
}
