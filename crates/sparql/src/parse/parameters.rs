//! Taking the subjects and objects out of a query's text, so that queries which differ only in those can share a plan.
//!
//! Each is replaced by a *placeholder*: a token that looks like an IRI, but is not a valid one. A glance at its neighbours
//! decides whether a term is taken out, and that need not be right. The parser accepts a placeholder only where it reads the
//! subject or object of a triple outside `SERVICE`, and there it treats all terms alike. Anywhere else the parse fails.

use std::fmt::Write;

use hexad_model::{Result, Term};
use oxrdf::NamedNode;
use spargebra::Query;

use super::token::{Kind, Token};
use super::{Parser, Reserve};

/// No IRI has two of these in a row, however it is spelled or resolved.
const PLACEHOLDER_START: &str = "<%%";
/// Further terms stay in the text, which bounds the search for repeated ones.
const PARAMETERS_MAX: usize = 32;

/// A query, split into the part that others may share and the terms that are its own.
pub struct Parameterised {
    /// For [`parse_parameterised`].
    pub text: String,
    /// All differ. The n-th belongs where the n-th [`placeholder`] is.
    pub arguments: Vec<Term>,
}

/// What [`parse_parameterised`] leaves in the place of the argument with this number.
pub fn placeholder(number: usize) -> Term {
    Term::from_rdf(&NamedNode::new_unchecked(format!("{}{number}", &PLACEHOLDER_START[1..])))
}

/// Gives `None` only for a query that does not parse, or that seems to hold a placeholder already.
pub fn parameterise(text: &str, base: Option<&str>, reserve: Reserve<'_>) -> Option<Parameterised> {
    if text.contains(PLACEHOLDER_START) {
        return None;
    }
    Parser::new(text, base, reserve).and_then(|mut parser| parser.parameterise(text)).ok()
}

/// Parses [`Parameterised::text`]. If that fails, the original may still be valid.
pub fn parse_parameterised(text: &str, base: Option<&str>, reserve: Reserve<'_>) -> Option<Query> {
    Parser { takes_placeholders: true, ..Parser::new(text, base, reserve).ok()? }.whole_query().ok()
}

impl<'a> Parser<'a, '_> {
    pub(super) fn placeholder_of(&self, token: Token<'a>) -> Option<NamedNode> {
        let is_one =
            self.takes_placeholders && !self.is_in_service && token.text.starts_with(PLACEHOLDER_START);
        is_one.then(|| NamedNode::new_unchecked(&token.text[1..token.text.len() - 1]))
    }

    fn parameterise(&mut self, original: &str) -> Result<Parameterised> {
        self.prologue()?;
        let (mut text, mut arguments, mut copied_to) = (String::with_capacity(original.len()), Vec::new(), 0);
        let mut place = Place::default();
        loop {
            let token = self.tokens.next()?;
            if token.kind == Kind::End {
                return Ok(Parameterised { text: text + &original[copied_to..], arguments });
            }
            if place.is_among_triples()
                && arguments.len() < PARAMETERS_MAX
                && let Some(term) = self.subject_or_object(token, place.is_at_subject)?
            {
                let number = arguments.iter().position(|known| *known == term).unwrap_or_else(|| {
                    arguments.push(term);
                    arguments.len() - 1
                });
                // The spaces keep the tokens on either side as they were.
                write!(text, "{} {PLACEHOLDER_START}{number}> ", &original[copied_to..token.at])
                    .expect("a string takes any text");
                copied_to = self.tokens.peek()?.at;
            }
            place.pass(token);
        }
    }

    /// The term that begins with `token`, if it seems to begin or to end a triple.
    fn subject_or_object(&mut self, token: Token<'a>, is_at_subject: bool) -> Result<Option<Term>> {
        let literal = match token.kind {
            Kind::Iri | Kind::PrefixedName => None,
            Kind::String | Kind::Integer | Kind::Decimal | Kind::Double => {
                Some(self.literal_of(token, "a literal")?)
            }
            _ => return Ok(None),
        };
        let ends_triple =
            self.tokens.peek()?.is_any(&[".", ";", ",", "]", "}", "OPTIONAL", "FILTER", "MINUS", "BIND"]);
        Ok(match literal {
            _ if !is_at_subject && !ends_triple => None,
            Some(literal) => Some(Term::from_rdf(&literal)),
            None => Some(Term::from_rdf(&self.iri_of(token)?)),
        })
    }
}

/// Roughly where in the grammar the next token is.
#[derive(Default)]
struct Place {
    open_braces: isize,
    open_parentheses: isize,
    /// Until the next `}`, terms belong to `VALUES`, `LIMIT` or `OFFSET`.
    is_in_other_clause: bool,
    is_at_subject: bool,
}

impl Place {
    fn is_among_triples(&self) -> bool {
        self.open_braces > 0 && self.open_parentheses == 0 && !self.is_in_other_clause
    }

    fn pass(&mut self, token: Token<'_>) {
        match token.text {
            "{" => self.open_braces += 1,
            "}" => (self.open_braces, self.is_in_other_clause) = (self.open_braces - 1, false),
            "(" => self.open_parentheses += 1,
            ")" => self.open_parentheses -= 1,
            _ => self.is_in_other_clause |= token.is_any(&["VALUES", "LIMIT", "OFFSET"]),
        }
        self.is_at_subject = matches!(token.text, "{" | "}" | ".");
    }
}
