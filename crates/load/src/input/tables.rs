//! Opens tables, and hands their parts to the parser threads.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crossbeam_channel::Sender;
use flate2::CrcReader;
use hexad_formats::FileVersion;
use hexad_model::{Error, Result};
use hexad_tables::{Mapping, PARQUET_MAGIC, Table};

use super::allowance::Allowance;
use super::source::Source;
use super::{Input, Text, Work};

pub(crate) fn read_mapping(path: &Path, base_iri: Option<&str>) -> Result<Mapping> {
    let name = path.display();
    let text = std::fs::read_to_string(path).map_err(invalid);
    text.and_then(|text| Mapping::parse(&text, base_iri)).map_err(|error| match error {
        Error::Syntax { message, line, column } => {
            Error::Invalid(format!("{name}:{line}:{column}: {message}"))
        }
        other => Error::Invalid(format!("{name}: {other}")),
    })
}

fn invalid(error: io::Error) -> Error {
    Error::Invalid(error.to_string())
}

impl Input<'_> {
    pub(super) fn mapping(&self) -> &Mapping {
        self.settings.mapping.as_ref().expect("tables come with a mapping")
    }

    pub(super) fn read_table(&self, index: usize, parsers: &Sender<Work>) {
        let (source, allowance, mut position) = (&self.sources[index], self.allowance(), 0);
        let mut read = || {
            let in_place = plain_parquet(source).map_err(invalid)?;
            let (mut table, copy) = match &in_place {
                Some((file, _)) => (self.open_parquet(file, &allowance)?, None),
                None => self.open_stream(source, &allowance)?,
            };
            while let Some(part) =
                table.next(|bytes| allowance.reserve(bytes).and_then(|()| self.stop.check()))?
            {
                position = part.position;
                self.progress.inc(if in_place.is_some() { part.stored_bytes } else { 0 });
                if !self.send(parsers, (index, position), Text::Rows(part)) {
                    return Ok(());
                }
            }
            copy.map_or(Ok(()), TemporaryCopy::check)?;
            in_place.map_or(Ok(()), |(file, version)| version.check(&file).map_err(invalid))
        };
        // It is after all the parts that have been sent.
        read().unwrap_or_else(|error| self.fail((index, position + 1), error));
    }

    fn open_parquet<'a>(&self, file: &File, allowance: &Allowance<'_>) -> Result<Table<'a>> {
        allowance.reserve(Table::footer_bytes(file))?;
        Table::parquet(file.try_clone().map_err(invalid)?, self.mapping())
    }

    fn open_stream<'a>(
        &self,
        source: &Source,
        allowance: &'a Allowance<'_>,
    ) -> Result<(Table<'a>, Option<TemporaryCopy>)> {
        let (mut text, mut start) = (source.read(self.progress, self.settings, allowance)?, Vec::new());
        text.by_ref().take(PARQUET_MAGIC.len() as u64).read_to_end(&mut start).map_err(invalid)?;
        let is_parquet = start == PARQUET_MAGIC;
        let text = io::Cursor::new(start).chain(text);
        if !is_parquet {
            return Ok((Table::delimited(&source.name, text, self.settings.quotes, self.mapping())?, None));
        }
        // Parquet is read from its end.
        let file = tempfile::tempfile_in(&self.settings.temp_dir).map_err(invalid)?;
        let mut text = CrcReader::new(text);
        io::copy(&mut text, &mut &file).map_err(invalid)?;
        Ok((self.open_parquet(&file, allowance)?, Some(TemporaryCopy { file, checksum: text.crc().sum() })))
    }
}

/// What came through a pipe.
struct TemporaryCopy {
    file: File,
    checksum: u32,
}

impl TemporaryCopy {
    fn check(mut self) -> Result<()> {
        self.file.rewind().map_err(invalid)?;
        let mut text = CrcReader::new(self.file);
        io::copy(&mut text, &mut io::sink()).map_err(invalid)?;
        if text.crc().sum() != self.checksum {
            return Err(Error::Invalid("its temporary copy (see --temp-dir) has changed on the disk".into()));
        }
        Ok(())
    }
}

/// The file, with the version that it must keep, if it is Parquet and can be read where it is.
fn plain_parquet(source: &Source) -> io::Result<Option<(File, FileVersion)>> {
    let Some((path, metadata)) = &source.listed else { return Ok(None) };
    let (file, mut start) = (File::open(path)?, [0; PARQUET_MAGIC.len()]);
    let is_parquet = file.read_exact_at(&mut start, 0).is_ok() && start == PARQUET_MAGIC;
    Ok(is_parquet.then(|| (file, FileVersion::of(metadata))))
}
