//! Upper bounds, from tokens alone, on the stack, time and memory that spargebra will need.
//!
//! - **Stack.** It recurses on brackets, and it builds chains (`a || b || …`) as trees that lean to the left,
//!   which it then walks and drops recursively.
//! - **Time.** Some rules parse their brackets twice, so nesting them doubles the work at each level.
//! - **Memory.** Prefixes expand, and `;`, `,` and `GRAPH` copy terms into every triple.

use hexad_model::{Error, Result};
use rustc_hash::FxHashSet;

use super::Reserve;
use super::token::{Kind, Token};

const BRACKETS_MAX: usize = 64;
const LINKS_MAX: usize = 4096;
/// Unfolding `a/b` into two patterns takes a much larger frame than any other step down a chain.
const LINKS_PER_SEQUENCE: usize = 4;
/// spargebra compares each variable with each other.
const VARIABLES_MAX: usize = 1024;
/// How much text may be parsed again, beyond four times the whole.
const REPARSED_BYTES_MAX: usize = 1 << 20;

/// A quad without its text, in a vector that may be half empty, and four allocations.
pub(super) const QUAD_BYTES: usize = 320;
/// The same for a token: the most is an item of a collection, which makes two triples.
const TOKEN_BYTES: usize = 512;
/// The text is held three times: in plain form, and in two generations of the tree.
const TEXT_COPIES: usize = 3;
const RESERVE_STEP_BYTES: usize = 64 << 10;

/// The memory that a parsed request has taken so far.
pub(super) struct Allowance<'a> {
    reserve: Reserve<'a>,
    reserved_bytes: usize,
    pub spent_bytes: usize,
}

impl<'a> Allowance<'a> {
    pub fn new(reserve: Reserve<'a>) -> Self {
        Self { reserve, reserved_bytes: 0, spent_bytes: 0 }
    }

    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.spent_bytes = self.spent_bytes.saturating_add(bytes);
        if self.spent_bytes > self.reserved_bytes {
            self.reserved_bytes = self.spent_bytes.saturating_add(self.spent_bytes.min(RESERVE_STEP_BYTES));
            (self.reserve)(self.reserved_bytes)?;
        }
        Ok(())
    }
}

/// The cost of one query, or one operation of an update.
#[derive(Default)]
pub(super) struct Cost<'a> {
    brackets: Vec<Bracket>,
    links: usize,
    variables: FxHashSet<&'a str>,
    text_bytes: usize,
    reparsed_bytes: usize,
    /// The last two tokens, newest first.
    previous: [Option<Token<'a>>; 2],
    previous_bytes: usize,
    with_graph_bytes: usize,
    /// It joins one pattern for each of its quads.
    is_delete_where: bool,
    /// It binds a variable for each of its IRIs.
    is_describe: bool,
    /// Between `VALUES` and its closing brace, where a sign is never an operator.
    is_in_values: bool,
}

#[derive(Default, Clone, Copy)]
struct Bracket {
    is_round: bool,
    /// How many times the parser may go over what is inside, as a power of two.
    doublings: u32,
    /// A `!` has been read, and its operand has not ended.
    is_negated: bool,
    graph_bytes: usize,
    /// The longest term of the statement so far, which is at least as long as its subject.
    subject_bytes: usize,
    /// From the last `.` or `;` to the first `,` after it, which covers the predicate or path.
    verb_bytes: usize,
    verb_links: usize,
    is_verb_complete: bool,
}

impl<'a> Cost<'a> {
    /// Counts a token whose plain form has `bytes` bytes. Returns the memory that it may take.
    pub fn add(&mut self, token: Token<'a>, bytes: usize) -> Result<usize> {
        if self.brackets.is_empty() {
            self.brackets.push(Bracket::default());
        }
        let follows = |keyword| self.previous[0].is_some_and(|previous| previous.is(keyword));
        self.is_delete_where |= follows("DELETE") && token.is("WHERE");
        self.is_describe |= token.is("DESCRIBE");
        self.is_in_values = token.is("VALUES") || self.is_in_values && !token.is("}");
        if follows("WITH") {
            self.with_graph_bytes = bytes;
        }
        if token.kind == Kind::Variable {
            self.variables.insert(&token.text[1..]);
        }
        let links = self.links_of(token);
        let copied_bytes = self.follow_statement(token, bytes, links);
        self.links += links;
        self.follow_brackets(token);
        let bracket = self.bracket();
        let (doublings, graph_bytes) = (bracket.doublings, bracket.graph_bytes);
        self.text_bytes += bytes;
        let repeats = 2usize.saturating_pow(doublings) - 1;
        self.reparsed_bytes = self.reparsed_bytes.saturating_add(repeats.saturating_mul(bytes));
        (self.previous, self.previous_bytes) = ([Some(token), self.previous[0]], bytes);
        self.check()?;
        let own_bytes = if token.kind == Kind::Symbol { TOKEN_BYTES / 8 } else { TOKEN_BYTES };
        Ok(own_bytes + TEXT_COPIES * (bytes + copied_bytes + graph_bytes + self.with_graph_bytes))
    }

    fn bracket(&mut self) -> &mut Bracket {
        self.brackets.last_mut().expect("the outermost is never closed")
    }

    /// How much deeper the token can make some chain.
    fn links_of(&self, token: Token<'_>) -> usize {
        let follows_operand = self.previous[0]
            .is_some_and(|previous| previous.kind != Kind::Symbol || previous.is_any(&[")", "}"]));
        let is_round = self.brackets.last().is_some_and(|bracket| bracket.is_round);
        match token.kind {
            _ if token.is("/") => LINKS_PER_SEQUENCE,
            _ if self.is_delete_where => 1,
            Kind::Symbol => token.is_any(&["||", "&&", "+", "-", "*", "|", "?", "!", "{"]).into(),
            Kind::Word => (!token.is_any(&["a", "true", "false", "UNDEF"])).into(),
            Kind::Integer | Kind::Decimal | Kind::Double => {
                (is_round && !self.is_in_values && follows_operand && token.text.starts_with(['+', '-']))
                    .into()
            }
            Kind::Iri | Kind::PrefixedName => (self.is_describe && self.brackets.len() == 1).into(),
            _ => 0,
        }
    }

    /// Returns the bytes that this token makes the parser copy.
    fn follow_statement(&mut self, token: Token<'_>, bytes: usize, links: usize) -> usize {
        let is_term = !matches!(token.kind, Kind::Symbol | Kind::Word);
        // Round brackets may be part of a path, so they count toward the statement around them.
        let innermost = self.brackets.len() - 1;
        let index = self.brackets.iter().rposition(|bracket| !bracket.is_round).unwrap_or(0);
        let statement = &mut self.brackets[index];
        match token.text {
            "," if index == innermost => {
                statement.is_verb_complete = true;
                self.links += 2 * statement.verb_links;
                return statement.subject_bytes + statement.verb_bytes;
            }
            "." | ";" | "{" if index == innermost => {
                (statement.verb_bytes, statement.verb_links, statement.is_verb_complete) = (0, 0, false);
                if token.text != ";" {
                    statement.subject_bytes = 0;
                }
                return statement.subject_bytes;
            }
            _ if statement.is_verb_complete => {}
            _ => {
                statement.verb_bytes += bytes + if links > 0 { TOKEN_BYTES } else { 0 };
                statement.verb_links +=
                    if token.kind == Kind::Symbol && !self.is_delete_where { links } else { 0 };
            }
        }
        if is_term {
            statement.subject_bytes = statement.subject_bytes.max(bytes);
        }
        0
    }

    fn follow_brackets(&mut self, token: Token<'_>) {
        let [previous, before] = self.previous;
        let previous_bytes = self.previous_bytes;
        let outer = self.bracket();
        match token.text {
            "(" | "{" | "[" => {
                let is_parsed_twice = token.is("(")
                    && previous.is_some_and(|previous| {
                        matches!(previous.kind, Kind::Iri | Kind::PrefixedName)
                            || previous.is_any(&["REGEX", "SUBSTR", "REPLACE", "GROUP_CONCAT"])
                    });
                let is_graph = before.is_some_and(|before| before.is("GRAPH"));
                let inner = Bracket {
                    is_round: token.is("("),
                    doublings: outer.doublings + u32::from(is_parsed_twice) + u32::from(outer.is_negated),
                    graph_bytes: if is_graph { previous_bytes } else { outer.graph_bytes },
                    ..Bracket::default()
                };
                outer.is_negated = false;
                self.brackets.push(inner);
            }
            ")" | "}" | "]" => self.brackets.truncate((self.brackets.len() - 1).max(1)),
            "!" => outer.is_negated = true,
            // The name of a function stands between `!` and its brackets.
            _ => {
                outer.is_negated &= matches!(token.kind, Kind::Word | Kind::Iri | Kind::PrefixedName)
                    || token.is_any(&["+", "-"])
            }
        }
    }

    /// Counts a link that only the context reveals.
    pub fn add_link(&mut self) {
        self.links += 1;
    }

    fn check(&self) -> Result<()> {
        let why = if self.brackets.len() > BRACKETS_MAX + 1 {
            format!("brackets are nested more than {BRACKETS_MAX} deep")
        } else if self.links > LINKS_MAX {
            format!("it has more than {LINKS_MAX} operators and clauses (VALUES and IN take long lists)")
        } else if self.variables.len() > VARIABLES_MAX {
            format!("it has more than {VARIABLES_MAX} variables")
        } else if self.reparsed_bytes > 4 * self.text_bytes + REPARSED_BYTES_MAX {
            "negations and function calls are nested too deeply".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::Invalid(format!("the request is too complex: {why}")))
    }
}
