//! Finds and opens the inputs. Each is a file, standard input, or a part of a backup.

use std::fs::{File, Metadata};
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use hexad_formats::{FileVersion, decompress_reserving, format_of_name, refuse_by_name};
use hexad_model::{Error, Result, iri_of_url};
use hexad_tables::is_name_of_table;
use indicatif::ProgressBar;
use oxrdfio::{JsonLdProfileSet, RdfFormat};
use walkdir::{DirEntry, WalkDir};

use super::allowance::Allowance;
use super::notes::may_hold_rdf;
use super::table_folders;
use crate::export::backup::is_part_of_backup;
use crate::settings::Settings;
use crate::signals::Stream;

/// What browsers and other programs append to the name of a file until they have downloaded it. `aria2` keeps such a
/// file beside it.
const DOWNLOAD_SUFFIXES: [&str; 7] =
    [".part", ".partial", ".tmp", ".download", ".crdownload", ".filepart", ".aria2"];
/// How the names of a release's notes, checksums and signatures begin or end, in small letters.
const NOTE_PREFIXES: [&str; 7] = ["readme", "licen", "copying", "notice", "change", "release", "version"];
const NOTE_SUFFIXES: [&str; 12] = [
    ".md",
    ".txt",
    ".pdf",
    ".log",
    ".md5",
    ".sha1",
    ".sha256",
    ".sha512",
    "sums",
    ".asc",
    ".sig",
    ".metalink",
];
pub(crate) const NEEDS_MAPPING: &str = "a table needs --mapping FILE.rq: a CONSTRUCT that makes triples of each row, with the columns as variables";
/// Protégé leaves this list of imports in every folder of ontologies.
const PROTEGE_CATALOG: &str = "catalog-v001.xml";
const GROUP_OR_OTHERS_MAY_READ: u32 = 0o044;

pub(crate) type Reader = Box<dyn Read + Send>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Syntax {
    Rdf(RdfFormat),
    /// CSV, TSV or Parquet, which its first bytes tell apart.
    Table,
}

/// What the command line says of the inputs' syntax.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Expected {
    /// Their names are of no account.
    Given(Syntax),
    Documents,
    Tables,
}

/// A folder that is named as an input.
pub(crate) struct Folder {
    path: PathBuf,
    expected: Expected,
}

impl Folder {
    /// `None` if `path` is no folder.
    pub fn at(path: &Path, expected: Expected) -> Option<Self> {
        (path != Path::new("-") && path.is_dir()).then(|| Self { path: path.to_owned(), expected })
    }

    /// All that is in and below it, and is not hidden, unless by `rsync`.
    pub fn entries(&self) -> impl Iterator<Item = walkdir::Result<DirEntry>> {
        let is_hidden = |entry: &DirEntry| {
            entry.depth() > 0
                && entry.file_name().as_encoded_bytes().starts_with(b".")
                && !is_rsyncs(entry.path())
        };
        let all = WalkDir::new(&self.path).follow_links(true).sort_by_file_name();
        all.into_iter().filter_entry(move |it| !is_hidden(it))
    }

    /// A file in a format that cannot be read is part of the data too, and so is an error.
    pub fn is_data(&self, name: &str) -> bool {
        let is_expected = match self.expected {
            Expected::Given(_) => true,
            Expected::Documents => format_of_name(name).is_some() && !name.ends_with(PROTEGE_CATALOG),
            Expected::Tables => is_name_of_table(name),
        };
        !is_rsyncs(Path::new(name)) && (is_expected || refuse_by_name(name).is_err())
    }

    /// Whether a file of this name is data that is still being downloaded.
    pub fn is_unfinished(&self, name: &str) -> bool {
        is_rsyncs(Path::new(name))
            || DOWNLOAD_SUFFIXES
                .iter()
                .filter_map(|suffix| name.strip_suffix(suffix))
                .any(|name| self.is_data(name))
    }
}

/// Whether a file plainly holds no data, by its name and by its text. `release.n3` and `genes.ttl.txt` may.
fn is_note(entry: &DirEntry, expected: Expected) -> bool {
    let name = entry.file_name().to_string_lossy().to_ascii_lowercase();
    // Such a one may quote a statement as an example.
    let is_prose = NOTE_PREFIXES.iter().any(|prefix| name.starts_with(prefix));
    let has_name_of_note = match NOTE_SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix)) {
        // Spreadsheets save TSV under such names.
        Some(_) if name.ends_with(".txt") && expected == Expected::Tables => is_prose,
        Some(stem) => !name.ends_with(".txt") || format_of_name(stem).is_none(),
        None => !name.contains('.') && is_prose,
    };
    if name == PROTEGE_CATALOG {
        return true;
    }
    has_name_of_note
        && entry.file_type().is_file()
        && !may_hold_rdf(entry.path(), !is_prose && !name.ends_with(".md")).unwrap_or(true)
}

/// Whether it has a name such as `.genes.nt.Xq3b7Z`, under which `rsync` hides a file of data until it is whole.
///
/// `rsync` seldom draws only small letters or only digits, and lets only its owner read the file. So one such as
/// `.genes.nt.backup` is somebody's own, if others may read it.
fn is_rsyncs(path: &Path) -> bool {
    let parts = path.file_name().and_then(|name| name.to_str()?.strip_prefix('.')?.rsplit_once('.'));
    let is_shared = || path.metadata().is_ok_and(|file| file.mode() & GROUP_OR_OTHERS_MAY_READ != 0);
    parts.is_some_and(|(name, random)| {
        let is_word_or_number = random.bytes().all(|byte| byte.is_ascii_lowercase())
            || random.bytes().all(|byte| byte.is_ascii_digit());
        random.len() == 6
            && random.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && (format_of_name(name).is_some() || is_name_of_table(name))
            && !(is_word_or_number && is_shared())
    }) && !path.is_dir()
}

/// One document to load. It is opened when its turn comes, since there may be thousands.
pub(crate) struct Source {
    /// What error messages call it.
    pub name: String,
    pub syntax: Syntax,
    pub base_iri: Option<String>,
    /// As stored, if known.
    pub size_bytes: Option<u64>,
    /// Its path and what it was when the inputs were listed, if it is a plain file.
    pub listed: Option<(PathBuf, Metadata)>,
    pub open: Box<dyn Fn() -> io::Result<Reader> + Send + Sync>,
}

impl Source {
    /// The file at `path`, or all the files in and below the folder there.
    ///
    /// Unless a syntax is given, those files of a folder whose names give no syntax are named and passed over. A folder that
    /// `replaces_graph` is refused if some of its data would be, or is still being downloaded.
    pub fn all_at(
        path: &Path,
        expected: Expected,
        base_iri: Option<&str>,
        replaces_graph: bool,
    ) -> Result<Vec<Self>> {
        let Some(folder) = Folder::at(path, expected) else {
            return Ok(vec![Self::from_path(path, expected, base_iri)?]);
        };
        let mut sources = Vec::new();
        for entry in folder.entries() {
            let entry = entry.map_err(|error| Error::Invalid(error.to_string()))?;
            let name = entry.path().display().to_string();
            let is_file = entry.file_type().is_file();
            let has_tables = matches!(expected, Expected::Tables | Expected::Given(Syntax::Table));
            if has_tables {
                table_folders::refuse_managed(&entry)?;
            }
            if entry.file_type().is_dir() || has_tables && table_folders::is_harmless(&entry) {
                continue;
            }
            if replaces_graph && (folder.is_unfinished(&name) || !is_file && folder.is_data(&name)) {
                return Err(Error::Invalid(format!(
                    "{name} is an unfinished download, or no plain file, so the folder is not a whole release"
                )));
            }
            if is_file && folder.is_data(&name) {
                sources.push(Self::from_path(entry.path(), expected, base_iri)?);
            } else if replaces_graph && !is_note(&entry, expected) {
                return Err(Error::Invalid(format!(
                    "{name} may be a part of the release, but its name gives no syntax. Rename it, move it out of \
                     the folder, or name the files to load"
                )));
            } else {
                eprintln!("warning: {name} is not loaded, since it is not a file whose name gives a syntax.");
            }
        }
        if sources.is_empty() {
            return Err(Error::Invalid(format!("{}: this folder holds no file to load", path.display())));
        }
        Ok(sources)
    }

    /// `-` is standard input.
    fn from_path(path: &Path, expected: Expected, base_iri: Option<&str>) -> Result<Self> {
        let given = match expected {
            Expected::Given(syntax) => Some(syntax),
            Expected::Documents => None,
            Expected::Tables => Some(Syntax::Table),
        };
        let base_iri = base_iri.map(str::to_owned);
        if path == Path::new("-") {
            // N-Quads includes N-Triples.
            let syntax = given.unwrap_or(Syntax::Rdf(RdfFormat::NQuads));
            // The shell may have connected it to a file.
            let stdin = || io::stdin().as_fd().try_clone_to_owned().map(File::from);
            let metadata = stdin().and_then(|file| file.metadata()).ok().filter(Metadata::is_file);
            let version = metadata.as_ref().map(FileVersion::of);
            let listed = metadata.map(|metadata| ("/dev/stdin".into(), metadata));
            let open = Box::new(move || Ok(reader_of(stdin()?, version)));
            return Ok(Self {
                name: "standard input".into(),
                syntax,
                base_iri,
                size_bytes: None,
                listed,
                open,
            });
        }
        let name = path.display().to_string();
        let metadata = path.metadata().map_err(|error| Error::Invalid(format!("{name}: {error}")))?;
        if is_part_of_backup(path) {
            return Err(Error::Invalid(format!(
                "{name} is a part of a backup, whose blank nodes span its parts. Use `hexad restore`, or join all the \
                 parts in one stream: `cat BACKUP/part-*.nq.zst | hexad load`"
            )));
        }
        if !matches!(expected, Expected::Given(_)) {
            refuse_by_name(&name).map_err(|error| Error::Invalid(format!("{name}: {error}")))?;
        }
        let syntax = match (given, format_of_name(&name)) {
            (Some(_), Some(_)) if expected == Expected::Tables => {
                return Err(Error::Invalid(format!(
                    "{name} is RDF, and needs no --mapping; load it by itself"
                )));
            }
            (Some(syntax), _) => syntax,
            (None, Some(format)) => Syntax::Rdf(format),
            (None, None) if is_name_of_table(&name) => {
                return Err(Error::Invalid(format!("{name}: {NEEDS_MAPPING}")));
            }
            (None, None) if !metadata.is_file() => Syntax::Rdf(RdfFormat::NQuads),
            (None, None) => {
                return Err(Error::Invalid(format!(
                    "{name}: the name gives no syntax; use --format, or for a table --mapping"
                )));
            }
        };
        let base_iri = base_iri.or_else(|| {
            let url = reqwest::Url::from_file_path(std::path::absolute(path).ok()?).ok()?;
            // Parsing it again removes `..`, so the IRIs do not depend on the folder that the command is run in.
            let url = reqwest::Url::parse(url.as_str()).ok()?;
            Some(iri_of_url(url.as_str()).ok()?.into_inner())
        });
        let (path, version) = (path.to_owned(), version_of(&metadata));
        let size_bytes = metadata.is_file().then_some(metadata.len());
        let listed = metadata.is_file().then(|| (path.clone(), metadata));
        let open = Box::new(move || Ok(reader_of(File::open(&path)?, version)));
        Ok(Self { name, syntax, base_iri, size_bytes, listed, open })
    }

    /// The document's text. `progress` counts its stored bytes.
    pub fn read<'a>(
        &self,
        progress: &ProgressBar,
        settings: &Settings,
        allowance: &'a Allowance<'_>,
    ) -> Result<Box<dyn Read + 'a>> {
        // Large dumps are often made with `zstd --long=31`, whose window is as large as the default memory.
        let text = (self.open)().and_then(|stored| {
            let reserve = |window_bytes| allowance.open_window(window_bytes);
            decompress_reserving(&self.name, progress.wrap_read(stored), settings.memory_bytes, reserve)
        });
        let text = text.map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(Box::new(allowance.filling_window(text)))
    }
}

/// Pipes and devices have no version.
fn version_of(metadata: &Metadata) -> Option<FileVersion> {
    metadata.is_file().then(|| FileVersion::of(metadata))
}

/// `version` is the one that the file had when the inputs were listed, so that all of them are of one moment.
fn reader_of(file: File, version: Option<FileVersion>) -> Reader {
    match version {
        Some(version) => Box::new(version.reader(file)),
        None => Box::new(Stream::new(file)),
    }
}

/// As [`parse_format`], or the name of a kind of table.
pub(crate) fn parse_syntax(name: &str) -> Result<Syntax, String> {
    if is_name_of_table(&format!(".{name}")) {
        Ok(Syntax::Table)
    } else {
        parse_format(name).map(Syntax::Rdf)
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
        "jsonld" | "json" | "applicationld+json" => {
            Ok(RdfFormat::JsonLd { profile: JsonLdProfileSet::empty() })
        }
        other => {
            refuse_by_name(&format!(".{other}")).map_err(|error| error.to_string())?;
            Err("the syntaxes are nt, nq, ttl, trig, rdf and jsonld".into())
        }
    }
}
