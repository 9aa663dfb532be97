//! Labels, synonyms, titles and abstracts. Words are Zipf-distributed, so text compresses as prose does.

use std::sync::Arc;

use super::names::push_number;
use super::{Entity, Field, Graph, Kind};
use crate::dice::Dice;

const VOCABULARY_WORDS: usize = 32_767;

const COMMON_WORDS: &str = "of the and in with for a to patients on cells by treatment study effect cancer \
    protein expression clinical analysis human disease activity receptor response therapy gene trial acute \
    chronic binding inhibitor role novel risk mice tumour induced factor kinase dose safety efficacy after \
    randomised versus pathway signalling resistance plasma levels associated children adults outcome model \
    structure synthesis metabolism infection liver cardiac renal immune oral combined placebo controlled";

const SYLLABLES: &str = "ab ac al am an ar ben bro car ce chlo ci cor cy da de di do dro fen flu for ga gli \
    hy im in ke la le li lo lu ma me mi mo na ne ni no ol ox pa phe pi pra pro qui ra ri ro sa se sul ta te \
    thi to tri va ve xi zo";

/// A language's tag, and how a name ends in it.
const LANGUAGES: [(&str, &str); 6] =
    [("en", "ine"), ("de", "säure"), ("fr", "ène"), ("es", "ación"), ("ru", "-ин"), ("ja", "製剤")];

#[derive(Debug, Clone)]
pub(super) struct Words {
    syllables: Arc<[&'static str]>,
    by_rank: Arc<[String]>,
}

impl Words {
    pub(super) fn new(mut dice: Dice) -> Words {
        let syllables: Arc<[&str]> = SYLLABLES.split_whitespace().collect();
        let invented =
            std::iter::repeat_with(|| (0..dice.between(3, 5)).map(|_| dice.pick(&syllables)).collect());
        let common = COMMON_WORDS.split_whitespace().map(String::from);
        let by_rank = common.chain(invented).take(VOCABULARY_WORDS).collect();
        Words { syllables, by_rank }
    }

    fn push_stem(&self, dice: &mut Dice, out: &mut String) {
        let start = out.len();
        out.extend((0..dice.between(4, 6)).map(|_| dice.pick(&self.syllables)));
        out[start..=start].make_ascii_uppercase();
    }

    fn push_sentence(&self, dice: &mut Dice, out: &mut String) {
        let start = out.len();
        for _ in 0..dice.between(7, 14) {
            out.push_str(&self.by_rank[dice.zipf(self.by_rank.len() as u64) as usize]);
            out.push(' ');
        }
        out.pop();
        out[start..=start].make_ascii_uppercase();
    }

    /// About 1,200 characters, with quotation marks and line breaks that need escaping.
    pub(super) fn push_abstract(&self, dice: &mut Dice, out: &mut String) {
        for _ in 0..dice.between(6, 20) {
            let quote = if dice.chance(1, 20) { "\"" } else { "" };
            out.push_str(quote);
            self.push_sentence(dice, out);
            out.push_str(quote);
            out.push_str(if dice.chance(1, 10) { ".\n" } else { ". " });
        }
        out.pop();
    }
}

impl Graph {
    /// A paper's title, or any other entity's label.
    pub fn push_label(&self, entity: Entity, out: &mut String) {
        let dice = &mut self.dice(entity, Field::Label);
        match entity.kind {
            Kind::Gene => {
                out.extend((0..5).map(|_| (b'A' + dice.below(26) as u8) as char));
                push_number(dice.between(1, 99), 0, out);
            }
            Kind::Protein => {
                self.words.push_stem(dice, out);
                out.push_str(dice.pick(&[" kinase ", " receptor ", " synthase ", "-binding protein "]));
                push_number(dice.between(1, 20), 0, out);
            }
            Kind::Compound => {
                self.words.push_stem(dice, out);
                out.push_str(dice.pick(&["mab", "nib", "pril", "statin", "azole", "mycin", "olol", "vir"]));
            }
            Kind::Disease => {
                self.words.push_stem(dice, out);
                out.push_str(dice.pick(&["itis", "oma", "osis", " syndrome", " deficiency"]));
            }
            Kind::Paper | Kind::Trial => self.words.push_sentence(dice, out),
        }
    }

    /// Calls `visit` with each synonym and its language. A third of entities have none; among compounds
    /// they are those that were never approved.
    pub(super) fn synonyms(&self, entity: Entity, text: &mut String, mut visit: impl FnMut(&str, &str)) {
        let dice = &mut self.dice(entity, Field::Synonyms);
        let (has_some, most) = match entity.kind {
            Kind::Gene | Kind::Protein => (dice.chance(2, 3), 2),
            Kind::Compound => (self.chemistry(entity.number).is_approved, 5),
            Kind::Disease => (dice.chance(2, 3), 5),
            Kind::Paper | Kind::Trial => return,
        };
        let count = if has_some { dice.between(1, most) } else { 0 };
        let first = dice.below(LANGUAGES.len() as u64);
        for (language, ending) in LANGUAGES.iter().cycle().skip(first as usize).take(count as usize) {
            text.clear();
            self.words.push_stem(dice, text);
            text.push_str(ending);
            visit(text, language);
        }
    }
}
