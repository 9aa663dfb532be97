//! Answers as data frames, read back by the libraries' own readers.

use std::io::Write;

use arrow_array::cast::AsArray;
use arrow_array::types::{
    Date32Type, Decimal128Type, Float64Type, Int64Type, TimestampMicrosecondType, TimestampNanosecondType,
};
use arrow_array::{Array, ArrayRef, RecordBatch};
use arrow_ipc::reader::StreamReader;
use arrow_schema::{DataType, TimeUnit};
use hexad_model::{AnswerRows, Term, TermParts};
use hexad_tables::{CELL_END, FrameFormat, FrameWriter, Survey};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;

/// The batches of an answer with the one variable `v`.
fn frame(terms: &[Option<Term>], format: FrameFormat) -> Vec<RecordBatch> {
    let (mut survey, mut cells) = (Survey::new(&["v".into()]), Vec::new());
    for term in terms {
        let cell = if term.is_some() { 0 } else { AnswerRows::UNBOUND };
        let terms = term.iter().map(Term::as_ref).collect();
        survey.add(&AnswerRows { terms, rows: 1, width: 1, cells: vec![cell], ids: Vec::new() });
        cells.extend(term.iter().flat_map(|term| term.as_ref().encoded().bytes()).chain([CELL_END]));
    }
    let (mut writer, mut file) =
        (FrameWriter::new(survey, format, 100_000).unwrap(), tempfile::tempfile().unwrap());
    cells.chunks(1001).for_each(|piece| file.write_all(&writer.push(piece).unwrap()).unwrap());
    file.write_all(&writer.finish().unwrap()).unwrap();
    std::io::Seek::rewind(&mut file).unwrap();
    match format {
        FrameFormat::Arrow => StreamReader::try_new(file, None).unwrap().map(Result::unwrap).collect(),
        FrameFormat::Parquet => {
            ParquetRecordBatchReader::try_new(file, 1000).unwrap().map(Result::unwrap).collect()
        }
    }
}

fn typed(value: &str, datatype: &str) -> Option<Term> {
    Some(Term::typed(value, &format!("http://www.w3.org/2001/XMLSchema#{datatype}")))
}

/// The column of these literals, which must be the same in both formats.
fn column(datatype: &str, values: &[&str]) -> ArrayRef {
    let terms = Vec::from_iter(values.iter().map(|value| typed(value, datatype)));
    let [arrow, parquet] =
        [FrameFormat::Arrow, FrameFormat::Parquet].map(|format| frame(&terms, format).remove(0));
    assert_eq!((arrow.columns(), arrow.num_columns()), (parquet.columns(), 1));
    arrow.column(0).clone()
}

#[test]
fn a_column_gets_the_type_that_holds_each_of_its_values() {
    let integers = column("integer", &["-9223372036854775808", "+007"]);
    assert_eq!(integers.as_primitive::<Int64Type>().values(), &[i64::MIN, 7]);
    let large = column("unsignedLong", &["18446744073709551615"]);
    assert_eq!(large.as_primitive::<Decimal128Type>().value_as_string(0), "18446744073709551615");
    let decimals = column("decimal", &["-.5", "12.125", "3"]);
    assert_eq!(decimals.data_type(), &DataType::Decimal128(38, 3));
    assert_eq!(decimals.as_primitive::<Decimal128Type>().values(), &[-500, 12_125, 3000]);
    let doubles = column("double", &["1e-3", "-INF"]);
    assert_eq!(doubles.as_primitive::<Float64Type>().values(), &[0.001, f64::NEG_INFINITY]);
    assert_eq!(Vec::from_iter(column("boolean", &["1", "false"]).as_boolean().values()), [true, false]);
    assert_eq!(
        column("date", &["1969-12-31", "2000-03-01"]).as_primitive::<Date32Type>().values(),
        &[-1, 11_017]
    );

    let zoned = column("dateTime", &["1970-01-01T02:00:00.5+02:00", "1969-12-31T24:00:00Z"]);
    assert_eq!(zoned.data_type(), &DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())));
    assert_eq!(zoned.as_primitive::<TimestampMicrosecondType>().values(), &[500_000, 0]);
    let fine = column("dateTime", &["1969-12-31T23:59:59.999999999"]);
    assert_eq!(fine.as_primitive::<TimestampNanosecondType>().values(), &[-1]);
    assert_eq!(column("time", &["12:00:00"]).data_type(), &DataType::Time64(TimeUnit::Microsecond));
    assert_eq!(column("time", &["12:00:00.1234567", "12:00:00"]).data_type(), &DataType::Utf8);
}

#[test]
fn a_column_stays_text_if_any_value_would_change() {
    let long = "9".repeat(39);
    let cases: [(&str, &[&str]); 15] = [
        ("string", &["0012", ""]),
        ("integer", &["1", "n/a"]),
        ("integer", &["1", &long]),
        ("byte", &["1", "300"]),
        ("decimal", &[&long[..20], &format!(".{}", &long[..19])]),
        ("double", &["1", "infinity"]),
        ("date", &["2023-02-30"]),
        ("date", &["2023-02-01+02:00"]),
        ("date", &["12023-02-01"]),
        ("dateTime", &["2020-01-01T00:00:00", "2020-01-01T00:00:00Z"]),
        ("dateTime", &["2020-01-01T00:00:00.0000000001"]),
        ("dateTime", &["1500-01-01T00:00:00", "2020-01-01T00:00:00.000000001"]),
        ("dateTime", &["0001-01-01T00:00:00+01:00"]),
        ("dateTime", &["9999-12-31T23:59:59-05:00"]),
        ("time", &["12:00:00Z"]),
    ];
    for (datatype, values) in cases {
        assert_eq!(Vec::from_iter(column(datatype, values).as_string::<i32>().iter().flatten()), values);
    }
}

#[test]
fn the_last_row_can_make_a_column_mixed_and_its_types_are_then_kept_beside_it() {
    let mut terms = Vec::from_iter((0..100_000).map(|row| typed(&row.to_string(), "integer")));
    let others =
        [TermParts::Tagged { value: "é", language: "fr" }, TermParts::Blank("b"), TermParts::Simple("1")];
    terms.extend(others.map(|term| Some(Term::new(term))).into_iter().chain([None]));
    for format in [FrameFormat::Arrow, FrameFormat::Parquet] {
        let batches = frame(&terms, format);
        let texts = |name| Vec::from_iter(batches.iter().flat_map(|batch| batch[name].as_string::<i32>()));
        let (values, types) = (texts("v"), texts("v.type"));
        assert!(
            (0..100_000)
                .all(|row| values[row] == Some(&row.to_string()) && types[row] == Some("xsd:integer"))
        );
        assert_eq!(values[100_000..], [Some("é"), Some("_:b"), Some("1"), None]);
        assert_eq!(types[100_000..], [Some("@fr"), Some("node"), Some("xsd:string"), None]);
    }
}
