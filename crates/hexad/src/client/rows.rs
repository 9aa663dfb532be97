//! An answer as a table for people, with IRIs shortened by the query's own prefixes.

use anyhow::Result;
use comfy_table::{ContentArrangement, Row, Table, presets};
use oxrdf::Term;
use sparesults::{QueryResultsFormat, QueryResultsParser, SliceQueryResultsParserOutput as Output};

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

pub fn render(json: &[u8], query: &str) -> Result<String> {
    let solutions = match QueryResultsParser::from_format(QueryResultsFormat::Json).for_slice(json)? {
        Output::Boolean(value) => return Ok(value.to_string()),
        Output::Solutions(solutions) => solutions,
    };
    let prefixes = prefixes(query);
    let mut table = table(solutions.variables());
    let mut count = 0;
    for solution in solutions {
        let solution = solution?;
        count += 1;
        if count <= ROWS_SHOWN_MAX {
            let cells = solution.values().iter().map(|term| term.as_ref().map(|term| cell(term, &prefixes)));
            table.add_row(cells.map(Option::unwrap_or_default));
        }
    }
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
        Term::NamedNode(iri) => {
            let short =
                prefixes.iter().filter_map(|(name, start)| Some((name, iri.as_str().strip_prefix(start)?)));
            short
                .min_by_key(|(_, rest)| rest.len())
                .map_or(iri.to_string(), |(name, rest)| format!("{name}{rest}"))
        }
        Term::BlankNode(blank) => blank.to_string(),
        Term::Literal(literal) => match literal.language() {
            Some(language) => format!("{} @{language}", literal.value()),
            None => literal.value().into(),
        },
    };
    text.chars()
        .map(|char| if char.is_control() { char.escape_default().to_string() } else { char.into() })
        .collect()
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
