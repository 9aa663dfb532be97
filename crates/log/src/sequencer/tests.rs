use hexad_model::{Placement, Shard};
use hexad_runtime::Memory;

use super::*;
use crate::record::{IdempotencyKey, Write};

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
