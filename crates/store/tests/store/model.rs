//! What a store should hold, as plain sets, and the comparison of a snapshot with them.

use std::collections::{BTreeMap, BTreeSet};

use hexad_model::{
    BUCKETS, Bands, Bucket, GraphTarget, Id, Order, Quad, Result, ShardChanges, ShardId, Side, Term, TermList,
};
use hexad_runtime::Env;
use hexad_store::{
    Cache, Class, DictionaryWriter, Domain, Groups, Matches, PIECES_SINCE, Question, RunWriter, Snapshot,
};
use rand::Rng;
use rand::rngs::StdRng;

pub const WHOLE: ShardId = ShardId { start: 0, end: BUCKETS as Bucket };

/// The quads of the subject side and of the object side, and those that the object side has lost at some time.
#[derive(Clone, Default)]
pub struct Quads(pub [BTreeSet<Quad>; 2], BTreeSet<Quad>);

impl Quads {
    pub fn apply(&mut self, changes: &ShardChanges) {
        let before = self.0[Side::Object as usize].clone();
        for side in &mut self.0 {
            side.retain(|quad| !changes.clears.iter().any(|target| target.contains(quad.graph)));
        }
        for (side, quad) in &changes.deletes {
            self.0[*side as usize].remove(quad);
        }
        for (side, quad) in &changes.inserts {
            self.0[*side as usize].insert(*quad);
        }
        self.1.extend(before.difference(&self.0[Side::Object as usize]));
    }

    pub fn sorted(&self, order: Order) -> Vec<[Id; 4]> {
        let mut rows: Vec<_> = self.0[order.side() as usize].iter().map(|quad| order.key(*quad)).collect();
        rows.sort_unstable();
        rows
    }
}

/// Whole rows, put together from the keys and the matches.
fn whole_rows(matches: &Matches, prefix_len: usize, keys: &[[Id; 3]]) -> impl Iterator<Item = [Id; 4]> {
    matches.key.iter().enumerate().map(move |(row, key)| {
        std::array::from_fn(|c| if c < prefix_len { keys[*key as usize][c] } else { matches.columns[c][row] })
    })
}

pub fn scan(
    snapshot: &Snapshot,
    order: Order,
    prefix_len: usize,
    keys: &[[Id; 3]],
    max_rows: usize,
) -> Result<Vec<[Id; 4]>> {
    let (mut scan, mut matches) = (snapshot.scan(order, prefix_len, keys.to_vec()), Matches::default());
    let mut rows = Vec::new();
    while scan.next(&mut matches, max_rows)? {
        assert!((1..=max_rows).contains(&matches.len()));
        rows.extend(whole_rows(&matches, prefix_len, keys));
    }
    Ok(rows)
}

/// Scans one order for keys of every length, dense or sparse, present or not.
pub fn check_order(snapshot: &Snapshot, quads: &Quads, order: Order, random: &mut StdRng) {
    let rows = quads.sorted(order);
    for prefix_len in 0..=3 {
        let prefix = |row: &[Id; 4]| std::array::from_fn(|c| if c < prefix_len { row[c] } else { Id(0) });
        let density = [1.0, 0.3, 0.02, 0.001][random.random_range(0..4)];
        let mut keys = BTreeSet::from([[Id(0); 3]]);
        for mut row in rows.iter().copied().filter(|_| random.random_bool(density)).collect::<Vec<_>>() {
            keys.insert(prefix(&row));
            row[random.random_range(0..3)].0 ^= 1 << random.random_range(0..3);
            keys.insert(prefix(&row));
        }
        let expected: Vec<_> = rows.iter().copied().filter(|row| keys.contains(&prefix(row))).collect();
        let keys: Vec<_> = keys.into_iter().collect();
        let max_rows = [1, 7, 600, 100_000][random.random_range(0..4)];
        let found = scan(snapshot, order, prefix_len, &keys, max_rows).unwrap();
        assert!(found == expected, "{order:?}/{prefix_len}: {} rows for {}", found.len(), expected.len());

        if prefix_len < 3 {
            let columns = random.random_range(prefix_len..3);
            let mut scan = snapshot.scan(order, prefix_len, keys.clone());
            scan.sum_after(columns);
            let blanked = |row: &[Id; 4]| -> [Id; 4] {
                std::array::from_fn(|c| if (columns..3).contains(&c) { Id(0) } else { row[c] })
            };
            let (mut matches, mut found) = (Matches::default(), Vec::new());
            while scan.next(&mut matches, max_rows).unwrap() {
                for (row, quad) in whole_rows(&matches, prefix_len, &keys).enumerate() {
                    found.extend(std::iter::repeat_n(blanked(&quad), matches.times(row) as usize));
                }
            }
            assert!(found.into_iter().eq(expected.iter().map(blanked)), "{order:?}/{prefix_len}/{columns}");
        }

        let key = keys[random.random_range(0..keys.len())];
        let count = expected.iter().filter(|row| prefix(row) == key).count() as u64;
        assert!(snapshot.estimate(order, &key[..prefix_len]).unwrap().entries >= count);
    }
    check_ranges(snapshot, &rows, order, random);
}

/// Scans a range of the column after a prefix of each length, and all parts of the prefix's own range.
fn check_ranges(snapshot: &Snapshot, rows: &[[Id; 4]], order: Order, random: &mut StdRng) {
    for prefix_len in (0..3).filter(|_| !rows.is_empty()) {
        let [a, b, c, _] = rows[random.random_range(0..rows.len())];
        let (key, prefix) = ([a, b, c], &[a, b, c][..prefix_len]);
        let of_prefix: Vec<_> = rows.iter().copied().filter(|row| row.starts_with(prefix)).collect();
        let read = |next: std::ops::Range<Id>| {
            let (mut scan, mut matches) = (snapshot.scan_range(order, prefix, next), Matches::default());
            let mut found = Vec::new();
            while scan.next(&mut matches, 700).unwrap() {
                found.extend(whole_rows(&matches, prefix_len, &[key]));
            }
            found
        };
        let [start, end] = [(); 2].map(|()| of_prefix[random.random_range(0..of_prefix.len())][prefix_len]);
        let expected: Vec<_> =
            of_prefix.iter().copied().filter(|row| (start..end).contains(&row[prefix_len])).collect();
        assert!(read(start..end) == expected, "{order:?}/{prefix_len}");
        assert!(snapshot.estimate_range(order, prefix, start..end).unwrap().entries >= expected.len() as u64);

        let cuts = [vec![Id(0)], snapshot.split_points(order, prefix, 4).unwrap(), vec![Id::MAX]].concat();
        assert!(cuts.windows(2).flat_map(|cut| read(cut[0]..cut[1])).eq(of_prefix));
    }
}

/// The bitmaps of some classes, with what the memtables change, have their members in one graph and in all. Returns how many the
/// store gave.
pub fn check_classes(snapshot: &Snapshot, quads: &Quads) -> usize {
    let (rows, mut given) = (quads.sorted(Order::Pos), 0);
    let lost = Vec::from_iter(quads.1.iter().map(|quad| Order::Pos.key(*quad)));
    let all_ids = BTreeSet::from_iter(rows.iter().chain(&lost).map(|row| row[2]));
    // The same classes are asked for at many snapshots, and some of them have lost their members.
    let samples = rows.iter().take(2).chain(rows.iter().step_by(rows.len() / 6 + 1));
    let samples = samples.chain(lost.iter().step_by(lost.len() / 4 + 1));
    for (&[first, second, member, graph], is_union) in samples.flat_map(|row| [(row, false), (row, true)]) {
        let (prefix, domain) = ([first, second], Domain { tag: member.tag(), buckets: snapshot.shard() });
        let class = Class { order: Order::Pos, prefix, graph: (!is_union).then_some(graph), domain };
        let Some(members) = snapshot.members(class, 10_000).unwrap() else { continue };
        let of_class = rows.iter().filter(|row| row[..2] == prefix && (is_union || row[3] == graph));
        let expected = BTreeSet::from_iter(of_class.map(|row| row[2]));
        let unsettled = snapshot.unsettled(class, if is_union { 3 } else { usize::MAX });
        let changes = snapshot.changes(Order::Pos, prefix, graph, usize::MAX).unwrap();
        let (changes, listed) =
            (changes.into_iter().collect::<BTreeMap<_, _>>(), BTreeSet::from_iter(unsettled.ids));
        for id in all_ids.iter().filter(|id| domain.contains(**id)) {
            let (found, is_member) = (members.probe().contains(*id), expected.contains(id));
            assert!(found == is_member || *id >= unsettled.from || listed.contains(id), "{id:?}");
            let changed = changes.get(id).copied().unwrap_or(found);
            assert!(is_union || changed == is_member, "{id:?}");
        }
        given += 1;
    }
    given
}

pub fn check_page(snapshot: &Snapshot, quads: &Quads, random: &mut StdRng) {
    let quads = Vec::from_iter(quads.0[Side::Subject as usize].iter().copied());
    let start = random.random_range(0..=quads.len());
    let page = snapshot.quads_after(quads[..start].last().copied(), 50).unwrap();
    assert_eq!(page, quads[start..quads.len().min(start + 50)]);
}

pub fn check_graphs(snapshot: &Snapshot, quads: &Quads) {
    let graphs = quads.0[Side::Subject as usize].iter().map(|quad| quad.graph);
    let graphs: BTreeSet<_> = graphs.filter(|graph| *graph != Id::DEFAULT_GRAPH).collect();
    assert_eq!(snapshot.graphs(|_| Ok(())).unwrap(), Vec::from_iter(graphs));
}

/// Scans each graph that has quads, and a few that may have lost all of theirs, in the runs that it needs.
pub fn check_each_graph(snapshot: &Snapshot, quads: &Quads, order: Order) {
    let rows = quads.sorted(order);
    let graphs: BTreeSet<Id> = rows.iter().map(|row| row[3]).chain((0..4).map(Id)).collect();
    for graph in graphs.into_iter().take(8) {
        let mut found = scan(&snapshot.for_graph(graph), order, 0, &[[Id(0); 3]], 700).unwrap();
        found.retain(|row| row[3] == graph);
        assert!(found.iter().eq(rows.iter().filter(|row| row[3] == graph)), "{order:?} in {graph:?}");

        // The same by keys, and as sums.
        let keys: BTreeSet<_> = found.iter().map(|row| [row[0], Id(0), Id(0)]).collect();
        let (keys, snapshot) = (Vec::from_iter(keys), snapshot.for_graph(graph));
        let by_keys = scan(&snapshot, order, 1, &keys, 7).unwrap();
        assert!(by_keys.iter().filter(|row| row[3] == graph).eq(&found), "{order:?} in {graph:?}");
        let mut sums = snapshot.scan_range(order, &[], Id(0)..Id::MAX);
        sums.sum_after(1);
        let (mut matches, mut count) = (Matches::default(), 0);
        while sums.next(&mut matches, 700).unwrap() {
            let in_graph = (0..matches.len()).filter(|row| matches.columns[3][*row] == graph);
            count += in_graph.map(|row| matches.times(row)).sum::<u64>();
        }
        assert_eq!(count, found.len() as u64, "{order:?} in {graph:?}");
    }
}

/// Asks a few questions out of a small set, so that most have been asked at another commit.
pub fn check_counts(snapshot: &Snapshot, quads: &Quads, random: &mut StdRng) {
    for _ in 0..4 {
        let (order, has_prefix, by) = [
            (Order::Pso, false, Groups::One),
            (Order::Pso, false, Groups::NextColumn),
            (Order::Pos, true, Groups::NextColumn),
            (Order::Spo, false, Groups::Graph),
        ][random.random_range(0..4)];
        let prefix = Vec::from_iter(has_prefix.then_some(Id::from_parts(1, 0)));
        let graphs = [GraphTarget::One(Id(0)), GraphTarget::One(Id(1)), GraphTarget::Named, GraphTarget::All]
            [random.random_range(0..4)];
        let question =
            Question { order, prefix, graphs, merged: by != Groups::Graph && graphs == GraphTarget::All, by };
        let mut rows = quads.sorted(order);
        rows.retain(|row| row.starts_with(&question.prefix) && graphs.contains(row[3]));
        rows.dedup_by(|a, b| question.merged && a[..3] == b[..3]);
        let mut expected = BTreeMap::<Id, u64>::new();
        for row in rows {
            let group = match by {
                Groups::One => Id::UNBOUND,
                Groups::NextColumn => row[question.prefix.len()],
                Groups::Graph => row[3],
            };
            *expected.entry(group).or_default() += 1;
        }
        let mut tally =
            snapshot.tally(question.clone(), [20, 400, 30_000][random.random_range(0..3)]).unwrap();
        let (mut helper, mut found, is_short) = (tally.helper(), BTreeMap::new(), random.random_bool(0.1));
        let mut add = |counts: Vec<(Id, u64)>| {
            counts.into_iter().for_each(|(group, count)| *found.entry(group).or_default() += count)
        };
        while tally.step().unwrap().or(helper.step().unwrap()).is_some() {
            if is_short {
                add(tally.take_counts().unwrap_or_default());
            }
        }
        tally.absorb(helper);
        add(tally.finish());
        assert!(found == expected, "{question:?}: {found:?} for {expected:?}");
    }
}

/// Returns whether the store could tell the subjects of some graph.
pub fn check_subjects(snapshot: &Snapshot, quads: &Quads, random: &mut StdRng) -> bool {
    let rows = quads.sorted(Order::Spo);
    let graph = |_| rows.get(random.random_range(0..=rows.len())).map_or(Id(1), |row| row[3].max(Id(1)));
    let graphs = Vec::from_iter(BTreeSet::from_iter((0..2).map(graph)));
    let Some(pairs) = snapshot.subjects_in(&graphs, |_| true).unwrap() else { return false };
    assert!(pairs.is_sorted_by(|a, b| a < b) && pairs.iter().all(|(graph, _)| graphs.contains(graph)));
    let mut wanted = rows.iter().filter(|row| graphs.contains(&row[3]));
    assert!(wanted.all(|row| pairs.binary_search(&(row[3], row[0])).is_ok()));
    assert!(
        pairs.is_empty() || snapshot.subjects_in(&graphs, |count| count < pairs.len()).unwrap().is_none()
    );
    true
}

pub fn check_terms(snapshot: &Snapshot, terms: &BTreeMap<Term, Id>) {
    let mut list: TermList = terms.keys().map(Term::as_ref).collect();
    let ids: Vec<Id> = terms.values().copied().collect();
    let mut found = TermList::default();
    snapshot.terms_of(&ids, &mut found).unwrap();
    assert!(found == list);
    let fits = |max_bytes| snapshot.terms_within(&ids, max_bytes, &mut TermList::default()).unwrap();
    assert!(fits(list.size_bytes()) && (list.is_empty() || !fits(list.size_bytes() / 2)));
    list.push(Term::iri("urn:never").as_ref());
    assert!(
        snapshot.ids_of(&list, &Bands::NONE).unwrap()
            == ids.into_iter().map(Some).chain([None]).collect::<Vec<_>>()
    );
}

/// Writes the files of a bulk load, and returns their paths.
pub fn stage(env: &Env, quads: &Quads, terms: &[(Id, Term)]) -> Vec<String> {
    // Where runs are made of pieces, a loader may cut its own. These cuts also fall where the store cannot join them.
    let parts = if env.disk.format().get() >= PIECES_SINCE { 3 } else { 1 };
    let part_of = |len: usize, part: usize| len * part / parts..len * (part + 1) / parts;
    let mut files = Vec::new();
    for order in Order::ALL {
        let rows = quads.sorted(order);
        for part in 0..parts {
            let mut writer =
                RunWriter::new(Vec::new(), order).in_format(env.disk.format().get()).with_table_pairs(100);
            rows[part_of(rows.len(), part)].iter().for_each(|row| writer.push(*row).unwrap());
            files.push((format!("staged-{order:?}{}", "+".repeat(part)), writer.finish().unwrap()));
        }
    }
    let mut terms = terms.to_vec();
    terms.sort_by_key(|(id, _)| (id.bucket(), *id));
    for part in 0..parts {
        let mut writer = DictionaryWriter::new(Vec::new());
        terms[part_of(terms.len(), part)]
            .iter()
            .for_each(|(id, term)| writer.push(*id, term.as_ref()).unwrap());
        files.push((format!("staged-terms{}", "+".repeat(part)), writer.finish().unwrap()));
    }
    files.iter().for_each(|(path, bytes)| env.disk.write_atomically(path, bytes).unwrap());
    files.into_iter().map(|(path, _)| path).collect()
}

/// For stores that cut their runs however small they are, once their disk is in a format that allows it.
pub fn tiny_pieces(env: &Env) -> Cache {
    Cache::with_piece_bytes_min(&env.memory, 1)
}

pub fn id_for(term: &Term, counter: u64) -> Id {
    Id::stored(term.as_ref().kind(), term.as_ref().hashed_bucket(), counter)
}

/// A commit that inserts `count` quads on both sides, and as many terms, all made from `number`.
pub fn numbered_commit(number: u64, count: u64) -> ShardChanges {
    let mut changes = ShardChanges::default();
    for index in number * count..(number + 1) * count {
        let term = Term::iri(&format!("http://example.org/thing/{}", index * 7919));
        let subject = id_for(&term, index);
        let quad = Quad { subject, predicate: Id(1 + index % 5), object: Id(1 + index / 3), graph: Id(0) };
        changes.inserts.extend(Side::BOTH.map(|side| (side, quad)));
        changes.term_ids.push(subject);
        changes.terms.push(term.as_ref());
    }
    changes
}
