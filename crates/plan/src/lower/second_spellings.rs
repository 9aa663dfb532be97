//! Finding the constants in lower case, such as `"en-gb"`, that meet a language tag.
//!
//! Each excuses its [twin with capitals](super::missed_tags). So values are followed through any function, and into any
//! scope: to lose track of one would refuse a sound update.

use hexad_sparql::{Expr, Function};
use rustc_hash::{FxHashMap, FxHashSet};

use super::language_tags::has_capitals;
use super::missed_tags::{lexical_form, tags_in};
use crate::Var;

type Spellings = FxHashSet<String>;

#[derive(Default)]
pub(super) struct SecondSpellings {
    /// The variables whose values may be made of a tag.
    tags: FxHashSet<Var>,
    /// The spellings that a variable's values may be made of.
    held: FxHashMap<Var, Spellings>,
    met: Spellings,
}

impl SecondSpellings {
    pub fn has(&self, tag: &str) -> bool {
        self.met.contains(&tag.to_ascii_lowercase())
    }

    /// For a row of `VALUES`.
    pub fn bind_to_text(&mut self, var: Var, text: &str) {
        self.hold(var, spellings_in(text));
    }

    pub fn bind(&mut self, var: Var, expr: &Expr) {
        let (spellings, has_tag) = (self.spellings_of(expr), self.has_tag(expr));
        if has_tag {
            self.met.extend(self.held.get(&var).into_iter().flatten().cloned());
        }
        self.hold(var, spellings);
        self.tags.extend(has_tag.then_some(var));
    }

    /// `expr` must be as the query has it.
    pub fn note_comparisons(&mut self, expr: &Expr) {
        let compared = match expr {
            Expr::Compare(_, pair) | Expr::SameTerm(pair) => pair.split_first(),
            Expr::In(needle, list) => Some((&**needle, &list[..])),
            Expr::Call(Function::Concat, _) => None,
            Expr::Call(_, arguments) => arguments.get(..2).and_then(<[Expr]>::split_first),
            _ => None,
        };
        if let Some((first, others)) = compared {
            if self.has_tag(first) {
                others.iter().for_each(|other| self.met.extend(self.spellings_of(other)));
            }
            if others.iter().any(|other| self.has_tag(other)) {
                self.met.extend(self.spellings_of(first));
            }
        }
        expr.operands().for_each(|it| self.note_comparisons(it));
    }

    fn hold(&mut self, var: Var, spellings: Spellings) {
        if self.tags.contains(&var) {
            self.met.extend(spellings.iter().cloned());
        }
        self.held.entry(var).or_default().extend(spellings);
    }

    fn has_tag(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Call(Function::Lang, _) => true,
            Expr::Column(var) => self.tags.contains(var),
            _ => parts_of(expr).iter().any(|it| self.has_tag(it)),
        }
    }

    fn spellings_of(&self, expr: &Expr) -> Spellings {
        match (expr, lexical_form(expr)) {
            (Expr::Column(var), _) => self.held.get(var).cloned().unwrap_or_default(),
            (_, Some(text)) => spellings_in(text),
            _ => parts_of(expr).iter().flat_map(|it| self.spellings_of(it)).collect(),
        }
    }
}

/// The operands that its value is made of.
fn parts_of(expr: &Expr) -> &[Expr] {
    match expr {
        Expr::Call(Function::Concat, parts) | Expr::Coalesce(parts) => parts,
        Expr::Call(_, arguments) => arguments.get(..1).unwrap_or_default(),
        Expr::If(operands) => &operands[1..],
        _ => &[],
    }
}

fn spellings_in(text: &str) -> Spellings {
    tags_in(text).filter(|it| !has_capitals(it)).map(String::from).collect()
}
