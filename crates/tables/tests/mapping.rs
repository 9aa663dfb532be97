//! Tables as people save them, through mappings.

use std::collections::HashMap;
use std::sync::Arc;

use arrow_array::builder::{ListBuilder, StringBuilder};
use arrow_array::{
    Array, ArrayRef, BinaryArray, BooleanArray, Date32Array, Date64Array, Decimal128Array,
    DurationNanosecondArray, DurationSecondArray, FixedSizeBinaryArray, Float64Array, Int64Array,
    RecordBatch, StringArray, Time32SecondArray, Time64MicrosecondArray, TimestampMicrosecondArray,
    TimestampSecondArray, UInt64Array,
};
use arrow_schema::{Field, Schema};
use hexad_formats::Sink;
use hexad_model::{AnswerRows, Error, Result, Term, TermParts};
use hexad_tables::{Barren, CELL_END, FrameFormat, FrameWriter, Mapping, Quotes, Survey, Table};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::data_type::{Int96, Int96Type};
use parquet::file::metadata::KeyValue;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;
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
        let tally = part.map(mapping, &mut loaded)?;
        loaded.barren.add(tally.barren);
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

#[test]
fn values_of_different_types_are_never_compared() {
    let filtered = |test: &str| format!("CONSTRUCT {{ :s :p ?id }} {{ FILTER({test}) }}");
    let table = "id,consent\na,0\nb,1\nc,\n";
    for test in [
        "?consent != 0",
        "?consent = 1",
        "?consent NOT IN (0, 9)",
        "IF(?consent = 0, false, true)",
        "!sameTerm(?consent, 0)",
        "?consent != false",
        "?consent != :refused",
        "?consent != '0'@en",
        "xsd:integer(?consent) != '0'",
        "xsd:boolean(?consent) != 0",
    ] {
        refusal(table, &filtered(test), "line 2, column 2 (consent): an operator does not take");
    }
    for test in ["?consent", "!(!?consent)", "?consent && true", "IF(?consent, true, false)"] {
        refusal(
            table,
            &filtered(test),
            "line 2, column 2 (consent): \"0\" is text, and neither true nor false",
        );
    }
    for test in [
        "?consent != '0'",
        "xsd:integer(?consent) != 0.0",
        "xsd:boolean(?consent)",
        "?consent NOT IN ('0', '9')",
        "IRI(CONCAT('urn:', ?consent)) != :0",
        "BOUND(?consent) && !sameTerm(?consent, '0')",
    ] {
        assert_eq!(triples(table, &filtered(test)), ["<s> <p> \"b\""], "{test}");
    }
}

#[test]
fn a_column_keeps_its_cell_where_an_optional_does_not_set_it() {
    let values = |pattern: &str| {
        let lines =
            triples("lab,code\nA,e1\nB,e2\nC,e3\n", &format!("CONSTRUCT {{ :s :p ?code }} {{ {pattern} }}"));
        Vec::from_iter(lines.iter().map(|line| line["<s> <p> ".len()..].replace('"', ""))).join(" ")
    };
    assert_eq!(values("OPTIONAL { FILTER(?lab = 'B') BIND(UCASE(?code) AS ?code) }"), "e1 E2 e3");
    assert_eq!(values("OPTIONAL { FILTER(?lab = 'B') BIND('x' AS ?code) }"), "e1 x e3");
    assert_eq!(values("OPTIONAL { FILTER(?lab = 'B') ?code apf:strSplit (?code 'e') }"), "e1 2 e3");
    assert_eq!(
        values("OPTIONAL { FILTER(?lab != 'A') OPTIONAL { FILTER(?lab = 'B') BIND('x' AS ?code) } }"),
        "e1 x e3"
    );
    for pattern in ["BIND(?other AS ?code)", "?code apf:strSplit (?other ';')"] {
        let text = format!("CONSTRUCT {{ :s :p ?code }} {{ OPTIONAL {{ {pattern} }} }}");
        assert_eq!(triples("code,other\na,\nb,c\n", &text), ["<s> <p> \"a\"", "<s> <p> \"c\""]);
    }
    assert_eq!(values("OPTIONAL { BIND(IF(?code = 'e2', COALESCE(), ?code) AS ?code) }"), "e1 e3");
    let noted =
        "CONSTRUCT { :s :p ?code; :was ?was } { OPTIONAL { BIND(?other AS ?code) BIND(?code AS ?was) } }";
    assert_eq!(triples("code,other\na,\n", noted), ["<s> <p> \"a\""]);
    let split = "CONSTRUCT { :s :was ?was } {
        OPTIONAL { BIND(?other AS ?code) ?site apf:strSplit (?sites ';') BIND(CONCAT(?site, ?code) AS ?was) } }";
    assert_eq!(triples("code,other,sites\na,,x;y\n", split), [""; 0]);
    let new_name = "CONSTRUCT { :s :p ?new } { OPTIONAL { FILTER(?lab = 'B') BIND(?lab AS ?new) } }";
    assert_eq!(triples("lab\nA\nB\n", new_name), ["<s> <p> \"B\""]);
}

#[test]
fn every_heading_gives_a_variable_that_a_mapping_can_write() {
    let text = "CONSTRUCT { :s :p ?Volume___l_, ?BMI__kg_m__, ?Größe } {}";
    assert_eq!(triples("Volume (µl),BMI (kg/m²),Größe\n1,2,3\n", text).len(), 3);
}

/// A Parquet file of these fields, as the library writes them, or with this schema of Parquet's own and no note of Arrow's.
fn parquet(columns: Vec<(Field, ArrayRef)>, own_schema: Option<&str>) -> std::fs::File {
    let (fields, arrays): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
    let batch = RecordBatch::try_new(Arc::new(Schema::new(fields)), arrays).unwrap();
    let mut options = ArrowWriterOptions::new().with_skip_arrow_metadata(own_schema.is_some());
    if let Some(schema) = own_schema {
        let schema = parse_message_type(&format!("message m {{ {schema}; }}")).unwrap();
        options = options.with_parquet_schema(SchemaDescriptor::new(schema.into()));
    }
    let file = tempfile::tempfile().unwrap();
    let mut writer = ArrowWriter::try_new_with_options(&file, batch.schema(), options).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    file
}

fn load_parquet(file: std::fs::File, text: &str) -> Result<Vec<String>> {
    let mapping = mapping(text)?;
    Ok(drain(Table::parquet(file, &mapping)?, &mapping, false)?.triples)
}

fn column(name: &str, array: impl Array + 'static) -> (Field, ArrayRef) {
    (Field::new(name, array.data_type().clone(), true), Arc::new(array))
}

fn values_of(file: std::fs::File) -> String {
    match load_parquet(file, "CONSTRUCT { :s :p ?v } {}") {
        Ok(lines) => Vec::from_iter(lines.iter().map(|line| &line["<s> <p> ".len()..])).join(" "),
        Err(error) => error.to_string(),
    }
}

#[test]
fn a_parquet_column_is_converted_exactly_or_refused_by_name() {
    let read = |column, schema| values_of(parquet(vec![column], schema));
    assert_eq!(
        read(column("v", DurationSecondArray::from(vec![5400])), None),
        "\"PT1H30M\"^^<dayTimeDuration>"
    );
    assert_eq!(
        read(column("v", DurationNanosecondArray::from(vec![-1_500_000_001])), None),
        "\"-PT1.500000001S\"^^<dayTimeDuration>"
    );
    let bytes = |bytes: &[u8]| column("v", BinaryArray::from(vec![bytes]));
    assert_eq!(read(bytes(b"PLASMA"), Some("optional binary v (ENUM)")), "\"PLASMA\"");
    let sixteen = || column("v", FixedSizeBinaryArray::try_from_iter([[0xab; 16]].into_iter()).unwrap());
    assert_eq!(
        read(sixteen(), Some("optional fixed_len_byte_array(16) v (UUID)")),
        "\"abababab-abab-abab-abab-abababababab\""
    );
    let noon = || column("v", Time64MicrosecondArray::from(vec![43_200_000_000]));
    assert_eq!(read(noon(), None), "\"12:00:00\"^^<time>");
    assert_eq!(read(noon(), Some("optional int64 v (TIME(MICROS,true))")), "\"12:00:00Z\"^^<time>");

    let (field, months) = column("v", Int64Array::from(vec![650]));
    let period =
        field.with_metadata(HashMap::from([("ARROW:extension:name".into(), "pandas.period".into())]));
    for (column, schema, name) in [
        ((period, months), None, "pandas.period"),
        (column("v", Date64Array::from(vec![86_400_000])), None, "Date"),
        (column("v", TimestampSecondArray::from(vec![1])), None, "Timestamp"),
        (column("v", Time32SecondArray::from(vec![1])), None, "Time"),
        (bytes(b"x"), Some("optional binary v (BSON)"), "Bson"),
    ] {
        let said = read(column, schema);
        assert!(said.contains("the column \"v\"") && said.contains(name), "{said}");
    }
    assert!(read(bytes(b"\xff"), Some("optional binary v (ENUM)")).contains("row 1, column 1"));
}

#[test]
fn timestamps_of_96_bits_keep_their_nanoseconds() {
    let read = |days_and_nanoseconds: &[(u32, u32)]| {
        let schema = parse_message_type("message m { required int96 v; }").unwrap();
        let file = tempfile::tempfile().unwrap();
        let mut writer = SerializedFileWriter::new(&file, schema.into(), Arc::default()).unwrap();
        let mut group = writer.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        let values = days_and_nanoseconds.iter().map(|&(day, time)| Int96::from(vec![time, 0, day]));
        column.typed::<Int96Type>().write_batch(&Vec::from_iter(values), None, None).unwrap();
        column.close().unwrap();
        group.close().unwrap();
        writer.close().unwrap();
        values_of(file)
    };
    assert_eq!(
        read(&[(2_440_588, 1), (1_721_426, 1_001), (2_440_587, 5_000)]),
        "\"1970-01-01T00:00:00.000000001\"^^<dateTime> \"0001-01-01T00:00:00.000001001\"^^<dateTime> \
         \"1969-12-31T00:00:00.000005\"^^<dateTime>"
    );
}

#[test]
fn the_items_of_two_lists_are_never_paired() {
    let list = |name, items: [&str; 2]| {
        let mut list = ListBuilder::new(StringBuilder::new());
        list.append_value(items.map(Some));
        column(name, list.finish())
    };
    let read =
        |text| load_parquet(parquet(vec![list("ion", ["Na", "K"]), list("level", ["140", "4"])], None), text);
    for text in [
        "CONSTRUCT { [] :ion ?ion; :level ?level } {}",
        "CONSTRUCT { ?s :level ?level } { BIND(IRI(CONCAT('urn:', ?ion)) AS ?s) }",
        "CONSTRUCT { ?s :ion ?ion; :level ?level } { BIND(BNODE() AS ?s) }",
        "CONSTRUCT { ?s :ion ?ion; :level ?level } { BIND(UUID() AS ?s) }",
        "CONSTRUCT { :s :sodium ?level } { FILTER(?ion = 'Na') }",
        "CONSTRUCT { :s :sodium ?x } { OPTIONAL { FILTER(?ion = 'Na') BIND(?level AS ?x) } }",
    ] {
        let said = read(text).unwrap_err().to_string();
        assert!(said.contains("\"ion\" and \"level\" both have lists"), "{said}");
    }
    let apart = read("CONSTRUCT { :s :ion ?ion; :level ?level } {}").unwrap();
    assert_eq!(std::collections::BTreeSet::from_iter(apart).len(), 4);
}

#[test]
fn long_lists_are_decoded_a_few_rows_at_a_time() {
    let mut list = ListBuilder::new(StringBuilder::new());
    (0..100).for_each(|_| list.append_value([Some("x"); 20_000]));
    let mapping = mapping("CONSTRUCT { :s :p ?v } {}").unwrap();
    let mut table = Table::parquet(parquet(vec![column("v", list.finish())], None), &mapping).unwrap();
    let parts = std::iter::from_fn(|| table.next(|_| Ok(())).unwrap());
    assert!(parts.count() >= 50);
}

#[test]
fn hexads_own_parquet_loads_exactly_or_not_at_all_whichever_byte_changes() {
    let mut answer = AnswerRows::default();
    let mut cells = Vec::new();
    for row in 0..20 {
        let term = Term::new(TermParts::Simple(&format!("value {row}")));
        answer.cells.push(row);
        answer.terms.push(term.as_ref());
        answer.rows += 1;
        cells.extend(term.as_ref().encoded().bytes().chain([CELL_END]));
    }
    let mut survey = Survey::new(&["v".into()]);
    survey.add(&answer);
    let mut writer = FrameWriter::new(survey, FrameFormat::Parquet, 1).unwrap();
    let bytes = [writer.push(&cells).unwrap(), writer.finish().unwrap()].concat();
    let read = |bytes: &[u8]| {
        let mut file = tempfile::tempfile().unwrap();
        std::io::Write::write_all(&mut file, bytes).unwrap();
        load_parquet(file, "CONSTRUCT { :s :p ?v } {}")
    };
    let expected = read(&bytes).unwrap();
    assert_eq!(expected.len(), 20);
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(read(&changed).ok().is_none_or(|triples| triples == expected), "byte {at}");
    }
}

#[test]
fn a_few_long_lists_among_many_empty_ones_are_not_decoded_at_once() {
    let mut list = ListBuilder::new(StringBuilder::new());
    (0..100_000).for_each(|row| list.append_value(vec![Some("x"); if row < 200 { 1000 } else { 0 }]));
    let mapping = mapping("CONSTRUCT { :s :p ?v } {}").unwrap();
    let mut table = Table::parquet(parquet(vec![column("v", list.finish())], None), &mapping).unwrap();
    assert!(!table.next(|_| Ok(())).unwrap().unwrap().is_long());
}

#[test]
fn a_note_of_pandas_may_have_a_missing_number() {
    let (field, values) = column("v", Int64Array::from(vec![1]));
    let batch = RecordBatch::try_new(Arc::new(Schema::new(vec![field])), vec![values]).unwrap();
    let file = tempfile::tempfile().unwrap();
    let mut writer = ArrowWriter::try_new(&file, batch.schema(), None).unwrap();
    writer.append_key_value_metadata(KeyValue::new(
        "pandas".into(),
        r#"{"columns": [{"name": NaN}]}"#.to_owned(),
    ));
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    assert_eq!(values_of(file), "\"1\"^^<integer>");
}

#[test]
fn a_duration_that_only_pandas_has_noted_is_refused_whatever_its_name() {
    let (field, values) = column("NaN3", Int64Array::from(vec![1]));
    let batch = RecordBatch::try_new(Arc::new(Schema::new(vec![field])), vec![values]).unwrap();
    let (file, options) =
        (tempfile::tempfile().unwrap(), ArrowWriterOptions::new().with_skip_arrow_metadata(true));
    let mut writer = ArrowWriter::try_new_with_options(&file, batch.schema(), options).unwrap();
    let note = r#"{"columns": [{"name": NaN}, {"name": "NaN3", "numpy_type": "timedelta64[ns]"}]}"#;
    writer.append_key_value_metadata(KeyValue::new("pandas".into(), note.to_owned()));
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    assert!(
        load_parquet(file, "CONSTRUCT { :s :p ?NaN3 } {}").unwrap_err().to_string().contains("timedelta64")
    );
}
