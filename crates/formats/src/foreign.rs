//! Formats that ontologies and datasets are published in, and that hexad does not read. Each is named, with a
//! command that converts it, since a syntax error on line 1 would help nobody.

use hexad_model::{Error, Result};

use crate::compression::extension;
use crate::document::BYTE_ORDER_MARK;

/// How much of a document is looked at.
pub(crate) const START_BYTES: usize = 4096;

const ROBOT: &str = "convert it with ROBOT: `robot convert --input FILE --output FILE.ttl`";
const SAVE_AS_CSV: &str = "save its sheet as \"CSV UTF-8\", and load that with --mapping";

struct Foreign {
    name: &'static str,
    extension: &'static str,
    /// No document that hexad reads can begin with one of these.
    starts: &'static [&'static str],
    remedy: &'static str,
}

const OWL_XML: Foreign =
    Foreign { name: "OWL/XML (not RDF/XML)", extension: "owx", starts: &[], remedy: ROBOT };
const FORMATS: [Foreign; 8] = [
    Foreign {
        name: "the OBO format",
        extension: "obo",
        starts: &["format-version:", "[Term]"],
        remedy: ROBOT,
    },
    Foreign {
        name: "OWL functional syntax",
        extension: "ofn",
        starts: &["Prefix(", "Prefix (", "Ontology(", "Ontology ("],
        remedy: ROBOT,
    },
    Foreign {
        name: "OWL Manchester syntax",
        extension: "omn",
        starts: &["Prefix: ", "Ontology:"],
        remedy: ROBOT,
    },
    OWL_XML,
    Foreign {
        name: "HDT",
        extension: "hdt",
        starts: &["$HDT"],
        remedy: "convert it with `hdt2rdf FILE FILE.nt`",
    },
    Foreign {
        name: "a ZIP archive",
        extension: "zip",
        starts: &["PK\x03\x04"],
        remedy: "unpack it with `unzip`, and load the folder. Save a workbook as CSV",
    },
    Foreign { name: "an Excel workbook", extension: "xlsx", starts: &[], remedy: SAVE_AS_CSV },
    Foreign { name: "an Excel workbook", extension: "xls", starts: &[], remedy: SAVE_AS_CSV },
];

impl Foreign {
    fn refusal(&self) -> Error {
        Error::Invalid(format!("this is {}, which hexad does not read; {}", self.name, self.remedy))
    }
}

/// Fails if a name such as `go.obo.gz` stands for a format that is known, but cannot be read.
pub fn refuse_by_name(name: &str) -> Result<()> {
    let extension = extension(name);
    FORMATS
        .iter()
        .find(|format| extension.as_deref() == Some(format.extension))
        .map_or(Ok(()), |it| Err(it.refusal()))
}

/// Whether an invalid line is one of a web page, or of a server's error. A download that fails halfway may put that after
/// part of a line.
pub(crate) fn is_from_web_page(line: &[u8]) -> bool {
    // In a literal it is only text.
    let line = line.split(|&byte| byte == b'"').next().unwrap_or_default().to_ascii_lowercase();
    let tags = ["<html>", "<html ", "<!doctype html", "</html>", "</title>", "</h1>", "<?xml "];
    line.starts_with(b"http/1.")
        || tags.iter().any(|tag| memchr::memmem::find(&line, tag.as_bytes()).is_some())
}

/// Whether an XML element is more likely to be the root of a web page, or of a service's answer, than a class of RDF.
pub(crate) fn is_root_of_error_page(namespace: &str, name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    // A vocabulary's namespace ends in a separator, since names are appended to it. Other XML has no need of one.
    !namespace.ends_with(['#', '/', ':'])
        || namespace == "DAV:"
        || ["html", "problem", "envelope", "status"].contains(&name.as_str())
        || ["error", "exception"].iter().any(|word| name.contains(word))
        || ["fault", "response", "result"].iter().any(|word| name.ends_with(word))
}

/// Fails if a text begins as UTF-16 or UTF-32 does: with its mark, or with two characters of ASCII.
pub(crate) fn refuse_wide_encoding(text: &[u8]) -> Result<()> {
    let encoding = match text {
        [0xFF, 0xFE, 0, 0, ..] | [0, 0, 0xFE, 0xFF, ..] => "UTF-32",
        [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..] => "UTF-16",
        [1..=127, 0, 1..=127, 0, ..] => "UTF-16LE",
        [0, 1..=127, 0, 1..=127, ..] => "UTF-16BE",
        _ => return Ok(()),
    };
    Err(Error::Invalid(format!(
        "this text is in {encoding}, and must be in UTF-8; convert it with `iconv -f {encoding} -t UTF-8`"
    )))
}

/// Fails if a text begins as one of those formats does. Files called `.owl` come in most of them.
pub(crate) fn refuse_by_start(text: &[u8]) -> Result<()> {
    let start = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text);
    let start = String::from_utf8_lossy(&start[..start.len().min(START_BYTES)]);
    let mut lines =
        start.lines().map(str::trim_start).filter(|line| !line.is_empty() && !line.starts_with(['#', '!']));
    let first_line = lines.next().unwrap_or_default();
    if let Some(format) =
        FORMATS.iter().find(|it| it.starts.iter().any(|start| first_line.starts_with(start)))
    {
        return Err(format.refusal());
    }
    let root = start.split('<').skip(1).find(|tag| !tag.starts_with(['?', '!'])).unwrap_or_default();
    let is_ontology = root.strip_prefix("Ontology").is_some_and(|rest| rest.starts_with(char::is_whitespace));
    if first_line.starts_with('<')
        && is_ontology
        && (root.contains("ontologyIRI=") || start.contains("<Prefix name="))
    {
        return Err(OWL_XML.refusal());
    }
    Ok(())
}
