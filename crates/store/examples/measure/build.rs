//! Builds a shard from N-Triples on standard input, numbering terms as a bulk load does.

use std::io::BufRead;
use std::time::Instant;

use hexad_model::{Id, Inline, Order, Quad, Side, TermKind, TermParts, TermRef};
use hexad_runtime::Env;
use hexad_store::{DictionaryWriter, RunWriter, ShardStore};
use rustc_hash::FxHashMap;

use crate::Result;

/// Objects with this many triples stay with their subjects.
const HUB_TRIPLES: u32 = 50_000;

/// Escapes are left as they are, which changes no size or time that matters here.
fn parts(text: &str) -> TermParts<'_> {
    match text.rfind('"').map(|quote| (&text[1..quote], &text[quote + 1..])) {
        None if text.starts_with('<') => TermParts::Iri(&text[1..text.len() - 1]),
        None => TermParts::Blank(&text[2..]),
        Some((value, "")) => TermParts::Simple(value),
        Some((value, rest)) if rest.starts_with('@') => TermParts::Tagged { value, language: &rest[1..] },
        Some((value, rest)) => TermParts::Typed { value, datatype: &rest[3..rest.len() - 1] },
    }
}

pub fn build(env: &Env, store: &ShardStore) -> Result<()> {
    let mut numbers = FxHashMap::<Box<str>, u32>::default();
    let mut triples: Vec<[u32; 3]> = Vec::new();
    let mut encoded = String::new();
    for line in std::io::stdin().lock().lines() {
        let line = line?;
        let mut fields = line.trim_end_matches(" .").splitn(3, ' ');
        triples.push([(); 3].map(|()| {
            encoded.clear();
            parts(fields.next().expect("a line has three terms")).encode_into(&mut encoded);
            let next = numbers.len() as u32;
            numbers
                .get(&*encoded)
                .copied()
                .unwrap_or_else(|| *numbers.entry(encoded.as_str().into()).or_insert(next))
        }));
    }
    let terms = numbers.iter().map(|(text, number)| (TermRef::from_encoded(text), *number as usize));
    let mut terms: Vec<_> =
        terms.map(|(term, number)| (term.hashed_bucket(), term.kind(), term, number)).collect();
    terms.sort_unstable();
    let mut ids = vec![Id(0); terms.len()];
    let mut counters = FxHashMap::<(u16, TermKind), u64>::default();
    for &(bucket, kind, term, number) in &terms {
        ids[number] = Inline::id_of(term).unwrap_or_else(|| {
            let counter = counters.entry((bucket, kind)).or_default();
            *counter += 1;
            Id::stored(kind, bucket, *counter - 1)
        });
    }

    let shard = store.shard();
    let own_triples =
        triples.iter().filter(|triple| shard.contains(ids[triple[0] as usize].bucket())).count();
    let mut files = Vec::new();
    let mut save = |name: String, bytes: Vec<u8>, items: usize, start: Instant| {
        let (size, nanos) = (bytes.len() as f64, start.elapsed().as_nanos() as f64 / items as f64);
        let (each, per_triple) = (size / items as f64, size / own_triples as f64);
        println!(
            "{name:<10} {items:>10} items {each:>6.2} B each {per_triple:>6.2} B a triple {nanos:>5.0} ns each"
        );
        files.push(name.clone());
        env.disk.write_atomically(name, &bytes)
    };
    terms.retain(|&(bucket, _, _, number)| shard.contains(bucket) && ids[number].is_stored());
    let text_bytes: usize = terms.iter().map(|(_, _, term, _)| term.encoded().len()).sum();
    let (start, mut writer) = (Instant::now(), DictionaryWriter::new(Vec::new()));
    terms.iter().try_for_each(|&(_, _, term, number)| writer.push(ids[number], term))?;
    save("dictionary".into(), writer.finish()?, terms.len(), start)?;

    let mut in_degrees = vec![0u32; ids.len()];
    triples.iter().for_each(|triple| in_degrees[triple[2] as usize] += 1);
    for order in Order::ALL {
        let own = triples.iter().filter(|[subject, _, object]| {
            let with_subject = order.side() == Side::Subject || in_degrees[*object as usize] >= HUB_TRIPLES;
            shard.contains(ids[*if with_subject { subject } else { object } as usize].bucket())
        });
        let quads = own.map(|triple| triple.map(|number| ids[number as usize]));
        let key = |[subject, predicate, object]: [Id; 3]| {
            order.key(Quad { subject, predicate, object, graph: Id(0) })
        };
        let mut rows: Vec<_> = quads.map(key).collect();
        rows.sort_unstable();
        rows.dedup();
        let (start, mut writer) = (Instant::now(), RunWriter::new(Vec::new(), order));
        rows.iter().try_for_each(|row| writer.push(*row))?;
        save(format!("{order:?}"), writer.finish()?, rows.len(), start)?;
    }
    store.adopt(1, &files, None)?;
    files.iter().try_for_each(|file| env.disk.remove(file))?;
    let per_triple = |bytes: u64| bytes as f64 / own_triples as f64;
    let (total, text) = (per_triple(store.disk_bytes()), per_triple(text_bytes as u64));
    println!("{own_triples} triples, {total:.2} B each; the terms' plain text is {text:.2} B a triple");
    Ok(())
}
