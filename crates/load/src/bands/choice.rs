//! Which prefixes get bands, and how wide those are.
//!
//! The bands lie end to end, each as wide as its share of their size, so every bucket gets an equal load. Whatever is
//! left to hashing adds evenly to that. So wherever the sample says too little, a namespace gets no band.

use hexad_model::{BUCKETS, Band, Bands, Bucket, Error, Result};

use super::sample::{Sample, Weight};

const SAMPLE_QUADS_MIN: u64 = 10_000;
/// A namespace needs so many different terms, for its size to be known and for its load to be spread.
const TERMS_MIN: u64 = 100;
/// It needs an entry for each so many quads.
const QUADS_PER_ENTRY_MAX: f64 = 1_000.0;
/// If less of its entries are those of subjects, the sample may lack the files that describe it.
const SUBJECT_SHARE_MIN: f64 = 0.05;
/// A prefix gives way to longer ones if those have this share of it.
const COVERED_SHARE_MIN: f64 = 0.8;
/// A small namespace, such as an ontology, is asked far more often than its size suggests.
const WIDTH_MIN: f64 = 128.0;

pub(super) fn choose(sample: &Sample) -> Result<Vec<Band>> {
    if sample.quads < SAMPLE_QUADS_MIN {
        return Err(Error::Invalid(format!(
            "the sample has {} triples, and it takes {SAMPLE_QUADS_MIN} to judge the namespaces' sizes",
            sample.quads
        )));
    }
    let is_large = |(_, weight): &(&str, Weight)| {
        weight.terms >= TERMS_MIN && weight.entries as f64 >= sample.quads as f64 / QUADS_PER_ENTRY_MAX
    };
    let large =
        Vec::from_iter(sample.prefixes.iter().map(|(prefix, it)| (prefix.as_str(), *it)).filter(is_large));
    let mut chosen = namespaces(&large);
    chosen.retain(|(_, weight)| weight.as_subject as f64 >= weight.entries as f64 * SUBJECT_SHARE_MIN);
    chosen.sort_by(|a, b| b.1.size().total_cmp(&a.1.size()));
    chosen.truncate(Bands::COUNT_MAX);
    if chosen.len() < 2 {
        return Err(Error::Invalid(
            "the sample's subjects are not in two or more large namespaces, so bands would gain nothing. Load the data without them"
                .into(),
        ));
    }
    let var = |name: &str, default: f64| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let literal_buckets = var("LITERALS", 0.0);
    let ring = BUCKETS as f64 - if var("APART", 0.0) > 0.0 { literal_buckets } else { 0.0 };
    let buckets_per_size =
        var("LAYERS", 1.0) * ring / chosen.iter().map(|(_, weight)| weight.size()).sum::<f64>();
    let mut position = 0.0;
    let band = |(prefix, weight): (&str, Weight)| {
        let share = weight.size() * buckets_per_size;
        let width = share.clamp(var("WIDTH", WIDTH_MIN), BUCKETS as f64);
        let start = (position + (share - width) / 2.0).round().rem_euclid(BUCKETS as f64);
        position += share;
        Band { prefix: prefix.to_owned(), start: start as Bucket, width: width.round() as Bucket }
    };
    let mut list = Vec::from_iter(chosen.into_iter().map(band));
    if literal_buckets > 0.0 {
        list.extend(["\"", "@", "^"].map(|it| Band {
            prefix: it.into(),
            start: 4096 - literal_buckets as u16,
            width: literal_buckets as u16,
        }));
    }
    Ok(list)
}

/// Of some sorted prefixes, those that stand for one kind of thing each. None begins with another.
fn namespaces<'a>(mut prefixes: &[(&'a str, Weight)]) -> Vec<(&'a str, Weight)> {
    let mut chosen = Vec::new();
    while let Some((&(prefix, weight), rest)) = prefixes.split_first() {
        let longer;
        (longer, prefixes) = rest.split_at(rest.partition_point(|(other, _)| other.starts_with(prefix)));
        let inner = namespaces(longer);
        let covered = inner.iter().map(|(_, weight)| weight.size()).sum::<f64>();
        // A scheme alone would take in every namespace that the sample has missed.
        if covered >= weight.size() * COVERED_SHARE_MIN || is_scheme(prefix) {
            chosen.extend(inner);
        } else {
            chosen.push((prefix, weight));
        }
    }
    chosen
}

fn is_scheme(prefix: &str) -> bool {
    prefix.split_once(':').is_none_or(|(_, rest)| rest.bytes().all(|byte| byte == b'/'))
}
