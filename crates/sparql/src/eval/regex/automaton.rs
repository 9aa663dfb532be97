//! The fast path: a pattern as a finite automaton from `regex_automata`.
//!
//! The automaton reads bytes, so it holds a copy of a class's UTF-8 sequences for each repetition. It is built
//! only where that is small.

use regex_automata::meta::Regex;
use regex_syntax::hir::{self, Hir, Look};

use super::backtrack::Program;
use super::class::{Class, Member};
use super::syntax::{Anchor, Node, Pattern};

/// About ten times `\w`.
const REPEATED_RANGES_MAX: usize = 8192;
/// Classes this small, such as the cases of one letter, cost little more than a character.
const SMALL_CLASS_RANGES_MAX: usize = 4;
const AUTOMATON_BYTES_MAX: usize = 2 << 20;
const SEARCH_CACHE_BYTES_MAX: usize = 256 << 10;
const BUILDING_BYTES_PER_ITEM: usize = 512;

/// About the most memory that [`build`] takes while it works, which is far more than it leaves.
pub(super) fn building_bytes(program: &Program) -> usize {
    let ranges = large_class_ranges(program);
    if ranges > REPEATED_RANGES_MAX { 0 } else { (program.len() + ranges) * BUILDING_BYTES_PER_ITEM }
}

fn large_class_ranges(program: &Program) -> usize {
    program.class_sizes().filter(|&ranges| ranges > SMALL_CLASS_RANGES_MAX).sum()
}

/// Returns `None` if the automaton would be large, or if the pattern has back-references.
pub(super) fn build(pattern: &Pattern, program: &Program) -> Option<Regex> {
    if large_class_ranges(program) > REPEATED_RANGES_MAX {
        return None;
    }
    let tree = translate(&pattern.root, pattern.flags.ignore_case, program)?;
    let limits = Regex::config()
        .nfa_size_limit(Some(AUTOMATON_BYTES_MAX))
        .hybrid_cache_capacity(SEARCH_CACHE_BYTES_MAX);
    let regex = Regex::builder().configure(limits).build_from_hir(&tree).ok()?;
    (size_bytes(&regex) <= 2 * AUTOMATON_BYTES_MAX).then_some(regex)
}

/// Includes what a search needs: its cache, and the span of each group at each state.
pub(super) fn size_bytes(regex: &Regex) -> usize {
    regex.memory_usage() * (1 + regex.captures_len()) + SEARCH_CACHE_BYTES_MAX
}

fn translate(node: &Node, ignore_case: bool, program: &Program) -> Option<Hir> {
    let one = |node: &Node| translate(node, ignore_case, program);
    let all = |nodes: &[Node]| nodes.iter().map(one).collect::<Option<Vec<_>>>();
    let set = |class: &Class| Some(Hir::class(hir::Class::Unicode(program.set(class)?.clone())));
    Some(match node {
        Node::Char(character) if ignore_case => set(&Class::of(Member::single(*character)))?,
        Node::Char(character) => Hir::literal(character.to_string().into_bytes()),
        Node::Class(class) => set(class)?,
        Node::Anchor(anchor) => Hir::look(match anchor {
            Anchor::TextStart => Look::Start,
            Anchor::TextEnd => Look::End,
            Anchor::LineStart => Look::StartLF,
            Anchor::LineEnd => Look::EndLF,
            Anchor::WordBoundary => Look::WordUnicode,
            Anchor::NotWordBoundary => Look::WordUnicodeNegate,
        }),
        Node::BackReference(_) | Node::Repeat { max: Some(0), .. } => return None,
        Node::Group(index, body) => {
            Hir::capture(hir::Capture { index: *index, name: None, sub: Box::new(one(body)?) })
        }
        Node::Repeat { body, min, max, greedy } => Hir::repetition(hir::Repetition {
            min: *min,
            max: *max,
            greedy: *greedy,
            sub: Box::new(one(body)?),
        }),
        Node::Sequence(pieces) => Hir::concat(all(pieces)?),
        Node::Alternatives(branches) => Hir::alternation(all(branches)?),
    })
}
