//! Answers as Arrow and Parquet. Their rows wait in a spool of their own until the last has shown the columns' types.

use hexad_model::{AnswerRows, Error, Result};
use hexad_runtime::{Memory, Pool, Reservation};
use hexad_tables::{CELL_END, FrameFormat, FrameWriter, Survey};

use crate::sink::{Destination, Output};
use crate::spool::Spool;

/// The writer is given this much at a time, which bounds how long it keeps its thread and how fast its memory grows.
const PIECE_BYTES: usize = 64 << 10;
/// A row group of Parquet may take one part in so many of the memory for queries, and at most this much.
const GROUP_PARTS: usize = 32;
const GROUP_BYTES_MAX: usize = 16 << 20;

pub struct Frame {
    format: FrameFormat,
    survey: Survey,
    cells: Output,
}

impl Frame {
    pub fn new(format: FrameFormat, variables: &[String], spool: Spool, memory: &Memory) -> Self {
        let cells = Output::new(Destination::Spool { spool, coding: None, compressor: None }, memory);
        Self { format, survey: Survey::new(variables), cells }
    }

    pub async fn add(&mut self, batch: &AnswerRows) -> Result<()> {
        self.survey.add(batch);
        for &cell in &batch.cells {
            let term =
                if cell == AnswerRows::UNBOUND { "" } else { batch.terms.get(cell as usize).encoded() };
            if term.len() < self.cells.room_bytes() {
                self.cells.chunk().extend_from_slice(term.as_bytes());
            } else {
                self.cells.put(term.as_bytes()).await.map_err(advise)?;
            }
            self.cells.chunk().push(CELL_END);
        }
        Ok(())
    }

    /// The query has ended by now, so this takes from the memory that it had.
    pub async fn write_to(self, output: &mut Output, memory: &Memory) -> Result<()> {
        let write = async {
            let Destination::Spool { mut spool, .. } = self.cells.finish().await? else {
                unreachable!("it was given a spool")
            };
            let mut held = memory.reserve(Pool::Query, self.survey.writer_bytes(self.format)).await?;
            let group_bytes = (memory.limit(Pool::Query) / GROUP_PARTS).min(GROUP_BYTES_MAX);
            let mut writer = FrameWriter::new(self.survey, self.format, group_bytes)?;
            while let Some(chunk) = spool.next_chunk().await? {
                for piece in chunk.chunks(PIECE_BYTES) {
                    hold(&mut held, writer.bytes_needed(piece), memory)?;
                    output.put(&writer.push(piece)?).await?;
                    tokio::task::consume_budget().await;
                }
            }
            hold(&mut held, writer.bytes_needed(&[]), memory)?;
            output.put(&writer.finish()?).await
        };
        write.await.map_err(advise)
    }
}

/// It does not wait, since writers that each hold some memory would wait for each other.
fn hold(held: &mut Reservation, bytes: usize, memory: &Memory) -> Result<()> {
    if held.try_resize(bytes) {
        Ok(())
    } else if bytes > memory.limit(Pool::Query) / 2 {
        Err(Error::OverBudget(
            "this data frame, or one of its rows, is too large for this node; ask for JSON or TSV".into(),
        ))
    } else {
        Err(Error::Overloaded("there is no memory to write a data frame just now".into()))
    }
}

/// A spool that is full advises `stream=true`, which a data frame cannot follow.
fn advise(error: Error) -> Error {
    let mend = |reason: String| reason.replace("stream=true", "TSV with stream=true");
    match error {
        Error::OverBudget(reason) => Error::OverBudget(mend(reason)),
        Error::Exhausted(reason) => Error::Exhausted(mend(reason)),
        other => other,
    }
}
