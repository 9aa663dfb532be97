//! [Lucene's query syntax](https://lucene.apache.org/core/9_0_0/queryparser/org/apache/lucene/queryparser/classic/package-summary.html),
//! in which Jena's users write their searches. Each form means here what it means there, or is refused.

use crate::search::{SearchError, TEXT_BYTES_MAX};

const BRACKETS: [char; 2] = ['(', ')'];
/// Parts two words, and is no operator.
const SEPARATOR: char = ',';
/// How the usual names of fields end. Other capitals before a colon are an abbreviation, as in `NADH:ubiquinone`.
const FIELD_ENDINGS: [&str; 11] = [
    "ABSTRACT",
    "COMMENT",
    "CONTENT",
    "DEFINITION",
    "DESCRIPTION",
    "KEYWORD",
    "LABEL",
    "NAME",
    "SYNONYM",
    "TEXT",
    "TITLE",
];

/// The text for [`Search::parse`](crate::Search::parse) that finds what `query` asks for.
pub fn plain_words(query: &str) -> Result<String, SearchError> {
    if query.len() > TEXT_BYTES_MAX {
        return Err(SearchError::TooLong);
    }
    let text = without_escapes(query)?;
    let plain = text.replace(BRACKETS, " ");
    let has_word = |word: &&str| plain.split_whitespace().any(|piece| piece == *word);
    let operator = (["OR", "NOT"].into_iter().find(has_word))
        .or((text.contains(['[', '{']) && has_word(&"TO")).then_some("[a TO b]"))
        .or_else(|| text.char_indices().find_map(|(at, _)| operator_between(&text[..at], &text[at..])));
    operator.map_or(Ok(plain), |operator| Err(SearchError::Operator(operator)))
}

fn without_escapes(query: &str) -> Result<String, SearchError> {
    let (mut text, mut characters) = (String::new(), query.chars().peekable());
    while let Some(character) = characters.next() {
        if character != '\\' {
            text.push(character);
            continue;
        }
        let mut rest = characters.clone();
        if rest.next() == Some('u') && rest.take(4).filter(char::is_ascii_hexdigit).count() == 4 {
            return Err(SearchError::Operator("\\u0000"));
        }
        characters.next_if(|escaped| !escaped.is_alphanumeric());
        text.push(SEPARATOR);
    }
    Ok(text)
}

/// The operator with which `rest` begins.
fn operator_between(before: &str, rest: &str) -> Option<&'static str> {
    let mut characters = rest.chars();
    let (sign, after) = (characters.next()?, characters.as_str());
    let is_in_term = before.ends_with(|it: char| !it.is_whitespace() && !BRACKETS.contains(&it) && it != ':');
    let has_operand = after.starts_with(|it: char| !it.is_whitespace() && it != ')');
    match sign {
        '"' => Some("\""),
        '~' => Some("~"),
        '?' => Some("?"),
        '|' if after.starts_with('|') => Some("||"),
        '!' if after.contains(char::is_alphanumeric) => Some("!word"),
        // Leaving a number out of nothing would find nothing.
        '-' if before.is_empty() && after.chars().all(|it| it.is_ascii_digit() || it == '.') => None,
        '-' if !is_in_term && begins_term(after) && !ends_with_part_of_name(before) => Some("-word"),
        '^' if after.trim_start().starts_with(|it: char| it.is_ascii_digit()) => Some("^"),
        '/' if !before.ends_with(|it: char| it.is_alphanumeric() || "+-)".contains(it)) && has_operand => {
            after.contains('/').then_some("/pattern/")
        }
        ':' if is_field(before, after) => Some("field:word"),
        _ => None,
    }
}

/// Signs alone, as in `Trp53 -/-`, have no word to leave out.
fn begins_term(text: &str) -> bool {
    let mut piece = text.chars().take_while(|it| !it.is_whitespace() && *it != ')');
    piece.any(|it| it.is_alphanumeric() || it == '(')
}

/// Whether it ends with brackets that group nothing, as in `Ca(2+)` and `(R)`.
fn ends_with_part_of_name(text: &str) -> bool {
    let Some((before, inside)) = text.strip_suffix(')').and_then(|it| it.rsplit_once('(')) else {
        return false;
    };
    let is_attached = before.ends_with(char::is_alphanumeric) && !before.ends_with("AND");
    // Such as `2S`, `RS` or `+`. A gene's symbol is a word that may be grouped.
    let is_descriptor = |piece: &str| {
        let letters = piece.trim_start_matches(char::is_numeric);
        letters.chars().count() <= 2 && letters.chars().all(char::is_uppercase)
    };
    !inside.contains(char::is_whitespace)
        && (is_attached || inside.split(|it: char| !it.is_alphanumeric()).all(is_descriptor))
}

/// Whether a colon between these names a field. Those of `MONDO:0010030`, `NCIT:C3262`, `1:100`, `NADH:ubiquinone` and
/// `Asthma: a review` do not.
fn is_field(before: &str, after: &str) -> bool {
    let name = before.trim_end().rsplit(|it: char| !it.is_alphanumeric()).next().unwrap_or_default();
    let Some(value) = after.split_whitespace().next() else { return false };
    let is_usual = FIELD_ENDINGS.iter().any(|it| name.to_uppercase().trim_end_matches('S').ends_with(it));
    let is_identifier = value.starts_with(char::is_numeric)
        || (!is_usual && name.starts_with(char::is_uppercase) && value.contains(char::is_numeric));
    let is_operator = |word: &str| word == "AND" || word.contains("&&") || word.starts_with('+');
    let is_title = after.starts_with(char::is_whitespace)
        && !format!("{before}{after}").replace(BRACKETS, " ").split_whitespace().any(is_operator)
        && (name.starts_with(char::is_uppercase) || before.trim().contains(char::is_whitespace));
    let is_abbreviation = name.ends_with(char::is_uppercase) && !is_usual;
    name.starts_with(char::is_alphabetic) && !is_abbreviation && !is_identifier && !is_title
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Search;

    #[test]
    fn what_lucene_would_read_differently_is_refused() {
        let refused = r#"a OR b; (a)OR(b); a||b; NOT a; a NOT(b); a AND (NOT b); a -b; (-a b); a -(b); a(-b); (a)-b; a -5q; a -5
            ; a !b; a!b; a ! b; "a b"; a~2; a~; l?mph; a^2; (a b)^2; [a TO b]; {a TO b}; /a.b/; label:a; label:(a b)
            ; label:BRCA1; prefLabel:a; label: a; (A B)-c; (BRCA1)-a; (IL6)-a
            ; a AND label: b; +a +label: b; LABEL:a; PREF_LABEL:BRCA1; Label:IL6; SYNONYMS:(a b); \u0041"#;
        for query in refused.split(';').map(str::trim) {
            assert!(matches!(plain_words(query), Err(SearchError::Operator(_))), "{query}");
        }
    }

    #[test]
    fn names_and_the_other_forms_find_their_words() {
        for (query, words) in [
            ("HIV-1 (type A)", "hiv 1 type a"),
            ("BRCA1/2 mg/kg/day CD4+/CD8+/x", "brca1 2 mg kg day cd4 cd8 x"),
            ("MONDO:0010030 NCIT:C3262 1:100", "mondo 0010030 ncit c3262 1 100"),
            ("[18F]FDG Rh(-) a - b!", "18f fdg rh a b"),
            ("+a && +(b)AND(c*)", "a b c*"),
            (r"\(R\)\-a \-80 b\* c\? \OR", "r a 80 b c or"),
            ("Ca(2+)-ATPase (R)-warfarin poly(dA)-binding", "ca 2 atpase r warfarin poly da binding"),
            ("(2S,3R)-a (+/-)-b", "2s 3r a b"),
            ("NAD(P)H:quinone Trp53 -/-", "nad p h quinone trp53"),
            ("Asthma: a review of cases: part 1", "asthma a review of cases part 1"),
            ("NADH:ubiquinone ATP:ADP ABSTRACT: a", "nadh ubiquinone atp adp abstract a"),
            ("or not", "or not"),
            ("-5", "5"),
        ] {
            let search = Search::parse(&plain_words(query).unwrap()).unwrap();
            assert_eq!(search.words(), Search::parse(words).unwrap().words(), "{query}");
        }
    }
}
