//! A backtracking matcher that is charged for each instruction that it runs, so that it stops at the row's limit.
//!
//! It reads characters, not bytes, so `\w{1,500}` is a thousand instructions that share one set. Unless the pattern
//! has back-references, it tries each choice only once at each position, which keeps `(a+)+$` linear.

use hexad_model::{Error, Result};
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};
use rustc_hash::FxHashMap;

use super::class::{Class, Member};
use super::syntax::{Anchor, Node, Pattern};
use super::{Spans, too_large};
use crate::eval::work::Work;

const INSTRUCTIONS_MAX: usize = 256 << 10;
const RANGES_MAX: usize = 256 << 10;
const STACK_ENTRIES_MAX: usize = 1 << 20;
/// Choices beyond these are not remembered, which costs time but never changes the result.
const VISITED_WORDS_MAX: usize = 512 << 10;
const STEPS_PER_INSTRUCTION: usize = 12;
const UNSET: u32 = u32::MAX;

#[derive(Clone, Copy)]
enum Instruction {
    Char(char),
    Set(u32),
    Anchor(Anchor),
    BackReference(u32),
    /// Records the position in a register. Those of group `n` are `2n` and `2n + 1`.
    Save(u32),
    Jump(u32),
    /// Continues with the next instruction or at `other`, and tries the remaining one if that fails.
    Choice {
        number: u32,
        other: u32,
        prefers_next: bool,
    },
    /// Jumps back to `start`, unless the loop's body matched nothing and so would go round for ever.
    Loop {
        start: u32,
        register: u32,
    },
}

/// What to do when the current path fails.
enum Undo {
    Resume { instruction: u32, position: u32 },
    Restore { register: u32, value: u32 },
}

/// A compiled pattern.
#[derive(Default)]
pub(super) struct Program {
    instructions: Vec<Instruction>,
    sets: Vec<ClassUnicode>,
    set_numbers: FxHashMap<Class, u32>,
    ranges: usize,
    groups: u32,
    registers: u32,
    choices: u32,
    ignore_case: bool,
    has_back_references: bool,
}

impl Program {
    pub fn compile(pattern: &Pattern, work: &mut Work) -> Result<Self> {
        let (groups, ignore_case) = (pattern.groups, pattern.flags.ignore_case);
        let mut program = Self { groups, registers: 2 * (groups + 1), ignore_case, ..Self::default() };
        program.emit(&pattern.root, work)?;
        Ok(program)
    }

    /// The number of instructions, which bounds how many partial matches can be alive at one position.
    pub fn len(&self) -> usize {
        self.instructions.len()
    }

    pub fn size_bytes(&self) -> usize {
        self.instructions.capacity() * size_of::<Instruction>()
            + self.ranges * size_of::<ClassUnicodeRange>()
            + self
                .set_numbers
                .keys()
                .map(|class| 128 + class.written_members() * size_of::<Member>())
                .sum::<usize>()
    }

    /// The characters of a class of the pattern, or `None` if it is repeated zero times and was not compiled.
    pub fn set(&self, class: &Class) -> Option<&ClassUnicode> {
        self.set_numbers.get(class).map(|&number| &self.sets[number as usize])
    }

    /// The number of ranges in each class, given again for each repetition.
    pub fn class_sizes(&self) -> impl Iterator<Item = usize> {
        self.instructions.iter().filter_map(|instruction| match *instruction {
            Instruction::Set(number) => Some(self.sets[number as usize].ranges().len()),
            _ => None,
        })
    }

    fn emit(&mut self, node: &Node, work: &mut Work) -> Result<()> {
        // Charging for each node also ends a huge repetition of an empty group.
        work.spend(4 * STEPS_PER_INSTRUCTION)?;
        if self.len() > INSTRUCTIONS_MAX || self.ranges > RANGES_MAX {
            return Err(too_large());
        }
        match node {
            Node::Char(character) if self.ignore_case => {
                self.emit_class(&Class::of(Member::single(*character)), work)?;
            }
            Node::Char(character) => self.instructions.push(Instruction::Char(*character)),
            Node::Class(class) => self.emit_class(class, work)?,
            Node::Anchor(anchor) => self.instructions.push(Instruction::Anchor(*anchor)),
            Node::BackReference(group) => {
                self.has_back_references = true;
                self.instructions.push(Instruction::BackReference(*group));
            }
            Node::Group(group, body) => {
                self.instructions.push(Instruction::Save(2 * group));
                self.emit(body, work)?;
                self.instructions.push(Instruction::Save(2 * group + 1));
            }
            Node::Sequence(pieces) => pieces.iter().try_for_each(|piece| self.emit(piece, work))?,
            Node::Alternatives(branches) => {
                let (last, others) = branches.split_last().expect("there is at least one branch");
                let mut exits = Vec::new();
                for branch in others {
                    let choice = self.emit_choice(true);
                    self.emit(branch, work)?;
                    exits.push(self.len());
                    self.instructions.push(Instruction::Jump(UNSET));
                    self.point_here(choice);
                }
                self.emit(last, work)?;
                exits.into_iter().for_each(|exit| self.point_here(exit));
            }
            Node::Repeat { body, min, max, greedy } => {
                (0..*min).try_for_each(|_| self.emit(body, work))?;
                let mut exits = Vec::new();
                for _ in *min..max.unwrap_or(*min) {
                    exits.push(self.emit_choice(*greedy));
                    self.emit(body, work)?;
                }
                if max.is_none() {
                    exits.push(self.emit_loop(body, *greedy, work)?);
                }
                exits.into_iter().for_each(|exit| self.point_here(exit));
            }
        }
        Ok(())
    }

    /// Returns the choice that leaves the loop.
    fn emit_loop(&mut self, body: &Node, greedy: bool, work: &mut Work) -> Result<usize> {
        let start = self.emit_choice(greedy);
        if matches!(body, Node::Char(_) | Node::Class(_)) {
            self.emit(body, work)?;
            self.instructions.push(Instruction::Jump(start as u32));
        } else {
            let register = self.registers;
            self.registers += 1;
            self.instructions.push(Instruction::Save(register));
            self.emit(body, work)?;
            self.instructions.push(Instruction::Loop { start: start as u32, register });
        }
        Ok(start)
    }

    fn emit_class(&mut self, class: &Class, work: &mut Work) -> Result<()> {
        work.spend(class.written_members() * STEPS_PER_INSTRUCTION)?;
        if !self.set_numbers.contains_key(class) {
            // The copy has no spare capacity, so the count of ranges tells its size.
            let set = class.characters(self.ignore_case, work)?.clone();
            self.ranges += set.ranges().len();
            self.set_numbers.insert(class.clone(), self.sets.len() as u32);
            self.sets.push(set);
        }
        self.instructions.push(Instruction::Set(self.set_numbers[class]));
        Ok(())
    }

    fn emit_choice(&mut self, prefers_next: bool) -> usize {
        self.instructions.push(Instruction::Choice { number: self.choices, other: UNSET, prefers_next });
        self.choices += 1;
        self.len() - 1
    }

    /// Makes an earlier jump or choice lead to the instruction that will be emitted next.
    fn point_here(&mut self, from: usize) {
        let here = self.len() as u32;
        if let Instruction::Jump(target) | Instruction::Choice { other: target, .. } =
            &mut self.instructions[from]
        {
            *target = here;
        }
    }

    /// Finds the first match that starts at `from` or later.
    pub fn find(&self, text: &str, from: usize, work: &mut Work) -> Result<Option<Spans>> {
        work.spend(self.registers as usize)?;
        let registers = vec![UNSET; self.registers as usize];
        let mut search =
            Search { program: self, text, from, registers, stack: Vec::new(), visited: Vec::new() };
        let is_anchored = matches!(self.instructions.first(), Some(Instruction::Anchor(Anchor::TextStart)));
        let last_start = if is_anchored { 0 } else { text.len() };
        for start in (from..=last_start).filter(|&start| text.is_char_boundary(start)) {
            if let Some(end) = search.run(start, work)? {
                search.registers[..2].copy_from_slice(&[start as u32, end as u32]);
                return Ok(Some((0..=self.groups).map(|group| search.span(group)).collect()));
            }
        }
        Ok(None)
    }
}

struct Search<'a> {
    program: &'a Program,
    text: &'a str,
    from: usize,
    registers: Vec<u32>,
    stack: Vec<Undo>,
    /// One bit for each choice at each position after `from`. It grows as the search moves on.
    visited: Vec<u64>,
}

impl Search<'_> {
    /// Returns the end of the preferred match that begins at `position`.
    fn run(&mut self, mut position: usize, work: &mut Work) -> Result<Option<usize>> {
        let mut next = 0;
        while let Some(&instruction) = self.program.instructions.get(next) {
            work.spend(STEPS_PER_INSTRUCTION)?;
            next += 1;
            let consumed = match instruction {
                Instruction::Char(expected) => self.character(position, |found| found == expected),
                Instruction::Set(set) => {
                    self.character(position, |found| contains(&self.program.sets[set as usize], found))
                }
                Instruction::Anchor(anchor) => holds(anchor, self.text, position).then_some(0),
                Instruction::BackReference(group) => self.repeat_of(group, position, work)?,
                Instruction::Save(register) => {
                    let value = std::mem::replace(&mut self.registers[register as usize], position as u32);
                    self.push(Undo::Restore { register, value }, work)?;
                    Some(0)
                }
                Instruction::Jump(target) => {
                    next = target as usize;
                    Some(0)
                }
                Instruction::Loop { start, register } => {
                    if self.registers[register as usize] != position as u32 {
                        next = start as usize;
                    }
                    Some(0)
                }
                Instruction::Choice { number, .. } if self.was_visited(number, position, work)? => None,
                Instruction::Choice { other, prefers_next, .. } => {
                    let (first, second) =
                        if prefers_next { (next as u32, other) } else { (other, next as u32) };
                    self.push(Undo::Resume { instruction: second, position: position as u32 }, work)?;
                    next = first as usize;
                    Some(0)
                }
            };
            match consumed.map(|bytes| (next, position + bytes)).or_else(|| self.backtrack()) {
                Some(resumed) => (next, position) = resumed,
                None => return Ok(None),
            }
        }
        Ok(Some(position))
    }

    fn backtrack(&mut self) -> Option<(usize, usize)> {
        loop {
            match self.stack.pop()? {
                Undo::Restore { register, value } => self.registers[register as usize] = value,
                Undo::Resume { instruction, position } => {
                    return Some((instruction as usize, position as usize));
                }
            }
        }
    }

    fn push(&mut self, undo: Undo, work: &mut Work) -> Result<()> {
        if self.stack.len() == STACK_ENTRIES_MAX {
            return Err(Error::OverBudget(
                "a regular expression keeps too many choices open in one text".into(),
            ));
        }
        self.stack.push(undo);
        self.make_room(work)
    }

    fn make_room(&self, work: &mut Work) -> Result<()> {
        work.make_room(size_of_val(&self.stack[..]) + size_of_val(&self.visited[..]))
    }

    fn was_visited(&mut self, choice: u32, position: usize, work: &mut Work) -> Result<bool> {
        let bit = (position - self.from) * self.program.choices as usize + choice as usize;
        let (word, mask) = (bit / 64, 1 << (bit % 64));
        // With back-references, the outcome of a choice depends on what the groups have captured.
        if self.program.has_back_references || word >= VISITED_WORDS_MAX {
            return Ok(false);
        }
        if word >= self.visited.len() {
            work.spend(word - self.visited.len())?;
            self.visited.resize((word + 1).next_power_of_two().max(32), 0);
            self.make_room(work)?;
        }
        let was_visited = self.visited[word] & mask != 0;
        self.visited[word] |= mask;
        Ok(was_visited)
    }

    /// The length of the character at `position`, if there is one and it passes the test.
    fn character(&self, position: usize, test: impl FnOnce(char) -> bool) -> Option<usize> {
        self.text[position..].chars().next().filter(|&found| test(found)).map(char::len_utf8)
    }

    fn span(&self, group: u32) -> Option<std::ops::Range<usize>> {
        let [start, end] = [2 * group, 2 * group + 1].map(|register| self.registers[register as usize]);
        (end != UNSET).then_some(start as usize..end as usize)
    }

    /// The length of the text at `position` that repeats a group. A group that did not match counts as empty.
    fn repeat_of(&self, group: u32, position: usize, work: &mut Work) -> Result<Option<usize>> {
        let mut end = position;
        for expected in self.span(group).map_or("", |span| &self.text[span]).chars() {
            work.spend(STEPS_PER_INSTRUCTION)?;
            let is_repeat =
                |found| found == expected || self.program.ignore_case && is_case_variant(found, expected);
            let Some(bytes) = self.character(end, is_repeat) else { return Ok(None) };
            end += bytes;
        }
        Ok(Some(end - position))
    }
}

fn is_case_variant(a: char, b: char) -> bool {
    a.to_lowercase().eq(b.to_lowercase()) || a.to_uppercase().eq(b.to_uppercase())
}

fn contains(set: &ClassUnicode, character: char) -> bool {
    let ranges = set.ranges();
    let candidate = ranges.partition_point(|range| range.end() < character);
    ranges.get(candidate).is_some_and(|range| range.start() <= character)
}

fn holds(anchor: Anchor, text: &str, position: usize) -> bool {
    let (before, after) = text.split_at(position);
    let is_word = |character: Option<char>| character.is_some_and(regex_syntax::is_word_character);
    let is_boundary = || is_word(before.chars().next_back()) != is_word(after.chars().next());
    match anchor {
        Anchor::TextStart => before.is_empty(),
        Anchor::TextEnd => after.is_empty(),
        // A newline at the very end closes the last line, and does not begin another.
        Anchor::LineStart => before.is_empty() || before.ends_with('\n') && !after.is_empty(),
        Anchor::LineEnd => after.starts_with('\n') || after.is_empty() && !before.ends_with('\n'),
        Anchor::WordBoundary => is_boundary(),
        Anchor::NotWordBoundary => !is_boundary(),
    }
}
