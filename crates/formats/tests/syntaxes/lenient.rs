//! A lenient reader leaves out exactly the invalid statements, and names the line of each.

use oxrdfio::RdfFormat;

use crate::json_ld::JSON_LD;
use crate::{read, read_leniently};

/// The valid triples have the objects `<e:1>`, `<e:2>` and so on.
#[track_caller]
fn check(format: RdfFormat, text: impl AsRef<[u8]>, kept: usize, left_out: &[u64]) -> Vec<String> {
    assert!(read(format, &text).is_err());
    let (quads, lines) = read_leniently(format, &text).unwrap();
    let objects: Vec<&str> = quads.iter().map(|quad| quad.split(' ').nth(2).unwrap()).collect();
    assert_eq!(objects, (1..=kept).map(|n| format!("<e:{n}>")).collect::<Vec<_>>());
    assert_eq!(lines, left_out);
    quads
}

#[test]
fn a_bad_line_of_n_triples_costs_only_itself() {
    let lines: [&[u8]; 7] = [
        b"<e:s> <e:p> <e:1> .",
        b"<e:s> <e:p> <e:no-dot>",
        b"<e:s> <e:p> <e:2> .",
        b"<e:s> <e:p> \"\xff\" .",
        b"<e:s> <e:p> <e:junk> . junk",
        b"<e:s> <e:p> <e:a b> .",
        b"<e:s> <e:p> <e:3> .",
    ];
    for line_break in ["\n", "\r\n", "\r"] {
        check(RdfFormat::NTriples, lines.join(line_break.as_bytes()), 3, &[2, 4, 5, 6]);
    }
}

#[test]
fn n_triples_that_are_cut_off_inside_a_line_are_refused() {
    for rest in [
        &b"<e:s> <e:p>"[..],
        b"<e:s> <e:p> \"cu",
        b"<e:s> <e:p> \"\xc3",
        b"<e:s> <http://www.",
        b"<e:s> <e:p> \"A \\\" sentence.",
    ] {
        assert!(read_leniently(RdfFormat::NTriples, [b"<e:s> <e:p> <e:1> .\n", rest].concat()).is_err());
    }
    check(RdfFormat::NTriples, "<e:s> <e:p> <e:1> .\n<e:s> <e:p> <e:a b> .", 1, &[2]);
    check(RdfFormat::NTriples, "junk\n<e:s> <e:p> <e:1> . # no final line break", 1, &[1]);
}

#[test]
fn a_carriage_return_ends_a_string_or_an_iri_that_is_not_closed() {
    for bad in ["'x", "<e:x"] {
        let text = format!("<e:s> <e:p> {bad} .\r<e:s> <e:p> <e:1> .\r<e:s> <e:p> <e:2> .\r");
        check(RdfFormat::Turtle, text, 2, &[1]);
    }
}

#[test]
fn a_bad_term_in_turtle_costs_its_triple_and_bad_syntax_its_statement() {
    let text = "@prefix : <e:> .
        :s :p :1, <e:a b>, 'x'@not-a-real-tag-at-all-toolongsubtag ;
           unknown:p :o ; :p :2 .
        :s :p :lost, [ :p :lost :o ] .
        :s :p 'not closed .
        :s :p :3 .";
    check(RdfFormat::Turtle, text, 3, &[2, 2, 3, 4, 5]);
}

#[test]
fn what_follows_an_error_in_trig_stays_in_its_graph() {
    let text = "<e:g> { <e:s> <e:p> .\n <e:s> <e:p> <e:1> . <e:s> }\n <e:a b> { <e:s> <e:p> <e:o> }\n <e:s> <e:p> <e:2> .";
    assert_eq!(check(RdfFormat::TriG, text, 2, &[1, 2, 3]), ["<e:s> <e:p> <e:1> <e:g>", "<e:s> <e:p> <e:2>"]);
}

#[test]
fn an_error_that_could_change_what_follows_is_never_passed_over() {
    for text in [
        "<e:s> <e:p> <e:o> . <e:s> <e:p>",
        "<e:g> { <e:s> <e:p> <e:o> .",
        "<e:g> { <e:s> <e:p> <e:o> . <e:h> { <e:s> <e:p> <e:o> . <e:s> <e:p> 1 . }",
        "GRAPH 'g' { <e:s> <e:p> <e:o> . <e:s> <e:p> 1 . }",
        "@prefix : <e:> . @prefix : f: . :s :p :o .",
        "@prefix : <e:> . :s :p :o \n @prefix : <f:> . :s :p :o .",
        "@base <a b> . <s> <p> <o> .",
        "<e:g> <e:s> <e:p> <e:o> . <e:s> <e:p> 1 . } <e:s> <e:p> 2 .",
        "<e:g {\n <e:s> <e:p> <e:o> . <e:s> <e:p> 1 . } <e:s> <e:p> 2 .",
        "@prefix : <e:> . @prefx : <f:> . :s :p :o .",
        "PREFIX : <e:> PREFX : <f:> :s :p 1 . :s :p 2 .",
        "@prefix : <e:> . GRAPH :g. { :s :p :o }",
        "@bse <http://e/> . <s> <p> <o> .",
        "BSE <http://e/> <s> <p> 1 . <s> <p> 2 .",
        "<s> <p> 1 \nBSE <http://e/> <s> <p> 1 . <s> <p> 2 .",
        "<s> <p> 'no dot' \n@base <http://e/> . <s> <p> 2 .",
        "@prefix : <e:> . :s :p 'no dot' @prefix : <f:> . :s :p 2 .",
        "PREFIX x: <e:>\nPREFIXx: <f:>\nx:s x:p 1 . x:s x:p 2 .",
        "PREFIX x: <e:>\nPRE FIX x: <f:>\nx:s x:p 1 .\nx:s x:p 2 .",
        "<s> <p> 'open . @base <http://e/> .\n<s> <p> 2 .",
        "<s> <p> <open . @base <http://e/> .\n<s> <p> 2 .",
        "PREFIX x: <e:> <s> <p> '''open .\nPREFIX x: <f:>\n<s> <p> '''x . x:s x:p 2 .",
        "<e:g> { <s> <p> 'open . } <e:h> { <s> <p> 1 .\n<s> <p> 2 . }",
    ] {
        assert!(read_leniently(RdfFormat::TriG, text).is_err(), "{text}");
    }
}

#[test]
fn a_piece_of_a_bad_statement_is_never_taken_for_a_triple() {
    for bad in [
        ":s :p :Acme_Inc. ; :q :o .",
        ":s :p :Acme_Inc. .",
        ":s :p 3.x .",
        ":s :p 'Write 'this. :a :b :c . Then' stop' .",
        ":s :p <e:open . :t :p <e:o> ; :q :r .",
        ":s :p <e:open ; :q <e:o>, :r .",
    ] {
        check(RdfFormat::Turtle, format!("PREFIX : <e:> :s :p :1 . :s :p :2 .\n{bad}\n:s :p :3 ."), 3, &[2]);
    }
}

#[test]
fn the_lines_of_a_string_are_never_taken_for_statements() {
    for inside in [":a :b :c .", "PREFIX : <f:>"] {
        for end in ["' .", "end'@en ; :q 'x' ."] {
            let text = format!("PREFIX : <e:> :s :p 'Write\n:x :y :z .\n{inside}\n{end}\n:s :p :1 .");
            assert!(read_leniently(RdfFormat::Turtle, &text).is_err(), "{text}");
        }
    }
    let text = "PREFIX : <e:> :s :p 'two\nlines' .\n:s :p :1 .\n:s :p 'two\nlines' .\n:s :p :2 .
        :s :p 'open .\n:s :p :3 .\n:s :p 'open .\n:s :p :4 .";
    check(RdfFormat::Turtle, text, 4, &[1, 4, 7, 9]);
}

#[test]
fn turtle_that_is_cut_off_after_a_dot_in_a_string_is_refused() {
    let text = "<e:s> <e:p> <e:1> .\n<e:s> <e:p> 'A sentence . ";
    assert!(read_leniently(RdfFormat::Turtle, text).is_err());
    check(RdfFormat::Turtle, format!("{text}\n"), 1, &[2]);
}

#[test]
fn text_that_only_resembles_a_directive_costs_no_more_than_its_statement() {
    let text = "BASE <e:> <e:s> <e:p> <e:1> .
        <e:s> <e:p> 'the base', <e:{a}/{b}> ;
            a <e:C> ; label <e:o> .
        <e:s> <e:p> <e:2> .";
    check(RdfFormat::TriG, text, 2, &[2, 3]);
}

#[test]
fn a_bad_term_in_rdf_xml_or_json_ld_costs_its_triple() {
    let xml = "<r:Description xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns='e:' r:about='e:s'>
        <p r:resource='e:1'/><p r:resource='a b'/>
        <p xml:lang='en_US'>x</p><p r:resource='e:2'/></r:Description>";
    check(RdfFormat::RdfXml, xml, 2, &[2, 3]);
    check(JSON_LD, r#"{"@id": "e:s", "e:p": [{"@id": "e:1"}, {"@id": "e:a b"}, {"@id": "e:2"}]}"#, 2, &[1]);
}
