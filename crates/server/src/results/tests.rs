//! Whatever we write, the libraries' parsers must read back as the same terms.

use hexad_model::{AnswerRows, Term, TermParts};
use oxrdf::vocab::xsd;
use oxrdfio::{RdfFormat, RdfParser};
use proptest::prelude::*;
use sparesults::{QueryResultsFormat, QueryResultsParser, SliceQueryResultsParserOutput as Output};

use super::*;

type Row = Vec<Option<Term>>;

fn any_term() -> impl Strategy<Value = Term> {
    let text = || r#"[ a"'\\<>&,\t\n\ré🧬]{0,6}|[+-]?[0-9]{0,2}\.?[0-9]{0,2}(e[+-]?[0-9])?|true"#;
    let datatypes = [xsd::INTEGER, xsd::DECIMAL, xsd::DOUBLE, xsd::BOOLEAN, xsd::INT].map(|iri| iri.as_str());
    prop_oneof![
        "[a-c&,é]{0,3}".prop_map(|path| Term::iri(&format!("http://example.org/{path}"))),
        "b[0-9]".prop_map(|label| Term::new(TermParts::Blank(&label))),
        text().prop_map(|value| Term::new(TermParts::Simple(&value))),
        text().prop_map(|value| Term::new(TermParts::Tagged { value: &value, language: "en-gb" })),
        (text(), prop::sample::select(datatypes.to_vec())).prop_map(|(value, iri)| Term::typed(&value, iri)),
    ]
}

fn batch(rows: &[Row]) -> AnswerRows {
    let mut batch = AnswerRows { rows: rows.len(), width: rows[0].len(), ..AnswerRows::default() };
    for cell in rows.iter().flatten() {
        batch.cells.push(if cell.is_some() { batch.terms.len() as u32 } else { AnswerRows::UNBOUND });
        cell.iter().for_each(|term| batch.terms.push(term.as_ref()));
    }
    batch
}

/// In batches of two rows, and stopping after every row. Every other batch gets no memory, and is written in pieces.
fn written(format: Format, shape: &Shape, rows: &[Row]) -> Vec<u8> {
    let mut writer = ResultWriter::new(format, shape);
    let mut out = Vec::new();
    writer.begin(&mut out);
    for (batch, has_memory) in rows.chunks(2).map(batch).zip([true, false].into_iter().cycle()) {
        let mut row = 0;
        if !(writer.prepare(&batch, |_| has_memory).unwrap() && has_memory) {
            for row in 0..batch.rows {
                for mut piece in writer.pieces(&batch, row).unwrap() {
                    while piece.write_some(&mut out) {}
                }
            }
            continue;
        }
        while row < batch.rows {
            let full_bytes = out.len() + 1;
            row = writer.write(&batch, row, &mut out, full_bytes).unwrap();
        }
    }
    writer.end(&mut out).unwrap();
    out
}

fn solutions() -> Shape {
    Shape::Solutions(vec!["a".into(), "b".into(), "c".into()])
}

fn read_solutions(format: Format, bytes: &[u8]) -> Option<Vec<Row>> {
    let parser = QueryResultsParser::from_format(QueryResultsFormat::from_media_type(format.content_type())?);
    let Output::Solutions(rows) = parser.for_slice(bytes).ok()? else { return None };
    rows.map(|row| Some(row.ok()?.values().iter().map(|cell| cell.as_ref().map(Term::from_rdf)).collect()))
        .collect()
}

proptest! {
    #[test]
    fn solutions_read_back(rows in prop::collection::vec(prop::collection::vec(prop::option::of(any_term()), 3), 0..6)) {
        for format in [Format::Json, Format::Xml, Format::Tsv] {
            let bytes = written(format, &solutions(), &rows);
            prop_assert_eq!(read_solutions(format, &bytes), Some(rows.clone()), "{}", String::from_utf8_lossy(&bytes));
        }
    }

    #[test]
    fn triples_read_back(objects in prop::collection::vec(any_term(), 0..6)) {
        let iri = Some(Term::iri("http://example.org/p"));
        let rows: Vec<Row> = objects.iter().map(|object| vec![iri.clone(), iri.clone(), Some(object.clone())]).collect();
        for format in [Format::Turtle, Format::NTriples, Format::NQuads, Format::TriG, Format::JsonLd, Format::RdfXml] {
            let bytes = written(format, &Shape::Triples, &rows);
            let parser = RdfParser::from_format(RdfFormat::from_media_type(format.content_type()).unwrap());
            let read: Vec<Term> = parser.for_slice(&bytes).map(|quad| Term::from_rdf(&quad.unwrap().object)).collect();
            prop_assert_eq!(&read, &objects, "{:?}", format);
        }
    }
}

#[test]
fn no_row_of_csv_is_an_empty_line() {
    let (shape, rows) = (Shape::Solutions(vec!["a".into()]), vec![vec![None]; 3]);
    assert_eq!(written(Format::Csv, &shape, &rows), b"a\r\n\"\"\r\n\"\"\r\n\"\"\r\n");
}

#[test]
fn csv_quotes_only_what_it_must() {
    let text = |value| Some(Term::new(TermParts::Simple(value)));
    let rows = [
        vec![Some(Term::iri("http://example.org/a,b")), None, Some(Term::new(TermParts::Blank("x")))],
        vec![None, text("say \"hi\"\n"), Some(Term::typed("01", xsd::INTEGER.as_str()))],
    ];
    let expected = "a,b,c\r\n\"http://example.org/a,b\",,_:x\r\n,\"say \"\"hi\"\"\n\",01\r\n";
    assert_eq!(String::from_utf8(written(Format::Csv, &solutions(), &rows)).unwrap(), expected);
}

#[test]
fn control_characters_survive_json_and_tsv() {
    let rows = vec![vec![Some(Term::new(TermParts::Simple("\0\u{8}\u{1f}"))), None, None]];
    for format in [Format::Json, Format::Tsv] {
        assert_eq!(read_solutions(format, &written(format, &solutions(), &rows)), Some(rows.clone()));
    }
}

#[test]
fn a_failed_stream_does_not_parse_even_if_its_end_follows() {
    let rows = [vec![Some(Term::iri("http://example.org/")), None, None]];
    for format in [Format::Json, Format::Xml, Format::Tsv] {
        let mut bytes = written(format, &solutions(), &rows);
        let Syntax::Punctuated(punctuation) = ResultWriter::new(format, &solutions()).syntax else {
            panic!()
        };
        let at = bytes.len() - punctuation.tail.len();
        bytes.splice(at..at, invalid_line("shard \"3\" is gone").bytes());
        assert_eq!(read_solutions(format, &bytes), None, "{format:?}");
    }
}

#[test]
fn negotiation_follows_quality_then_exactness_then_order() {
    let java = "text/html, image/gif, image/jpeg, *; q=.2, */*; q=.2";
    let cases = [
        ("", Some(Format::Json), Some(Format::Turtle)),
        (java, Some(Format::Json), Some(Format::Turtle)),
        ("text/csv, application/sparql-results+json", Some(Format::Csv), None),
        ("text/csv;q=0.5, application/xml", Some(Format::Xml), Some(Format::RdfXml)),
        ("*/*, application/n-triples, text/csv", Some(Format::Csv), Some(Format::NTriples)),
        ("application/sparql-results+json;q=0, */*", Some(Format::Xml), Some(Format::Turtle)),
        ("text/*", Some(Format::Tsv), Some(Format::Turtle)),
        ("image/png", None, None),
        ("text/csv;Q=0, text/turtle;Q=0", None, None),
    ];
    for (accept, for_solutions, for_triples) in cases {
        assert_eq!(Format::negotiate(&solutions(), accept), for_solutions, "{accept}");
        assert_eq!(Format::negotiate(&Shape::Triples, accept), for_triples, "{accept}");
    }
}

#[test]
fn every_line_of_an_accept_header_counts() {
    use axum::http::{HeaderMap, HeaderValue, header};

    let mut headers = HeaderMap::new();
    for (name, lines) in
        [(header::ACCEPT, ["text/html", "text/csv"]), (header::ACCEPT_ENCODING, ["br", "gzip"])]
    {
        for line in lines {
            headers.append(&name, HeaderValue::from_static(line));
        }
    }
    let accept = crate::parameters::header_list(&headers, header::ACCEPT);
    assert_eq!(Format::negotiate(&solutions(), &accept), Some(Format::Csv));
    assert_eq!(crate::coding::Coding::accepted(&headers), Some(crate::coding::Coding::Gzip));
}
