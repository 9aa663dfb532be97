//! The same for conditional writes, and for different updates that share a key.

use hexad_checker::history::{Revision, Rivalry};

use super::*;

impl Store {
    fn swap(&mut self, number: u64, writer: u64, reply: Result<u64, Failure>) {
        let call = self.call();
        self.events.push(Event::Rivalry(Rivalry::Swap { call, new: Revision { number, writer }, reply }));
    }

    fn look(&mut self, number: u64, writer: u64) {
        let call = self.call();
        self.events.push(Event::Rivalry(Rivalry::Look { call, reply: Ok(Revision { number, writer }) }));
    }

    fn claim(&mut self, key: u64, variant: u64, reply: Result<u64, Failure>) {
        let call = self.call();
        self.events.push(Event::Rivalry(Rivalry::Claim { call, key, variant, reply }));
    }

    fn claimed(&mut self, key: u64, variants: &[u64]) {
        let call = self.call();
        self.events.push(Event::Rivalry(Rivalry::Claimed { call, key, variants: variants.into() }));
    }
}

/// Writer 1 has won revision 1 against writer 2, and variant 0 has won key 1 against variant 1.
fn broken_after_contests(act: impl FnOnce(&mut Store)) -> Vec<Promise> {
    broken(|store| {
        store.look(0, 0);
        store.swap(1, 1, Ok(100));
        store.swap(1, 2, Err(status(412, "")));
        store.look(1, 1);
        store.claim(1, 0, Ok(101));
        store.claim(1, 1, Err(status(422, "")));
        store.claimed(1, &[0]);
        act(store);
    })
}

#[test]
fn honest_rivals_pass_even_if_the_winner_never_hears_of_it() {
    let honest = |store: &mut Store| {
        store.swap(1, 1, Ok(100));
        store.swap(2, 3, Err(status(504, "")));
        store.swap(2, 4, Err(status(412, "")));
        store.look(2, 3);
    };
    assert_eq!(broken_after_contests(honest), []);
}

#[test]
fn a_condition_that_is_ignored_or_fails_without_cause_is_caught() {
    assert_eq!(broken_after_contests(|store| store.swap(1, 3, Ok(102))), [Promise::Serializable]);
    assert_eq!(
        broken_after_contests(|store| store.swap(2, 3, Err(status(412, "")))),
        [Promise::Serializable]
    );
    assert_eq!(
        broken_after_contests(|store| store.swap(1, 1, Err(status(412, "")))),
        [Promise::Serializable]
    );
    assert_eq!(broken_after_contests(|store| store.look(0, 0)), [Promise::Snapshot]);
    let refused_but_applied = |store: &mut Store| {
        store.swap(2, 3, Err(status(503, "")));
        store.look(2, 3);
    };
    assert_eq!(broken_after_contests(refused_but_applied), [Promise::RefusedChangesNothing]);
}

#[test]
fn a_key_that_accepts_another_request_or_applies_twice_is_caught() {
    assert_eq!(broken_after_contests(|store| store.claim(1, 1, Ok(101))), [Promise::AppliedOnce]);
    assert_eq!(broken_after_contests(|store| store.claim(1, 0, Ok(102))), [Promise::AppliedOnce]);
    assert_eq!(broken_after_contests(|store| store.claimed(1, &[0, 0])), [Promise::AppliedOnce]);
    assert_eq!(broken_after_contests(|store| store.claimed(1, &[])), [Promise::Durable]);
    assert_eq!(
        broken_after_contests(|store| store.claim(2, 0, Err(status(500, "")))),
        [Promise::ExplicitFailure]
    );
}
