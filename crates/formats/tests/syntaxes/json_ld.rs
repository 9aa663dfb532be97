//! JSON-LD is read as the specification says, or refused. `tests/json_ld/run.sh` does the same with random documents.

use oxrdfio::{JsonLdProfileSet, RdfFormat, RdfParser};

use crate::{BASE, canonical, read, read_leniently, read_with};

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
            format!(r#"{{{CONTEXT}, "@graph": {{"id": "s", "q": 1, "p": [{}]}}}}"#, nodes(count)),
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
    for context in [r#""other""#, r#"{"t": {"@id": "e:t", "@context": "other"}}"#] {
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

/// Checks that each document is refused, even by a lenient reader, with an error that holds its text.
#[track_caller]
fn check_refused(cases: &[(&str, &str)]) {
    for (text, reason) in cases {
        for refusal in [read(JSON_LD, text).expect_err(text), read_leniently(JSON_LD, text).expect_err(text)]
        {
            assert!(refusal.to_string().contains(reason), "{text}: {refusal}");
        }
    }
}

#[test]
fn what_is_invalid_or_ambiguous_is_refused() {
    check_refused(&[
        (r#"{"e:p": {"@list": [[], ["x"]]}}"#, "an array in a @list"),
        (r#"{"e:p": {"@list": [{"@set": ["x"]}]}}"#, "an array in a @list"),
        (r#"{"e:p": {"@list": null}}"#, "null is ambiguous"),
        (r#"{"e:p": {"@list": {"@language": "en"}}}"#, "null is ambiguous"),
        (r#"{"e:p": {"@set": {"@value": null}}}"#, "null is ambiguous"),
        (r#"{"@type": [], "@graph": [{"e:p": 1}]}"#, "beside a top @graph"),
        (r#"{"e:p": {"@list": [1], "e:q": 1}}"#, "only an @index"),
        (r#"{"e:p": {"e:n": 1, "@value": "5 mg"}}"#, "beside it"),
        (r#"{"@context": [{"@protected": true, "q": "e:q"}, {"q": "f:q"}], "q": 1}"#, "protected"),
        (r#"{"@context": [{"@protected": true, "q": "e:q"}, null], "q": 1}"#, "protected"),
        (r#"{"e:p": 1, "e:p": 2}"#, "twice"),
    ]);
    for text in [
        r#"{"e:p": {"@id": "@handle"}}"#,
        r#"{"@context": {"e:n": null, "e:p": {"@type": "@vocab"}}, "e:p": "e:n"}"#,
        r#"{"_:p": 1}"#,
    ] {
        assert!(read(JSON_LD, text).is_err(), "{text}");
        assert_eq!(read_leniently(JSON_LD, text).unwrap(), (vec![], vec![1]), "{text}");
    }
}

#[test]
fn what_the_specification_drops_is_named() {
    let text = r#"[{"@id": "e:s", "e:p": {"@value": "a", "@language": "ar", "@direction": "rtl"}}, 1, {"@list": [{"e:p": 2}]}]"#;
    let found = read_with(JSON_LD, text.as_bytes(), false).unwrap();
    assert_eq!(found.quads, [r#"<e:s> <e:p> "a"@ar"#]);
    assert_eq!(found.dropped_keys, ["@direction", "@value", "@list"]);
    for context in [r#"{"@direction": "rtl"}"#, r#"{"e:p": {"@direction": "rtl"}}"#] {
        let text = format!(r#"{{"@context": {context}, "e:p": "a"}}"#);
        assert_eq!(read_with(JSON_LD, text.as_bytes(), false).unwrap().dropped_keys, ["@direction"]);
    }
}

#[test]
fn each_context_holds_as_far_as_the_specification_says() {
    for (json, trig) in [
        (
            r#"{"@context": {"@vocab": "e:", "T": {"@context": {"p": "f:p", "q": "f:q"}}, "U": {"@context": {"q": "g:q"}}},
                "@type": ["U", "T"], "p": {"p": 1}, "q": 2}"#,
            "[ a :T, :U; <f:p> [ :p 1 ]; <g:q> 2 ] .",
        ),
        (
            r#"{"@context": {"@vocab": "e:", "T": {"@context": [null, {"q": "f:q"}]}},
                "p": {"@type": "T", "q": {"q": {"@context": null, "q": 1, "f:r": 2}}, "r": 3}, "q": 4}"#,
            "[ :p [ a :T; <f:q> [ :q [ <f:r> 2 ] ] ]; :q 4 ] .",
        ),
        (
            r#"{"@context": {"@vocab": "e:", "p": {"@context": {"@vocab": "more_"}}}, "p": {"q": 1}}"#,
            "[ :p [ :more_q 1 ] ] .",
        ),
        (r#"{"@context": ["based", {"@import": "inner"}], "@id": "s", "p": 1}"#, "<s> :p 1 ."),
        (
            r#"[{"@context": {"@propagate": false, "p": "e:p"}, "p": {"p": 1}}, {"@context": {"@propagate": false, "p": "e:p"}, "p": 2}]"#,
            "[ :p [] ] . [ :p 2 ] .",
        ),
        (
            r#"{"@context": {"@vocab": "e:", "unit": {"@context": {"meaning": "@id"}}, "more": "@nest",
                    "part": {"@container": "@id"}, "claim": {"@container": "@graph"}},
                "unit": {"meaning": "e:ml"}, "more": {"part": {"e:a": {"p": 1}}}, "claim": {"p": 2}, "@included": {"p": 3}}"#,
            "[ :unit :ml; :part :a; :claim _:g ] . :a :p 1 . _:g { [ :p 2 ] } [ :p 3 ] .",
        ),
        (
            r#"{"@context": {"e:l": {"@container": "@list"}}, "e:l": [[], null, ["x"]]}"#,
            "[ :l (() ('x')) ] .",
        ),
    ] {
        let wanted = read(RdfFormat::TriG, format!("PREFIX : <e:> {trig}")).unwrap();
        assert_eq!(canonical(read(JSON_LD, json).unwrap()), canonical(wanted), "{json}");
    }
}

/// No random document can check these, since jsonld.js and PyLD read them otherwise.
#[test]
fn the_specification_decides_where_the_processors_depart_from_it() {
    for (json, trig) in [
        // A relative base is resolved against the one that holds, and ends with its scope.
        (
            r#"{"@context": {"@base": "http://a/x/y"}, "@id": "s",
                "e:p": [{"@context": {"@base": "sub/"}, "@id": "t", "e:q": {"@context": {"@base": "../../"}, "@id": "u"}}, {"@id": "v"}]}"#,
            "<http://a/x/s> :p <http://a/x/sub/t>, <http://a/x/v> . <http://a/x/sub/t> :q <http://a/u> .",
        ),
        (
            r#"{"@context": [{"@base": "one/"}, {"@base": "two/", "@vocab": "v#"}], "@id": "s", "p": 1}"#,
            "<one/two/s> <one/two/v#p> 1 .",
        ),
        (
            r#"{"@context": {"p": {"@id": "e:p", "@type": "@id", "@context": {"@base": "sub/"}}}, "@id": "s", "p": ["t", {"@id": "u", "p": "v"}]}"#,
            "<s> :p <sub/t>, <sub/u> . <sub/u> :p <sub/sub/v> .",
        ),
        // That of a remote context is ignored, wherever that stands.
        (r#"{"@context": [{"@base": "http://a/"}, "based"], "@id": "s", "e:p": 1}"#, "<http://a/s> :p 1 ."),
        (r#"{"@id": "s", "e:p": {"@context": "based", "@id": "t"}}"#, "<s> :p <t> ."),
        (r#"{"@context": {"e:p": {"@context": "based"}}, "@id": "s", "e:p": {"@id": "t"}}"#, "<s> :p <t> ."),
        // An imported context is part of the document's own.
        (r#"{"@context": {"@import": "based"}, "@id": "s", "e:p": 1}"#, "<http://elsewhere/s> :p 1 ."),
        // A term's context is applied once for each use of the term.
        (
            r#"{"@context": {"@vocab": "e:", "p": {"@id": "e:p", "@context": {"@vocab": "x_"}}}, "p": {"q": 1, "p": {"q": 2}}, "q": 3}"#,
            "[ :p [ :x_q 1; :p [ :x_x_q 2 ] ]; :q 3 ] .",
        ),
        (
            r#"{"@context": {"@vocab": "e:", "T": {"@context": {"@vocab": "x_"}}}, "@type": "T", "p": {"q": 1}}"#,
            "[ a :T; :x_p [ :q 1 ] ] .",
        ),
        // A term that it defines anew has that meaning in its values, and not at its key.
        (
            r#"{"@context": {"@vocab": "e:", "p": {"@context": [{"p": {"@id": "f:p", "@context": {"q": "f:q"}}}]}}, "p": {"q": 1, "p": {"q": 2}}}"#,
            "[ :p [ :q 1; <f:p> [ <f:q> 2 ] ] ] .",
        ),
        (
            r#"{"@context": {"p": {"@id": "e:p", "@context": {"p": {"@id": "f:p", "@type": "@id"}}}}, "p": "t"}"#,
            "[ :p <t> ] .",
        ),
        (
            r#"{"@context": {"r": {"@reverse": "e:p", "@context": [null]}}, "@id": "s", "r": {"@id": "t"}}"#,
            "<t> :p <s> .",
        ),
        (
            r#"{"@context": {"@vocab": "e:"}, "p": {"@context": {"p": {"@context": {"q": "f:q"}}}, "@included": {"q": 1}}}"#,
            "[ :p [] ] . [ :q 1 ] .",
        ),
        // A context that does not propagate holds in a value, however many keys that has.
        (
            r#"{"@context": {"@propagate": false, "@vocab": "e:"}, "p": {"@value": "x", "@type": "T", "@index": "i"}}"#,
            "[ :p 'x'^^:T ] .",
        ),
        (r#"{"@context": {"e:p": {"@container": "@graph"}}, "e:p": [1]}"#, "[ :p [] ] ."),
    ] {
        let wanted = read(RdfFormat::TriG, format!("PREFIX : <e:> {trig}")).unwrap();
        assert_eq!(canonical(read(JSON_LD, json).expect(json)), canonical(wanted), "{json}");
    }
}

#[test]
fn json_with_keys_but_no_triple_is_not_an_empty_document() {
    check_refused(&[
        (r#"{"@context": {}, "error": "not found"}"#, "no triple"),
        (r#"[{"@context": {"@vocab": "e:"}, "error": null}]"#, "no triple"),
    ]);
    for text in ["[]", r#"{"@context": {}, "@graph": []}"#] {
        assert!(read(JSON_LD, text).unwrap().is_empty());
    }
}

#[test]
fn documents_in_published_styles_mean_what_their_trig_does() {
    for (json, trig) in [
        (
            r#"{"@context": [{"@vocab": "e:", "id": "@id", "type": "@type", "url": {"@type": "@id"}},
                             {"parts": {"@reverse": "partOf"}}],
                "id": "a", "type": ["T", "U"], "url": "../page", "parts": [{"id": "b", "size": 3}],
                "by": {"@context": {"@language": "EN", "id": "@id"}, "name": "Lab"}, "name": "x"}"#,
            "<a> a :T, :U; :url <../page>; :by [ :name 'Lab'@en ]; :name 'x' . <b> :partOf <a>; :size 3 .",
        ),
        (
            r#"{"@context": {"name": {"@id": "e:name", "@container": "@list", "@context": {
                    "name": {"@id": "e:part", "@context": {"v": "e:v"}}, "v": "e:w"}}},
                "name": [{"name": {"v": "Doe"}}], "v": 1}"#,
            "[ :name ([ :part [ :v 'Doe' ] ]) ] .",
        ),
        (
            r#"{"@context": {"GO": {"@id": "e:GO_", "@prefix": true}, "z": {"@id": "e:/"}, "e:l": {"@container": "@language"}},
                "@graph": [{"@id": "GO:1", "e:l": {"en": "a", "de": ["b"], "@none": "c"}, "z:p": true}]}"#,
            ":GO_1 :l 'a'@en, 'b'@de, 'c'; <z:p> true .",
        ),
        (
            r#"[{"@id": "e:g", "@graph": [{"@id": "_:x", "e:p": [{"@value": "1", "@type": "e:unit"}]}]},
                {"@id": "//a/b/../s", "e:p": [{"@id": "_:x"}, {"@list": [{"@list": []}]}]}]"#,
            ":g { _:x :p '1'^^:unit } <http://a/s> :p _:x, (()) .",
        ),
        (
            r#"{"e:p": [-0, 1.0, 1e2, 100000000000000000001, 1e21, -0.015, 0.30000000000000004]}"#,
            "[ :p 0, 1, 100, 100000000000000000001, 1.0E21, -1.5E-2, 3.0000000000000004E-1 ] .",
        ),
        (
            r#"{"e:p": {"@type": "@json", "@value": {"b": [1.0, 1e-7, 1e21, 0.5], "a": "\u000a\u0001"}}}"#,
            r#"[ :p '{"a":"\\n\\u0001","b":[1,1e-7,1e+21,0.5]}'^^<http://www.w3.org/1999/02/22-rdf-syntax-ns#JSON> ] ."#,
        ),
        (
            r#"{"e:p": [99999999999999999999, -0.015e22]}"#,
            "[ :p 99999999999999999999, -150000000000000000000 ] .",
        ),
        (
            r#"{"@context": {"@base": "../c/"}, "@id": "./s", "e:p": "//a/../b"}"#,
            "<http://b/c/s> :p '//a/../b' .",
        ),
        (r#"{"@context": {"@base": "http://a/b/../c/"}, "@id": "../../s", "e:p": 1}"#, "<http://a/s> :p 1 ."),
        (r#"{"@context": {"z": {"@id": "http://a/"}}, "z": "@handle"}"#, "[ <http://a/> '@handle' ] ."),
        (r#"{"@index": "i", "@graph": [{"@id": "e:s", "e:p": 1}]}"#, "_:g { :s :p 1 }"),
        (r#"{"e:p": {"@context": {"@vocab": "e:"}, "u": 1}, "u": {"@type": "e:T"}}"#, "[ :p [ :u 1 ] ] ."),
    ] {
        let wanted = read(RdfFormat::TriG, format!("PREFIX : <e:> {trig}")).unwrap();
        assert_eq!(canonical(read(JSON_LD, json).unwrap()), canonical(wanted), "{json}");
    }
}

#[test]
fn a_key_that_no_context_maps_adds_nothing_and_moves_nothing() {
    for text in [
        r#"{"@id": "e:s", "e:p": "x", "u": {"@id": "e:o", "@type": "e:T"}}"#,
        r#"{"@id": "e:s", "e:p": "x", "u": {"@list": [true, null]}}"#,
        r#"{"version": 1, "@graph": [{"@id": "e:s", "e:p": "x"}]}"#,
        r#"{"e:q": null, "@graph": [{"@id": "e:s", "e:p": "x"}]}"#,
        r#"[{"@context": {"u": "e:p"}, "@id": "e:s", "u": "x"}, {"u": {"@type": "e:T"}}]"#,
    ] {
        assert_eq!(read(JSON_LD, text).unwrap(), [r#"<e:s> <e:p> "x""#], "{text}");
    }
    let literal = r#"{"e:p": {"@type": "@json", "@value": {"u": [true, null]}}, "u": 1}"#;
    assert!(read(JSON_LD, literal).unwrap()[0].contains(r#"{\"u\":[true,null]}"#));
}
