//! Times our result writer against `sparesults` on the same rows, in one thread:
//! `cargo run --release -p hexad-server --example serialise`.

use std::hint::black_box;
use std::io::Write;
use std::time::Instant;

use flate2::{Compression, write::GzEncoder};
use hexad_model::{AnswerRows, TermParts};
use hexad_server::results::{Format, ResultWriter, Shape};
use oxrdf::Variable;
use sparesults::{QueryResultsFormat, QueryResultsSerializer};

const BATCH_ROWS: usize = 4096;
const BATCHES: usize = 25;
const REPEATS: usize = 15;
const VARIABLES: [&str; 2] = ["first", "second"];

fn main() {
    println!("{} rows of two IRIs; best of {REPEATS}, in ms", BATCH_ROWS * BATCHES);
    println!("format  uses of a term      MB    ours  sparesults  gzip -1 (MB after)");
    for format in [Format::Json, Format::Xml, Format::Csv, Format::Tsv] {
        for uses in [1, 8] {
            let batch = batch(uses);
            let (ours_ms, text) = best_ms(|out| ours(format, &batch, out));
            let (library_ms, _) = best_ms(|out| library(format, &batch, out));
            let (gzip_ms, small) =
                best_ms(|out| GzEncoder::new(out, Compression::fast()).write_all(&text).unwrap());
            let [text_mb, small_mb] = [text, small].map(|bytes| bytes.len() as f64 / 1e6);
            let name = format!("{format:?}");
            println!(
                "{name:6} {uses:15} {text_mb:7.1} {ours_ms:7.2} {library_ms:11.2} {gzip_ms:8.1} ({small_mb:.1})"
            );
        }
    }
}

fn batch(uses: usize) -> AnswerRows {
    let scramble = |number: usize| number.wrapping_mul(2_654_435_761);
    let mut batch = AnswerRows { rows: BATCH_ROWS, width: VARIABLES.len(), ..AnswerRows::default() };
    let distinct = BATCH_ROWS * batch.width / uses;
    for term in 0..distinct {
        let iri = format!("https://example.org/resource/R{:09}", scramble(term) % 1_000_000_000);
        batch.terms.push_parts(TermParts::Iri(&iri));
    }
    batch.cells = (0..BATCH_ROWS * batch.width).map(|cell| (scramble(cell) % distinct) as u32).collect();
    batch
}

fn best_ms(write: impl Fn(&mut Vec<u8>)) -> (f64, Vec<u8>) {
    let mut out = Vec::new();
    let mut best_ms = f64::MAX;
    for _ in 0..REPEATS {
        out.clear();
        let start = Instant::now();
        write(black_box(&mut out));
        best_ms = best_ms.min(start.elapsed().as_secs_f64() * 1e3);
    }
    (best_ms, out)
}

fn ours(format: Format, batch: &AnswerRows, out: &mut Vec<u8>) {
    let mut writer = ResultWriter::new(format, &Shape::Solutions(VARIABLES.map(String::from).to_vec()));
    writer.begin(out);
    for _ in 0..BATCHES {
        assert!(writer.prepare(batch, |_| true).unwrap());
        writer.write(batch, 0, out, usize::MAX).unwrap();
    }
    writer.end(out).unwrap();
}

fn library(format: Format, batch: &AnswerRows, out: &mut Vec<u8>) {
    let variables = VARIABLES.map(Variable::new_unchecked);
    let format = QueryResultsFormat::from_media_type(format.content_type()).unwrap();
    let serializer = QueryResultsSerializer::from_format(format);
    let mut writer = serializer.serialize_solutions_to_writer(out, variables.to_vec()).unwrap();
    for row in (0..BATCHES).flat_map(|_| 0..batch.rows) {
        let cells = variables.iter().zip(batch.row(row));
        writer.serialize(cells.filter_map(|(name, term)| Some((name.as_ref(), term?.to_rdf())))).unwrap();
    }
    writer.finish().unwrap();
}
