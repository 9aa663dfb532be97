//! Cutting a text into folded words.
//!
//! A word is a run of letters, digits and marks. Anything else parts two words, so "Sjögren's" has "sjogren" and "s". Scripts
//! without spaces are cut further by [Unicode's rules](https://www.unicode.org/reports/tr29/#Word_Boundaries), which make each
//! ideograph a word. There is no stemming and there are no stop words, since both depend on the language.

use std::iter::once;

use caseless::Caseless;
use icu_properties::props::{Diacritic, GeneralCategory, GeneralCategoryGroup, Script};
use icu_properties::{CodePointMapData, CodePointSetData};
use unicode_normalization::char::decompose_compatible;
use unicode_segmentation::UnicodeSegmentation;

/// Tells one definition of words from another. A library's new tables change it, and stored indexes are then built again.
pub const WORDS_VERSION: u64 = 14_618_073_156_317_051_393;

/// Folding can make a text many times as long, so only this much of a word is sure to be kept.
const FOLDED_BYTES_MAX: usize = 4 << 10;
const ZERO_WIDTH_SPACE: char = '\u{200B}';
pub(crate) const WORD_CATEGORIES: GeneralCategoryGroup =
    GeneralCategoryGroup::Letter.union(GeneralCategoryGroup::Number).union(GeneralCategoryGroup::Mark);

/// Cuts texts into words, with one buffer for all.
#[derive(Default)]
pub struct Words {
    folded: String,
}

impl Words {
    /// Calls `visit` with each word of `text`. None is empty. Letters of ASCII may still be in upper case, since most callers
    /// can fold those faster than a copy could be made.
    #[inline]
    pub fn for_each(&mut self, text: &str, mut visit: impl FnMut(&[u8])) {
        let (bytes, mut start) = (text.as_bytes(), 0);
        while start < bytes.len() {
            let mut end =
                start + bytes[start..].iter().take_while(|byte| IS_PLAIN[usize::from(**byte)]).count();
            if bytes.get(end).is_some_and(|byte| !byte.is_ascii()) {
                end +=
                    bytes[end..].iter().take_while(|it| !it.is_ascii() || it.is_ascii_alphanumeric()).count();
                self.fold(&text[start..end], &mut visit);
            } else if start < end {
                visit(&bytes[start..end]);
            }
            start = end + 1;
        }
    }

    fn fold(&mut self, text: &str, visit: &mut dyn FnMut(&[u8])) {
        for character in text.chars() {
            if character.is_ascii() {
                self.folded.push(character.to_ascii_lowercase());
                continue;
            }
            if self.folded.len() > 2 * FOLDED_BYTES_MAX {
                self.make_room(visit);
            }
            match category(character) {
                // A soft hyphen or a joiner.
                GeneralCategory::Format if character != ZERO_WIDTH_SPACE => {}
                // Symbols are not decomposed, or "Tylenol™" would be one word.
                other if !WORD_CATEGORIES.contains(other) => self.flush(visit),
                _ => decompose_compatible(character, |part| self.push(part, visit)),
            }
        }
        self.flush(visit);
    }

    fn push(&mut self, part: char, visit: &mut dyn FnMut(&[u8])) {
        let category = category(part);
        if !WORD_CATEGORIES.contains(category) {
            return self.flush(visit);
        }
        if category == GeneralCategory::NonspacingMark && CodePointSetData::new::<Diacritic>().contains(part)
        {
            return;
        }
        for folded in once(part).default_case_fold() {
            // Unicode does not decompose ø, ł, æ and their like.
            let is_latin = CodePointMapData::<Script>::new().get(folded) == Script::Latin;
            let is_plain = |it: &&str| !it.is_empty() && it.bytes().all(|byte| byte.is_ascii_alphabetic());
            match is_latin.then(|| deunicode::deunicode_char(folded)).flatten().filter(is_plain) {
                Some(plain) => self.folded.extend(plain.chars().map(|it| it.to_ascii_lowercase())),
                None => self.folded.push(folded),
            }
        }
    }

    /// The last word may go on, and its rest must not count as another.
    fn make_room(&mut self, visit: &mut dyn FnMut(&[u8])) {
        let start = self.folded.split_word_bound_indices().next_back().map_or(0, |(start, _)| start);
        let last = self.folded.split_off(start);
        self.flush(visit);
        self.folded.push_str(&last[..last.ceil_char_boundary(FOLDED_BYTES_MAX + 1)]);
    }

    fn flush(&mut self, visit: &mut dyn FnMut(&[u8])) {
        if !self.folded.is_ascii() {
            self.folded.split_word_bounds().for_each(|word| visit(word.as_bytes()));
        } else if !self.folded.is_empty() {
            visit(self.folded.as_bytes());
        }
        self.folded.clear();
    }
}

pub(crate) fn category(character: char) -> GeneralCategory {
    CodePointMapData::<GeneralCategory>::new().get(character)
}

/// Whether a byte is a letter or a digit of ASCII.
static IS_PLAIN: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0);
    while byte < table.len() {
        table[byte] = (byte as u8).is_ascii_alphanumeric();
        byte += 1;
    }
    table
};

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::Xxh3;

    use super::*;

    fn words(text: &str) -> String {
        let mut words = Vec::new();
        Words::default()
            .for_each(text, |word| words.push(String::from_utf8(word.to_ascii_lowercase()).unwrap()));
        words.join(" ")
    }

    #[test]
    fn a_long_run_of_letters_is_cut_only_between_words() {
        for len in [FOLDED_BYTES_MAX + 1, 2 * FOLDED_BYTES_MAX + 1] {
            assert!(!words(&("é".repeat(len) + "été")).contains(' '));
            assert!(words(&("製".repeat(len / 3) + "sjögréné")).ends_with("製 sjogrene"));
        }
    }

    #[test]
    fn case_and_accents_are_folded_and_punctuation_parts_words() {
        for (text, expected) in [
            ("Sjögren's SJO\u{308}GREN’S", "sjogren s sjogren s"),
            ("HIV-1 (MONDO_0010030), 3.5", "hiv 1 mondo 0010030 3 5"),
            ("Straße Bjørn Łódź Œdème İzmir ﬁbrosis", "strasse bjorn lodz oedeme izmir fibrosis"),
            ("ΣΟΦΌΣ Ёлка µg α-synuclein", "σοφοσ елка μg α synuclein"),
            ("Tylenol™ H₂O anti\u{AD}body ＡＢＣ", "tylenol h2o antibody abc"),
            ("糖尿病 ab製剤 हिन्दी", "糖 尿 病 ab 製 剤 हिनदी"),
            (" … ", ""),
        ] {
            assert_eq!(words(text), expected);
        }
    }

    /// If this fails after a change here or to a library, put the new number in. That is all that an upgrade needs.
    #[test]
    fn the_version_follows_the_definition() {
        let (mut hasher, mut words) = (Xxh3::new(), Words::default());
        for character in char::MIN..=char::MAX {
            words.for_each(&format!("a{character}{character}1"), |word| {
                assert!(!word.is_empty() && !word.contains(&0));
                hasher.update(word);
                hasher.update(b" ");
            });
        }
        assert_eq!(hasher.digest(), WORDS_VERSION);
    }
}
