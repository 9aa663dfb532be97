//! The functions that [`text:query`](crate::parse) becomes.

use hexad_model::Inline;
use hexad_text::{Names, SCORE_DIGITS, Search, Spelling};

use super::State;
use crate::Function;
use crate::value::Value;

/// Cutting a text into words takes about this long, and comparing them with two words of the search one step more.
const STEPS_PER_BYTE_CUT: usize = 4;

impl State {
    /// For a `query` with phrases, alternatives or other spellings.
    pub(super) fn names(
        &mut self,
        function: &Function,
        text: &Value<'_>,
        query: &str,
    ) -> Option<Value<'static>> {
        let (text, _) = text.as_string()?;
        if self.names.as_ref().is_none_or(|(known, _)| known != query) {
            let names = Names::parse(query).ok()?;
            let is_older = matches!(function, Function::FirstFit | Function::BestScore);
            self.names = Some((query.to_owned(), if is_older { names.in_format_17() } else { names }));
        }
        let spent = self.work.spend(text.len() * STEPS_PER_BYTE_CUT * self.names.as_ref()?.1.size());
        self.within_limits(spent)?;
        let (_, names) = self.names.as_mut()?;
        let number = match function {
            Function::FirstFit | Function::FirstMixedFit => Inline::Integer(names.first_fit(text)? as i64),
            _ => Inline::Decimal { digits: names.score(text)? as i64, scale: SCORE_DIGITS },
        };
        number.id().map(Value::Inline)
    }

    /// Only a string has words. With the `query` as it was written, its spelling counts too.
    pub(super) fn search(
        &mut self,
        function: &Function,
        text: &Value<'_>,
        words: &str,
        query: Option<&str>,
    ) -> Option<Value<'static>> {
        let (text, _) = text.as_string()?;
        // The parser gives each call an expression of its own, so one is enough to remember.
        if self.search.as_ref().is_none_or(|(known, _)| known != words) {
            self.search = Some((words.to_owned(), Box::new(Search::parse(words).ok()?)));
        }
        let steps_per_byte = STEPS_PER_BYTE_CUT + self.search.as_ref()?.1.words().len() / 2;
        let spent = self.work.spend(text.len() * steps_per_byte);
        self.within_limits(spent)?;
        let (_, search) = self.search.as_mut()?;
        match function {
            Function::HasWords => Some(Value::Boolean(search.has_words(text))),
            Function::HasWordsAndRuns => Some(Value::Boolean(search.matches(text))),
            _ => {
                let mut score = search.score(text)?;
                if let Some(query) = query {
                    if self.spelling.as_ref().is_none_or(|(known, _)| known != query) {
                        self.spelling = Some((query.to_owned(), Box::new(Spelling::of_search(query))));
                    }
                    score = self.spelling.as_ref()?.1.rescore(text, score);
                }
                Inline::Decimal { digits: score as i64, scale: SCORE_DIGITS }.id().map(Value::Inline)
            }
        }
    }
}
