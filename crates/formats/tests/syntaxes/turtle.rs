//! Our reader of Turtle and TriG accepts what `oxttl` accepts, and takes it to mean the same.

use oxrdfio::{RdfFormat, RdfParser};
use proptest::prelude::*;

use crate::{BASE, canonical, read, read_leniently};

const PROLOGUE: &str = "@prefix : <e:> . PREFIX p.é: <a#> prefix a: <http://a/> ";

const RICH: &str = r#"@base <//h/> . BASE <x/> :s a :C, <o>, <\u00E9> ;; a:b\-c%41.d p.é: , _:b.1, [], [ :p (1 -2.5 +.5e1 1.E-2) ; ] .
# a comment
( ) :p true, false . (:a () [:b ('')]) :q "a\t\"\U0001F9EC"@en-GB, """x""y
""", 'z' ^^ :t, 7. [ :p :o ] . [] :p '''it's''' ."#;
const RICH_GRAPHS: &str =
    "{ :s :p :o } :g { :s :p :o . [ :p 1 ] } GRAPH _:g { (1) :p :o. } [] { :s :p 2; } graph [] {} :s :p 3 .";

#[track_caller]
fn assert_same(format: RdfFormat, text: &[u8]) {
    let text = [PROLOGUE.as_bytes(), text, b"\n"].concat();
    let parser = RdfParser::from_format(format).with_base_iri(BASE).unwrap();
    let theirs = parser.for_slice(&text).collect::<Result<Vec<_>, _>>();
    let (ours, shown) = (read(format, &text), String::from_utf8_lossy(&text));
    // Lenient reading ends too, gives only valid terms, and leaves something out of every invalid document.
    let lenient = read_leniently(format, &text);
    match (ours, theirs) {
        (Ok(ours), Ok(theirs)) => {
            assert_eq!(lenient.unwrap().0, ours, "{shown}");
            assert_eq!(canonical(ours), canonical(theirs), "{shown}");
        }
        (Err(_), Err(_)) => {}
        (ours, theirs) => panic!("{shown}\nours: {:?}\ntheirs: {:?}", ours.err(), theirs.err()),
    }
}

#[test]
fn every_document_that_is_one_edit_from_a_rich_one_is_read_alike() {
    for (format, text) in [(RdfFormat::Turtle, RICH), (RdfFormat::TriG, RICH), (RdfFormat::TriG, RICH_GRAPHS)]
    {
        assert!(read(format, format!("{PROLOGUE}{text}")).is_ok());
        let text = text.as_bytes();
        for position in 0..text.len() {
            assert_same(format, &text[..position]);
            assert_same(format, &[&text[..position], &text[position + 1..]].concat());
            for byte in b" \n<>;,#'\"[](){}-+:.%\\^@_ae1" {
                assert_same(format, &[&text[..position], &[*byte], &text[position..]].concat());
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]
    #[test]
    fn any_sequence_of_tokens_is_read_alike(
        tokens in prop::collection::vec(
            prop::sample::select(vec![":s", ":s :p", ":s :p :o", "a", "_:b", "1", "'x'", "@en", "^^", "[", "]", "(", ")", "{", "}", ",", ";", ".", "GRAPH"]),
            1..8,
        ),
        has_graphs: bool,
    ) {
        assert_same(if has_graphs { RdfFormat::TriG } else { RdfFormat::Turtle }, tokens.join(" ").as_bytes());
    }
}

#[test]
fn an_error_has_its_line_and_its_column_in_characters() {
    let error = read(RdfFormat::Turtle, "<e:s> <e:p> '''a\nb''' ; # é\n <e:é> 'é' oops .").unwrap_err();
    assert_eq!(error.to_string(), "line 3, column 12: expected '.', but found 'oops'");
}
