//! An answer as a table for people, with IRIs shortened by the query's own prefixes.

use std::collections::HashMap;

use anyhow::{Context, Result};
use comfy_table::{ContentArrangement, Row, Table, presets};
use serde::Deserialize;
use serde_json::value::RawValue;

/// More would scroll away unread, and takes long to lay out.
const ROWS_SHOWN_MAX: usize = 1000;

pub fn table(header: impl Into<Row>) -> Table {
    let mut table = Table::new();
    table.load_preset(presets::UTF8_FULL_CONDENSED).set_header(header);
    // A terminal that has not been told its size says 0, and would get one letter on each line.
    if table.width() != Some(0) {
        table.set_content_arrangement(ContentArrangement::Dynamic);
    }
    table
}

/// SPARQL's JSON. Its terms are not validated, since those of a `SERVICE` need not be valid.
#[derive(Deserialize)]
struct Answer<'a> {
    head: Head,
    boolean: Option<bool>,
    #[serde(borrow)]
    results: Option<Solutions<'a>>,
}

#[derive(Deserialize)]
struct Head {
    #[serde(default)]
    vars: Vec<String>,
}

#[derive(Deserialize)]
struct Solutions<'a> {
    #[serde(borrow)]
    bindings: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Term {
    Uri {
        value: String,
    },
    Bnode {
        value: String,
    },
    Literal {
        value: String,
        #[serde(rename = "xml:lang")]
        language: Option<String>,
    },
}

pub fn render(json: &[u8], query: &str) -> Result<String> {
    let Answer { head: Head { vars }, boolean, results } = serde_json::from_slice(json)?;
    let Some(Solutions { bindings }) = results else {
        return Ok(boolean.context("the answer has no results")?.to_string());
    };
    let prefixes = prefixes(query);
    let mut table = table(vars.iter().map(|name| format!("?{name}")));
    for solution in bindings.iter().take(ROWS_SHOWN_MAX) {
        let terms: HashMap<String, Term> = serde_json::from_str(solution.get())?;
        table.add_row(
            vars.iter().map(|name| terms.get(name).map(|it| cell(it, &prefixes)).unwrap_or_default()),
        );
    }
    let count = bindings.len();
    Ok(match count {
        1 => format!("{table}\n1 row"),
        ..=ROWS_SHOWN_MAX => format!("{table}\n{count} rows"),
        _ => format!(
            "{table}\n{count} rows, of which the first {ROWS_SHOWN_MAX} are shown; --format tsv has all"
        ),
    })
}

/// Each `name: <iri>`. One that is found in a string or a comment does no harm.
fn prefixes(query: &str) -> Vec<(&str, &str)> {
    let declarations = query.split_inclusive('>').filter_map(|piece| {
        let (before, iri) = piece.strip_suffix('>')?.rsplit_once('<')?;
        let mut words = before.split_whitespace().rev();
        let name = words.next().filter(|name| name.ends_with(':'))?;
        words.next()?.eq_ignore_ascii_case("prefix").then_some((name, iri))
    });
    declarations.collect()
}

/// Control characters are escaped, so that data cannot drive the terminal.
fn cell(term: &Term, prefixes: &[(&str, &str)]) -> String {
    let text = match term {
        Term::Uri { value: iri } => {
            let short = prefixes.iter().filter_map(|(name, start)| Some((name, iri.strip_prefix(start)?)));
            short
                .min_by_key(|(_, rest)| rest.len())
                .map_or_else(|| format!("<{iri}>"), |(name, rest)| format!("{name}{rest}"))
        }
        Term::Bnode { value } => format!("_:{value}"),
        Term::Literal { value, language: Some(language) } => format!("{value} @{language}"),
        Term::Literal { value, language: None } => value.clone(),
    };
    text.chars()
        .map(|char| if char.is_control() { char.escape_default().to_string() } else { char.into() })
        .collect()
}

#[test]
fn a_table_shows_invalid_terms() {
    let json = r#"{"head": {"vars": ["v"]}, "results": {"bindings": [
        {"v": {"type": "literal", "value": "a", "xml:lang": "zh-classical"}}, {"v": {"type": "uri", "value": "no iri"}}]}}"#;
    let table = render(json.as_bytes(), "").unwrap();
    assert!(table.contains("a @zh-classical") && table.contains("<no iri>"), "{table}");
    assert_eq!(render(br#"{"head": {}, "boolean": false}"#, "").unwrap(), "false");
}

#[test]
fn a_table_uses_the_querys_prefixes() {
    let json = r#"{"head": {"vars": ["s", "o"]}, "results": {"bindings": [
        {"s": {"type": "uri", "value": "http://example.org/a"}, "o": {"type": "literal", "value": "\u001b"}},
        {"s": {"type": "uri", "value": "urn:b"}}]}}"#;
    let expected = r"
┌─────────┬────────┐
│ ?s      ┆ ?o     │
╞═════════╪════════╡
│ ex:a    ┆ \u{1b} │
│ <urn:b> ┆        │
└─────────┴────────┘
2 rows";
    assert_eq!(
        render(json.as_bytes(), "prefix ex: <http://example.org/> SELECT …").unwrap(),
        expected.trim()
    );
}
