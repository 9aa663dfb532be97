//! Tables as people save them, through mappings.

use std::sync::Arc;

use arrow_array::builder::{ListBuilder, StringBuilder};
use arrow_array::{
    ArrayRef, BinaryArray, BooleanArray, Date32Array, Decimal128Array, Float64Array, RecordBatch,
    StringArray, TimestampMicrosecondArray, UInt64Array,
};
use hexad_formats::Sink;
use hexad_model::{Error, Result, TermParts};
use hexad_tables::{Barren, Mapping, Quotes, Table};
use parquet::arrow::ArrowWriter;
use proptest::prelude::*;

#[derive(Debug, Default)]
struct Loaded {
    is_lenient: bool,
    triples: Vec<String>,
    left_out: Vec<String>,
    barren: Barren,
}

impl Sink for Loaded {
    fn quad(&mut self, triple: [TermParts<'_>; 3], _: Option<TermParts<'_>>) -> Result<()> {
        triple.into_iter().try_for_each(TermParts::check).unwrap();
        let line = triple.map(|term| term.to_rdf().to_string()).join(" ");
        self.triples.push(line.replace("http://www.w3.org/2001/XMLSchema#", "").replace("urn:", ""));
        Ok(())
    }

    fn reserve(&mut self, _: usize) -> Result<()> {
        Ok(())
    }

    fn is_lenient(&self) -> bool {
        self.is_lenient
    }

    fn left_out(&mut self, problem: Error) {
        self.left_out.push(problem.to_string());
    }
}

fn mapping(text: &str) -> Result<Mapping> {
    Mapping::parse(&format!("PREFIX : <urn:> PREFIX HGNC: <urn:hgnc/> {text}"), None)
}

fn drain(mut table: Table<'_>, mapping: &Mapping, is_lenient: bool) -> Result<Loaded> {
    let mut loaded = Loaded { is_lenient, ..Loaded::default() };
    while let Some(part) = table.next(|_| Ok(()))? {
        let barren = part.map(mapping, &mut loaded)?;
        loaded.barren.add(barren);
    }
    Ok(loaded)
}

fn load(table: impl AsRef<[u8]>, text: &str, is_lenient: bool) -> Result<Loaded> {
    let mapping = mapping(text)?;
    drain(Table::delimited("t.csv", table.as_ref(), Quotes::Enclose, &mapping)?, &mapping, is_lenient)
}

#[track_caller]
fn triples(table: impl AsRef<[u8]>, text: &str) -> Vec<String> {
    load(table, text, false).unwrap().triples
}

#[track_caller]
fn refusal(table: impl AsRef<[u8]>, text: &str, expected: &str) {
    let error = load(table, text, false).unwrap_err().to_string();
    assert!(error.contains(expected), "{error}");
}

const PLAIN: &str = "CONSTRUCT { ?s :note ?free_text } { BIND(IRI(CONCAT('urn:', ?id)) AS ?s) }";
const CAST: &str =
    "CONSTRUCT { ?s :id ?id; :n ?m } { BIND(IRI(CONCAT('urn:', ?id)) AS ?s) BIND(xsd:integer(?n) AS ?m) }";

#[test]
fn every_way_of_saving_a_table_gives_the_same_text() {
    for table in [
        "id,free text\n007,\"a;b, \"\"c\"\"\nd\"\n8,5\" disk\n9,",
        "\u{feff}\"id\";\"free text\"\r\n007;\"a;b, \"\"c\"\"\nd\"\r\n;\r\n8;5\" disk\r\n9; \r\n\r\n",
        "\nfree-text \tid\r\"a;b, \"\"c\"\"\nd\"\t007\r5\" disk\t8\r\t9\r",
        "x|id|free text\n|007|\"a;b, \"\"c\"\"\nd\"\n|8|\"5\"\" disk\"\n|9|\"\"",
    ] {
        let loaded = load(table, PLAIN, false).unwrap();
        assert_eq!(
            loaded.triples,
            [r#"<007> <note> "a;b, \"c\"\nd""#, r#"<8> <note> "5\" disk""#],
            "{table:?}"
        );
        assert_eq!(loaded.barren.count, 1);
    }
    assert_eq!(triples("id, free text\n1, a \n", PLAIN), ["<1> <note> \"a \""]);
    assert_eq!(triples("id,free text\n1, a \n", PLAIN), ["<1> <note> \" a \""]);
    refusal("id, free text\n1, \"a\"\n", PLAIN, "line 2, column 2 ( free text): remove the space");
    let (mapping, bare) = (mapping(PLAIN).unwrap(), &b"id\tfree text\n1\t\"a\" b\n"[..]);
    refusal(bare, PLAIN, "line 2: a cell begins with a quote");
    let table = Table::delimited("t.tsv", bare, Quotes::AreText, &mapping).unwrap();
    assert_eq!(drain(table, &mapping, false).unwrap().triples, [r#"<1> <note> "\"a\" b""#]);
}

#[test]
fn what_is_wrong_with_a_table_is_named_with_its_place() {
    refusal("id,n\r\n\"a\",1\r\n\r\nb,1.5\r\n", CAST, "line 4, column 2 (n): \"1.5\" is not an xsd:integer");
    refusal("id,n\na b,1\n", CAST, "line 2, column 1 (id): \"urn:a b\" is not an absolute IRI");
    refusal("id,n\na,1,\n", CAST, "line 2: the header has 2 cells, but this row has 3");
    refusal("id,n\na,1\n\u{feff}id,n\n", CAST, "line 3: this is the header again");
    refusal("id,free text\na,\"open\nb,x\n", PLAIN, "line 2: a cell begins with a quote");
    refusal("id,free text\na,\"open\nb,\"x\"\n", PLAIN, "line 2: a cell begins with a quote");
    refusal(b"id,n\n\xe9,1\n", CAST, "line 2, column 1 (id): this is not UTF-8");
    refusal(b"\xff\xfei\0d\0", CAST, "iconv -f UTF-16");
    refusal(
        "id;N\n",
        CAST,
        "reads ?n, which is no column and is not set by an earlier BIND. The columns are ?id ?N",
    );
    refusal("id,n,n\n", CAST, "the columns 2 and 3 are both ?n");
    refusal("", CAST, "it is empty");
    refusal("id\na\n", "CONSTRUCT { ?id :p 1 } {}", "column 1 (id): \"a\" cannot be a subject");
    refusal("n\n1\n", "CONSTRUCT { :s :p ?n } { FILTER(?n > 0) }", "text stays text until it is cast");
}

#[test]
fn a_mapping_that_would_need_a_store_is_refused() {
    for (text, expected) in [
        ("SELECT * {}", "must be a CONSTRUCT"),
        ("CONSTRUCT { :s :p ?a } { ?a :p ?b }", "triple patterns"),
        ("CONSTRUCT { :s :p ?a } { VALUES ?a { 1 } }", "VALUES"),
        ("CONSTRUCT { :s :p ?a } {} OFFSET 1", "LIMIT or OFFSET"),
        ("CONSTRUCT { :s :p ?a } FROM <urn:t> {}", "no FROM"),
        ("CONSTRUCT { :s :p ?a } { FILTER EXISTS {} }", "EXISTS"),
        ("CONSTRUCT { :s :p ?b } { ?b apf:strSplit (?a '|') }", "\"[|]\""),
    ] {
        refusal("a\n1\n", text, expected);
    }
}

#[test]
fn a_failure_counts_only_if_a_triple_needs_its_value() {
    let given = |clause: &str| {
        let text = format!("CONSTRUCT {{ :s :p ?v }} {{ {clause} }}");
        load("a,b\nn/a,\n", &text, false).map(|loaded| loaded.triples.concat()).ok()
    };
    for clause in [
        "BIND(xsd:integer(?b) + 1 AS ?v)",
        "FILTER(?a != 'n/a') BIND(xsd:integer(?a) AS ?v)",
        "OPTIONAL { BIND(xsd:integer(?a) AS ?v) FILTER(?a != 'n/a') }",
        "BIND(IF(?a = 'n/a', COALESCE(), xsd:integer(?a)) AS ?v)",
        "BIND(xsd:integer(?a) AS ?v) FILTER(BOUND(?v))",
    ] {
        assert_eq!(given(clause).as_deref(), Some(""), "{clause}");
    }
    let fallback = given("BIND(xsd:integer(?a) AS ?i) BIND(COALESCE(?i, ?a) AS ?v)");
    assert_eq!(fallback.as_deref(), Some("<s> <p> \"n/a\""));
    for clause in [
        "BIND(COALESCE(xsd:integer(?a), ?b) AS ?v)",
        "BIND(IF(BOUND(?a), xsd:integer(?a), ?b) AS ?v)",
        "BIND(xsd:integer(?a) AS ?i) BIND(?i * 2 AS ?v)",
        "OPTIONAL { BIND(xsd:integer(?a) AS ?v) }",
        "BIND(1 AS ?v) FILTER(xsd:integer(?a) > 0)",
        "BIND(tarql:expandPrefixedName(?a) AS ?v)",
    ] {
        assert_eq!(given(clause), None, "{clause}");
    }
}

#[test]
fn a_lenient_load_names_each_triple_and_row_that_it_leaves_out() {
    let loaded = load("id,n\na,x\nb\nc,03\n,4\n", CAST, true).unwrap();
    assert_eq!(loaded.triples, ["<a> <id> \"a\"", "<c> <id> \"c\"", "<c> <n> \"3\"^^<integer>"]);
    assert_eq!(
        loaded.left_out,
        [
            "line 2, column 2 (n): \"x\" is not an xsd:integer (for <urn:n>)",
            "line 3: the header has 2 cells, but this row has 1"
        ]
    );
    assert_eq!(loaded.barren.warning().unwrap(), "line 5 gave no triple");
}

#[test]
fn tarqls_extensions_map_the_edges_of_a_knowledge_graph() {
    let text = "CONSTRUCT { ?s :row ?ROWNUM; :cites ?paper } {
        BIND(tarql:expandPrefixedName(?subject) AS ?s) ?paper apf:strSplit (?papers '[|]') }";
    assert_eq!(
        triples("subject\tpapers\nHGNC:1\ta||b\n\nHGNC:2\t\n", text),
        [
            "<hgnc/1> <row> \"1\"^^<integer>",
            "<hgnc/1> <cites> \"a\"",
            "<hgnc/1> <cites> \"b\"",
            "<hgnc/2> <row> \"2\"^^<integer>"
        ]
    );
    refusal(
        "subject\tpapers\nMONDO:1\t\n",
        text,
        "column 1 (subject): the mapping has no PREFIX for \"MONDO:1\"",
    );
}

#[test]
fn terms_are_compared_as_terms_and_blank_nodes_belong_to_their_row() {
    let text = "CONSTRUCT { ?x :same ?same . ?y :p [] } {
        BIND(BNODE('k') AS ?x) BIND(BNODE('k') AS ?y) BIND(sameTerm(?a, ?b) AS ?same) }";
    let lines = triples("a,b\n1,1\n1,2\n", text);
    let terms = Vec::from_iter(lines.iter().map(|line| Vec::from_iter(line.split(' '))));
    assert_eq!([terms[0][2], terms[2][2]], ["\"true\"^^<boolean>", "\"false\"^^<boolean>"]);
    assert!(terms[0][0] == terms[1][0] && terms[0][0] != terms[2][0] && terms[1][2] != terms[3][2]);
    assert_eq!(
        triples("n\n01\n", "CONSTRUCT { :s :p ?n } { BIND(xsd:int(?n) AS ?n) }"),
        ["<s> <p> \"1\"^^<int>"]
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn rows_keep_their_cells_and_numbers_across_parts(cells in prop::collection::vec("x[ab\",\r\né]{0,40}", 7)) {
        const ROWS: usize = 50_000;
        let mut writer = csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(Vec::new());
        writer.write_record(["id", "text"]).unwrap();
        (0..ROWS).for_each(|row| writer.write_record(["some-sample", &cells[row % 7]]).unwrap());
        let mut table = writer.into_inner().unwrap();
        let lines = String::from_utf8_lossy(&table).replace("\r\n", "\n").matches(['\r', '\n']).count();
        table.extend(b"short\r\n");

        let loaded = load(table, "CONSTRUCT { :s :n ?ROWNUM; :p ?text } {}", true).unwrap();
        let expected = (0..ROWS).flat_map(|row| {
            let text = TermParts::Simple(&cells[row % 7]).to_rdf();
            [format!("<s> <n> \"{}\"^^<integer>", row + 1), format!("<s> <p> {text}")]
        });
        prop_assert!(loaded.triples.into_iter().eq(expected));
        prop_assert_eq!(loaded.left_out, [format!("line {}: the header has 2 cells, but this row has 1", lines + 1)]);
    }
}

#[test]
fn parquet_keeps_its_types_and_a_list_gives_each_item() {
    let mut list = ListBuilder::new(StringBuilder::new());
    list.append_value([Some("x"), None, Some("y")]);
    list.append_null();
    let columns: [(&str, ArrayRef); 9] = [
        ("a", Arc::new(StringArray::from(vec!["007", ""]))),
        ("b", Arc::new(UInt64Array::from(vec![Some(u64::MAX), None]))),
        ("c", Arc::new(Float64Array::from(vec![Some(f64::INFINITY), None]))),
        ("d", Arc::new(Decimal128Array::from(vec![Some(-50), None]).with_precision_and_scale(9, 2).unwrap())),
        ("e", Arc::new(Date32Array::from(vec![Some(-1), None]))),
        ("f", Arc::new(TimestampMicrosecondArray::from(vec![Some(1), None]).with_timezone("+02:00"))),
        ("g", Arc::new(BooleanArray::from(vec![Some(true), None]))),
        ("h", Arc::new(BinaryArray::from(vec![Some(&[1, 255][..]), None]))),
        ("i", Arc::new(list.finish())),
    ];
    let (batch, file) = (RecordBatch::try_from_iter(columns).unwrap(), tempfile::tempfile().unwrap());
    let mut writer = ArrowWriter::try_new(&file, batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();

    let mapping = mapping("CONSTRUCT { :s :p ?h, ?a, ?b, ?c, ?d, ?e, ?f, ?g, ?i } {}").unwrap();
    let loaded =
        drain(Table::parquet(file.try_clone().unwrap(), &mapping).unwrap(), &mapping, false).unwrap();
    assert_eq!(
        Vec::from_iter(loaded.triples.iter().map(|line| &line["<s> <p> ".len()..])),
        [
            "\"01FF\"^^<hexBinary>",
            "\"007\"",
            "\"18446744073709551615\"^^<integer>",
            "\"INF\"^^<double>",
            "\"-0.50\"^^<decimal>",
            "\"1969-12-31\"^^<date>",
            "\"1970-01-01T00:00:00.000001Z\"^^<dateTime>",
            "\"true\"^^<boolean>",
            "\"x\"",
            "\"y\""
        ]
    );
    assert_eq!(loaded.barren.warning().unwrap(), "row 2 gave no triple");

    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    assert!(Table::parquet(file, &mapping).is_err_and(|error| error.to_string().contains("cut off")));
}
