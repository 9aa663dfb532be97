//! The parser for [XPath's regular expressions](https://www.w3.org/TR/xpath-functions-31/#regex-syntax).
//!
//! It takes time in proportion to the pattern's length, because classes stay as they were written until the
//! pattern is compiled. Beyond XPath it accepts what Jena and Oxigraph both accept with one meaning: `\b` and
//! `\B`, flags at the start as in `(?i)`, a backslash before any ASCII punctuation, and a lone `]` or `}`.

use super::class::{Class, Member, NamedSet};

const PATTERN_BYTES_MAX: usize = 128 << 10;
/// The most memory that a parsed pattern takes, for each byte of its text.
pub(super) const TREE_BYTES_PER_BYTE: usize = 112;
/// Bounds the recursion of the parser and of everything that walks its tree.
const NESTING_MAX: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(super) enum SyntaxError {
    #[error("the flag {0:?} is not one of s, m, i, x and q")]
    Flag(char),
    /// `position` counts characters from 1.
    #[error("{reason} (at character {position})")]
    Pattern { reason: String, position: usize },
    #[error("it is too long or too deeply nested")]
    TooLarge,
}

type Result<T> = std::result::Result<T, SyntaxError>;

/// The [flags](https://www.w3.org/TR/xpath-functions-31/#flags) `s`, `m`, `i`, `x` and `q`, in that order.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Flags {
    pub dot_matches_all: bool,
    pub multi_line: bool,
    pub ignore_case: bool,
    pub ignore_whitespace: bool,
    pub literal: bool,
}

impl Flags {
    fn add(&mut self, letters: &str) -> Result<()> {
        for letter in letters.chars() {
            match letter {
                's' => self.dot_matches_all = true,
                'm' => self.multi_line = true,
                'i' => self.ignore_case = true,
                'x' => self.ignore_whitespace = true,
                'q' => self.literal = true,
                _ => return Err(SyntaxError::Flag(letter)),
            }
        }
        Ok(())
    }
}

/// A test of a position, which consumes no text.
#[derive(Debug, Clone, Copy)]
pub(super) enum Anchor {
    TextStart,
    TextEnd,
    LineStart,
    LineEnd,
    WordBoundary,
    NotWordBoundary,
}

#[derive(Debug)]
pub(super) enum Node {
    Char(char),
    Class(Class),
    Anchor(Anchor),
    BackReference(u32),
    Group(u32, Box<Node>),
    Repeat { body: Box<Node>, min: u32, max: Option<u32>, greedy: bool },
    Sequence(Vec<Node>),
    Alternatives(Vec<Node>),
}

/// A parsed regular expression.
pub(super) struct Pattern {
    pub root: Node,
    pub flags: Flags,
    /// The number of capturing groups, which are numbered from 1.
    pub groups: u32,
}

pub(super) fn parse(pattern: &str, letters: &str) -> Result<Pattern> {
    read(pattern, letters, true)
}

/// Finds the same errors as [`parse`], but builds no tree, and so needs no memory to be reserved.
pub(super) fn check(pattern: &str, letters: &str) -> Result<()> {
    read(pattern, letters, false).map(drop)
}

fn read(pattern: &str, letters: &str, keeps_tree: bool) -> Result<Pattern> {
    let mut flags = Flags::default();
    flags.add(letters)?;
    if pattern.len() > PATTERN_BYTES_MAX {
        return Err(SyntaxError::TooLarge);
    }
    if flags.literal {
        return Ok(Pattern {
            root: Node::Sequence(pattern.chars().take_while(|_| keeps_tree).map(Node::Char).collect()),
            flags,
            groups: 0,
        });
    }
    let mut rest = pattern;
    if let Some((letters, after)) = pattern.strip_prefix("(?").and_then(|rest| rest.split_once(')'))
        && !letters.is_empty()
        && letters.chars().all(|letter| "smix".contains(letter))
    {
        flags.add(letters)?;
        rest = after;
    }
    let mut parser = Parser { pattern, rest, flags, is_closed: Vec::new(), in_class: false, keeps_tree };
    let root = parser.alternatives(0)?;
    if parser.next().is_some() {
        return parser.fail("a ) has no ( before it");
    }
    Ok(Pattern { root, flags, groups: parser.is_closed.len() as u32 })
}

/// Makes a list of nodes into one, in as little memory as it can.
fn combined(mut nodes: Vec<Node>, combine: fn(Vec<Node>) -> Node) -> Node {
    if nodes.len() == 1 {
        return nodes.remove(0);
    }
    nodes.shrink_to_fit();
    combine(nodes)
}

struct Parser<'a> {
    pattern: &'a str,
    rest: &'a str,
    flags: Flags,
    /// For each capturing group opened so far, whether its `)` has been read.
    is_closed: Vec<bool>,
    /// The flag `x` does not remove whitespace between square brackets.
    in_class: bool,
    /// If not, each part is dropped as soon as it has been read.
    keeps_tree: bool,
}

impl Parser<'_> {
    fn fail<T>(&self, reason: impl Into<String>) -> Result<T> {
        let position = self.pattern[..self.pattern.len() - self.rest.len()].chars().count();
        Err(SyntaxError::Pattern { reason: reason.into(), position })
    }

    fn peek(&mut self) -> Option<char> {
        if self.flags.ignore_whitespace && !self.in_class {
            self.rest = self.rest.trim_start_matches([' ', '\t', '\r', '\n']);
        }
        self.rest.chars().next()
    }

    fn next(&mut self) -> Option<char> {
        let next = self.peek()?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    fn eat(&mut self, expected: char) -> bool {
        self.peek() == Some(expected) && self.next().is_some()
    }

    fn alternatives(&mut self, depth: usize) -> Result<Node> {
        if depth > NESTING_MAX {
            return Err(SyntaxError::TooLarge);
        }
        let mut branches = Vec::new();
        loop {
            let mut pieces = Vec::new();
            while !matches!(self.peek(), None | Some('|' | ')')) {
                let atom = self.atom(depth)?;
                let piece = self.quantified(atom)?;
                pieces.extend(self.keeps_tree.then_some(piece));
            }
            branches.extend(self.keeps_tree.then(|| combined(pieces, Node::Sequence)));
            if !self.eat('|') {
                return Ok(combined(branches, Node::Alternatives));
            }
        }
    }

    fn atom(&mut self, depth: usize) -> Result<Node> {
        let multi_line = self.flags.multi_line;
        Ok(match self.next().expect("the caller saw a character") {
            '^' => Node::Anchor(if multi_line { Anchor::LineStart } else { Anchor::TextStart }),
            '$' => Node::Anchor(if multi_line { Anchor::LineEnd } else { Anchor::TextEnd }),
            '.' => Node::Class(Class::dot(self.flags.dot_matches_all)),
            '(' => self.group(depth)?,
            '[' => {
                self.in_class = true;
                let class = self.class(depth)?;
                self.in_class = false;
                Node::Class(class)
            }
            '\\' if self.eat('b') => Node::Anchor(Anchor::WordBoundary),
            '\\' if self.eat('B') => Node::Anchor(Anchor::NotWordBoundary),
            '\\' if matches!(self.peek(), Some('1'..='9')) => self.back_reference()?,
            '\\' => match self.escape()? {
                Member::Range(character, _) => Node::Char(character),
                member => Node::Class(Class::of(member)),
            },
            quantifier @ ('?' | '*' | '+' | '{') => {
                return self.fail(format!("{quantifier} has nothing to repeat"));
            }
            character => Node::Char(character),
        })
    }

    fn group(&mut self, depth: usize) -> Result<Node> {
        let captures = !self.eat('?');
        if !captures && !self.eat(':') {
            return self.fail("(? must be followed by a colon, as there are no look-arounds or named groups");
        }
        let index = self.is_closed.len();
        if captures {
            self.is_closed.push(false);
        }
        let body = self.alternatives(depth + 1)?;
        if !self.eat(')') {
            return self.fail("a ( is not closed");
        }
        if !captures {
            return Ok(body);
        }
        self.is_closed[index] = true;
        Ok(Node::Group(index as u32 + 1, Box::new(body)))
    }

    /// Takes as many digits as still name a group that has been opened.
    fn back_reference(&mut self) -> Result<Node> {
        let mut number = 0;
        while let Some(digit) = self.peek().and_then(|next| next.to_digit(10))
            && (number == 0 || number * 10 + digit <= self.is_closed.len() as u32)
        {
            number = number * 10 + digit;
            self.next();
        }
        if self.is_closed.get(number as usize - 1) != Some(&true) {
            return self.fail(format!("\\{number} refers to a group that has not been closed before it"));
        }
        Ok(Node::BackReference(number))
    }

    fn quantified(&mut self, atom: Node) -> Result<Node> {
        let (min, max) = if self.eat('?') {
            (0, Some(1))
        } else if self.eat('*') {
            (0, None)
        } else if self.eat('+') {
            (1, None)
        } else if self.eat('{') {
            self.counts()?
        } else {
            return Ok(atom);
        };
        Ok(Node::Repeat { body: Box::new(atom), min, max, greedy: !self.eat('?') })
    }

    fn counts(&mut self) -> Result<(u32, Option<u32>)> {
        let min = self.number();
        let max = if self.eat(',') { self.number() } else { min };
        match (min, self.eat('}')) {
            (Some(min), true) if max.is_none_or(|max| min <= max) => Ok((min, max)),
            (Some(_), true) => self.fail("a repetition's minimum is above its maximum"),
            _ => self.fail("a repetition must be written {n}, {n,} or {n,m}"),
        }
    }

    fn number(&mut self) -> Option<u32> {
        let mut number: Option<u32> = None;
        while let Some(digit) = self.peek().and_then(|next| next.to_digit(10)) {
            number = Some(number.unwrap_or(0).saturating_mul(10).saturating_add(digit));
            self.next();
        }
        number
    }

    /// Parses what follows a `[`, including the `]`.
    fn class(&mut self, depth: usize) -> Result<Class> {
        if depth > NESTING_MAX {
            return Err(SyntaxError::TooLarge);
        }
        let mut class = Class { negated: self.eat('^'), ..Class::default() };
        loop {
            if !class.members.is_empty() {
                if let Some(rest) = self.rest.strip_prefix("-[") {
                    self.rest = rest;
                    class.subtracted = Some(Box::new(self.class(depth + 1)?));
                    return if self.eat(']') {
                        Ok(class)
                    } else {
                        self.fail("a subtraction must end its class")
                    };
                }
                if self.eat(']') {
                    return Ok(class);
                }
            }
            if !self.keeps_tree {
                class.members.clear();
            }
            let member = self.class_member()?;
            class.members.push(match member {
                Member::Range(first, _) if self.at_range_hyphen() => self.range(first)?,
                member => member,
            });
        }
    }

    /// A hyphen stands for itself at the end of a class, and before a subtraction.
    fn at_range_hyphen(&self) -> bool {
        let after = self.rest.strip_prefix('-');
        after.is_some_and(|after| !after.starts_with([']', '[']) && !after.starts_with("-["))
    }

    fn range(&mut self, first: char) -> Result<Member> {
        self.next();
        match self.class_member()? {
            Member::Range(last, _) if first <= last => Ok(Member::Range(first, last)),
            Member::Range(last, _) => self.fail(format!("the range {first}-{last} runs backwards")),
            Member::Named { .. } => self.fail("a range must end with a single character"),
        }
    }

    fn class_member(&mut self) -> Result<Member> {
        match self.next() {
            None => self.fail("a [ is not closed"),
            Some(']') => self.fail("a class is empty"),
            Some('[') => self.fail("a [ inside a class needs a backslash"),
            Some('\\') => self.escape(),
            Some(character) => Ok(Member::single(character)),
        }
    }

    /// Parses what follows a backslash.
    fn escape(&mut self) -> Result<Member> {
        let Some(letter) = self.next() else { return self.fail("the pattern ends with a backslash") };
        let set = match letter {
            'n' => return Ok(Member::single('\n')),
            'r' => return Ok(Member::single('\r')),
            't' => return Ok(Member::single('\t')),
            _ if letter.is_ascii_punctuation() || letter == ' ' => return Ok(Member::single(letter)),
            'p' | 'P' => self.property()?,
            _ => match NamedSet::of_escape(letter.to_ascii_lowercase()) {
                Some(set) => set,
                None => return self.fail(format!("\\{letter} is not an escape")),
            },
        };
        Ok(Member::Named { set, negated: letter.is_ascii_uppercase() })
    }

    fn property(&mut self) -> Result<NamedSet> {
        let mut name = String::new();
        let is_opened = self.eat('{');
        while is_opened && !matches!(self.peek(), None | Some('}')) {
            name.extend(self.next());
        }
        if !(is_opened && self.eat('}')) {
            return self.fail("\\p and \\P must be followed by a name in braces");
        }
        match NamedSet::of_property(&name) {
            Some(set) => Ok(set),
            None => {
                self.fail(format!("{name:.40} is not a category, such as Lu, or a block, such as IsGreek"))
            }
        }
    }
}
