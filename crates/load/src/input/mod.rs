//! Step 1: reads every input into chunks. Nothing is sent to the cluster until all of it has parsed.
//!
//! Reader threads decompress, and cut the line-based syntaxes into blocks. Parser threads take a block or a
//! whole document at a time, and each fills a chunk of its own.

pub(crate) mod chunk;
mod lines;
mod parser;
mod plain;
pub(crate) mod source;

use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use hexad_model::{Error, Result};
use indicatif::ProgressBar;
use oxrdfio::RdfFormat;
use parking_lot::Mutex;

use self::chunk::{ChunkBuilder, Parsed};
use self::lines::{Block, Blocks};
use self::parser::Document;
use self::source::Source;
use crate::parallel;
use crate::partitions::Partitions;
use crate::progress::Stop;
use crate::scratch::ScratchSpace;
use crate::settings::Settings;

const BLOCK_BYTES: usize = 512 << 10;

/// A document's position among the inputs, and the lines before a block of it.
type Place = (usize, u64);

enum Work {
    Block(Block),
    WholeDocument,
}

struct Input<'a> {
    documents: Vec<Document<'a>>,
    progress: &'a ProgressBar,
    stop: &'a Stop,
    /// The earliest error so far. Blocks are parsed out of order, and a user wants the first bad line.
    error: Mutex<Option<(Place, Error)>>,
    spare_buffers: Mutex<Vec<Vec<u8>>>,
}

pub(crate) fn parse(
    sources: &[Source],
    settings: &Settings,
    partitions: &Partitions,
    space: &Arc<ScratchSpace>,
    progress: &ProgressBar,
    stop: &Stop,
) -> Result<Parsed> {
    let documents = sources.iter().map(|source| Document::new(source, settings)).collect::<Result<_>>()?;
    let input = Input { documents, progress, stop, error: Mutex::default(), spare_buffers: Mutex::default() };
    let parsed = Mutex::new(Parsed::new(partitions));
    let chunks = (0..settings.threads)
        .map(|_| ChunkBuilder::new(settings.chunk_bytes(), partitions, space, &parsed))
        .collect::<Result<Vec<_>>>()?;
    let (sender, receiver) = crossbeam_channel::bounded(settings.threads);
    std::thread::scope(|scope| {
        for chunk in chunks {
            let (input, receiver) = (&input, receiver.clone());
            scope.spawn(move || input.parse_all(&receiver, chunk));
        }
        drop(receiver);
        let sender = sender;
        parallel::map(0..sources.len(), settings.threads, |index| {
            input.read(index, &sender);
            stop.check()
        })
    })?;
    match input.error.into_inner() {
        Some((_, error)) => Err(error),
        None => Ok(parsed.into_inner()),
    }
}

impl Input<'_> {
    fn read(&self, index: usize, parsers: &Sender<(Place, Work)>) {
        let document = &self.documents[index];
        let send = |place, work| !self.is_moot(place) && parsers.send((place, work)).is_ok();
        if !matches!(document.source.format, RdfFormat::NTriples | RdfFormat::NQuads) {
            send((index, 0), Work::WholeDocument);
            return;
        }
        let mut blocks = match document.source.read(self.progress) {
            Ok(text) => Blocks::new(text, BLOCK_BYTES),
            Err(error) => return self.fail((index, 0), document.error(error)),
        };
        loop {
            let buffer = self.spare_buffers.lock().pop().unwrap_or_default();
            match blocks.next(buffer) {
                Ok(Some(block)) => {
                    if !send((index, block.lines_before), Work::Block(block)) {
                        return;
                    }
                }
                Ok(None) => return,
                Err(error) => {
                    let lines = blocks.lines();
                    return self.fail((index, lines), document.error(format!("after line {lines}: {error}")));
                }
            }
        }
    }

    fn parse_all(&self, work: &Receiver<(Place, Work)>, mut chunk: ChunkBuilder<'_>) {
        for (place, work) in work.iter().filter(|(place, _)| !self.is_moot(*place)) {
            let document = &self.documents[place.0];
            let parsed = match work {
                Work::Block(block) => {
                    let parsed = document.parse_block(&block, &mut chunk);
                    self.spare_buffers.lock().push(block.text);
                    parsed
                }
                Work::WholeDocument => match document.source.read(self.progress) {
                    Ok(text) => document.parse_whole(text, &mut chunk, self.stop),
                    Err(error) => Err(document.error(error)),
                },
            };
            parsed.unwrap_or_else(|error| self.fail(place, error));
        }
        chunk.spill().unwrap_or_else(|error| self.fail((usize::MAX, 0), error));
    }

    /// Whether the load fails whatever is at `place`.
    fn is_moot(&self, place: Place) -> bool {
        self.stop.check().is_err() || self.error.lock().as_ref().is_some_and(|(first, _)| *first < place)
    }

    fn fail(&self, place: Place, error: Error) {
        let mut first = self.error.lock();
        if first.as_ref().is_none_or(|(first, _)| place < *first) {
            *first = Some((place, error));
        }
    }
}
