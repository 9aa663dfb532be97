//! What the text of a term must hold for a filter to pass it, so that most terms can be ruled out where they are stored.

use hexad_model::TermParts;
use hexad_text::{Clue, Search, Word, words_within};
use regex_syntax::hir::ClassUnicodeRange;

use crate::eval::{case_variants, required_texts, required_words};
use crate::{Comparison, Expr, Function};

/// Each is sought by itself.
pub(crate) const ALTERNATIVES_MAX: usize = 8;
/// Only a filter of this many operators is looked into.
const OPERATORS_MAX: usize = 64;
/// The lower case of `İ` is an i and this.
const DOT_ABOVE: char = '\u{307}';

impl Expr {
    /// A column, and clues of which its term's text has at least one in any row that passes this filter.
    pub fn clues(&self) -> Option<(usize, Vec<Clue>)> {
        (self.count(|_| true) <= OPERATORS_MAX).then(|| clues(self))?
    }

    /// Its only column, if it reads nothing of a term but the kind, the language and the datatype.
    pub fn column_read_by_type(&self) -> Option<usize> {
        use Function::{Datatype, IsBlank, IsIri, IsLiteral, Lang};
        let types_read = self.count(|expr| {
            matches!(expr, Self::Call(Lang | Datatype | IsIri | IsBlank | IsLiteral, it) if matches!(it[..], [Self::Column(_)]))
        });
        let reads_no_more =
            types_read == self.count(|expr| matches!(expr, Self::Column(_) | Self::Exists(_)));
        let [column] = self.columns()[..] else { return None };
        (reads_no_more && self.is_deterministic()).then_some(column)
    }

    /// A column whose term, in any row that passes this filter, is a string with these words. There may be none.
    pub fn required_words(&self) -> Option<(usize, Vec<Word>)> {
        use Function::{Contains, LCase, Regex, StrEnds, StrStarts};
        if let Some((column, words)) = self.as_search() {
            let search = Search::parse(words).ok()?;
            let are_whole = matches!(self, Self::Call(Function::HasWords, _));
            return Some((column, if are_whole { search.words().to_vec() } else { search.required_words() }));
        }
        let Self::Call(function @ (Contains | StrStarts | StrEnds | Regex), arguments) = self else {
            return None;
        };
        let [text, part, flags @ ..] = &arguments[..] else { return None };
        // With `STR` it could be an IRI or a number.
        let text = if let Self::Call(LCase, inner) = text { inner.first()? } else { text };
        let Self::Column(column) = text else { return None };
        if *function == Regex {
            return Some((*column, required_words(string(part)?, flags.first().map_or(Some(""), string)?)?));
        }
        Some((*column, words_within(string(part)?, *function == StrStarts)))
    }
}

fn clues(filter: &Expr) -> Option<(usize, Vec<Clue>)> {
    use Function::{Contains, Regex, StrEnds, StrStarts};
    match filter {
        Expr::And(operands) => operands
            .iter()
            .filter_map(clues)
            .max_by_key(|(_, clues)| clues.iter().map(Clue::size_bytes).min()),
        Expr::Or(operands) => operands.iter().map(clues).reduce(|all, more| {
            let ((column, mut all), (other, more)) = all.zip(more)?;
            all.extend(more);
            (column == other && all.len() <= ALTERNATIVES_MAX).then_some((column, all))
        })?,
        Expr::Compare(Comparison::Equal, pair) => [[0, 1], [1, 0]].into_iter().find_map(|[ours, other]| {
            let (column, is_lowered) = source(&pair[ours])?;
            let text = match &pair[other] {
                Expr::Call(Function::LCase, operand) => string(operand.first()?)?.to_lowercase(),
                constant => string(constant)?.to_owned(),
            };
            Some((column, vec![clue(&text, is_lowered)?]))
        }),
        Expr::Call(function @ (Contains | StrStarts | StrEnds | Regex), arguments) => {
            let (column, is_lowered) = source(arguments.first()?)?;
            let text = string(arguments.get(1)?)?;
            if *function != Regex {
                return Some((column, vec![clue(text, is_lowered)?]));
            }
            let (texts, ignores_case) = required_texts(text, arguments.get(2).map_or(Some(""), string)?)?;
            Some((
                column,
                texts.iter().map(|text| clue(text, is_lowered || ignores_case)).collect::<Option<_>>()?,
            ))
        }
        _ => None,
    }
}

/// The column whose text `expr` is, and whether in lower case.
fn source(expr: &Expr) -> Option<(usize, bool)> {
    match expr {
        Expr::Column(column) => Some((*column, false)),
        Expr::Call(function @ (Function::Str | Function::LCase), arguments) => source(arguments.first()?)
            .map(|(column, is_lowered)| (column, is_lowered || *function == Function::LCase)),
        _ => None,
    }
}

fn string(expr: &Expr) -> Option<&str> {
    let Expr::Constant(term) = expr else { return None };
    match term.as_ref().parts() {
        TermParts::Simple(value) | TermParts::Tagged { value, .. } => Some(value),
        _ => None,
    }
}

fn clue(text: &str, is_any_case: bool) -> Option<Clue> {
    // IRIs begin alike, so the end of a long text tells more.
    let text = &text[text.ceil_char_boundary(text.len().saturating_sub(Clue::BYTES_MAX))..];
    if is_any_case {
        Clue::new(text.chars().take_while(|it| *it != DOT_ABOVE).map(cases))
    } else {
        Clue::new(text.chars().map(|it| vec![it]))
    }
}

/// All that `LCASE`, the flag `i`, or one after the other, may take for `character`.
fn cases(character: char) -> Vec<char> {
    // The standard library and the regular expressions may follow different versions of Unicode.
    let mut cases = vec![character];
    cases.extend(Some(character.to_uppercase()).filter(|upper| upper.len() == 1).into_iter().flatten());
    for _ in 0..2 {
        let ranges = Vec::from_iter(cases.iter().map(|&it| ClassUnicodeRange::new(it, it)));
        cases.extend(ranges.iter().flat_map(case_variants).map(|range| range.start()));
    }
    cases.extend(cases.contains(&'i').then_some('İ'));
    cases
}

#[test]
fn every_character_is_among_the_cases_of_its_lower_case() {
    for character in (char::MIN..=char::MAX).filter(|it| it.to_lowercase().ne([*it])) {
        let mut lower = character.to_lowercase();
        assert!(cases(lower.next().unwrap()).contains(&character), "{character}");
        assert!(lower.all(|rest| rest == DOT_ABOVE), "{character}");
    }
    assert!(cases('ς').contains(&'Σ'));
}

#[test]
fn every_case_of_an_ascii_letter_folds_to_it() {
    for letter in 'a'..='z' {
        for case in cases(letter) {
            let search = Search::parse(&format!("x{case}x")).unwrap();
            assert_eq!(search.words()[0].text, format!("x{letter}x").as_bytes(), "{case}");
        }
    }
}
