//! What documents mean, and which are refused.

use std::io::{Read, Write};

use hexad_formats::{BlankNodes, Document, Sink, decompress, in_declared_charset};
use hexad_model::{BlankLabels, Error, Result, TermParts};
use oxrdfio::RdfFormat;

#[derive(Default)]
struct Lines(Vec<String>);

impl Sink for Lines {
    fn quad(&mut self, triple: [TermParts<'_>; 3], graph: Option<TermParts<'_>>) -> Result<()> {
        let terms = triple.into_iter().chain(graph).inspect(|term| term.check().unwrap());
        let line = terms.map(|term| term.to_rdf().to_string()).collect::<Vec<_>>().join(" ");
        let line = line.replace("http://www.w3.org/1999/02/22-rdf-syntax-ns#", "rdf:");
        let named = |line: String, name: &str| {
            line.replace(&BlankLabels::new(0).of(name.as_bytes()).to_string(), name)
        };
        self.0.push(["1", "2", "a."].into_iter().fold(line, named));
        Ok(())
    }

    fn reserve(&mut self, _: usize) -> Result<()> {
        Ok(())
    }
}

fn read(format: RdfFormat, text: impl AsRef<[u8]>) -> Result<Vec<String>> {
    let mut lines = Lines::default();
    Document::new(format, Some("http://b/d/f"), BlankNodes::Fresh(0))?.read(text.as_ref(), &mut lines)?;
    Ok(lines.0)
}

/// A document that describes `<e:s>` with these property elements.
fn xml(prolog: &str, properties: &str) -> String {
    format!(
        "{prolog}<rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:e='e:'>\
         <rdf:Description rdf:about='e:s'>{properties}</rdf:Description></rdf:RDF>"
    )
}

#[track_caller]
fn assert_object(document: impl AsRef<[u8]>, object: &str) {
    assert_eq!(read(RdfFormat::RdfXml, document), Ok(vec![format!("<e:s> <e:p> {object}")]));
}

#[test]
fn text_is_whole_across_comments_cdata_and_references() {
    assert_object(xml("", "<e:p>a<!-- c -->b<?pi x?>c</e:p>"), r#""abc""#);
    assert_object(xml("", "<e:p> <![CDATA[<a>]]> &amp;&#x41;</e:p>"), r#"" <a> &A""#);
    assert_object(xml("", "<e:p>a\r\nb\rc&#13;</e:p>"), r#""a\nb\nc\r""#);
    assert_object(xml("", "<e:p/>"), r#""""#);
}

#[test]
fn xml_1_1_has_more_line_breaks() {
    let document = |version| {
        xml(&format!("<?xml version='{version}'?>"), "<e:p>a\u{85}b\r\u{85}c\r\u{2028}\nd&#x85;</e:p>")
    };
    assert_object(document("1.1"), "\"a\\nb\\nc\\n\\n\\nd\u{85}\"");
    assert_object(document("1.0"), "\"a\u{85}b\\n\u{85}c\\n\u{2028}\\nd\u{85}\"");
}

#[test]
fn a_document_that_is_wrongly_called_ascii_is_not_garbled() {
    for name in ["US-ASCII", "ANSI_X3.4-1968"] {
        assert_object(in_declared_charset(xml("", "<e:p>é</e:p>").as_bytes(), name).unwrap(), "\"é\"");
        assert_object(xml(&format!("<?xml version='1.0' encoding='{name}'?>"), "<e:p>é</e:p>"), "\"é\"");
        assert!(in_declared_charset(b"<a>\xe9</a>", name).is_err());
    }
}

#[test]
fn attribute_values_are_normalized() {
    let lines = read(RdfFormat::RdfXml, xml("", "<e:p rdf:resource='e:o' e:q='a\r\n\tb&#10;'/>")).unwrap();
    assert_eq!(lines[1], r#"<e:o> <e:q> "a  b\n""#);
}

#[test]
fn language_and_base_are_inherited_and_can_be_changed() {
    let inside =
        |outer: &str, property| xml("", property).replace("rdf:about", &format!("{outer} rdf:about"));
    assert_object(inside("xml:lang='en-GB'", "<e:p>a</e:p>"), r#""a"@en-gb"#);
    assert_object(inside("xml:lang='en'", "<e:p xml:lang=''>a</e:p>"), r#""a""#);
    assert_object(inside("xml:base='x/'", "<e:p xml:base='y/' rdf:resource='z'/>"), "<http://b/d/x/y/z>");
}

#[test]
fn entities_may_be_quoted_either_way_and_hold_entities_and_markup() {
    let dtd = r#"<!DOCTYPE r [<!-- <!ENTITY a "hidden"> ' --><!ENTITY a '"&b;>'><!ENTITY b "b"><!ENTITY b "2nd">
        <!ENTITY ns "e&#58;"><!ENTITY whole "<e:p>&b;&#38;#60;</e:p>"><!ELEMENT r ANY>]>"#;
    assert_object(xml(dtd, "<n:p xmlns:n='&ns;'>&a;</n:p>"), r#""\"b>""#);
    assert_object(xml(dtd, "&whole;"), r#""b<""#);
}

#[test]
fn encodings_are_found_from_the_first_bytes_or_the_media_type() {
    let declared = |name| xml(&format!("<?xml version='1.0' encoding='{name}'?>"), "<e:p>é\u{80}</e:p>");
    let latin1 = |text: String| text.chars().map(|character| character as u8).collect::<Vec<_>>();
    assert_object(latin1(declared("ISO-8859-1")), "\"é\u{80}\"");
    assert_object(latin1(declared("windows-1252")), "\"é€\"");
    assert_object(in_declared_charset(&latin1(declared("UTF-8")), "iso-8859-1").unwrap(), "\"é\u{80}\"");
    for mark in ["\u{FEFF}", ""] {
        for to_bytes in [u16::to_le_bytes, u16::to_be_bytes] {
            let text = format!("{mark}{}", declared("UTF-16"));
            assert_object(text.encode_utf16().flat_map(to_bytes).collect::<Vec<_>>(), "\"é\u{80}\"");
        }
    }
    assert!(read(RdfFormat::RdfXml, latin1(declared("UTF-8"))).is_err());
    assert!(read(RdfFormat::RdfXml, declared("Klingon")).is_err());
}

#[test]
fn any_other_parse_type_gives_a_canonical_xml_literal() {
    for parse_type in ["Literal", "Other", "Statements"] {
        let property = format!("<e:p rdf:parseType='{parse_type}'>a<e:b z='\"' a='1'><e:c/></e:b>&gt;</e:p>");
        let literal =
            r#""a<e:b xmlns:e=\"e:\" a=\"1\" z=\"&quot;\"><e:c></e:c></e:b>&gt;"^^<rdf:XMLLiteral>"#;
        assert_object(xml("", &property), literal);
    }
    assert_object(xml("", "<e:p rdf:parseType='Literal'/>"), r#"""^^<rdf:XMLLiteral>"#);
}

#[test]
fn collections_members_reification_and_type_attributes_give_their_triples() {
    let properties = "<e:p rdf:parseType='Collection'><e:C rdf:nodeID='a.'/></e:p>\
                      <rdf:li rdf:ID='i' rdf:type='e:T'/>";
    let expected = [
        "_:a. <rdf:type> <e:C>",
        "<e:s> <e:p> _:1",
        "_:1 <rdf:first> _:a.",
        "_:1 <rdf:rest> <rdf:nil>",
        "<e:s> <rdf:_1> _:2",
        "<http://b/d/f#i> <rdf:type> <rdf:Statement>",
        "<http://b/d/f#i> <rdf:subject> <e:s>",
        "<http://b/d/f#i> <rdf:predicate> <rdf:_1>",
        "<http://b/d/f#i> <rdf:object> _:2",
        "_:2 <rdf:type> <e:T>",
    ];
    assert_eq!(read(RdfFormat::RdfXml, xml("", properties)).unwrap(), expected);
}

#[test]
fn what_has_no_meaning_is_refused_and_not_dropped() {
    let dtd = |declarations| format!("<!DOCTYPE r [{declarations}]>");
    for document in [
        xml("", "<e:p rdf:about='e:o'/>"),
        xml("", "<e:p rdf:resource='e:o'>text</e:p>"),
        xml("", "<e:p rdf:parseType='Resource' e:q='lost'/>"),
        xml("", "<e:p><e:A/><e:B/></e:p>"),
        xml("", "<e:p>text<e:A/></e:p>"),
        xml("", "<e:p rdf:datatype='e:t'><e:A/></e:p>"),
        xml("", "<e:p><e:A rdf:resource='e:o'/></e:p>"),
        xml("", "<e:p e:q='1' f:q='2' xmlns:f='e:'/>"),
        xml("", "<e:p rdf:datatype='http://www.w3.org/1999/02/22-rdf-syntax-ns#langString'>x</e:p>"),
        xml("", "<e:p xml:lang='x-a-'>x</e:p>"),
        xml("", "<e:p rdf:resource='a b'/>"),
        xml("", "<e:p>\0</e:p>"),
        xml("", "<e:p>&unknown;</e:p>"),
        xml(&dtd("<!ENTITY a SYSTEM 'file:///etc/passwd'>"), "<e:p>&a;</e:p>"),
        xml(&dtd("<!ENTITY a '&a;'>"), "<e:p>&a;</e:p>"),
        xml(&dtd("<!ENTITY a '&a;'>"), "<e:p e:q='&a;'/>"),
        xml(&dtd("<!ENTITY a '<e:p>'>"), "&a;</e:p>"),
        xml(&dtd("<!ATTLIST e:p xml:lang CDATA 'en'>"), "<e:p>x</e:p>"),
        xml("", "<e:p xmlns:e='a:' xmlns:e='b:'/>"),
        xml("", "").replace("xmlns:e=", "e:p='lost' xmlns:e="),
        xml("", "").replace("xmlns:e=", "rdf:about='e:s' xmlns:e="),
        xml("", "").repeat(2),
        xml("", "") + "text",
    ] {
        let outcome = read(RdfFormat::RdfXml, &document);
        assert!(matches!(outcome, Err(Error::Syntax { .. })), "{document}: {outcome:?}");
    }
}

#[test]
fn rdf_xml_that_is_cut_off_anywhere_is_refused() {
    let whole = xml("<?xml version='1.0'?>\n<!DOCTYPE r [<!ENTITY a 'é'>]><!-- c -->", "<e:p>&a;</e:p>");
    assert_object(&whole, "\"é\"");
    for length in 0..whole.len() {
        assert!(read(RdfFormat::RdfXml, &whole.as_bytes()[..length]).is_err(), "{length}");
    }
}

#[test]
fn a_compressed_file_that_is_cut_off_anywhere_is_refused() {
    let text = b"<e:s> <e:p> <e:o> .\n";
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    gzip.write_all(text).unwrap();
    let mut bzip2 = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    bzip2.write_all(text).unwrap();
    for (name, whole) in [
        ("a.nt.gz", gzip.finish().unwrap()),
        ("a.nt.zst", zstd::encode_all(&text[..], 1).unwrap()),
        ("a.nt.xz", liblzma::encode_all(&text[..], 1).unwrap()),
        ("a.nt.bz2", bzip2.finish().unwrap()),
    ] {
        // Parallel compressors write several streams, one after another.
        let twice = whole.repeat(2);
        assert_eq!(
            decompress(name, &twice[..], 1 << 30).unwrap().read_to_end(&mut Vec::new()).unwrap(),
            2 * text.len()
        );
        let text_of =
            |length: usize| decompress(name, &whole[..length], 1 << 30)?.read_to_end(&mut Vec::new());
        assert_eq!(text_of(whole.len()).unwrap(), text.len());
        (0..whole.len()).for_each(|length| assert!(text_of(length).is_err(), "{name}, {length} bytes"));
    }
}

#[test]
fn turtle_cannot_build_an_invalid_iri_from_valid_pieces() {
    for text in ["@prefix p: <e:a> . p: p: p:\u{E0001} .", "@base <e:/a> . <s> <p> <.//b:c> ."] {
        for line in read(RdfFormat::Turtle, text).unwrap_or_default() {
            assert!(read(RdfFormat::NTriples, format!("{line} .")).is_ok(), "{line}");
        }
    }
}

#[test]
fn every_syntax_may_begin_with_a_byte_order_mark() {
    for format in [RdfFormat::NTriples, RdfFormat::NQuads, RdfFormat::Turtle, RdfFormat::TriG] {
        assert_eq!(read(format, "\u{FEFF}<e:s> <e:p> <e:o> .").unwrap(), ["<e:s> <e:p> <e:o>"]);
    }
    assert_object(xml("\u{FEFF}", "<e:p rdf:resource='e:o'/>"), "<e:o>");
}

#[test]
fn labels_that_an_early_backup_could_not_spell_are_renamed_alike() {
    let text = "_:a. <e:p> \"x _:a. y\" _:a. .\n_:a <e:p> _:a. .\n";
    let mut lines = Lines::default();
    Document::new(RdfFormat::NQuads, None, BlankNodes::Restored)
        .unwrap()
        .read(text.as_bytes(), &mut lines)
        .unwrap();
    assert_eq!(lines.0, ["_:renamed612e <e:p> \"x _:a. y\" _:renamed612e", "_:a <e:p> _:renamed612e"]);
}

const RICH_DTD: &str = "<!DOCTYPE r [<!-- ] --><?pi ?><!ENTITY a 'é&#13;'><!ENTITY m \"<e:q>&a;</e:q>\">]>";
const RICH_PROPERTIES: &str = "&m;<e:p rdf:ID='i' xml:lang='en'>\r\n🧬<![CDATA[]]]]><!-- c --></e:p>\
    <e:p rdf:parseType='Literal'><a xmlns='x:'>&a;</a></e:p><e:p rdf:parseType='Collection'><e:C e:q='&a;'/></e:p>";
const RICH_TRIG: &str =
    "@base <//h/> . PREFIX p: <a#> p:g { p:\\- a [ <p> (1.5 '' \"\"\"\"\\\"é\n\"\"\"@en) ] } # c\n";

/// Readers take their text in pieces of up to 32 KiB.
#[test]
fn a_document_means_the_same_wherever_a_piece_ends() {
    for (format, text) in
        [(RdfFormat::RdfXml, xml(RICH_DTD, RICH_PROPERTIES)), (RdfFormat::TriG, RICH_TRIG.into())]
    {
        // Turtle's anonymous nodes get random labels.
        let without_labels = |lines: Vec<String>| {
            lines
                .join(" ")
                .split(' ')
                .filter(|term| !term.starts_with("_:"))
                .map(String::from)
                .collect::<Vec<_>>()
        };
        let expected = without_labels(read(format, &text).unwrap());
        for offset in 0..text.len() {
            let padded = " ".repeat((32 << 10) - offset) + &text;
            assert_eq!(without_labels(read(format, padded).unwrap()), expected, "{offset}");
        }
    }
}

#[test]
fn a_document_with_any_one_byte_changed_gives_valid_terms_or_an_error() {
    for (format, text) in
        [(RdfFormat::RdfXml, xml(RICH_DTD, RICH_PROPERTIES)), (RdfFormat::TriG, RICH_TRIG.into())]
    {
        for position in 0..text.len() {
            for byte in b" <>/&;#'\"[]()!?-:.%\\=a\xff" {
                let mut edited = text.clone().into_bytes();
                edited[position] = *byte;
                // The sink checks the terms.
                let outcome = read(format, &edited);
                assert!(
                    matches!(outcome, Ok(_) | Err(Error::Syntax { .. } | Error::Invalid(_))),
                    "{outcome:?}"
                );
            }
        }
    }
}

#[test]
fn dot_segments_are_removed_from_the_base_and_the_reference_in_every_syntax() {
    for (base, reference, expected) in [
        ("http://h/a/../b/./c", "x", "http://h/b/x"),
        ("http://h/a/b/../c", "../x?../y#../z", "http://h/x?../y#../z"),
        ("http://h/a/..", "x", "http://h/a/x"),
        ("http://h/a/../b", "#f", "http://h/a/../b#f"),
        ("http://h/a/../b", "http://i/../x", "http://i/../x"),
        ("http://h/a", "//i/../x/.", "http://i/x/"),
        ("http://h/a", "//i", "http://i"),
        ("http://h", "x/y/..", "http://h/x/"),
        ("http://h/a/b", "../../..//x", "http://h//x"),
        ("urn:a/b", "../x", "urn:/x"),
        ("urn:a", "./../x", "urn:x"),
    ] {
        let expected = format!("<{expected}>");
        assert_object(xml("", &format!("<e:p xml:base='{base}' rdf:resource='{reference}'/>")), &expected);
        for written in [reference.to_owned(), reference.replace('.', r"\u002E")] {
            let text = format!("@base<{base}>.<e:s><e:p><{written}>.");
            // The reader takes 32 KiB at a time, and any byte may be the last of those.
            for cut in 0..=text.len() {
                let lines = read(RdfFormat::Turtle, " ".repeat((32 << 10) - cut) + &text);
                assert_eq!(lines, Ok(vec![format!("<e:s> <e:p> {expected}")]), "{text}");
            }
        }
    }
}

#[test]
fn an_entity_keeps_a_zero_width_space_at_its_start() {
    assert_object(xml("<!DOCTYPE r [<!ENTITY a '&#xFEFF;&amp;'>]>", "<e:p>&a;</e:p>"), "\"\u{FEFF}&\"");
}

#[test]
fn attributes_that_are_declared_as_tokens_lose_their_surplus_spaces() {
    let dtd =
        "<!DOCTYPE r [<!ATTLIST e:p e:a ( x | y ) #IMPLIED e:b CDATA #REQUIRED e:c NMTOKENS #IMPLIED>]>";
    let lines = read(RdfFormat::RdfXml, xml(dtd, "<e:p rdf:resource='e:o' e:a=' x' e:b=' x' e:c=' x  y '/>"));
    assert_eq!(lines.unwrap()[1..], [r#"<e:o> <e:a> "x""#, r#"<e:o> <e:b> " x""#, r#"<e:o> <e:c> "x y""#]);
}

#[test]
fn instructions_in_an_xml_literal_are_canonical() {
    let document = xml("", "<e:p rdf:parseType='Literal'><?a \n b ?><?c ?></e:p>");
    assert_object(document, r#""<?a b ?><?c?>"^^<rdf:XMLLiteral>"#);
}

#[test]
fn the_prefix_xml_cannot_be_redefined() {
    assert!(read(RdfFormat::RdfXml, xml("", "<e:p xmlns:xml='e:' xml:lang='en'>a</e:p>")).is_err());
}

#[test]
fn a_name_may_follow_a_boolean_and_its_dot_without_a_space() {
    let text = "PREFIX : <e:> PREFIX true.x: <f:> :a :p true.:b :p false.:true.:c :p 'true.:d', true.x:e .";
    let spaced = "<e:a> <e:p> true . <e:b> <e:p> false . <e:true.:c> <e:p> 'true.:d', <f:e> .";
    for format in [RdfFormat::Turtle, RdfFormat::TriG] {
        for offset in 0..text.len() {
            let padded = " ".repeat((32 << 10) - offset) + text;
            assert_eq!(read(format, padded).unwrap(), read(format, spaced).unwrap(), "{offset}");
        }
    }
}

#[test]
fn an_xz_window_is_reserved_first_and_refused_if_it_is_too_large() {
    let (stored, mut reserved) = (liblzma::encode_all(&b"text"[..], 6).unwrap(), 0);
    hexad_formats::decompress_reserving("", &stored[..], 8 << 20, |bytes| reserved = bytes).unwrap();
    assert_eq!(reserved, 8 << 20);
    assert!(decompress("", &stored[..], 4 << 20).is_err());
}

#[test]
fn the_window_of_every_frame_is_reserved_before_its_text_comes() {
    let zstd = |text: &[u8], window_log| {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.window_log(window_log).unwrap();
        // Without this the encoder would learn the text's length, and choose a smaller window.
        encoder.flush().and_then(|()| encoder.write_all(text)).and_then(|()| encoder.flush()).unwrap();
        encoder.finish().unwrap()
    };
    let xz = |text: &[u8], level| liblzma::encode_all(text, level).unwrap();
    let (skippable, first) = (b"\x50\x2a\x4d\x18\x01\0\0\0x".to_vec(), [b'a'; 100]);
    for stored in [
        [zstd(&first, 10), zstd(b"b", 23)].concat(),
        [skippable.clone(), zstd(&first, 10), skippable, zstd(b"b", 23)].concat(),
        [xz(&first, 0), xz(b"b", 6)].concat(),
    ] {
        let (reserved, mut text) = (std::cell::Cell::new(0), Vec::new());
        let reader =
            hexad_formats::decompress_reserving("", &stored[..], 64 << 20, |bytes| reserved.set(bytes));
        reader.unwrap().read_to_end(&mut text).unwrap();
        assert_eq!((text, reserved.get()), ([&first[..], b"b"].concat(), 8 << 20));
        assert!(decompress("", &stored[..], 4 << 20).unwrap().read_to_end(&mut Vec::new()).is_err());
    }
}

#[test]
fn a_format_that_cannot_be_read_is_named_whatever_it_was_taken_for() {
    for (text, name) in [
        ("format-version: 1.2\n\n[Term]\nid: GO:1\n", "OBO"),
        ("# comment\n\nPrefix(:=<http://e/>)\nOntology(<http://e/>)", "functional"),
        ("Prefix: owl: <http://www.w3.org/2002/07/owl#>\n", "Manchester"),
        (
            "<?xml version='1.0'?>\n<Ontology xmlns='http://www.w3.org/2002/07/owl#'\n ontologyIRI='e:'/>",
            "OWL/XML",
        ),
    ] {
        for format in [RdfFormat::RdfXml, RdfFormat::Turtle, RdfFormat::NQuads] {
            let complaint = read(format, text).unwrap_err().to_string();
            assert!(complaint.contains(name) && complaint.contains("robot convert"), "{complaint}");
        }
    }
    assert_eq!(read(RdfFormat::Turtle, "Prefix : <e:> :s :p :o .").unwrap().len(), 1);
}
