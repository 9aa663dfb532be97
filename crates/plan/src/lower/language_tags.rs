//! Comparing language tags whatever their case.
//!
//! `en-GB` and `en-gb` are one tag, which is stored in lower case. So the values of `LANG` are followed wherever they
//! flow, and whatever meets one is spelled as it is. Here that is an operand, and in `tag_joins` the other side of a join.

use std::collections::BTreeMap;

use hexad_model::{Term, TermParts};
use hexad_sparql::{AggregateKind, Comparison, Expr, Function};
use oxrdf::Literal;

use crate::{Aggregate, Var, VarSet};

/// Its first group is all of a text's last tag but the subtags.
const LAST_TAG: &str = "((^|[^A-Za-z0-9-])[a-z]{2,3})(-[A-Za-z0-9]{1,8})+$";
/// An operand is copied only up to this size, or nested tests would double at every level.
const COPIED_PARTS_MAX: usize = 256;

/// What a value owes to `LANG`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Holds {
    NoTag,
    /// A tag may be in it. The rest keeps its case.
    Text,
    /// It was joined with a tag, if it met one, and has kept its own spelling.
    Joined,
    /// It is a tag, a part of one, or a constant without capitals that stands in for one.
    Tag,
}

impl Holds {
    /// For a value that is one of two.
    fn either(self, other: Self) -> Self {
        if self == other { self } else { Self::Text }
    }
}

/// What the variables hold that are bound at some point of a query.
#[derive(Default, Clone)]
pub(super) struct LanguageTags(BTreeMap<Var, Holds>);

impl LanguageTags {
    pub fn get(&self, var: Var) -> Holds {
        self.0.get(&var).copied().unwrap_or(Holds::NoTag)
    }

    pub fn set(&mut self, var: Var, holds: Holds) {
        if holds != Holds::NoTag {
            self.0.insert(var, holds);
        }
    }

    pub fn vars(&self) -> VarSet {
        self.0.keys().copied().collect()
    }

    pub fn retain(&mut self, vars: &VarSet) {
        self.0.retain(|&var, _| vars.contains(var));
    }

    /// Adds what another pattern binds. The `alternatives` have their values from either.
    pub fn merge(&mut self, other: &Self, alternatives: &VarSet) {
        for var in self.vars().union(&other.vars()).iter() {
            let combine = if alternatives.contains(var) { Holds::either } else { Holds::max };
            self.set(var, combine(self.get(var), other.get(var)));
        }
    }

    pub fn bind_aggregate(&mut self, Aggregate { var, kind, argument, distinct: _ }: &Aggregate) {
        use AggregateKind as A;
        let most = match kind {
            A::Min | A::Max | A::Sample | A::LeastSample => Holds::Tag,
            A::GroupConcat { .. } => Holds::Text,
            A::Count | A::Sum | A::Avg | A::ExactSum | A::ExactAvg => Holds::NoTag,
        };
        self.set(*var, argument.as_ref().map_or(Holds::NoTag, |it| self.of(it).min(most)));
    }

    pub fn of(&self, expr: &Expr) -> Holds {
        let one_of = |choices: &[Expr]| {
            let computed = choices.iter().filter(|it| text_of(it).is_none_or(has_capitals));
            computed.map(|it| self.of(it)).reduce(Holds::either).unwrap_or(Holds::NoTag)
        };
        match expr {
            Expr::Call(Function::Lang, _) => Holds::Tag,
            Expr::Column(var) => self.get(*var),
            Expr::Call(Function::Concat, parts) => {
                parts.iter().map(|it| self.of(it).min(Holds::Text)).max().unwrap_or(Holds::NoTag)
            }
            Expr::Call(Function::Replace, arguments) if text_of(&arguments[2]).is_none_or(has_capitals) => {
                self.of(&arguments[0]).min(Holds::Text)
            }
            Expr::Call(function, arguments) if keeps_case(function) => self.of(&arguments[0]),
            Expr::Coalesce(choices) => one_of(choices),
            Expr::If(operands) => one_of(&operands[1..]),
            _ => Holds::NoTag,
        }
    }

    /// A variable that is compared after its join stands for the tag, however the other side spelled it.
    fn respell_joined(&self, test: &mut Expr) {
        if matches!(test, Expr::Compare(Comparison::Equal, _) | Expr::SameTerm(_) | Expr::In(..)) {
            let operands = test.operands_mut();
            if operands.iter().any(|it| self.of(it) == Holds::Joined) {
                for operand in operands {
                    respelled(operand, Holds::Text).into_iter().for_each(|other| *operand = other);
                }
            }
        }
    }

    pub fn ignore_case(&self, expr: &mut Expr) {
        use Function::{Contains, Regex, Replace, StrAfter, StrBefore, StrEnds, StrStarts};
        expr.operands_mut().into_iter().for_each(|operand| self.ignore_case(operand));
        self.respell_joined(expr);
        // The operand that meets a tag, and what it meets.
        let (position, holds) = match expr {
            Expr::Compare(Comparison::Equal, pair) | Expr::SameTerm(pair) => {
                match [self.of(&pair[0]), self.of(&pair[1])] {
                    [Holds::Tag, Holds::Tag] => return,
                    [first, second] => (usize::from(first >= second), first.max(second)),
                }
            }
            // A text of the data in which a tag is sought keeps its case. A constant is a list of tags.
            Expr::Call(Contains | StrStarts | StrEnds, pair) if text_of(&pair[0]).is_some() => {
                (0, self.of(&pair[1]))
            }
            Expr::Call(function @ (Regex | Replace), arguments) if self.of(&arguments[0]) == Holds::Tag => {
                return add_flag_i(arguments, if *function == Regex { 2 } else { 3 });
            }
            Expr::Call(Contains | StrStarts | StrEnds | Regex, arguments) => (1, self.of(&arguments[0])),
            Expr::Call(function @ (StrAfter | StrBefore | Replace), arguments) => {
                let finds = if *function == Replace { Regex } else { Contains };
                let sought = respelled(&arguments[1], self.of(&arguments[0]));
                if let Some(sought) = sought.filter(|_| arguments.iter().all(can_copy)) {
                    let is_found =
                        Expr::Call(finds, [&arguments[..2], arguments.get(3..).unwrap_or(&[])].concat());
                    arguments[1] = Expr::If(Box::new([is_found, arguments[1].clone(), sought]));
                }
                return;
            }
            Expr::In(needle, list) => match (self.of(needle), list.iter().map(|it| self.of(it))) {
                (Holds::NoTag, listed) => (list.len(), listed.reduce(Holds::either).unwrap_or(Holds::NoTag)),
                (holds, _) => {
                    let spellings = Vec::from_iter(list.iter().filter_map(|it| respelled(it, holds)));
                    return list.extend(spellings);
                }
            },
            _ => return,
        };
        let Some(operand) = respelled(expr.operands_mut()[position], holds) else { return };
        // In a text, what looks like a tag may be none.
        let as_written = (holds != Holds::Tag).then(|| can_copy(expr).then(|| expr.clone()));
        if as_written != Some(None) {
            *expr.operands_mut()[position] = operand;
        }
        if let Some(Some(as_written)) = as_written {
            *expr = Expr::Or(vec![as_written, std::mem::replace(expr, Expr::Error)]);
        }
    }
}

/// The value as it would be spelled if it came from something that `holds` a tag. `None` if that changes nothing.
pub(super) fn respelled(expr: &Expr, holds: Holds) -> Option<Expr> {
    let each = |choices: &[Expr]| {
        Vec::from_iter(choices.iter().map(|it| respelled(it, holds).unwrap_or_else(|| it.clone())))
    };
    let lowered = || match holds {
        Holds::Text | Holds::Joined => with_last_tag_lowered(expr),
        Holds::NoTag | Holds::Tag => Expr::Call(Function::LCase, vec![expr.clone()]),
    };
    let other = match expr {
        _ if holds == Holds::NoTag => return None,
        // What is no string stays as it is, since it differs from a tag without being an error.
        Expr::Column(_) => Expr::Coalesce(vec![lowered(), expr.clone()]),
        Expr::Call(function, _) if keeps_case(function) && (holds == Holds::Tag || can_copy(expr)) => {
            lowered()
        }
        Expr::Coalesce(choices) => Expr::Coalesce(each(choices)),
        Expr::If(operands) => Expr::If([&operands[..1], &each(&operands[1..])].concat().try_into().ok()?),
        _ => constant(respelled_text(text_of(expr)?, holds)),
    };
    (other != *expr).then_some(other)
}

pub(super) fn respelled_text(text: &str, holds: Holds) -> String {
    let has_subtags = |word: &str| {
        word.split_once('-').is_some_and(|(language, _)| language.len() <= 3 && !has_capitals(language))
    };
    // What comes before an `@` is the end of a label.
    let is_tag = |word: &str| holds == Holds::Tag || (has_subtags(word) && !word.ends_with('@'));
    let words = text.split_inclusive(|it: char| !it.is_ascii_alphanumeric() && it != '-');
    words.map(|word| if is_tag(word) { word.to_ascii_lowercase() } else { word.into() }).collect()
}

fn with_last_tag_lowered(text: &Expr) -> Expr {
    use Function::{Concat, LCase, Replace, StrAfter};
    let start = Expr::Call(Replace, vec![text.clone(), constant(LAST_TAG.into()), constant("$1".into())]);
    let subtags = Expr::Call(StrAfter, vec![text.clone(), start.clone()]);
    Expr::Call(Concat, vec![start, Expr::Call(LCase, vec![subtags])])
}

/// Whether it gives a string, with the letters of its first argument.
fn keeps_case(function: &Function) -> bool {
    use Function::{Cast, Concat, EncodeForUri, Replace, Str, StrAfter, StrBefore, SubStr};
    matches!(function, Concat | EncodeForUri | Replace | Str | StrAfter | StrBefore | SubStr)
        || matches!(function, Cast(datatype) if datatype == "string")
}

fn can_copy(expr: &Expr) -> bool {
    expr.is_deterministic() && expr.count(|_| true) <= COPIED_PARTS_MAX
}

fn has_capitals(text: &str) -> bool {
    text.contains(|it: char| it.is_ascii_uppercase())
}

fn text_of(expr: &Expr) -> Option<&str> {
    let Expr::Constant(term) = expr else { return None };
    let TermParts::Simple(text) = term.as_ref().parts() else { return None };
    Some(text)
}

fn constant(text: String) -> Expr {
    Expr::Constant(Term::from_rdf(&Literal::from(text)))
}

fn add_flag_i(arguments: &mut Vec<Expr>, position: usize) {
    // A class such as `[A-Z]` asks about case itself.
    if text_of(&arguments[1]).is_none_or(|pattern| ["[", r"\p", r"\P"].iter().any(|it| pattern.contains(it)))
    {
        return;
    }
    let flags = arguments.drain(position..).next().unwrap_or_else(|| constant(String::new()));
    arguments.push(match text_of(&flags) {
        Some(flags) => constant(format!("{flags}i")),
        None => Expr::Call(Function::Concat, vec![flags, constant("i".into())]),
    });
}
