//! What each format puts around and between its terms.

use hexad_model::{AnswerRows, TermParts};

use super::{Format, escape};

const XML_START: &str = "<?xml version=\"1.0\"?>\n<sparql xmlns=\"http://www.w3.org/2005/sparql-results#\">";

pub struct Punctuation {
    pub head: Vec<u8>,
    pub tail: &'static [u8],
    pub escape: fn(TermParts<'_>, &mut Vec<u8>),
    /// XML is the one such format that cannot hold every term.
    pub is_xml: bool,
    first_row_start: &'static [u8],
    row_start: &'static [u8],
    row_end: &'static [u8],
    /// For each column: what separates it from an earlier cell, then its label, if the format has labels.
    cell_starts: Vec<Vec<u8>>,
    separator_bytes: usize,
    /// Whether an unbound cell is left out, rather than left empty.
    labelled: bool,
}

impl Punctuation {
    /// Variable names need no escaping in any format: the grammar allows only letters, digits and `_`.
    pub fn solutions(format: Format, variables: &[String]) -> Self {
        let each = |write: fn(&String) -> String| variables.iter().map(write).collect::<Vec<_>>();
        let labels = |write| each(write).into_iter().map(String::into_bytes).collect();
        match format {
            Format::Json => Self {
                head: format!(
                    "{{\"head\":{{\"vars\":[{}]}},\"results\":{{\"bindings\":[",
                    each(|name| format!("\"{name}\"")).join(",")
                )
                .into(),
                tail: b"\n]}}\n",
                escape: escape::json,
                is_xml: false,
                first_row_start: b"\n{",
                row_start: b",\n{",
                row_end: b"}",
                cell_starts: labels(|name| format!(",\"{name}\":")),
                separator_bytes: 1,
                labelled: true,
            },
            Format::Xml => Self {
                head: format!(
                    "{XML_START}<head>{}</head><results>\n",
                    each(|name| format!("<variable name=\"{name}\"/>")).concat()
                )
                .into(),
                tail: b"</results></sparql>\n",
                escape: escape::xml,
                is_xml: true,
                first_row_start: b"<result>",
                row_start: b"<result>",
                row_end: b"</result>\n",
                cell_starts: labels(|name| format!("<binding name=\"{name}\">")),
                separator_bytes: 0,
                labelled: true,
            },
            Format::Csv => Self {
                head: (variables.join(",") + "\r\n").into(),
                ..Self::lines(variables.len(), b',', b"\r\n", escape::csv)
            },
            Format::Tsv => Self {
                head: (each(|name| format!("?{name}")).join("\t") + "\n").into(),
                ..Self::lines(variables.len(), b'\t', b"\n", escape::tsv)
            },
            _ => unreachable!("{format:?} is not offered for solutions"),
        }
    }

    pub fn triples() -> Self {
        Self::lines(3, b' ', b" .\n", escape::n_triples)
    }

    fn lines(
        width: usize,
        separator: u8,
        end: &'static [u8],
        escape: fn(TermParts<'_>, &mut Vec<u8>),
    ) -> Self {
        Self {
            head: Vec::new(),
            tail: b"",
            escape,
            is_xml: false,
            first_row_start: b"",
            row_start: b"",
            row_end: end,
            cell_starts: vec![vec![separator]; width],
            separator_bytes: 1,
            labelled: false,
        }
    }

    #[inline]
    pub fn write_row<'a>(
        &self,
        first: bool,
        cells: &[u32],
        escaped: impl Fn(u32) -> &'a [u8],
        out: &mut Vec<u8>,
    ) {
        out.extend_from_slice(if first { self.first_row_start } else { self.row_start });
        let mut skip = self.separator_bytes;
        for (&cell, start) in cells.iter().zip(&self.cell_starts) {
            let bound = cell != AnswerRows::UNBOUND;
            if bound || !self.labelled {
                out.extend_from_slice(&start[std::mem::take(&mut skip)..]);
            }
            if bound {
                out.extend_from_slice(escaped(cell));
            }
        }
        out.extend_from_slice(self.row_end);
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
