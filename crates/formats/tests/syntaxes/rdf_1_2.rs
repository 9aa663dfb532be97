//! What RDF 1.2 adds is refused by that name in every syntax, and is never read as other statements.

use oxrdfio::RdfFormat;

use crate::json_ld::JSON_LD;
use crate::{read, read_leniently};

#[track_caller]
fn assert_named(format: RdfFormat, text: &str) {
    let error = read(format, text).expect_err(text).to_string();
    assert!(error.contains("RDF 1.2") && error.starts_with("line "), "{text}: {error}");
}

#[track_caller]
fn assert_refused_even_leniently(format: RdfFormat, text: &str) {
    assert_named(format, text);
    assert!(read_leniently(format, text).expect_err(text).to_string().contains("RDF 1.2"), "{text}");
}

fn rdf_xml(root: &str, node: &str, property: &str) -> String {
    format!(
        "<r:RDF xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns:i='http://www.w3.org/2005/11/its' xmlns='e:' \
         {root}><r:Description r:about='e:s' {node}>{property}</r:Description></r:RDF>"
    )
}

#[test]
fn in_rdf_xml() {
    for attribute in
        ["r:version='1.2'", "r:annotation='e:r'", "r:annotationNodeID='r'", "i:dir='rtl'", "i:version='2.0'"]
    {
        assert_refused_even_leniently(RdfFormat::RdfXml, &rdf_xml(attribute, "", ""));
        assert_refused_even_leniently(RdfFormat::RdfXml, &rdf_xml("", attribute, ""));
        for rest in ["r:resource='e:o'/>", "/>", ">text</p>", "r:parseType='Resource'/>"] {
            assert_refused_even_leniently(
                RdfFormat::RdfXml,
                &rdf_xml("", "", &format!("<p {attribute} {rest}")),
            );
        }
    }
    let triple = "<p r:parseType='Triple'><r:Description r:about='e:a'><q>b</q></r:Description></p>";
    assert_refused_even_leniently(RdfFormat::RdfXml, &rdf_xml("", "", triple));
}

#[test]
fn in_turtle_and_trig() {
    for format in [RdfFormat::Turtle, RdfFormat::TriG] {
        for text in [
            "VERSION '1.2'",
            "@version '1.2' .",
            "<< <s> <p> <o> >> <q> 1 .",
            "<<\n<s> <p> <o>\n>> <q> 1 .",
            "<r> <q> <<(<s> <p> 1)>> .",
            "<s> <p> <o> {| <q> 1 |} .",
            "<s> <p> 'o' ~ <r> .",
        ] {
            assert_refused_even_leniently(format, text);
        }
        let directed = "<s> <p> 'a'@ar--rtl .";
        assert_named(format, directed);
        assert_eq!(read_leniently(format, directed).unwrap(), (vec![], vec![1]));
    }
}

#[test]
fn in_lines_of_which_a_lenient_reader_keeps_the_others() {
    for format in [RdfFormat::NTriples, RdfFormat::NQuads] {
        for line in [
            "VERSION \"1.2\"",
            "<e:r> <e:q> <<( <e:s> <e:p> <e:o> )>> .",
            "<e:é> <e:q> <<(<e:s><e:p>\"o\")>>.",
            "<< <e:s> <e:p> <e:o> >> <e:q> \"a\" .",
            "<e:s> <e:p> <e:o> {| <e:q> \"a\" |} .",
            "<e:s> <e:p> \"a\"@ar--rtl.",
        ] {
            let text = format!("{line}\n<e:s> <e:p> <e:1> .\n");
            assert_named(format, &text);
            assert_eq!(read_leniently(format, &text).unwrap(), (vec!["<e:s> <e:p> <e:1>".into()], vec![1]));
        }
    }
}

#[test]
fn in_json_ld() {
    for text in [
        r#"{"@id": {"@id": "e:s", "e:p": 1}, "e:q": 2}"#,
        r#"{"e:p": {"@id": "e:o", "@annotation": {"e:q": 2}}}"#,
        r#"{"e:p": {"@value": 1, "@annotation": {"e:q": 2}}}"#,
        r#"{"e:p": {"@triple": {"@id": "e:s", "e:q": 2}}}"#,
        r#"{"@reifies": {"@id": "e:s", "e:q": 2}}"#,
    ] {
        assert_refused_even_leniently(JSON_LD, text);
    }
}

#[test]
fn what_only_looks_like_it_is_read_or_blamed_on_its_real_fault() {
    let literal = "<p r:parseType='Literal'><b i:dir='rtl' r:version='1'/></p><r:version>1</r:version>";
    assert_eq!(read(RdfFormat::RdfXml, rdf_xml("", "xmlns:e='e:' e:version='1'", literal)).unwrap().len(), 3);
    assert_eq!(read(RdfFormat::TriG, "<g> {<~s> <p> '<< {| ~'@version }").unwrap().len(), 1);
    for line in ["<e:~s> <e:p> \"<< \\\" @a--rtl\" junk . # <<", "<e:s> <e:p> \"a \"b\" ~ c\" ."] {
        assert!(!read(RdfFormat::NTriples, line).unwrap_err().to_string().contains("RDF 1.2"), "{line}");
    }
}
