//! Awkward terms, many of them invalid, and their spellings. Nothing here uses hexad's own code.

use oxrdf::vocab::xsd;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub const RDF: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
const XSD: &str = "http://www.w3.org/2001/XMLSchema#";

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Term {
    Iri(String),
    Blank(String),
    Simple(String),
    Tagged(String, String),
    Typed(String, String),
}

fn pick(random: &mut StdRng, choices: &[&str]) -> String {
    (*choices.choose(random).unwrap()).to_owned()
}

fn pieces(random: &mut StdRng, choices: &[&str]) -> String {
    (0..random.random_range(0..4)).map(|_| pick(random, choices)).collect()
}

pub fn iri(random: &mut StdRng) -> String {
    const STARTS: &[&str] =
        &["http://e/", "http://e/#", "urn:x:", "e:", "HTTP://E:80/", "http://[::1]/", "a:/"];
    const PARTS: &[&str] = &[
        "a", "p", "1", ".", "-", "_", "/", "../", "./", "%20", "%c3%A9", "é", "🧬", "·", "\u{300}", "&", "'",
        ",", "?", ":", "(", "@", "=", "\u{A0}", "\u{2028}",
    ];
    const INVALID: &[&str] =
        &[" ", "%", ">", "\"", "\\", "|", "#a#", "\n", "\u{85}", "\u{E000}", "\u{FFFE}", "\u{E0001}"];
    match random.random_range(0..20) {
        0 => format!(
            "{RDF}{}",
            pick(random, &["li", "type", "about", "Description", "_1", "nil", "bagID", "1a", ""])
        ),
        1 => format!(
            "http://www.w3.org/{}",
            pick(random, &["2000/xmlns/a", "2000/xmlns/ab", "XML/1998/namespace"])
        ),
        2 => pick(random, STARTS) + &pick(random, INVALID) + "a",
        _ => pick(random, STARTS) + &pieces(random, PARTS) + &pick(random, &["", "p", "p"]),
    }
}

fn text(random: &mut StdRng) -> String {
    const PARTS: &[&str] = &[
        "a",
        " ",
        "\t",
        "\n",
        "\r",
        "\r\n",
        "\"",
        "'",
        "\\",
        "\\u0041",
        "<",
        ">",
        "&",
        "&amp;",
        "]]>",
        ",",
        "é",
        "🧬",
        "\u{7F}",
        "\u{85}",
        "\u{2028}",
        "\u{FEFF}",
        "\u{FFFD}",
        "\u{10FFFF}",
        "_:b",
        "#",
        "@en",
        "\"\"\"",
    ];
    let rare = pick(random, &["\0", "\u{1}", "\u{8}", "\u{C}", "\u{1F}", "\u{FFFE}", "\u{FFFF}"]);
    pieces(random, PARTS) + if random.random_ratio(1, 8) { &rare } else { "" }
}

/// Spellings that a store is tempted to keep as a value, and to give back in another form.
fn value(random: &mut StdRng) -> (String, String) {
    let (datatypes, spellings): (&[&str], &[&str]) = match random.random_range(0..3) {
        0 => (&["boolean"], &["true", "false", "1", "0", "TRUE", " true"]),
        1 => (
            &["integer", "decimal", "double", "float", "int", "long", "nonNegativeInteger"],
            &[
                "0",
                "-0",
                "1",
                "+1",
                "01",
                "1.",
                ".5",
                "1.0",
                "1.50",
                "-0.0",
                "1e0",
                "1E+02",
                "1.0E0",
                "1.e1",
                "NaN",
                "INF",
                "-INF",
                " 1",
                "",
                "9223372036854775808",
                "-72057594037927936",
                "0.1234567890123456789012",
            ],
        ),
        _ => (
            &["date", "dateTime", "gYear", "time"],
            &[
                "2024-02-29",
                "2023-02-29",
                "2024-02-29Z",
                "2024-02-29+00:00",
                "-0001-01-01",
                "0000-01-01",
                "2024",
                "2000-01-01T24:00:00Z",
                "2000-01-01T00:00:00",
                "2000-01-01T00:00:00.000Z",
                "2000-01-01T00:00:00-00:00",
                "2000-01-01T01:02:03.50+14:00",
                "12:00:00",
            ],
        ),
    };
    (pick(random, spellings), format!("{XSD}{}", pick(random, datatypes)))
}

pub fn term(random: &mut StdRng) -> Term {
    const LABELS: &[&str] = &["a", "a.", "a.b", "1", "a-", "é·", "_", "a:b", "a..", "🧬"];
    const TAGS: &[&str] =
        &["en", "en-GB", "DE-1996", "x-a", "x-a-", "x--a", "i-klingon", "e", "en-", "en--ltr", "en_GB"];
    match random.random_range(0..9) {
        0 | 1 => Term::Iri(iri(random)),
        2 => Term::Blank(pick(random, LABELS)),
        3 | 4 => Term::Simple(text(random)),
        5 => Term::Tagged(text(random), pick(random, TAGS)),
        6 => {
            let special =
                format!("{RDF}{}", pick(random, &["langString", "dirLangString", "XMLLiteral", "JSON"]));
            let datatypes = [iri(random), special, format!("{XSD}string")];
            Term::Typed(text(random), datatypes.choose(random).unwrap().clone())
        }
        _ => {
            let (spelling, datatype) = value(random);
            Term::Typed(spelling, datatype)
        }
    }
}

/// A string as N-Triples, Turtle and SPARQL all spell it.
pub fn quoted(text: &str) -> String {
    format!(
        "\"{}\"",
        text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n").replace('\r', "\\r")
    )
}

pub fn bracketed(iri: &str) -> String {
    let escape = |it: char| if "> \"\\\n".contains(it) { format!("\\u{:04X}", it as u32) } else { it.into() };
    format!("<{}>", iri.chars().map(escape).collect::<String>())
}

pub fn xml_escaped(text: &str) -> String {
    let escape =
        |it: char| if it < ' ' || "<>&\"".contains(it) { format!("&#{};", it as u32) } else { it.into() };
    text.chars().map(escape).collect()
}

impl Term {
    /// The form in which terms are compared. Blank nodes may be renamed, and language tags have no case.
    pub fn normalized(self) -> Self {
        match self {
            Self::Blank(_) => Self::Blank(String::new()),
            Self::Tagged(text, tag) => Self::Tagged(text, tag.to_ascii_lowercase()),
            Self::Typed(text, datatype) if datatype == xsd::STRING.as_str() => Self::Simple(text),
            other => other,
        }
    }

    pub fn from_rdf(term: impl Into<oxrdf::Term>) -> Self {
        let term = match term.into() {
            oxrdf::Term::NamedNode(iri) => Self::Iri(iri.into_string()),
            oxrdf::Term::BlankNode(blank) => Self::Blank(blank.into_string()),
            oxrdf::Term::Literal(literal) => match literal.language() {
                Some(tag) => Self::Tagged(literal.value().into(), tag.into()),
                None => Self::Typed(literal.value().into(), literal.datatype().as_str().into()),
            },
        };
        term.normalized()
    }

    pub fn n_triples(&self) -> String {
        match self {
            Self::Iri(iri) => bracketed(iri),
            Self::Blank(label) => format!("_:{label}"),
            Self::Simple(text) => quoted(text),
            Self::Tagged(text, tag) => format!("{}@{tag}", quoted(text)),
            Self::Typed(text, datatype) => format!("{}^^{}", quoted(text), bracketed(datatype)),
        }
    }

    /// A SPARQL expression that computes the term from strings.
    pub fn expression(&self) -> String {
        match self {
            Self::Iri(iri) => format!("IRI({})", quoted(iri)),
            Self::Blank(label) => format!("BNODE({})", quoted(label)),
            Self::Simple(text) => format!("CONCAT({}, '')", quoted(text)),
            Self::Tagged(text, tag) => format!("STRLANG({}, {})", quoted(text), quoted(tag)),
            Self::Typed(text, datatype) => format!("STRDT({}, IRI({}))", quoted(text), quoted(datatype)),
        }
    }

    /// The attribute and the text of a property element in RDF/XML.
    pub fn rdf_xml(&self) -> (String, String) {
        let attribute = |name, value: &str| format!("{name}=\"{}\"", xml_escaped(value));
        match self {
            Self::Iri(iri) => (attribute("rdf:resource", iri), String::new()),
            Self::Blank(label) => (attribute("rdf:nodeID", label), String::new()),
            Self::Simple(text) => (String::new(), xml_escaped(text)),
            Self::Tagged(text, tag) => (attribute("xml:lang", tag), xml_escaped(text)),
            Self::Typed(text, datatype) => (attribute("rdf:datatype", datatype), xml_escaped(text)),
        }
    }
}
