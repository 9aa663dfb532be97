//! One term, in each format.

use std::io::Write;

use hexad_model::{Result, TermParts};

use super::inexpressible;
use super::out::{Out, verbatim};

const XSD: &str = "http://www.w3.org/2001/XMLSchema#";

/// <https://www.w3.org/TR/sparql11-results-json/#select-encode-terms>
pub fn json<'t>(term: TermParts<'t>, out: &mut Out<'_, 't>) {
    let (kind, value, qualifier) = match term {
        TermParts::Iri(iri) => (r#"{"type":"uri","value":""#, iri, None),
        TermParts::Blank(label) => (r#"{"type":"bnode","value":""#, label, None),
        TermParts::Simple(value) => (r#"{"type":"literal","value":""#, value, None),
        TermParts::Tagged { value, language } => {
            (r#"{"type":"literal","value":""#, value, Some((r#"","xml:lang":""#, language)))
        }
        TermParts::Typed { value, datatype } => {
            (r#"{"type":"literal","value":""#, value, Some((r#"","datatype":""#, datatype)))
        }
    };
    out.put([kind]);
    out.escaped(value, backslashed);
    if let Some((key, text)) = qualifier {
        out.put([key]);
        out.escaped(text, backslashed);
    }
    out.put(["\"}"]);
}

/// <https://www.w3.org/TR/rdf-sparql-XMLres/#vb-results>, and the end of the binding around it.
pub fn xml<'t>(term: TermParts<'t>, out: &mut Out<'_, 't>) {
    let (element, value, attribute) = match term {
        TermParts::Iri(iri) => ("uri", iri, None),
        TermParts::Blank(label) => ("bnode", label, None),
        TermParts::Simple(value) => ("literal", value, None),
        TermParts::Tagged { value, language } => ("literal", value, Some((" xml:lang=\"", language))),
        TermParts::Typed { value, datatype } => ("literal", value, Some((" datatype=\"", datatype))),
    };
    out.put(["<", element]);
    if let Some((name, text)) = attribute {
        out.put([name]);
        out.escaped(text, xml_text);
        out.put(["\""]);
    }
    out.put([">"]);
    out.escaped(value, xml_text);
    out.put(["</", element, "></binding>"]);
}

/// <https://www.w3.org/TR/sparql11-results-csv-tsv/#csv-terms>
pub fn csv<'t>(term: TermParts<'t>, out: &mut Out<'_, 't>) {
    let text = match term {
        TermParts::Blank(label) => return out.put(["_:", label]),
        TermParts::Iri(text) | TermParts::Simple(text) => text,
        TermParts::Tagged { value, .. } | TermParts::Typed { value, .. } => value,
    };
    // An empty string is quoted, or a row of one column would be an empty line, which many readers skip.
    if !text.is_empty() && !has_any(text, |byte| matches!(byte, b'"' | b',' | b'\n' | b'\r')) {
        return out.put([text]);
    }
    out.put(["\""]);
    out.escaped(text, |text, out| verbatim(&text.replace('"', "\"\""), out));
    out.put(["\""]);
}

/// <https://www.w3.org/TR/sparql11-results-csv-tsv/#tsv-terms>
pub fn tsv<'t>(term: TermParts<'t>, out: &mut Out<'_, 't>) {
    match term {
        TermParts::Typed { value, datatype } if reads_back_bare(value, datatype) => out.put([value]),
        _ => n_triples(term, out),
    }
}

/// <https://www.w3.org/TR/n-triples/#n-triples-language>
pub fn n_triples<'t>(term: TermParts<'t>, out: &mut Out<'_, 't>) {
    let (value, suffix) = match term {
        TermParts::Iri(iri) => return out.put(["<", iri, ">"]),
        TermParts::Blank(label) => return out.put(["_:", label]),
        TermParts::Simple(value) => (value, ["\"", "", ""]),
        TermParts::Tagged { value, language } => (value, ["\"@", language, ""]),
        TermParts::Typed { value, datatype } => (value, ["\"^^<", datatype, ">"]),
    };
    out.put(["\""]);
    out.escaped(value, backslashed);
    out.put(suffix);
}

/// Whether Turtle, given just `value`, would read this very literal.
pub fn reads_back_bare(value: &str, datatype: &str) -> bool {
    let digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let integer = |text: &str| digits(text.strip_prefix(['+', '-']).unwrap_or(text));
    let decimal =
        |text: &str| text.split_once('.').is_some_and(|(whole, part)| integer(whole) && digits(part));
    match datatype.strip_prefix(XSD) {
        Some("integer") => integer(value),
        Some("decimal") => decimal(value),
        Some("double") => (value.split_once(['e', 'E'])).is_some_and(|(mantissa, exponent)| {
            (integer(mantissa) || decimal(mantissa)) && integer(exponent)
        }),
        Some("boolean") => matches!(value, "true" | "false"),
        _ => false,
    }
}

/// The inside of a string, in the escapes that JSON and N-Triples share.
pub fn backslashed(text: &str, out: &mut Vec<u8>) {
    if !has_any(text, |byte| (byte < b' ') | (byte == b'"') | (byte == b'\\')) {
        return verbatim(text, out);
    }
    for byte in text.bytes() {
        match byte {
            b'"' | b'\\' => out.extend([b'\\', byte]),
            b'\n' => verbatim("\\n", out),
            b'\r' => verbatim("\\r", out),
            b'\t' => verbatim("\\t", out),
            ..b' ' => write!(out, "\\u{byte:04X}").expect("writing to memory"),
            _ => out.push(byte),
        }
    }
}

/// XML 1.0 [cannot hold](https://www.w3.org/TR/xml/#charsets) most control characters, even as references.
/// Only the text of a literal can have them.
pub fn check_xml_text(term: TermParts<'_>) -> Result<()> {
    let (TermParts::Simple(text)
    | TermParts::Tagged { value: text, .. }
    | TermParts::Typed { value: text, .. }) = term
    else {
        return Ok(());
    };
    // U+FFFE and U+FFFF begin with the byte 0xEF.
    if !has_any(text, |byte| (byte < b' ') | (byte == 0xEF)) {
        return Ok(());
    }
    match text.chars().find(|it| !matches!(it, '\t' | '\n' | '\r' | ' '..='\u{FFFD}' | '\u{10000}'..)) {
        Some(found) => {
            Err(inexpressible(format!("XML cannot hold the character U+{:04X}", u32::from(found))))
        }
        None => Ok(()),
    }
}

/// Line breaks and tabs are written as references, because readers normalize them. So are spaces at either end,
/// because some readers trim text.
pub fn xml_text(text: &str, out: &mut Vec<u8>) {
    let special = |byte| (byte < b' ') | (byte == b'<') | (byte == b'>') | (byte == b'&') | (byte == b'"');
    if !has_any(text, special) && !text.starts_with(' ') && !text.ends_with(' ') {
        return verbatim(text, out);
    }
    for (at, byte) in text.bytes().enumerate() {
        if special(byte) || (byte == b' ' && (at == 0 || at == text.len() - 1)) {
            write!(out, "&#{byte};").expect("writing to memory");
        } else {
            out.push(byte);
        }
    }
}

/// Without an early exit, so that the compiler tests many bytes at once. Nearly every text has none.
#[inline]
fn has_any(text: &str, special: impl Fn(u8) -> bool) -> bool {
    text.bytes().fold(false, |found, byte| found | special(byte))
}
