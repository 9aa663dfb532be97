//! Which prefixes get bands, and how wide those are.
//!
//! The bands lie end to end, each as wide as its share of their size, so every bucket gets an equal load. Whatever is
//! left to hashing adds evenly to that. So wherever the sample says too little, a namespace gets no band.
//!
//! A hop of many rows calls every shard that has any of its band. A shard with a sliver of a second band would so get the
//! calls of both, and be the first to fill. Bands therefore end where shards do, if that changes their widths little.

use hexad_model::{BUCKETS, Band, Bands, Bucket, Error, Result};

use super::sample::{Sample, Weight};

const SAMPLE_QUADS_MIN: u64 = 10_000;
/// A namespace needs so many different terms, for its size to be known and for its load to be spread.
const TERMS_MIN: u64 = 100;
/// It must be in this share of the quads.
const SHARE_MIN: f64 = 0.001;
/// If it is the subject in less of its quads, the sample may lack the files that describe it.
const SUBJECT_SHARE_MIN: f64 = 0.05;
/// A prefix gives way to longer ones if those have this share of it.
const COVERED_SHARE_MIN: f64 = 0.8;
/// A small namespace, such as an ontology, is asked far more often than its size suggests.
const WIDTH_MIN: f64 = 128.0;
/// The other bands are narrowed by at most this share for the sake of small ones.
const SPARE_SHARE_MAX: f64 = 0.1;
/// A band is narrowed by at most this share so that it ends with a shard. Its disks are then that much fuller.
const TRIMMED_SHARE_MAX: f64 = 0.08;
/// Every literal begins with one of these. They share one band, since an answer mixes them.
pub(super) const LITERAL_PREFIXES: [&str; 3] = ["\"", "@", "^"];

/// The size of each prefix in `factors` is multiplied by its factor. Where they can, the bands end at some of `ends`.
pub(super) fn choose(
    sample: &Sample,
    ends: &[Bucket],
    has_literal_band: bool,
    factors: &[(String, f64)],
) -> Result<Vec<Band>> {
    if sample.quads < SAMPLE_QUADS_MIN {
        return Err(Error::Invalid(format!(
            "the sample has {} triples, and it takes {SAMPLE_QUADS_MIN} to judge the namespaces' sizes",
            sample.quads
        )));
    }
    let is_large = |(_, weight): &(&str, Weight)| {
        weight.terms >= TERMS_MIN && weight.quads() >= sample.quads as f64 * SHARE_MIN
    };
    let large =
        Vec::from_iter(sample.prefixes.iter().map(|(prefix, it)| (prefix.as_str(), *it)).filter(is_large));
    let mut chosen = namespaces(&large);
    chosen.retain(|(_, weight)| weight.as_subject as f64 >= weight.quads() * SUBJECT_SHARE_MIN);
    chosen.sort_by(|a, b| b.1.size().total_cmp(&a.1.size()));
    chosen.truncate(Bands::COUNT_MAX - LITERAL_PREFIXES.len());
    if chosen.len() < 2 {
        return Err(Error::Invalid(
            "the sample's subjects are not in two or more large namespaces, so bands would gain nothing. Load the data without them"
                .into(),
        ));
    }
    if !has_literal_band || sample.literals.terms < TERMS_MIN {
        return Ok(align(lay_out(&weigh(&chosen, factors)?), ends));
    }
    // The first shards, by which a loader judges the store's size, stay with the largest namespace.
    chosen.insert(1, (LITERAL_PREFIXES[0], sample.literals));
    chosen[1..].sort_by(|a, b| b.1.size().total_cmp(&a.1.size()));
    let mut list = align(lay_out(&weigh(&chosen, factors)?), ends);
    let shared = list.iter().find(|band| band.prefix == LITERAL_PREFIXES[0]).expect("it was added").clone();
    list.extend(LITERAL_PREFIXES[1..].iter().map(|&prefix| Band::new(prefix, shared.start, shared.width)));
    Ok(list)
}

fn weigh<'a>(chosen: &[(&'a str, Weight)], factors: &[(String, f64)]) -> Result<Vec<(&'a str, f64)>> {
    let mut sizes = Vec::from_iter(chosen.iter().map(|(prefix, weight)| (*prefix, weight.size())));
    for (prefix, factor) in factors {
        let Some((_, size)) = sizes.iter_mut().find(|(it, _)| it == prefix) else {
            let name = prefix.strip_prefix('<').unwrap_or(super::LITERALS_NAME);
            return Err(Error::Invalid(format!(
                "--weight names {name}, which gets no band. --dry-run lists those that do"
            )));
        };
        *size *= factor;
    }
    Ok(sizes)
}

fn lay_out(namespaces: &[(&str, f64)]) -> Vec<Band> {
    let (ring, total) = (BUCKETS as f64, namespaces.iter().map(|(_, size)| size).sum::<f64>());
    let shares = Vec::from_iter(namespaces.iter().map(|(_, size)| size / total * ring));
    // The large ones give up a little, so that the small ones reach the least width.
    let (lack, excess) =
        (|share: f64| (WIDTH_MIN - share).max(0.0), |share: f64| (share - WIDTH_MIN).max(0.0));
    let all_lack = shares.iter().copied().map(lack).sum::<f64>();
    let all_excess = shares.iter().copied().map(excess).sum::<f64>();
    let granted = all_lack.min(all_excess * SPARE_SHARE_MAX);
    // Those that are still too narrow share a range, which keeps the load even.
    let (mut list, mut start, mut end, mut waiting) = (Vec::new(), 0.0_f64, 0.0, 0);
    for (index, share) in shares.into_iter().enumerate() {
        end += share + granted * (lack(share) / all_lack.max(1.0) - excess(share) / all_excess.max(1.0));
        let is_wide = |from: f64, to: f64| to.round() - from.round() >= WIDTH_MIN - 1.0;
        if index + 1 == namespaces.len() || is_wide(start, end) && is_wide(end, ring) {
            let (first, width) = (start.round() as Bucket, (end.round() - start.round()) as Bucket);
            let band = |&(prefix, _): &(&str, f64)| Band::new(prefix, first, width);
            list.extend(namespaces[waiting..=index].iter().map(band));
            (start, waiting) = (end, index + 1);
        }
    }
    list
}

/// Moves each border between the bands of `list`, which lie end to end, to the nearest of `ends` that suits both sides.
fn align(mut list: Vec<Band>, ends: &[Bucket]) -> Vec<Band> {
    let least_width = |band: &Band| (f64::from(band.width) * (1.0 - TRIMMED_SHARE_MAX)).ceil() as Bucket;
    let ranges = Vec::from_iter(list.chunk_by(|a, b| a.start == b.start).map(|bands| bands[0].clone()));
    let mut borders = vec![0];
    for (index, [before, after]) in ranges.array_windows().enumerate() {
        let bearable = borders[index] + least_width(before)..=after.start + after.width - least_width(after);
        let near = ends.iter().copied().filter(|end| bearable.contains(end));
        borders.push(near.min_by_key(|end| end.abs_diff(after.start)).unwrap_or(after.start));
    }
    borders.push(BUCKETS as Bucket);
    for (bands, &[start, end]) in list.chunk_by_mut(|a, b| a.start == b.start).zip(borders.array_windows()) {
        for band in bands {
            band.start = start;
            band.width = end - start;
        }
    }
    list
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

#[cfg(test)]
mod tests {
    use hexad_model::TermRef;

    use super::*;

    /// So many things of each namespace, each the subject of ten triples. Their objects are of `urn:elsewhere:`.
    fn sample_of(namespaces: &[(String, u32)]) -> Sample {
        let things =
            namespaces.iter().flat_map(|(name, count)| (0..*count).map(move |it| format!("<{name}{it}")));
        let things = Vec::from_iter(things);
        let (count, objects) =
            (things.len() as u32, (0..things.len()).map(|it| format!("<urn:elsewhere:{it}")));
        let terms = Vec::from_iter(things.iter().cloned().chain(objects));
        let quads = Vec::from_iter((0..10 * count).map(|it| [it % count, 0, count + it % count, 0]));
        let mut sample = Sample::default();
        sample.add(&Vec::from_iter(terms.iter().map(|term| TermRef::from_encoded(term))), &quads).unwrap();
        sample
    }

    fn bands_for(namespaces: &[(String, u32)]) -> Vec<Band> {
        let list = choose(&sample_of(namespaces), &[], false, &[]).unwrap();
        Bands::new(list.clone(), 1).unwrap();
        list
    }

    #[test]
    fn only_namespaces_that_the_sample_describes_well_get_bands() {
        let sizes = [
            ("http://a/obo/GO_", 3000),
            ("http://a/obo/CHEBI_", 2000),
            ("http://b/page/", 1000),
            ("http://b/page/AC/", 110),
            ("http://c/rare/", 50),
        ];
        let list = bands_for(&sizes.map(|(name, count)| (name.to_owned(), count)));
        let prefixes = Vec::from_iter(list.iter().map(|band| band.prefix.as_str()));
        assert_eq!(prefixes, ["<http://a/obo/GO_", "<http://a/obo/CHEBI_", "<http://b/page/"]);
        assert_eq!(Vec::from_iter(list.iter().map(|band| band.width)), [2011, 1341, 744]);
    }

    #[test]
    fn a_weight_widens_its_band_and_must_name_one() {
        let sample = sample_of(&["http://a/", "http://b/"].map(|name| (name.to_owned(), 1000)));
        let list = choose(&sample, &[], false, &[("<http://b/".into(), 3.0)]).unwrap();
        assert_eq!(Vec::from_iter(list.iter().map(|band| band.width)), [1024, 3072]);
        assert!(choose(&sample, &[], false, &[("<http://c/".into(), 3.0)]).is_err());
    }

    fn ends_of_shards(count: usize) -> Vec<Bucket> {
        Vec::from_iter((1..=count).map(|index| (index * BUCKETS / count) as Bucket))
    }

    #[test]
    fn bands_end_where_shards_do_unless_one_would_be_much_narrower() {
        let sizes = [("http://a/", 2020), ("http://b/", 1060), ("http://c/", 700), ("http://d/", 316)];
        let sample = sample_of(&sizes.map(|(name, count)| (name.to_owned(), count)));
        let starts = |shards| {
            let list = choose(&sample, &ends_of_shards(shards), false, &[]).unwrap();
            Vec::from_iter(list.iter().map(|band| band.start))
        };
        assert_eq!(starts(1), [0, 2020, 3080, 3780]);
        assert_eq!(starts(4), [0, 2048, 3072, 3780]);
        assert_eq!(starts(32), [0, 2048, 3072, 3780]);
        assert_eq!(starts(64), [0, 2048, 3072, 3776]);
    }

    proptest::proptest! {
        #[test]
        fn aligned_bands_cover_the_ring_and_keep_most_of_their_width(
            sizes in proptest::collection::vec(1.0..1000.0, 2..40),
            shards in 1..400_usize,
        ) {
            let before = lay_out(&Vec::from_iter(sizes.into_iter().map(|size| ("<", size))));
            let after = align(before.clone(), &ends_of_shards(shards));
            for (old, new) in before.iter().zip(&after) {
                assert!(f64::from(new.width) >= 0.92 * f64::from(old.width), "{old:?} became {new:?}");
            }
            for set in [&before, &after] {
                let ends = Vec::from_iter(set.iter().map(|band| band.start + band.width));
                assert_eq!(&align(before.clone(), &ends), set);
            }
            let mut ranges = after.chunk_by(|a, b| a.start == b.start).map(|bands| &bands[0]);
            let end = ranges.try_fold(0, |end, band| (band.start == end).then_some(end + band.width));
            assert_eq!(end, Some(BUCKETS as Bucket));
        }
    }

    #[test]
    fn many_small_namespaces_overload_no_bucket() {
        let sizes =
            Vec::from_iter((0..150).map(|it| (format!("http://a/{it}/"), 110 + 20_000 / (1 + it * it))));
        let (list, mut loads) = (bands_for(&sizes), vec![0.0; BUCKETS]);
        assert_eq!(list.len(), sizes.len());
        for Band { prefix, start, width, .. } in list {
            let (_, count) = sizes.iter().find(|(name, _)| *name == prefix[1..]).unwrap();
            let buckets = (start..start + width).map(|bucket| usize::from(bucket) % BUCKETS);
            buckets.for_each(|bucket| loads[bucket] += f64::from(*count) / f64::from(width));
        }
        // As 128 shards would have them.
        let shards = Vec::from_iter(loads.chunks(32).map(|loads| loads.iter().sum::<f64>()));
        let mean = shards.iter().sum::<f64>() / 128.0;
        assert!(shards.iter().all(|&load| load < 1.4 * mean), "{shards:?}");
    }
}
