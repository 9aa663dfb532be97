//! Decoders of zstd and xz that announce each window before they allocate it.
//!
//! A file may be several frames or streams, one after another, and each chooses its own window.

use std::io::{self, BufRead, Read};

use liblzma::stream::{Action, CONCATENATED, Status, Stream};
use zstd::stream::raw::{self, Operation};
use zstd::zstd_safe::DParameter;

pub(crate) const ZSTD_MAGIC: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];
/// `pzstd` begins its files with a skippable frame. The lowest four bits may be anything.
pub(crate) const ZSTD_SKIPPABLE_MAGIC: &[u8] = &[0x50, 0x2a, 0x4d, 0x18];
/// The longest header of a frame.
const ZSTD_HEADER_BYTES_MAX: usize = 18;
/// What an xz decoder takes besides its window.
const XZ_STATE_BYTES: u64 = 256 << 10;
const XZ_WINDOW_BYTES_FIRST: usize = 256 << 10;

/// Reads zstd, and looks at each frame's header before the library does.
pub(crate) struct ZstdDecoder<R, F> {
    stored: R,
    /// The next bytes, which have been taken from `stored` to be looked at.
    ahead: Vec<u8>,
    decoder: raw::Decoder<'static>,
    is_in_frame: bool,
    reserve: F,
}

impl<R: BufRead, F: FnMut(usize)> ZstdDecoder<R, F> {
    pub fn new(stored: R, window_bytes_max: usize, reserve: F) -> io::Result<Self> {
        let mut decoder = raw::Decoder::new()?;
        decoder.set_parameter(DParameter::WindowLogMax(window_bytes_max.max(1).ilog2().clamp(10, 31)))?;
        Ok(Self { stored, ahead: Vec::new(), decoder, is_in_frame: false, reserve })
    }

    /// False at the end of the file.
    fn begin_frame(&mut self) -> io::Result<bool> {
        let lacking = ZSTD_HEADER_BYTES_MAX - self.ahead.len();
        self.stored.by_ref().take(lacking as u64).read_to_end(&mut self.ahead)?;
        match &self.ahead[..] {
            [] => return Ok(false),
            [0x50..=0x5f, rest @ ..] if rest.starts_with(&ZSTD_SKIPPABLE_MAGIC[1..]) => {}
            // The library would also take the formats from before zstd 1.0, and does not limit their windows.
            header => (self.reserve)(
                zstd_window_bytes(header)
                    .ok_or_else(|| io::Error::other("a zstd frame is damaged or cut off"))?,
            ),
        }
        Ok(true)
    }
}

impl<R: BufRead, F: FnMut(usize)> Read for ZstdDecoder<R, F> {
    fn read(&mut self, text: &mut [u8]) -> io::Result<usize> {
        while !text.is_empty() && (self.is_in_frame || self.begin_frame()?) {
            let input = if self.ahead.is_empty() { self.stored.fill_buf()? } else { &self.ahead };
            let (is_at_end, step) = (input.is_empty(), self.decoder.run_on_buffers(input, text)?);
            if self.ahead.is_empty() {
                self.stored.consume(step.bytes_read);
            } else {
                self.ahead.drain(..step.bytes_read);
            }
            self.is_in_frame = step.remaining > 0;
            if step.bytes_written > 0 {
                return Ok(step.bytes_written);
            }
            if is_at_end && self.is_in_frame {
                return Err(cut_off());
            }
        }
        Ok(0)
    }
}

/// The window that a [frame's header](https://www.rfc-editor.org/rfc/rfc8878#section-3.1.1.1) asks for.
fn zstd_window_bytes(header: &[u8]) -> Option<usize> {
    const SINGLE_SEGMENT: u8 = 1 << 5;
    let &[flags, window, ..] = header.strip_prefix(ZSTD_MAGIC)? else { return None };
    let base = 1_u64 << (10 + (window >> 3));
    let declared = (flags & SINGLE_SEGMENT == 0).then_some(base + base / 8 * u64::from(window & 7));
    let content_bytes = zstd::zstd_safe::get_frame_content_size(header).ok().flatten();
    declared.into_iter().chain(content_bytes).min()?.try_into().ok()
}

/// Reads xz under a limit on memory, which is doubled whenever the library stops for it.
pub(crate) struct XzDecoder<R, F> {
    stored: R,
    stream: Stream,
    has_ended: bool,
    window_bytes: usize,
    window_bytes_max: usize,
    reserve: F,
}

impl<R: BufRead, F: FnMut(usize)> XzDecoder<R, F> {
    pub fn new(stored: R, window_bytes_max: usize, reserve: F) -> io::Result<Self> {
        let stream = Stream::new_stream_decoder(XZ_STATE_BYTES, CONCATENATED)?;
        Ok(Self { stored, stream, has_ended: false, window_bytes: 0, window_bytes_max, reserve })
    }

    fn grow_window(&mut self) -> io::Result<()> {
        loop {
            if self.window_bytes == self.window_bytes_max {
                let mebibytes = self.window_bytes_max >> 20;
                return Err(io::Error::other(format!(
                    "xz needs a window of more than {mebibytes} MiB for it"
                )));
            }
            self.window_bytes = (2 * self.window_bytes).max(XZ_WINDOW_BYTES_FIRST).min(self.window_bytes_max);
            // This fails for as long as the limit is below what the next block needs.
            if self.stream.set_memlimit(self.window_bytes as u64 + XZ_STATE_BYTES).is_ok() {
                (self.reserve)(self.window_bytes);
                return Ok(());
            }
        }
    }
}

impl<R: BufRead, F: FnMut(usize)> Read for XzDecoder<R, F> {
    fn read(&mut self, text: &mut [u8]) -> io::Result<usize> {
        while !text.is_empty() && !self.has_ended {
            let (input, before) =
                (self.stored.fill_buf()?, (self.stream.total_in(), self.stream.total_out()));
            let is_at_end = input.is_empty();
            let outcome =
                self.stream.process(input, text, if is_at_end { Action::Finish } else { Action::Run });
            self.stored.consume((self.stream.total_in() - before.0) as usize);
            let written = (self.stream.total_out() - before.1) as usize;
            match outcome {
                Err(liblzma::stream::Error::MemLimit) => self.grow_window()?,
                Err(error) => return Err(error.into()),
                Ok(Status::StreamEnd) => self.has_ended = true,
                Ok(_) if is_at_end && written == 0 => return Err(cut_off()),
                Ok(_) => {}
            }
            if written > 0 {
                return Ok(written);
            }
        }
        Ok(0)
    }
}

fn cut_off() -> io::Error {
    io::Error::other("the compressed file is cut off")
}
