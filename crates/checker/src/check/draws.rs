//! The last list of [tickets](crate::ticket) is the serial order of the draws. Commit numbers, refusals and
//! every earlier reading must agree with it.

use std::collections::BTreeMap;

use super::{History, Verdict};
use crate::history::{Change, Promise};
use crate::question::{Question, Scope};

pub fn check(history: &History, verdict: &mut Verdict) {
    let lists = history.answers().filter(|(read, _)| read.question == Question::Tickets);
    let Some((_, last)) = lists.max_by_key(|(_, answer)| answer.commit) else { return };

    let mut numbers = BTreeMap::new();
    for &(ticket, number) in &last.numbers {
        if let Some(other) = numbers.insert(ticket, number) {
            verdict.broken(Promise::AppliedOnce, format!("ticket {ticket} drew both {other} and {number}"));
        }
        if history.fates.get(&Change::Draw { ticket }).is_none_or(|fate| fate.possible_from_us.is_none()) {
            verdict.broken(
                Promise::RefusedChangesNothing,
                format!("ticket {ticket} was refused, but drew {number}"),
            );
        }
    }
    let order = by_number(&last.numbers);
    if let Some((due, (number, ticket))) = (1..).zip(&order).find(|(due, (number, _))| number != due) {
        verdict.broken(Promise::Serializable, format!("ticket {ticket} drew {number} where {due} was next"));
    }

    // The number and commit of each acknowledged draw.
    let mut known = Vec::new();
    for (change, fate) in &history.fates {
        let (Change::Draw { ticket }, Some(commit)) = (change, fate.commit) else { continue };
        match numbers.get(ticket) {
            Some(&number) => known.push((number, commit)),
            None if commit > last.commit => {}
            None => verdict.broken(Promise::Durable, format!("ticket {ticket} of commit {commit} is gone")),
        }
    }
    known.sort_unstable();
    for pair in known.windows(2).filter(|pair| pair[0].1 > pair[1].1) {
        verdict.broken(Promise::Serializable, format!("numbers and commits disagree: {pair:?}"));
    }

    let mut counts = Vec::new();
    let readings = history.answers().filter(|(read, _)| read.question.scope() == Scope::Draws);
    for (read, answer) in readings.filter(|(_, answer)| answer.commit <= last.commit) {
        let shown = by_number(&answer.numbers);
        let count = match shown[..] {
            _ if answer.rows.count > 0 => None,
            [(count, 0), (sum, 1)] if read.question == Question::Tally && count == sum => Some(count),
            _ if read.question == Question::Tickets && order.starts_with(&shown) => Some(shown.len() as u64),
            _ => None,
        };
        let Some(count) = count else {
            let evidence =
                format!("{:?} at commit {} is no state of the draws", read.question, answer.commit);
            verdict.broken(
                Promise::Exact,
                format!("{evidence}: {:?}, {:?}", &shown[..shown.len().min(4)], read.call),
            );
            continue;
        };
        let (before, after) = known.split_at(known.partition_point(|&(_, commit)| commit <= answer.commit));
        let least = before.last().map_or(0, |draw| draw.0);
        let most = after.first().map_or(order.len() as u64, |draw| draw.0.saturating_sub(1));
        if !(least..=most).contains(&count) {
            let evidence = format!("commit {} shows {count} draws, not {least} to {most}", answer.commit);
            verdict.broken(Promise::Snapshot, format!("{evidence}: {:?}", read.call));
        }
        counts.push((answer.commit, count));
    }

    // Draws with unknown outcomes leave some room above, but each commit has one count, and none falls.
    counts.sort_unstable();
    counts.dedup();
    for pair in counts.windows(2).filter(|pair| pair[0].0 == pair[1].0 || pair[0].1 > pair[1].1) {
        verdict.broken(Promise::Snapshot, format!("commits and counts of draws disagree: {pair:?}"));
    }
}

fn by_number(pairs: &[(u64, u64)]) -> Vec<(u64, u64)> {
    let mut pairs: Vec<_> = pairs.iter().map(|&(key, number)| (number, key)).collect();
    pairs.sort_unstable();
    pairs
}
