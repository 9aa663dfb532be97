//! Opens one input: a file, standard input, or a part of a backup.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use hexad_formats::{decompress_reserving, format_of_name};
use hexad_model::{Error, Result, iri_of_url};
use indicatif::ProgressBar;
use oxrdfio::RdfFormat;

use super::allowance::Allowance;
use crate::settings::Settings;

pub(crate) type Reader = Box<dyn Read + Send>;

/// One document to load. It is opened when its turn comes, since there may be thousands.
pub(crate) struct Source {
    /// What error messages call it.
    pub name: String,
    pub format: RdfFormat,
    pub base_iri: Option<String>,
    /// As stored, if known.
    pub size_bytes: Option<u64>,
    pub open: Box<dyn Fn() -> io::Result<Reader> + Send + Sync>,
}

impl Source {
    /// `-` is standard input.
    pub fn from_path(path: &Path, format: Option<RdfFormat>, base_iri: Option<&str>) -> Result<Self> {
        let base_iri = base_iri.map(str::to_owned);
        if path == Path::new("-") {
            // N-Quads includes N-Triples.
            let format = format.unwrap_or(RdfFormat::NQuads);
            let open = Box::new(|| Ok(Box::new(io::stdin()) as Reader));
            return Ok(Self { name: "standard input".into(), format, base_iri, size_bytes: None, open });
        }
        let name = path.display().to_string();
        let metadata = path.metadata().map_err(|error| Error::Invalid(format!("{name}: {error}")))?;
        if metadata.is_dir() {
            return Err(Error::Invalid(format!("{name} is a folder; name the files in it")));
        }
        let format = format
            .or_else(|| format_of_name(&name))
            .or((!metadata.is_file()).then_some(RdfFormat::NQuads))
            .ok_or_else(|| Error::Invalid(format!("{name}: the name gives no syntax; use --format")))?;
        let base_iri = base_iri.or_else(|| {
            let url = reqwest::Url::from_file_path(std::path::absolute(path).ok()?).ok()?;
            // Parsing it again removes `..`, so the IRIs do not depend on the folder that the command is run in.
            let url = reqwest::Url::parse(url.as_str()).ok()?;
            Some(iri_of_url(url.as_str()).ok()?.into_inner())
        });
        let path = path.to_owned();
        let open = Box::new(move || Ok(Box::new(File::open(&path)?) as Reader));
        Ok(Self { name, format, base_iri, size_bytes: metadata.is_file().then_some(metadata.len()), open })
    }

    /// The document's text. `progress` counts its stored bytes.
    pub fn read(
        &self,
        progress: &ProgressBar,
        settings: &Settings,
        allowance: &mut Allowance<'_>,
    ) -> Result<Reader> {
        // Large dumps are often made with `zstd --long=31`, whose window is as large as the default memory.
        let text = (self.open)().and_then(|stored| {
            let reserve = |window_bytes| allowance.wait_for(window_bytes);
            decompress_reserving(&self.name, progress.wrap_read(stored), settings.memory_bytes, reserve)
        });
        text.map_err(|error| Error::Invalid(error.to_string()))
    }
}

/// Reads a syntax's name, extension or media type.
pub(crate) fn parse_format(name: &str) -> Result<RdfFormat, String> {
    match name.to_ascii_lowercase().replace(['-', '/'], "").as_str() {
        "nt" | "ntriples" | "applicationntriples" => Ok(RdfFormat::NTriples),
        "nq" | "nquads" | "applicationnquads" => Ok(RdfFormat::NQuads),
        "ttl" | "turtle" | "textturtle" => Ok(RdfFormat::Turtle),
        "trig" | "applicationtrig" => Ok(RdfFormat::TriG),
        "rdf" | "xml" | "owl" | "rdfxml" | "applicationrdf+xml" => Ok(RdfFormat::RdfXml),
        _ => Err("the syntaxes are nt, nq, ttl, trig and rdf".into()),
    }
}
