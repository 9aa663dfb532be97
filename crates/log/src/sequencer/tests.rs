use hexad_model::{GraphTarget, Id, Placement, Quad, Shard, TermKind};
use hexad_runtime::Memory;

use super::*;
use crate::record::{IdempotencyKey, SeenGraph, Witness, Write};

/// However long a look into the files took, the key is known here, or the look is known to be too old.
#[test]
fn a_key_cannot_slip_between_the_files_and_the_sequencer() {
    let shard = Shard { id: ShardId::ALL, replicas: Vec::new() };
    let state = State::founding(&Placement::new(Vec::new(), vec![shard]));
    let mut sequencer = Sequencer::new(state, 1, &[], Limits::of(&Memory::new(256 << 20))).unwrap();
    let keyed = |number: u128| {
        Record::Write(Write { key: Some(IdempotencyKey::new(number.to_string(), 0)), ..Write::default() })
    };
    let (filed, mut times_known) = (Filed::NotThrough(1), 0);
    for number in 0..10_000 {
        sequencer.decide(Key::new(number), &keyed(number), 0).unwrap();
        let is_known = sequencer.earlier_commit(Key::new(u128::MAX), &keyed(0), Some(filed))
            == Some((2, Outcome::Repeated { commit: 2 }));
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
            let witness = held.first().map(|it| Witness { subject: Some(it.subject), predicate: None });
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
