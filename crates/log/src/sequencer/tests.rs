use hexad_model::{GraphTarget, Id, Placement, Quad, Shard, TermKind};
use hexad_runtime::Memory;

use super::*;
use crate::record::{IdempotencyKey, SeenGraph, Witness, Write};

/// However long a look into the files took, the key is known here, or the look is known to be too old.
#[test]
fn a_key_cannot_slip_between_the_files_and_the_sequencer() {
    let shard = Shard { id: ShardId::ALL, replicas: Vec::new() };
    let mut state = State::founding(&Placement::new(Vec::new(), vec![shard]));
    std::sync::Arc::make_mut(&mut state.layout).format = hexad_model::Format::NEWEST;
    let mut sequencer = Sequencer::new(state, 1, &[], Limits::of(&Memory::new(256 << 20))).unwrap();
    let keyed = |number: u128| {
        Record::Write(Write { key: Some(IdempotencyKey::new(number.to_string(), 0)), ..Write::default() })
    };
    let (filed, mut times_known) = (Filed::NotThrough(1), 0);
    for number in 0..10_000 {
        sequencer.decide(Key::new(number), (&keyed(number), Remarks::default()), None, 0).unwrap();
        let is_known = sequencer.earlier_commit(Key::new(u128::MAX), &keyed(0), Some(filed))
            == Some((2, Outcome::KeyRepeated { commit: 2 }));
        assert_ne!(is_known, sequencer.is_out_of_date(filed), "after {number}");
        times_known += u32::from(is_known);
    }
    assert_eq!(times_known, 8192);
}

/// Each history is of five writes to two graphs, and its graph is seen before each of them.
#[test]
fn a_graph_is_never_taken_to_be_as_it_was_seen_unless_it_is() {
    let id = |number| Id::stored(TermKind::ALL[0], 0, number);
    let (graph, other) = (id(1), id(2));
    let quad = |subject, graph| Quad { subject: id(subject), predicate: id(3), object: id(4), graph };
    let (a, b, elsewhere) = (quad(5, graph), quad(6, graph), quad(5, other));
    // Its clears, deletes and inserts. The first five never leave a doubt in a window that forgets nothing.
    let writes = [
        (vec![], vec![], vec![a]),
        (vec![GraphTarget::One(graph)], vec![], vec![b]),
        (vec![GraphTarget::One(graph)], vec![], vec![]),
        (vec![GraphTarget::Named], vec![], vec![]),
        (vec![GraphTarget::One(other)], vec![elsewhere], vec![elsewhere]),
        (vec![], vec![a], vec![]),
        (vec![], vec![b], vec![]),
    ];
    for (history, bytes_max) in
        (0..7usize.pow(5)).flat_map(|it| [0, 300, usize::MAX].map(|bytes| (it, bytes)))
    {
        let kinds = [0, 1, 2, 3, 4].map(|step| history / 7usize.pow(step) % 7);
        let (mut window, mut held, mut seen) = (Window::new(0, bytes_max), Vec::<Quad>::new(), Vec::new());
        for (snapshot, kind) in (0..).zip(kinds) {
            let witness =
                held.first().map(|it| Witness { parts: [Some(it.subject), None, None], triples_min: 1 });
            seen.push(SeenGraph { snapshot, graph, witness });
            let (clears, deletes, inserts) = writes[kind].clone();
            held.retain(|quad| !clears.iter().any(|it| it.contains(graph)) && !deletes.contains(quad));
            held.extend(inserts.iter().filter(|quad| quad.graph == graph));
            window.record(snapshot + 1, clears, deletes, inserts);
        }
        for (step, seen) in seen.into_iter().enumerate() {
            let (is_same, is_taken) =
                (seen.witness.is_none() == held.is_empty(), window.is_still_as_seen(seen));
            let is_certain =
                kinds[step..].iter().all(|&kind| kind == 4 || kind < 5 && bytes_max == usize::MAX);
            assert!(is_taken == is_same || !is_taken && !is_certain, "{kinds:?} from {step} in {bytes_max}");
        }
    }
}

/// Each history is of five writes or loads. Its graph is seen before each, and its triples are counted.
#[test]
fn deletes_and_loads_leave_no_doubt_about_a_graph_that_outlasts_them() {
    let id = |number| Id::stored(TermKind::ALL[0], 0, number);
    let graph = id(1);
    let quad = |object| Quad { subject: id(2), predicate: id(3), object: id(object), graph };
    for (history, bytes_max) in (0..9usize.pow(5)).flat_map(|it| [(it, 300), (it, usize::MAX)]) {
        let kinds = [0, 1, 2, 3, 4].map(|step| history / 9usize.pow(step) % 9);
        let (mut window, mut held) = (Window::new(0, bytes_max), vec![quad(4), quad(5)]);
        let mut seen = Vec::new();
        for (snapshot, kind) in (0..).zip(kinds) {
            let witness = held.first().map(|_| Witness { parts: [None; 3], triples_min: held.len() });
            seen.push(SeenGraph { snapshot, graph, witness });
            let (commit, changed) = (snapshot + 1, quad(4 + kind as u64 % 2));
            match kind {
                0 | 1 => window.record(commit, vec![], vec![changed], vec![]),
                2 | 3 => window.record(commit, vec![], vec![], vec![changed]),
                // Loads: of another graph, into this one, in its place, and of nothing in its place.
                4 | 5 => window.record_load(commit, Vec::new(), None),
                6 | 7 => window.record_load(commit, vec![GraphTarget::One(graph)], None),
                _ => window.record(commit, vec![GraphTarget::One(graph)], vec![], vec![]),
            }
            held.retain(|it| kind == 4 || kind < 6 && *it != changed);
            held.extend(matches!(kind, 2 | 3 | 5 | 6).then_some(changed));
        }
        for (step, seen) in seen.into_iter().enumerate() {
            let is_taken = window.is_still_as_seen(seen);
            assert!(!is_taken || seen.witness.is_none() == held.is_empty(), "{kinds:?} from {step}");
            let deleted = [0, 1].iter().filter(|kind| kinds[step..].contains(kind)).count();
            let outlasts = seen.witness.is_some_and(|it| deleted < it.triples_min)
                && kinds[step..].iter().all(|&kind| kind < 6)
                && (bytes_max == usize::MAX || kinds[..].iter().all(|&kind| kind > 1 && kind < 6));
            assert!(is_taken || !outlasts, "{kinds:?} from {step} in {bytes_max}");
        }
    }
}
