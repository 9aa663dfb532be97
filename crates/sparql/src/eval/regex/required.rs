//! The plain text that any match of a pattern holds.

use hexad_text::{Word, words_within};

use super::syntax::{self, Anchor, Node};
use crate::clues::ALTERNATIVES_MAX;

/// A longer pattern would need memory to be reserved for its tree.
const PATTERN_BYTES_MAX: usize = 1 << 10;
/// Each is looked up on every shard, and more would rule out little more.
const WORDS_MAX: usize = 8;

/// Texts of which every match holds one, and whether that may be in another case.
pub(crate) fn required_texts(pattern: &str, flags: &str) -> Option<(Vec<String>, bool)> {
    let pattern = (pattern.len() <= PATTERN_BYTES_MAX).then(|| syntax::parse(pattern, flags))?.ok()?;
    Some((required(&pattern.root)?, pattern.flags.ignore_case))
}

/// Words that every text with a match has. They are folded, so the flag `i` changes nothing.
pub(crate) fn required_words(pattern: &str, flags: &str) -> Option<Vec<Word>> {
    let pattern = (pattern.len() <= PATTERN_BYTES_MAX).then(|| syntax::parse(pattern, flags))?.ok()?;
    let Node::Sequence(pieces) = &pattern.root else { return None };
    // Each run of characters, with the piece before it.
    let words = pieces.chunk_by(|_, next| character(next).is_some()).flat_map(|run| {
        let text = String::from_iter(run.iter().filter_map(character));
        words_within(&text, matches!(run[0], Node::Anchor(Anchor::TextStart)))
    });
    Some(words.take(WORDS_MAX).collect())
}

fn character(node: &Node) -> Option<char> {
    if let Node::Char(character) = node { Some(*character) } else { None }
}

fn required(node: &Node) -> Option<Vec<String>> {
    match node {
        Node::Char(character) => Some(vec![character.to_string()]),
        Node::Group(_, body) | Node::Repeat { body, min: 1.., .. } => required(body),
        Node::Sequence(pieces) => {
            let runs = pieces.chunk_by(|a, b| character(a).is_some() && character(b).is_some());
            let choices = runs.filter_map(|run| match run {
                [only] => required(only),
                _ => Some(vec![run.iter().filter_map(character).collect()]),
            });
            choices.max_by_key(|texts| texts.iter().map(String::len).min())
        }
        Node::Alternatives(branches) => {
            let texts = branches.iter().map(required).collect::<Option<Vec<_>>>()?.concat();
            (texts.len() <= ALTERNATIVES_MAX).then_some(texts)
        }
        Node::Class(_) | Node::Anchor(_) | Node::BackReference(_) | Node::Repeat { .. } => None,
    }
}
