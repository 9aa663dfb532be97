//! Finding a constant such as `"en-GB"` that meets a language tag where [case counts](super::language_tags).
//!
//! The two never match there, since tags are stored in lower case. Nothing here changes a plan.

use std::sync::Arc;

use hexad_model::TermParts;
use hexad_sparql::{Expr, Function};
use rustc_hash::{FxHashMap, FxHashSet};

use super::language_tags::{has_capitals, text_of};
use crate::Var;

/// What a value may be made of.
#[derive(Default, Clone)]
pub(super) struct Origin {
    is_tag: bool,
    /// The first of the query's tags with capitals that it may hold.
    capitalised: Option<Arc<str>>,
}

impl Origin {
    pub fn of_text(text: &str) -> Self {
        Self { is_tag: false, capitalised: tags_in(text).find(|it| has_capitals(it)).map(Arc::from) }
    }

    fn or(self, other: Self) -> Self {
        Self { is_tag: self.is_tag || other.is_tag, capitalised: self.capitalised.or(other.capitalised) }
    }
}

/// Those of the variables that the patterns so far bind.
#[derive(Default, Clone)]
pub(super) struct TagOrigins(FxHashMap<Var, Origin>);

impl TagOrigins {
    pub fn add(&mut self, var: Var, origin: Origin) {
        if origin.is_tag || origin.capitalised.is_some() {
            self.0.insert(var, self.of_var(var).or(origin));
        }
    }

    pub fn merge(&mut self, arm: &Self) {
        arm.0.iter().for_each(|(&var, origin)| self.add(var, origin.clone()));
    }

    pub fn of_var(&self, var: Var) -> Origin {
        self.0.get(&var).cloned().unwrap_or_default()
    }

    pub fn of(&self, expr: &Expr) -> Origin {
        use Function::{Cast, Concat, EncodeForUri, LCase, Lang, Replace, Str, StrDt};
        let any_of =
            |choices: &[Expr]| choices.iter().map(|it| self.of(it)).fold(Origin::default(), Origin::or);
        let is_lower_case = |expr: &Expr| text_of(expr).is_some_and(|text| !has_capitals(text));
        match expr {
            Expr::Column(var) => self.of_var(*var),
            Expr::Call(Lang, _) => Origin { is_tag: true, capitalised: None },
            Expr::Call(Str | StrDt | Cast(_) | EncodeForUri, arguments) => self.of(&arguments[0]),
            Expr::Call(Replace, arguments) if is_lower_case(&arguments[2]) => {
                Origin { capitalised: None, ..self.of(&arguments[0]) }
            }
            Expr::Call(Concat, parts) => {
                let label_end =
                    parts.iter().rposition(|it| text_of(it).is_some_and(|text| text.ends_with('@')));
                let rest = parts[label_end.map_or(0, |end| end + 1)..].iter();
                let mut computed = rest.filter(|it| !is_lower_case(it)).peekable();
                Origin {
                    is_tag: computed.peek().is_some() && computed.all(|it| self.of(it).is_tag),
                    capitalised: None,
                }
            }
            // A variable that has been lowered.
            Expr::Coalesce(choices) if matches!(&choices[..], [Expr::Call(LCase, lowered), rest @ ..] if lowered == rest) => {
                Origin::default()
            }
            Expr::Coalesce(choices) => any_of(choices),
            Expr::If(operands) => any_of(&operands[1..]),
            _ => lexical_form(expr).map(Origin::of_text).unwrap_or_default(),
        }
    }
}

#[derive(Default)]
pub(super) struct MissedTags {
    missed: Vec<Arc<str>>,
    /// A query that has both spellings misses nothing.
    in_lower_case: FxHashSet<String>,
}

impl MissedTags {
    pub fn first(&self) -> Option<Arc<str>> {
        self.missed.iter().find(|tag| !self.in_lower_case.contains(&tag.to_ascii_lowercase())).cloned()
    }

    pub fn note_text(&mut self, text: &str) {
        // A piece of a URL, such as `/en-gb/`, is no second spelling.
        if text.contains('/') && !has_capitals(text) {
            return;
        }
        self.in_lower_case.extend(tags_in(text).filter(|it| !has_capitals(it)).map(String::from));
    }

    /// `expr` must be as the query has it.
    pub fn note_texts(&mut self, expr: &Expr) {
        self.note_text(lexical_form(expr).unwrap_or_default());
        expr.operands().for_each(|it| self.note_texts(it));
    }

    /// For two values that are compared or joined.
    pub fn note_meeting(&mut self, a: &Origin, b: &Origin) {
        for (tag, other) in [(a, b), (b, a)] {
            self.missed.extend(other.capitalised.clone().filter(|_| tag.is_tag && !other.is_tag));
        }
    }

    /// `expr` must already ignore case where it can.
    pub fn note_comparisons(&mut self, origins: &TagOrigins, expr: &Expr) {
        use Function::{Contains, Regex, StrEnds, StrStarts};
        let heeds_case = |flags: &Expr| text_of(flags).is_some_and(|flags| !flags.contains('i'));
        let compared = match expr {
            Expr::Compare(_, pair) | Expr::SameTerm(pair) => pair.split_first(),
            Expr::In(needle, list) => Some((&**needle, &list[..])),
            Expr::Call(Contains | Regex | StrEnds | StrStarts, arguments)
                if arguments.get(2).is_none_or(heeds_case) =>
            {
                arguments[..2].split_first()
            }
            _ => None,
        };
        if let Some((first, others)) = compared {
            let first = origins.of(first);
            others.iter().for_each(|other| self.note_meeting(&first, &origins.of(other)));
        }
        expr.operands().for_each(|it| self.note_comparisons(origins, it));
    }
}

fn lexical_form(expr: &Expr) -> Option<&str> {
    let Expr::Constant(term) = expr else { return None };
    match term.as_ref().parts() {
        TermParts::Simple(value) | TermParts::Typed { value, .. } => Some(value),
        _ => None,
    }
}

/// Its words after any `@`, if all of them look like tags.
fn tags_in(text: &str) -> impl Iterator<Item = &str> {
    let end = text.rsplit('@').next().unwrap_or(text);
    let words = end.split(|it: char| !it.is_alphanumeric() && !"-_".contains(it));
    let words = words.map(|it| it.trim_matches(['-', '_'])).filter(|it| !it.is_empty());
    words.clone().all(looks_like_tag).then_some(words).into_iter().flatten()
}

/// Capitals may be only where they are usual, as in `zh-Hant-TW`.
fn looks_like_tag(word: &str) -> bool {
    let is_usual = |(index, subtag): (usize, &str)| match (index, subtag.len()) {
        (0, 2 | 3) => subtag.bytes().all(|it| it.is_ascii_lowercase()),
        (0, _) | (_, 0 | 9..) => false,
        (_, 2) => true,
        (_, 4) => !has_capitals(&subtag[1..]),
        _ => !has_capitals(subtag),
    };
    word.is_ascii() && word.split(['-', '_']).enumerate().all(is_usual)
}
