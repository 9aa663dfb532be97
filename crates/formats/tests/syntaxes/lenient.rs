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
fn a_line_of_a_literal_is_not_taken_for_a_statement_of_n_triples() {
    for end in ["\" .", "more\nend\"@en ."] {
        let text = format!("<e:s> <e:p> \"Do not write\n<e:a> <e:b> <e:c> .\n{end}\n<e:s> <e:p> <e:1> .");
        assert!(read_leniently(RdfFormat::NTriples, text).is_err(), "{end}");
    }
    let lines = [
        "<e:s> <e:p> \"two\nlines\" .",
        "<e:s> <e:p> <e:1> .",
        "<e:s> <e:p> \"not closed .",
        "<e:s> <e:p> <e:2> .",
        "<e:s> <e:p> not opened\" .",
    ];
    check(RdfFormat::NTriples, lines.join("\n") + "\n", 2, &[1, 2, 4, 6]);
}

#[test]
fn a_literal_with_a_statement_in_it_is_found_however_long_it_is_and_however_it_ends() {
    let prose = "and so on\n".repeat(10_000);
    for (first, last) in [
        ("\"Write", format!("{prose}\" .")),
        ("\"Write", "<e:d> <e:e> <e:f> .\" .".into()),
        ("\"Write", "<e:d> <e:e> \"f\" .\"@en .".into()),
        ("\"Write", "# the end\" .".into()),
        ("\"Write", "the end\" . # of it".into()),
        ("\"Write", "on a 5\" disk\" .".into()),
        ("\"On a 5\" disk, write", "\" .".into()),
        ("\"Write\nwhat is called \"this\".\non a 5\" disk.", "\" .".into()),
        ("\n\"Write", "\" .".into()),
        ("'''Write", "''' .".into()),
    ] {
        let text = format!("<e:s> <e:p> {first}\n<e:a> <e:b> <e:c> .\n{last}\n<e:s> <e:p> <e:1> .\n");
        assert!(read_leniently(RdfFormat::NTriples, text).is_err(), "{first} {last:.100}");
    }
}

#[test]
fn a_text_that_ends_inside_a_literal_gives_none_of_its_lines_as_a_statement() {
    let (begun, statement) = ("<e:s> <e:p> <e:1> .\n<e:s> <e:p> \"Write\n", "<e:s> <e:p> <e:2> .\n");
    for rest in [statement.to_owned(), statement.repeat(10_000), format!("a \\\"triple\\\":\n{statement}")] {
        for format in [RdfFormat::NTriples, RdfFormat::NQuads] {
            let error = read_leniently(format, begun.to_owned() + &rest).unwrap_err().to_string();
            assert!(error.contains("line 2,") && error.contains("never closed"), "{error}");
        }
    }
    // These are lines that were cut, or that lack a quote.
    check(RdfFormat::NTriples, begun, 1, &[2]);
    check(RdfFormat::NTriples, format!("{} .\n{statement}", begun.trim_end()), 2, &[2]);
    let text = format!("{begun}{statement}<e:s> <e:p> \"x\" .\n{statement}");
    let (quads, left_out) = read_leniently(RdfFormat::NTriples, text).unwrap();
    assert_eq!((quads.len(), left_out), (4, vec![2]));
}

#[test]
fn a_stray_quote_in_a_file_of_links_costs_only_its_line_however_that_ends() {
    let check_line = |rest: &str| {
        let text = format!("<e:s> <e:p> <e:1> .\n<e:s> <e:p> {rest}\n<e:s> <e:p> <e:2> .\n");
        check(RdfFormat::NTriples, text, 2, &[2]);
    };
    for object in ["<e:3.5\"_disk>", "\"abc", "\"C:\\\"", "\"5\" disk\"@en"] {
        for end in [" .", "\t.", ".", " . # checked", ".# checked", "\t.\t# checked"] {
            check_line(&format!("{object}{end}"));
        }
    }
    check_line("<e:3.5\"_disk>");
}

#[test]
fn stray_quotes_in_a_long_file_of_n_triples_cost_only_their_lines() {
    let valid = "<e:s> <e:p> \"x\" . # 5\" disks.\n".repeat(5000);
    let bad =
        ["stray\" .", "<e:s> <e:p> \"5\" disk\" .", "<e:s> <e:p> \"3\" disk\" .", "<e:a b> <e:p> \"x\" ."];
    let text = bad.map(|line| format!("{valid}{line}\n")).concat();
    let (quads, left_out) = read_leniently(RdfFormat::NTriples, text).unwrap();
    assert_eq!((quads.len(), left_out.len()), (20_000, 4));
}

#[test]
fn a_quad_of_several_lines_does_not_become_a_triple() {
    for text in ["<e:s>\n<e:p> <e:o> <e:g> .\n", "GRAPH <e:g> {\n<e:s> <e:p> <e:o> .\n}\n"] {
        assert!(read_leniently(RdfFormat::NQuads, text).is_err(), "{text}");
    }
    check(RdfFormat::NQuads, "<e:s>\n<e:s> <e:p> <e:1> <e:g> .\n", 1, &[1]);
    check(RdfFormat::NTriples, "<e:s>\n<e:s> <e:p> <e:1> .\n", 1, &[1]);
}

#[test]
fn an_error_page_after_part_of_a_download_is_not_passed_over() {
    for page in [
        "<!DOCTYPE html>\n<p>502</p>\n",
        "<e:s> <e:<html lang='en'>\n</html>\n",
        "<HTML\nlang=en>\n</HTML>\n",
        "<h1>502 Bad Gateway</h1>\n",
        "<head><title>502</title></head>\n",
        "<?xml version='1.0'?>\n<Error><Code>SlowDown</Code></Error>\n",
        "HTTP/1.1 502 Bad Gateway\r\n\r\n",
    ] {
        assert!(
            read_leniently(RdfFormat::NTriples, format!("<e:s> <e:p> <e:1> .\n{page}")).is_err(),
            "{page}"
        );
    }
    check(RdfFormat::NTriples, "<e:a b> <e:p> \"<html>\" .\n<e:s> <e:p> <e:1> .", 1, &[1]);
}

#[test]
fn a_hole_in_a_download_is_not_left_out_as_one_statement() {
    let text =
        format!("<e:s> <e:p> <e:1> .\n<e:s> <e:{}p> <e:2> .\n<e:s> <e:p> <e:3> .\n", "\0".repeat(4096));
    for format in [RdfFormat::NTriples, RdfFormat::NQuads, RdfFormat::Turtle] {
        assert!(read_leniently(format, &text).is_err(), "{format}");
    }
}

#[test]
fn a_hole_is_refused_even_where_the_grammar_allows_it() {
    for format in [RdfFormat::NTriples, RdfFormat::NQuads, RdfFormat::Turtle, RdfFormat::TriG] {
        for text in ["<e:s> <e:p> \"a_b\" .\n", "# a_b\n<e:s> <e:p> <e:o> .\n"] {
            let is_read = |filling: String| read(format, text.replace('_', &filling)).is_ok();
            let fillings = ["\0".repeat(512), "\0".repeat(511), "\0x".repeat(600), "\\u0000".repeat(600)];
            assert_eq!(fillings.map(is_read), [false, true, true, true], "{format} {text}");
        }
    }
}

#[test]
fn an_error_page_that_fits_the_grammar_of_rdf_xml_is_refused() {
    for page in [
        "<html xmlns='http://www.w3.org/1999/xhtml'><body>Not found</body></html>",
        "<html xmlns='http://www.w3.org/1999/xhtml'><head><style type='text/css'/></head></html>",
        "<d:error xmlns:d='DAV:' xmlns:s='http://sabredav.org/ns'><s:exception>NotFound</s:exception></d:error>",
        "<ams:fault xmlns:ams='http://wso2.org/apimanager/security'><ams:code>900901</ams:code></ams:fault>",
        "<ServiceExceptionReport xmlns='http://www.opengis.net/ogc'><ServiceException/></ServiceExceptionReport>",
        "<ApiError xmlns='http://e/api#'><Message>Not found</Message></ApiError>",
        "<D:multistatus xmlns:D='DAV:'><D:responsedescription>Locked</D:responsedescription></D:multistatus>",
        "<a:ExceptionResponse xmlns:a='http://e/api/'/>",
        "<ListBucketResult xmlns='http://s3.amazonaws.com/doc/2006-03-01/'><Name>b</Name></ListBucketResult>",
        "<feed xmlns='http://www.w3.org/2005/Atom'><title>Moved</title></feed>",
    ] {
        assert!(read(RdfFormat::RdfXml, page).is_err(), "{page}");
        assert!(read_leniently(RdfFormat::RdfXml, page).is_err(), "{page}");
    }
    let namespaces = "xmlns='e:' xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#'";
    for data in [
        format!("<Thing {namespaces}><p>1</p></Thing>"),
        format!("<Error {namespaces} rdf:about='e:s'><p>1</p></Error>"),
        format!("<Error {namespaces}><p rdf:resource='e:o'/></Error>"),
        format!("<rdf:RDF {namespaces}><Error><p>1</p></Error></rdf:RDF>"),
    ] {
        assert_eq!(read(RdfFormat::RdfXml, data).unwrap().len(), 2);
    }
}

#[test]
fn an_invalid_iri_or_language_tag_in_turtle_costs_its_triple() {
    let text = r"@prefix : <e:> . @prefix bad: <e:%> .
        :s :p :1, <e:a b>, 'x'@not-a-real-tag-at-all-toolongsubtag, 'x'@en_US ;
           bad:41 :o ; :p :2, <e:C:\temp>, <e:Smith, John (1's)> .
        <e:a[b> :p :o, :o . :s :p :3 .";
    check(RdfFormat::Turtle, text, 3, &[2, 2, 2, 3, 3, 3, 4, 4]);
}

#[test]
fn what_follows_an_error_in_trig_stays_in_its_graph() {
    let text = "<e:g> { <e:s> <e:p> <e:a b> .\n <e:s> <e:p> <e:1> }\n <e:a b> { <e:s> <e:p> <e:o> }\n <e:s> <e:p> <e:2> .";
    assert_eq!(check(RdfFormat::TriG, text, 2, &[1, 3]), ["<e:s> <e:p> <e:1> <e:g>", "<e:s> <e:p> <e:2>"]);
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
        ":s :p :Acme_Inc.(US) .",
        ":s :p :Acme_Inc.\n, :Other .",
        ":s :p (\n:Acme_Inc.\n:Bayer :Roche :Merck_Co.\n:Pfizer ) .",
        "PREFIX go: <e:obo/>GO_>\n:c :p :d .\n:gene :p go:1 .",
        ":s :p \"\"\nDo not write this.\n:a :b :c .\n\"\" .",
        ":s :p 'Write\n:a :b :c .\nend' .",
        ":s :p 'Write 'this. :a :b :c . Then' stop' .",
        ":s :p 3.x .",
        ":s :p <e:open . :t :p <e:o> ; :q :r .",
        ":s :p <e:open ; :q :o # see ->\n.",
        ":s :p unknown:o .",
        ":s :p :Acme_Inc. .",
        ":s :p <e:open ; :q <e:o>, :r .",
        ":s :p 'Write\n:x :y :z .\nPREFIX : <f:>\nend'@en ; :q 'x' .",
        ":s :p 'open .\r:s :p :3 .\r",
        ":s :p <e:open .\r:s :p <e:3> .\r",
    ] {
        let text = format!("PREFIX : <e:> :s :p :1 .\n{bad}\n:s :p :2 .");
        assert!(read_leniently(RdfFormat::TriG, text).is_err(), "{bad}");
    }
}

#[test]
fn turtle_that_is_cut_off_after_a_dot_in_a_string_is_refused() {
    assert!(read_leniently(RdfFormat::Turtle, "<e:s> <e:p> <e:1> .\n<e:s> <e:p> 'A sentence . ").is_err());
}

/// An edit that a strict reader takes is beyond any reader. Any other must give only triples of the original.
#[test]
fn turtle_with_one_character_damaged_gives_no_triple_that_was_not_written() {
    let text = "PREFIX go: <http://e/obo/GO_>\n@prefix : <e:> .\n:g { :s :p :Acme_Inc, <http://e/a#b> ; :q 'a. :b :c :d . e'@en .\n\
        :t :p \"\"\"x\n:a :b :c .\n\"\"\", 1.5, go:1 . # a > b\n}\n<e:u> a :T, 'y'^^:d .\n";
    let written = read(RdfFormat::TriG, text).unwrap();
    for position in 0..text.len() {
        let (before, after) = text.split_at(position);
        let insertions = " .,;<>'\"#@:(){}[]\\\n".chars().map(|it| format!("{before}{it}{after}"));
        for edited in insertions.chain([format!("{before}{}", &after[1..])]) {
            let (Err(_), Ok((quads, left_out))) =
                (read(RdfFormat::TriG, &edited), read_leniently(RdfFormat::TriG, &edited))
            else {
                continue;
            };
            assert!(quads.iter().all(|quad| written.contains(quad)), "{edited}");
            assert!(quads.len() + left_out.len() >= written.len(), "{edited}");
        }
    }
}

#[test]
fn what_is_below_an_invalid_key_of_json_ld_is_kept() {
    for key in ["e:has arm", "_:p"] {
        let text = format!(
            r#"{{"@id": "e:s", "{key}": [{{"@id": "e:a", "e:p": {{"@id": "e:1", "@type": "e:2"}}}}, 1]}}"#
        );
        check(JSON_LD, text, 2, &[1, 1]);
    }
}

#[test]
fn a_bad_term_in_rdf_xml_or_json_ld_costs_its_triple() {
    let xml = "<r:Description xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns='e:' r:about='e:s'>
        <p r:resource='e:1'/><p r:resource='a b'/>
        <p xml:lang='en_US'>x</p><p r:resource='e:2'/></r:Description>";
    check(RdfFormat::RdfXml, xml, 2, &[2, 3]);
    check(JSON_LD, r#"{"@id": "e:s", "e:p": [{"@id": "e:1"}, {"@id": "e:a b"}, {"@id": "e:2"}]}"#, 2, &[1]);
}

#[test]
fn a_repeated_id_costs_only_its_reification() {
    let text = "<rdf:Description xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns='e:' rdf:about='e:s' xml:base='e:d'>
                <q rdf:ID='n'>a</q>
                <q rdf:ID='n'>b</q></rdf:Description>";
    assert!(read(RdfFormat::RdfXml, text).is_err());
    let (quads, left_out) = read_leniently(RdfFormat::RdfXml, text).unwrap();
    assert_eq!((quads.len(), left_out), (6, vec![3]));
    assert_eq!(quads.iter().filter(|quad| quad.contains("\"b\"")).count(), 1);
}

#[test]
fn files_that_are_joined_with_their_byte_order_marks_read_as_one() {
    // Long enough for a mark to lie across every kind of boundary between reads.
    let parts = (0..30_000).map(|n| format!("\u{FEFF}<e:s> <e:p> \"\u{FEFF}{n}\" .\n"));
    let text = parts.collect::<String>() + "\u{FEFF}\u{FEFF}# empty\n\u{FEFF}";
    for format in [RdfFormat::NTriples, RdfFormat::NQuads, RdfFormat::Turtle, RdfFormat::TriG] {
        let quads = read(format, &text).unwrap();
        assert_eq!(
            quads,
            read(format, text.replace("\n\u{FEFF}\u{FEFF}", "\n").replace("\n\u{FEFF}", "\n")).unwrap()
        );
        assert!(quads.len() == 30_000 && quads[7].contains("\u{FEFF}7"));
        assert_eq!(read_leniently(format, &text).unwrap(), (quads, vec![]));
    }
}

#[test]
fn a_wide_encoding_is_named() {
    for text in ["\u{FEFF}<e:s> <e:p> <e:o> .\r\n", "<e:s> <e:p> <e:o> .\n"] {
        for bytes_of in [u16::to_le_bytes, u16::to_be_bytes] {
            let text: Vec<u8> = text.encode_utf16().flat_map(bytes_of).collect();
            for format in [RdfFormat::NTriples, RdfFormat::Turtle, JSON_LD] {
                for error in [read(format, &text).unwrap_err(), read_leniently(format, &text).unwrap_err()] {
                    assert!(error.to_string().contains("is in UTF-16"), "{error}");
                }
            }
        }
    }
}

#[test]
fn what_only_looks_like_a_keyword_in_a_context_is_ignored() {
    let document =
        |key| format!(r#"{{"@context": {{"{key}": "2020-01-01", "p": "e:p"}}, "@id": "e:s", "p": "a"}}"#);
    assert_eq!(read(JSON_LD, document("@edited")).unwrap().len(), 1);
    assert!(read(JSON_LD, document("@import")).is_err());
}
