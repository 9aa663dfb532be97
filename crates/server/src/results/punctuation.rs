//! What each format puts around and between its terms.

use std::ops::Range;

use hexad_model::{AnswerRows, TermParts};

use super::out::Out;
use super::{Format, escape};

/// Writes one term.
type WriteTerm = for<'t> fn(TermParts<'t>, &mut Out<'_, 't>);

const XML_START: &str = "<?xml version=\"1.0\"?>\n<sparql xmlns=\"http://www.w3.org/2005/sparql-results#\">";

/// Enough for the head, or the labels, of most answers.
const USUAL_BYTES: usize = 256;

#[derive(Clone)]
pub struct Punctuation {
    pub head: Vec<u8>,
    pub tail: &'static [u8],
    pub escape: WriteTerm,
    /// XML is the one such format that cannot hold every term.
    pub is_xml: bool,
    first_row_start: &'static str,
    row_start: &'static str,
    row_end: &'static str,
    /// For each column: what separates it from an earlier cell, then its label, if the format has labels.
    cell_starts: CellStarts,
    separator_bytes: usize,
    /// Whether an unbound cell is left out, rather than left empty.
    labelled: bool,
    /// What stands for an unbound cell.
    unbound: &'static str,
}

/// One text for each column, end to end.
#[derive(Clone)]
struct CellStarts {
    text: String,
    ranges: Vec<Range<usize>>,
}

impl CellStarts {
    fn new<'a>(columns: impl Iterator<Item = [&'a str; 3]>) -> Self {
        let mut text = String::with_capacity(USUAL_BYTES);
        let append = |parts| {
            let start = text.len();
            text.extend::<[&str; 3]>(parts);
            start..text.len()
        };
        Self { ranges: columns.map(append).collect(), text }
    }
}

impl Punctuation {
    /// Variable names need no escaping in any format: the grammar allows only letters, digits and `_`.
    pub fn solutions(format: Format, variables: &[String]) -> Self {
        let head = |start: &str, [before, after]: [&str; 2], separator: &str, end: &str| {
            let mut head = String::with_capacity(USUAL_BYTES) + start;
            for (position, name) in variables.iter().enumerate() {
                head.extend([if position == 0 { "" } else { separator }, before, name, after]);
            }
            (head + end).into_bytes()
        };
        match format {
            Format::Json => Self {
                head: head("{\"head\":{\"vars\":[", ["\"", "\""], ",", "]},\"results\":{\"bindings\":["),
                tail: b"\n]}}\n",
                escape: escape::json,
                is_xml: false,
                first_row_start: "\n{",
                row_start: ",\n{",
                row_end: "}",
                cell_starts: CellStarts::new(variables.iter().map(|name| [",\"", name, "\":"])),
                separator_bytes: 1,
                labelled: true,
                unbound: "",
            },
            Format::Xml => Self {
                head: head(
                    &format!("{XML_START}<head>"),
                    ["<variable name=\"", "\"/>"],
                    "",
                    "</head><results>\n",
                ),
                tail: b"</results></sparql>\n",
                escape: escape::xml,
                is_xml: true,
                first_row_start: "<result>",
                row_start: "<result>",
                row_end: "</result>\n",
                cell_starts: CellStarts::new(variables.iter().map(|name| ["<binding name=\"", name, "\">"])),
                separator_bytes: 0,
                labelled: true,
                unbound: "",
            },
            Format::Csv => Self {
                // Otherwise the row would be an empty line, which pandas skips.
                unbound: if variables.len() == 1 { "\"\"" } else { "" },
                head: head("", ["", ""], ",", "\r\n"),
                ..Self::lines(variables.len(), ",", "\r\n", escape::csv)
            },
            Format::Tsv => Self {
                head: head("", ["?", ""], "\t", "\n"),
                ..Self::lines(variables.len(), "\t", "\n", escape::tsv)
            },
            _ => unreachable!("{format:?} is not offered for solutions"),
        }
    }

    pub fn triples() -> Self {
        Self::lines(3, " ", " .\n", escape::n_triples)
    }

    fn lines(width: usize, separator: &str, end: &'static str, escape: WriteTerm) -> Self {
        Self {
            head: Vec::new(),
            tail: b"",
            escape,
            is_xml: false,
            first_row_start: "",
            row_start: "",
            row_end: end,
            cell_starts: CellStarts::new(std::iter::repeat_n([separator, "", ""], width)),
            separator_bytes: 1,
            labelled: false,
            unbound: "",
        }
    }

    /// The length of a row without its terms.
    pub fn row_bytes(&self) -> usize {
        self.row_start.len() + self.cell_starts.text.len() + self.unbound.len() + self.row_end.len()
    }

    /// `write_term` is called for each cell that is bound, and `put` for all else.
    #[inline]
    pub fn write_row<'t, O>(
        &'t self,
        first: bool,
        cells: &[u32],
        out: &mut O,
        put: impl Fn(&'t str, &mut O),
        write_term: impl Fn(u32, &mut O),
    ) {
        put(if first { self.first_row_start } else { self.row_start }, out);
        let mut skip = self.separator_bytes;
        for (&cell, range) in cells.iter().zip(&self.cell_starts.ranges) {
            let bound = cell != AnswerRows::UNBOUND;
            if bound || !self.labelled {
                put(&self.cell_starts.text[range.start + std::mem::take(&mut skip)..range.end], out);
            }
            if bound {
                write_term(cell, out);
            } else {
                put(self.unbound, out);
            }
        }
        put(self.row_end, out);
    }
}

/// The whole answer to an `ASK`. CSV and TSV do not define one, and get the bare word.
pub fn boolean(format: Format, value: bool) -> String {
    match format {
        Format::Json => format!("{{\"head\":{{}},\"boolean\":{value}}}\n"),
        Format::Xml => format!("{XML_START}<head></head><boolean>{value}</boolean></sparql>\n"),
        _ => format!("{value}\n"),
    }
}
