//! Alphabets that put no spaces between words, such as Thai and kana.
//!
//! Only a dictionary could tell where their words end, so [`Words`](crate::Words) gives their letters, without the marks for
//! tone and voicing. A search then also wants each of its runs of such letters in one piece, with its marks.

use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, LineBreak, Script};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::words::{WORD_CATEGORIES, category};

/// The marks for voicing and length, which both kinds of kana share, at full and at half width.
const KANA_MARKS: [char; 6] = ['\u{3099}', '\u{309A}', 'ー', 'ｰ', 'ﾞ', 'ﾟ'];

/// The runs of such letters in a text, with spaces between them.
#[derive(Default)]
pub(crate) struct Runs(String);

impl Runs {
    pub fn of(text: &str) -> Self {
        let visible = text.chars().filter(|it| category(*it) != GeneralCategory::Format);
        let runs: String = visible.map(|it| if is_unspaced(it) { it } else { ' ' }).nfkc().collect();
        Self(runs.trim().to_owned())
    }

    pub fn are_in(&self, text: &str) -> bool {
        if self.0.is_empty() {
            return true;
        }
        let Self(text) = Self::of(text);
        self.0.split_whitespace().all(|run| {
            // Places may overlap, so the search goes on from the second letter of one that a mark follows.
            let mut rest = text.as_str();
            while let Some(at) = rest.find(run) {
                if !rest[at + run.len()..].starts_with(is_combining_mark) {
                    return true;
                }
                rest = &rest[rest.ceil_char_boundary(at + 1)..];
            }
            false
        })
    }
}

fn is_unspaced(character: char) -> bool {
    let script = CodePointMapData::<Script>::new().get(character);
    WORD_CATEGORIES.contains(category(character))
        && (CodePointMapData::<LineBreak>::new().get(character) == LineBreak::ComplexContext
            || [Script::Hiragana, Script::Katakana].contains(&script)
            || KANA_MARKS.contains(&character))
}
