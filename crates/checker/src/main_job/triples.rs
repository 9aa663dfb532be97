//! Digests of the main job's triples, from N-Triples text: the generator's, an update's or an export's.

use std::io::{self, BufRead};

use crate::history::Digest;
use crate::lane::{NAMESPACE, PREDICATES};

/// The job's `DELETE/INSERT WHERE` replaces this predicate's objects. Here each trial need only keep exactly one;
/// which one is left to the oracle.
const STATUS: &str = "<http://example.org/lifegraph/status>";

pub fn digest(text: impl BufRead) -> io::Result<Digest> {
    digest_by(text, add)
}

pub fn digest_by(mut text: impl BufRead, add: fn(&mut Digest, &str)) -> io::Result<Digest> {
    let (mut digest, mut line) = (Digest::default(), String::new());
    while text.read_line(&mut line)? > 0 {
        add(&mut digest, line.trim_end());
        line.clear();
    }
    Ok(digest)
}

/// What an update's `DELETE DATA` and `INSERT DATA` blocks hold, with one triple on each line.
pub fn deleted_and_inserted(update: &str) -> [Digest; 2] {
    let mut digests = [Digest::default(); 2];
    let mut block = None;
    for line in update.lines() {
        match (line, block) {
            ("DELETE DATA {", _) => block = Some(0),
            ("INSERT DATA {", _) => block = Some(1),
            ("}" | "};", _) => block = None,
            (_, Some(block)) => add(&mut digests[block], line),
            (_, None) => {}
        }
    }
    digests
}

pub fn add(digest: &mut Digest, line: &str) {
    let mut terms = line.split(' ');
    let (subject, predicate) = (terms.next().unwrap_or_default(), terms.next().unwrap_or_default());
    let name = predicate.trim_matches(['<', '>']).strip_prefix(NAMESPACE);
    if predicate == STATUS {
        digest.add(subject);
    } else if !name.is_some_and(|name| PREDICATES.contains(&name)) {
        digest.add(line);
    }
}
