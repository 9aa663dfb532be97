//! Writes that exclude each other. Of the conditional writes that read one revision of the register, one at most
//! takes effect. So does one at most of the different updates that share an idempotency key.

use std::collections::BTreeMap;

use super::Verdict;
use crate::history::{Call, Event, Failure, Promise, Revision, Rivalry};

/// One attempt at a write, by one of the rivals in a contest.
struct Attempt<'a> {
    call: Call,
    rival: u64,
    reply: &'a Result<u64, Failure>,
}

/// The writes that want the same revision number, or share a key.
#[derive(Default)]
struct Contest<'a> {
    attempts: Vec<Attempt<'a>>,
    /// The rivals whose effect a read has shown.
    seen: Vec<u64>,
}

pub fn check(events: &[Event], verdict: &mut Verdict) {
    let (mut swaps, mut claims) = (BTreeMap::<u64, Contest>::new(), BTreeMap::<u64, Contest>::new());
    let (mut looks, mut claimed) = (Vec::new(), Vec::new());
    for event in events {
        let Event::Rivalry(rivalry) = event else { continue };
        match *rivalry {
            Rivalry::Swap { call, new, ref reply } => {
                swaps.entry(new.number).or_default().attempts.push(Attempt { call, rival: new.writer, reply })
            }
            Rivalry::Claim { call, key, variant, ref reply } => {
                claims.entry(key).or_default().attempts.push(Attempt { call, rival: variant, reply })
            }
            Rivalry::Look { call, reply: Ok(revision) } => {
                looks.push((call, revision.number));
                if revision != Revision::default() {
                    swaps.entry(revision.number).or_default().seen.push(revision.writer);
                }
            }
            Rivalry::Look { reply: Err(ref failure), .. } if is_usual(failure) => {}
            Rivalry::Look { .. } => verdict.broken(Promise::ExplicitFailure, format!("{rivalry:?}")),
            Rivalry::Claimed { call, key, ref variants } => {
                claims.entry(key).or_default().seen.extend(variants);
                claimed.push((call, key, variants.len()));
            }
        }
    }
    check_contests("revision", &swaps, 412, Promise::Serializable, verdict);
    check_contests("key", &claims, 422, Promise::AppliedOnce, verdict);

    // A stale read shows a revision whose successor had been acknowledged before the read began.
    let is_decided_before = |contest: &Contest, call: Call| {
        contest.attempts.iter().any(|attempt| attempt.reply.is_ok() && attempt.call.end_us < call.start_us)
    };
    for (call, number) in looks {
        if swaps.range(number + 1..).any(|(_, later)| is_decided_before(later, call)) {
            verdict.broken(Promise::Snapshot, format!("revision {number} had been replaced before {call:?}"));
        }
    }
    for (call, key, count) in claimed {
        if count > 1 {
            verdict.broken(Promise::AppliedOnce, format!("key {key} was applied {count} times: {call:?}"));
        } else if count == 0 && is_decided_before(&claims[&key], call) {
            verdict.broken(Promise::Durable, format!("the update with key {key} is gone: {call:?}"));
        }
    }
}

/// `refusal` is the status that a loser gets, and `promise` is broken if there are two winners.
fn check_contests(
    name: &str,
    contests: &BTreeMap<u64, Contest>,
    refusal: u16,
    promise: Promise,
    verdict: &mut Verdict,
) {
    let (mut won, mut refused) = (0, 0);
    for (number, Contest { attempts, seen }) in contests {
        let mut broken = |promise, what: String| verdict.broken(promise, format!("{name} {number}: {what}"));
        let acknowledged = || attempts.iter().filter(|attempt| attempt.reply.is_ok());
        let may_apply =
            || attempts.iter().filter(|it| !it.reply.as_ref().is_err_and(Failure::promises_no_change));
        let mut winners: Vec<_> =
            acknowledged().map(|attempt| attempt.rival).chain(seen.iter().copied()).collect();
        winners.dedup();
        won += usize::from(!winners.is_empty());
        if winners.len() > 1 {
            broken(promise, format!("{winners:?} all took effect"));
        }
        let mut commits: Vec<_> = acknowledged().flat_map(|attempt| attempt.reply).collect();
        commits.dedup();
        if winners.len() == 1 && commits.len() > 1 {
            broken(Promise::AppliedOnce, format!("one write made the commits {commits:?}"));
        }
        for winner in winners.iter().filter(|&&winner| !may_apply().any(|attempt| attempt.rival == winner)) {
            broken(Promise::RefusedChangesNothing, format!("{winner} was refused, but took effect"));
        }
        for Attempt { call, rival, reply } in attempts {
            match reply {
                Err(Failure::Status { code, .. }) if *code == refusal => {
                    refused += 1;
                    let has_cause =
                        may_apply().any(|it| it.rival != *rival && it.call.start_us < call.end_us);
                    if !has_cause || winners == [*rival] {
                        broken(promise, format!("{rival} got a {code}, but no rival had won: {call:?}"));
                    }
                }
                Err(failure) if !is_usual(failure) => {
                    broken(Promise::ExplicitFailure, format!("{failure:?} for {call:?}"))
                }
                _ => {}
            }
        }
    }
    if !contests.is_empty() {
        let what = format!("{won} contests for a {name} were won, and {refused} attempts got a {refusal}");
        verdict.require(what, won > 0 && refused > 0);
    }
}

fn is_usual(failure: &Failure) -> bool {
    matches!(
        failure,
        Failure::NotSent | Failure::Lost(_) | Failure::Status { code: 409 | 429 | 503 | 504, .. }
    )
}
