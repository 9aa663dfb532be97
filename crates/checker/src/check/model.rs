//! The right answer to each question, given the lanes' versions, by plain loops.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::Digest;
use crate::lane::{BULK_RECORDS, KINDS, Lane, PLACES};
use crate::question::Question;

/// What a lane has gathered by one version.
#[derive(Clone, Copy, Default)]
struct Totals {
    of_kind: [u64; KINDS as usize],
    at_place: [u64; PLACES as usize],
    triples: Digest,
}

#[derive(Default)]
pub struct Model {
    /// By version, as far as has been asked for.
    totals: BTreeMap<Lane, Vec<Totals>>,
    sorted: Option<Digest>,
}

impl Model {
    /// A lane that is not in `versions` has not begun.
    pub fn rows(&mut self, question: Question, versions: &BTreeMap<Lane, u64>) -> Digest {
        let version = |lane| versions.get(&lane).copied().unwrap_or(0);
        let single = |value: u64| [format!("{value},,")].into_iter().collect();
        match question {
            Question::Chains(lane) => (chains(&lane.links(version(lane))).into_iter())
                .map(|(from, to)| format!("{},{},", lane.place_iri(from), lane.place_iri(to)))
                .collect(),
            Question::Arrivals(lane) => {
                sums(chains(&lane.links(version(lane))).into_iter().map(|(_, to)| (lane.place_iri(to), 1)))
            }
            Question::Triangles(lane) => triangles(lane, &lane.links(version(lane))),
            Question::Reach(lane) => {
                reach(&lane.links(version(lane)), 0).into_iter().map(|to| lane.place_iri(to) + ",,").collect()
            }
            Question::Squares(lane) => cycle_rows(lane, version(lane), 4).collect(),
            Question::Closure(lane) => closure(lane, version(lane)),
            Question::Ancestors(lane) => {
                let backwards = lane.links(version(lane)).into_iter().map(|(from, to)| (to, from)).collect();
                reach(&backwards, 0).into_iter().map(|from| lane.place_iri(from) + ",,").collect()
            }
            Question::AllTriangles => {
                versions.iter().flat_map(|(&lane, &at)| cycle_rows(lane, at, 3)).collect()
            }
            Question::AllReach => sums(versions.iter().flat_map(|(&lane, &at)| {
                let links = lane.links(at);
                (0..PLACES).map(move |from| (lane.place_iri(from), reach(&links, from).len() as u64))
            })),
            Question::Fan(lane) => {
                let at_place = self.totals(lane, version(lane)).at_place;
                let links = lane.links(version(lane)).into_iter();
                sums(links.map(|(from, to)| (lane.place_iri(to), at_place[from as usize])))
            }
            Question::Kind(kind) => sums(
                (versions.iter())
                    .map(|(&lane, &at)| (lane.iri(), self.totals(lane, at).of_kind[kind as usize])),
            ),
            Question::Receipts => sums(versions.iter().map(|(lane, &at)| (lane.iri(), at))),
            Question::Everything => {
                let mut all = Digest::default();
                versions.iter().for_each(|(&lane, &at)| all.merge(self.totals(lane, at).triples));
                all
            }
            Question::Point(_) => single(4),
            Question::Sorted => *self.sorted.get_or_insert_with(base_product),
            Question::Concatenated => {
                single(BULK_RECORDS * PLACES * Lane::BASE.record(1, 0).text.len() as u64)
            }
            Question::Explosion => single(BULK_RECORDS * BULK_RECORDS),
            Question::Tally | Question::Tickets | Question::Job | Question::Export => Digest::default(),
            Question::Shelf(_) | Question::Tagged(..) | Question::Respelled(_) => {
                unreachable!("a shelf is its own model")
            }
        }
    }

    fn totals(&mut self, lane: Lane, version: u64) -> Totals {
        let known = self.totals.entry(lane).or_insert_with(|| vec![Totals::default()]);
        for next in known.len() as u64..=version {
            let mut totals = known[next as usize - 1];
            for record in lane.records(next) {
                totals.of_kind[record.kind as usize] += 1;
                totals.at_place[record.place as usize] += 1;
            }
            if let Some(record) = lane.demoted(next) {
                totals.of_kind[record.kind as usize] -= 1;
            }
            let step = lane.step(next);
            step.deletes.iter().for_each(|triple| totals.triples.remove(&triple.join(",")));
            step.inserts.iter().for_each(|triple| totals.triples.add(&triple.join(",")));
            known.push(totals);
        }
        known[version as usize]
    }
}

type Links = BTreeSet<(u64, u64)>;

fn onward(links: &Links, from: u64) -> impl Iterator<Item = u64> {
    links.range((from, 0)..(from + 1, 0)).map(|&(_, to)| to)
}

fn chains(links: &Links) -> Vec<(u64, u64)> {
    let mut ends = Vec::new();
    for &(first, second) in links {
        for third in onward(links, second) {
            ends.extend(onward(links, third).map(|last| (first, last)));
        }
    }
    ends
}

fn triangles(lane: Lane, links: &Links) -> Digest {
    let mut rows = Digest::default();
    for &(a, b) in links {
        let mut corners: Vec<String> =
            onward(links, b).filter(|&c| links.contains(&(c, a))).map(|c| lane.place_iri(c)).collect();
        if corners.is_empty() {
            corners.push(String::new());
        }
        corners.iter().for_each(|c| rows.add(&format!("{},{},{c}", lane.place_iri(a), lane.place_iri(b))));
    }
    rows
}

/// The corners of every closed walk of `length` links, in order.
fn cycles(links: &Links, length: usize) -> Vec<Vec<u64>> {
    let mut walks: Vec<Vec<u64>> = (0..PLACES).map(|place| vec![place]).collect();
    for _ in 1..length {
        let longer = |walk: &Vec<u64>| {
            Vec::from_iter(onward(links, walk[walk.len() - 1]).map(|to| [walk, &[to][..]].concat()))
        };
        walks = walks.iter().flat_map(longer).collect();
    }
    walks.retain(|walk| links.contains(&(walk[length - 1], walk[0])));
    walks
}

/// The first three corners of each, as rows.
fn cycle_rows(lane: Lane, version: u64, length: usize) -> impl Iterator<Item = String> {
    let row = move |walk: Vec<u64>| [0, 1, 2].map(|corner| lane.place_iri(walk[corner])).join(",");
    cycles(&lane.links(version), length).into_iter().map(row)
}

fn closure(lane: Lane, version: u64) -> Digest {
    let links = lane.links(version);
    let rows = |from| {
        let mut reached = reach(&links, from);
        reached.insert(from);
        reached.into_iter().map(move |to| format!("{},{},", lane.place_iri(from), lane.place_iri(to)))
    };
    // A lane has no places until its first step.
    (0..if version == 0 { 0 } else { PLACES }).flat_map(rows).collect()
}

fn reach(links: &Links, start: u64) -> BTreeSet<u64> {
    let (mut reached, mut frontier) = (BTreeSet::new(), vec![start]);
    while let Some(from) = frontier.pop() {
        frontier.extend(onward(links, from).filter(|&to| reached.insert(to)));
    }
    reached
}

fn base_product() -> Digest {
    let rows =
        |text: String| (0..PLACES).map(move |place| format!("{text},{},", Lane::BASE.place_iri(place)));
    Lane::BASE.records(1).flat_map(|record| rows(record.text)).collect()
}

/// The rows of a `GROUP BY` with a `COUNT`.
fn sums(counts: impl Iterator<Item = (String, u64)>) -> Digest {
    let mut groups = BTreeMap::<String, u64>::new();
    counts.filter(|&(_, count)| count > 0).for_each(|(key, count)| *groups.entry(key).or_default() += count);
    groups.iter().map(|(key, count)| format!("{key},{count},")).collect()
}
