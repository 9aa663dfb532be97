//! JSON-LD means the same in pieces as it does to the library in one.

use oxrdfio::{JsonLdProfileSet, RdfFormat, RdfParser};

use crate::{BASE, canonical, read, read_leniently};

pub const JSON_LD: RdfFormat = RdfFormat::JsonLd { profile: JsonLdProfileSet::empty() };

const CONTEXT: &str =
    r#""@context": {"@vocab": "e:", "id": "@id", "l": {"@id": "e:l", "@container": "@list"}}"#;

fn nodes(count: usize) -> String {
    let node =
        |n| format!(r#"{{"id": "s{n}", "e:n": {n}, "e:b": {{"@id": "_:b{}"}}, "e:t": "a, ]}}\"\n"}}"#, n % 3);
    (0..count).map(node).collect::<Vec<_>>().join(" ,\n")
}

#[test]
fn every_shape_of_document_means_what_it_does_whole() {
    for count in [0, 1, 700] {
        let graph = format!(r#""@graph" : [ {} ]"#, nodes(count));
        for text in [
            format!("[{}]", nodes(count).replace(r#""id""#, r#""@id""#)),
            format!("{{{CONTEXT}, {graph}}}"),
            format!("\u{FEFF}{{{graph}, {CONTEXT}}} "),
            format!(r#"{{{CONTEXT}, {graph}, "@id": "e:g"}}"#),
            format!(r#"{{{CONTEXT}, "l": [1, {{"p": true}}], {graph}}}"#),
            format!(r#"{{{graph}, "id": "g", {CONTEXT}, "p": {{"@value": "x", "@language": "EN-gb"}}}}"#),
            format!(r#"{{{CONTEXT}, "@graph": {{"id": "s", "p": [{}]}}}}"#, nodes(count)),
        ] {
            let parser = RdfParser::from_format(JSON_LD).with_base_iri(BASE).unwrap();
            let whole = canonical(parser.for_slice(&text).map(Result::unwrap));
            assert!(
                whole.len() >= 3 * count && canonical(read(JSON_LD, &text).unwrap()) == whole,
                "{text:.300}"
            );
        }
    }
}

#[test]
fn a_key_after_a_graph_that_has_been_given_out_is_refused() {
    let node = format!(r#"{{"id": "s", "p": "{}"}}"#, "x".repeat(1 << 20));
    let start = format!(r#"{{{CONTEXT}, "@graph": [{}]"#, vec![node; 20].join(","));
    assert_eq!(read(JSON_LD, format!("{start}}}")).unwrap().len(), 20);
    assert!(
        read(JSON_LD, format!(r#"{start}, "@id": "e:g"}}"#)).unwrap_err().to_string().contains("last key")
    );
}

#[test]
fn remote_contexts_come_from_the_sink() {
    let text = r#"{"@context": "outer", "@id": "e:s", "q": {"@id": "e:o", "p": "x"}}"#;
    assert_eq!(read(JSON_LD, text).unwrap(), ["<e:s> <e:q> <e:o>", r#"<e:o> <e:p> "x""#]);
    for context in [r#""other""#, r#"{"@import": "other"}"#, r#"{"t": {"@id": "e:t", "@context": "other"}}"#]
    {
        let refusal = read(JSON_LD, format!(r#"{{"@context": {context}, "e:p": 1}}"#)).unwrap_err();
        assert!(refusal.to_string().contains("is not allowed"), "{refusal}");
    }
}

#[test]
fn what_would_be_lost_without_a_word_is_refused() {
    for text in [
        "",
        "7",
        r#"{"name": "plain JSON"}"#,
        r#"["plain", "JSON"]"#,
        "[[1, 2]]",
        r#"{"@id": "e:a b", "e:p": 1}"#,
        r#"{"e:p": {"@id": "e:<"}}"#,
        r#"{"e:p": {"@value": "x", "@language": "not a tag"}}"#,
        r#"{"e:p": 1} {"e:p": 2}"#,
        r#"[{"e:p": 1} {"e:p": 2}]"#,
    ] {
        assert!(read(JSON_LD, text).is_err(), "{text}");
    }
    assert_eq!(
        read(JSON_LD, r#"{"@id": "e:s", "unmapped": 1, "e:p": "x"}"#).unwrap(),
        [r#"<e:s> <e:p> "x""#]
    );
}

#[test]
fn a_document_that_is_cut_off_is_refused_and_one_that_is_edited_gives_valid_terms() {
    let text = format!(r#"{{{CONTEXT}, "@graph": [{}, {{"l": [[1], {{"@type": "T"}}]}}]}}"#, nodes(2));
    for position in 0..text.len() {
        assert!(read(JSON_LD, &text[..position]).is_err(), "{position}");
        for byte in b" []{}\",:@\\1\xff" {
            let mut edited = text.clone().into_bytes();
            edited[position] = *byte;
            let _ = read(JSON_LD, edited);
        }
    }
}

#[test]
fn what_the_library_would_read_wrongly_is_refused() {
    let type_map = |node: &str| {
        let context = r#"{"@vocab": "e:", "is": "@type", "m": {"@container": "@type"}, "T": {"@context": {"p": "f:p"}}}"#;
        format!(r#"{{"@context": {context}, "m": {{"T": {node}}}}}"#)
    };
    let container = |kind: &str, value: &str| {
        format!(r#"{{"@context": {{"p": {{"@id": "e:p", "@container": "{kind}"}}}}, "p": {value}}}"#)
    };
    for (text, reason) in [
        (r#"{"@context": {"@base": "http://a/b/../c/"}, "@id": "../../s", "e:p": 1}"#.into(), "a base"),
        (r#"{"@id": "//a/b/../s", "e:p": 1}"#.into(), "begins with //"),
        (r#"{"e:p": 100000000000000000001}"#.into(), "21 digits"),
        (r#"{"e:p": -0.015e22}"#.into(), "21 digits"),
        (type_map(r#"{"q": {"p": 1}}"#), "type map"),
        (type_map(r#"[{"is": "p"}]"#), "type map"),
        (container("@id", r#"[{"@id": "e:o", "e:q": {"e:r": 1}}]"#), "a map"),
        (container("@type", r#"[{"@id": "e:o"}]"#), "a map"),
        (container("@list", r#"{"@set": [1]}"#), "a list"),
        (container("@graph", "1"), "nodes"),
        (r#"{"@context": {"p": {"@reverse": "e:p", "@context": {"p": "e:p"}}}, "p": {}}"#.into(), "reverses"),
        (r#"{"@context": {"z": {"@id": "http://a/"}}, "z:p": 1}"#.into(), "as a prefix"),
        (r#"{"@index": "i", "@graph": [{"@id": "e:s", "e:p": 1}]}"#.into(), "an @index"),
        (r#"{"@context": {"@language": "en", "e:p": {"@type": "@none"}}, "e:p": "x"}"#.into(), "@none"),
        (r#"{"@context": {"e:p": {"@type": "@json", "@container": "@list"}}, "e:p": [1]}"#.into(), "both"),
        (r#"{"e:p": {"@id": "@handle"}}"#.into(), "no IRI"),
        (r#"{"@context": {"n": null, "e:p": {"@type": "@vocab"}}, "e:p": "n"}"#.into(), "no IRI"),
        (r#"{"e:p": 1, "_:p": {"@id": "e:s", "e:p": 1}}"#.into(), "is a blank node"),
    ] {
        for refusal in [read(JSON_LD, &text).unwrap_err(), read_leniently(JSON_LD, &text).unwrap_err()] {
            assert!(refusal.to_string().contains(reason), "{text}: {refusal}");
        }
    }
    for (text, expected) in [
        (container("@id", r#"{"e:o": [{"e:q": 1}]}"#), "<e:o> <e:q>"),
        (r#"{"@context": {"z": {"@id": "http://a/", "@prefix": true}}, "z:p": 1}"#.into(), "<http://a/p>"),
        (r#"{"@context": {"z": {"@id": "http://a/"}}, "z": "@handle"}"#.into(), "<http://a/>"),
        (r#"{"@context": {"@base": "../c/"}, "@id": "./s", "e:p": "//a/../b"}"#.into(), "<http://b/c/s>"),
        (r#"{"e:p": 99999999999999999999}"#.into(), r#""99999999999999999999""#),
        (r#"{"e:p": 1e21, "unmapped": 1e20}"#.into(), "1.0E21"),
        (type_map(r#"{"p": [1, {"@id": "e:o"}]}"#), "<f:p> <e:o>"),
    ] {
        assert!(read(JSON_LD, &text).unwrap().concat().contains(expected), "{text}");
    }
}

#[test]
fn a_key_that_no_context_maps_adds_nothing_and_moves_nothing() {
    for text in [
        r#"{"@id": "e:s", "e:p": "x", "u": {"@id": "e:o", "@type": "e:T"}}"#,
        r#"{"@id": "e:s", "e:p": "x", "u": {"@list": [true, null]}}"#,
        r#"{"version": 1, "@graph": [{"@id": "e:s", "e:p": "x"}]}"#,
        r#"{"e:q": null, "@graph": [{"@id": "e:s", "e:p": "x"}]}"#,
        r#"{"@context": {"p": {"@id": "e:p", "@container": "@index"}}, "@id": "e:s", "p": {"u": "x"}, "u": 1}"#,
    ] {
        assert_eq!(read(JSON_LD, text).unwrap(), [r#"<e:s> <e:p> "x""#], "{text}");
    }
    let literal = r#"{"e:p": {"@type": "@json", "@value": {"u": [true, null]}}, "u": 1}"#;
    assert!(read(JSON_LD, literal).unwrap()[0].contains(r#"{\"u\":[true,null]}"#));
    let partly_mapped = r#"{"e:p": {"@context": {"@vocab": "e:"}, "u": 1}, "u": {"@type": "e:T"}}"#;
    assert!(read(JSON_LD, partly_mapped).unwrap_err().to_string().contains("only in a part"));
}
