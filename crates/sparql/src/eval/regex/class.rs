//! [Character classes](https://www.w3.org/TR/xmlschema11-2/#charcter-classes), as they were written and as sets.

use std::collections::BTreeMap;
use std::sync::{LazyLock, OnceLock};

use hexad_model::Result;
use regex_syntax::hir::{self, ClassUnicode, ClassUnicodeRange, HirKind};

use crate::eval::work::Work;

const STEPS_PER_RANGE_MERGED: usize = 32;
const STEPS_PER_CASE_VARIANT: usize = 64;

const CATEGORIES: &str =
    "L Lu Ll Lt Lm Lo M Mn Mc Me N Nd Nl No P Pc Pd Ps Pe Pi Pf Po Z Zs Zl Zp S Sm Sc Sk So C Cc Cf Co Cn";

/// XML's `NameStartChar`, in the syntax of `regex_syntax`.
const NAME_START: &str = concat!(
    r":A-Z_a-z\xC0-\xD6\xD8-\xF6\xF8-\u02FF\u0370-\u037D\u037F-\u1FFF\u200C\u200D\u2070-\u218F",
    r"\u2C00-\u2FEF\u3001-\uD7FF\uF900-\uFDCF\uFDF0-\uFFFD\u{10000}-\u{EFFFF}"
);

/// Every named set, by its escape (`\w`), its category (`Lu`) or its block (`IsBasicLatin`).
static DEFINITIONS: LazyLock<BTreeMap<String, Definition>> = LazyLock::new(|| {
    let fixed = [
        (r"\s", r"[ \t\n\r]".to_owned()),
        (r"\d", r"\p{Nd}".to_owned()),
        (r"\w", r"[^\p{P}\p{Z}\p{C}]".to_owned()),
        (r"\i", format!("[{NAME_START}]")),
        (r"\c", format!(r"[{NAME_START}\-.0-9\xB7\u0300-\u036F\u203F\u2040]")),
        // XML Schema 1.0 has these blocks under names that Unicode has since changed.
        ("IsGreek", r"[\u0370-\u03FF]".to_owned()),
        ("IsCombiningMarksforSymbols", r"[\u20D0-\u20FF]".to_owned()),
        ("IsPrivateUse", r"[\uE000-\uF8FF\u{F0000}-\u{FFFFD}\u{100000}-\u{10FFFD}]".to_owned()),
    ];
    let mut sources: Vec<_> = fixed.map(|(name, source)| (name.to_owned(), source)).into();
    sources.extend(CATEGORIES.split(' ').map(|name| (name.to_owned(), format!(r"\p{{{name}}}"))));
    // Surrogates are not characters, so their blocks are empty.
    for name in ["IsHighSurrogates", "IsHighPrivateUseSurrogates", "IsLowSurrogates"] {
        sources.push((name.to_owned(), "[a&&b]".to_owned()));
    }
    // Every block starts at a multiple of 16.
    for start in (0..=u32::from(char::MAX)).step_by(16) {
        let block = char::from_u32(start).and_then(unicode_blocks::find_unicode_block);
        if let Some(block) = block.filter(|block| block.start() == start) {
            let name = format!("Is{}", block.name().replace(' ', ""));
            sources.push((name, format!(r"[\u{{{start:X}}}-\u{{{:X}}}]", block.end())));
        }
    }
    sources.into_iter().map(|(name, source)| (name, Definition { source, set: OnceLock::new() })).collect()
});

/// Each character paired with each of its case variants, sorted. XPath calls two characters variants if they have
/// the same lower case or the same upper case. Unicode's case folding differs: it keeps `ı` apart from `I`.
static CASE_VARIANTS: LazyLock<Vec<(char, char)>> = LazyLock::new(|| {
    let mut families: BTreeMap<(bool, String), Vec<char>> = BTreeMap::new();
    let cased = set_of(r"[\p{Cased}\p{Changes_When_Casemapped}]");
    for character in cased.iter().flat_map(|range| range.start()..=range.end()) {
        families.entry((false, character.to_lowercase().collect())).or_default().push(character);
        families.entry((true, character.to_uppercase().collect())).or_default().push(character);
    }
    let mut pairs = Vec::new();
    for family in families.values() {
        for &a in family {
            pairs.extend(family.iter().filter(|&&b| a != b).map(|&b| (a, b)));
        }
    }
    pairs.sort_unstable();
    pairs.dedup();
    pairs
});

/// The case variants of the characters in a range.
pub(crate) fn case_variants(range: &ClassUnicodeRange) -> impl Iterator<Item = ClassUnicodeRange> {
    let first = CASE_VARIANTS.partition_point(|pair| pair.0 < range.start());
    let pairs = CASE_VARIANTS[first..].iter().take_while(|pair| pair.0 <= range.end());
    pairs.map(|&(_, variant)| ClassUnicodeRange::new(variant, variant))
}

/// The library's `negate` wrongly keeps U+D7FF and U+E000, on either side of the surrogates, if the set has both.
fn complement(set: &ClassUnicode) -> ClassUnicode {
    let mut rest = ClassUnicode::new([ClassUnicodeRange::new(char::MIN, char::MAX)]);
    rest.difference(set);
    rest
}

struct Definition {
    source: String,
    set: OnceLock<ClassUnicode>,
}

/// Builds a set from one of the definitions in this file.
fn set_of(source: &str) -> ClassUnicode {
    match regex_syntax::parse(source).expect("the definition is valid").into_kind() {
        HirKind::Class(hir::Class::Unicode(set)) => set,
        // The library simplifies a set of one character to a literal, and an empty one to a class of bytes.
        HirKind::Literal(hir::Literal(bytes)) => {
            ClassUnicode::new(String::from_utf8_lossy(&bytes).chars().map(|c| ClassUnicodeRange::new(c, c)))
        }
        _ => ClassUnicode::empty(),
    }
}

/// A multi-character escape, a Unicode category or a Unicode block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct NamedSet(&'static str);

impl NamedSet {
    /// The set of `\s`, `\d`, `\w`, `\i` or `\c`.
    pub fn of_escape(letter: char) -> Option<Self> {
        Self::find(&format!("\\{letter}"))
    }

    /// The set of `\p{name}`.
    pub fn of_property(name: &str) -> Option<Self> {
        if name.starts_with('\\') { None } else { Self::find(name) }
    }

    fn find(name: &str) -> Option<Self> {
        DEFINITIONS.get_key_value(name).map(|(name, _)| Self(name))
    }

    fn characters(self) -> &'static ClassUnicode {
        let definition = &DEFINITIONS[self.0];
        definition.set.get_or_init(|| set_of(&definition.source))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Member {
    Range(char, char),
    Named { set: NamedSet, negated: bool },
}

impl Member {
    pub fn single(character: char) -> Self {
        Self::Range(character, character)
    }
}

/// `[^members-[subtracted]]`. The negation applies to the members, before the subtraction.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Class {
    pub negated: bool,
    pub members: Vec<Member>,
    pub subtracted: Option<Box<Class>>,
}

impl Class {
    /// The class of one member.
    pub fn of(member: Member) -> Self {
        Self { members: vec![member], ..Self::default() }
    }

    /// The class that `.` stands for.
    pub fn dot(matches_all: bool) -> Self {
        let members = if matches_all { Vec::new() } else { vec![Member::single('\n'), Member::single('\r')] };
        Self { negated: true, members, subtracted: None }
    }

    /// Counts its members and those of its subtractions.
    pub fn written_members(&self) -> usize {
        self.members.len() + self.subtracted.as_ref().map_or(0, |subtracted| subtracted.written_members())
    }

    /// The characters that match. The flag `i` widens ranges, but not named sets: `\p{Lu}` stays upper case.
    pub fn characters(&self, ignore_case: bool, work: &mut Work) -> Result<ClassUnicode> {
        let mut characters = ClassUnicode::new(self.members.iter().filter_map(|member| match *member {
            Member::Range(first, last) => Some(ClassUnicodeRange::new(first, last)),
            Member::Named { .. } => None,
        }));
        if ignore_case {
            let variants: Vec<_> = characters.iter().flat_map(case_variants).collect();
            work.spend(variants.len() * STEPS_PER_CASE_VARIANT)?;
            characters.union(&ClassUnicode::new(variants));
        }
        for member in &self.members {
            let Member::Named { set, negated } = *member else { continue };
            let named = if negated { complement(set.characters()) } else { set.characters().clone() };
            work.spend((characters.ranges().len() + named.ranges().len()) * STEPS_PER_RANGE_MERGED)?;
            characters.union(&named);
        }
        if self.negated {
            characters = complement(&characters);
        }
        if let Some(subtracted) = &self.subtracted {
            characters.difference(&subtracted.characters(ignore_case, work)?);
        }
        Ok(characters)
    }
}
