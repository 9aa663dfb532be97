//! A reader never takes more memory than it has asked for, and its work is bounded, whatever the document.

#[path = "../../../tests/counting_allocator.rs"]
mod counting_allocator;

use hexad_formats::{BlankNodes, Document, Sink};
use hexad_model::{Error, Result, TermParts};
use oxrdfio::RdfFormat;

use self::counting_allocator::ALLOCATED;

const LIMIT_BYTES: usize = 32 << 20;
/// For small things that no reader counts.
const SLACK_BYTES: usize = 256 << 10;

/// Throws quads away, as a bulk load in effect does, so that only the reader's own bounds can stop it.
#[derive(Default)]
struct Limited {
    granted_bytes: usize,
    quads: usize,
}

impl Sink for Limited {
    fn quad(&mut self, _: [TermParts<'_>; 3], _: Option<TermParts<'_>>) -> Result<()> {
        self.quads += 1;
        Ok(())
    }

    fn reserve(&mut self, bytes: usize) -> Result<()> {
        if bytes > LIMIT_BYTES {
            return Err(Error::OverBudget("the test's limit".into()));
        }
        self.granted_bytes = self.granted_bytes.max(bytes);
        Ok(())
    }
}

/// The number of quads, and the memory that was granted.
#[track_caller]
fn read(format: RdfFormat, text: &str) -> Result<(usize, usize)> {
    let (document, mut sink) = (Document::new(format, None, BlankNodes::Fresh(0))?, Limited::default());
    ALLOCATED.set((0, 0));
    let outcome = document.read(text.as_bytes(), &mut sink);
    let (peak, granted) = (ALLOCATED.get().1 as usize, sink.granted_bytes);
    assert!(peak <= granted + SLACK_BYTES, "took {peak} bytes with leave for {granted}: {text:.300}");
    outcome.map(|()| (sink.quads, granted))
}

fn xml(entities: &str, content: &str) -> String {
    format!(
        "<!DOCTYPE r [{entities}]><r:RDF xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns='e:'>{content}</r:RDF>"
    )
}

fn numbered(count: usize, text: impl Fn(usize) -> String) -> String {
    (0..count).map(text).collect()
}

#[test]
fn rdf_xml_that_expands_is_refused() {
    let long = format!("<!ENTITY k '{}'><!ENTITY long 'e:{}'>", "x".repeat(1000), "&k;".repeat(500));
    let tenfold = |leaf| {
        let level = |level| format!("<!ENTITY e{} '{}'>", level + 1, format!("&e{level};").repeat(10));
        format!("<!ENTITY e0 '{leaf}'>{}", numbered(12, level))
    };
    let attributes = numbered(20_000, |n| format!(" p:a{n}=''"));
    let declarations = numbered(2000, |n| format!(" xmlns:p{n}='&long;'"));
    for document in [
        xml(&long, &format!("<p:A xmlns:p='&long;'>{}", "<p:p><p:A>".repeat(2000))),
        xml(&long, &format!("<A xmlns:p='&long;'{attributes}/>")),
        xml(&long, &format!("<A{declarations}/>")),
        xml(&long, &format!("<A r:about='&long;'>{}</A>", "<p/>".repeat(100_000))),
        xml(&long, &format!("<A xml:base='&long;/'>{}", "<p xml:base='a/'><A>".repeat(2000))),
        xml(
            &long,
            &format!("<A xmlns:p='&long;'><p r:parseType='Literal'>{}</p></A>", "<p:a/>".repeat(2000)),
        ),
        xml(&long, &format!("<A><p>{}</p></A>", "&long;".repeat(2000))),
        xml(&tenfold("x"), "<A><p>&e12;</p></A>"),
        xml(&tenfold(""), "<A><p>&e12;</p></A>"),
        xml(&tenfold(""), "<A p:q='&e12;'/>"),
        xml(&tenfold("<A/>"), "&e12;"),
        xml("", &"<A><p>".repeat(200_000)),
        xml("", &format!("<A><p r:parseType='Literal'>{}", "<a>".repeat(400_000))),
        xml("", &format!("<!--{}", "x".repeat(20 << 20))),
    ] {
        let outcome = read(RdfFormat::RdfXml, &document);
        assert!(
            matches!(outcome, Err(Error::OverBudget(_))),
            "{outcome:?}: {:.200}",
            &document[document.len() - 99..]
        );
    }
}

#[test]
fn turtle_that_expands_is_refused() {
    let long = format!("<e:/{}/>", "x".repeat(200_000));
    // Quotes, brackets and comments inside other tokens must not hide what follows.
    let decoys = r#"<e:s> <e:#'> "", '"', """ "" \""" # """, ''''a''', "\\" . # ' "#.to_owned() + "\n";
    for text in [
        format!("{decoys}@prefix p: {long} . p:s p:p {}", "[p:\\' ".repeat(10_000)),
        format!("{decoys}BASE{long} <s> <p> {}", "[<p>".repeat(10_000)),
        format!("@base {long} . {}", numbered(10_000, |n| format!("PREFIX p{n}:#\n<>"))),
        format!("@base {long} . {}", "@base<a>.".repeat(100_000)),
        format!("{long} <e:p> 0{} .", ",1".repeat(100_000)),
        format!("<e:s> <e:p> {}", "(".repeat(1_000_000)),
        format!("<e:s> <e:p> '''{}", "x\n".repeat(10 << 20)),
    ] {
        let outcome = read(RdfFormat::TriG, &text);
        assert!(matches!(outcome, Err(Error::OverBudget(_))), "{outcome:?}: {}", &text[text.len() - 99..]);
    }
    assert!(matches!(read(RdfFormat::NTriples, &"x".repeat(40 << 20)), Err(Error::OverBudget(_))));
}

#[test]
fn memory_does_not_grow_with_the_length_of_an_ordinary_document() {
    const COUNT: usize = 50_000;
    let turtle = "@base <http://e/a/> . @prefix p: <b#> . <s> p:database <x> ; p: <y>, [ p:q (1) ] .\n";
    let description = "<A r:about='&e;s' xmlns:p='&e;'><p:p>text</p:p><q r:parseType='Literal'><b/></q></A>";
    let list = format!("<A><p r:parseType='Collection'>{}</p></A>", "<A/>".repeat(COUNT));
    for (format, text, quads) in [
        (RdfFormat::Turtle, turtle.repeat(COUNT), 6 * COUNT),
        (RdfFormat::NTriples, "<e:s> <e:p> \"\\n\" .\n".repeat(COUNT), COUNT),
        (RdfFormat::RdfXml, xml("<!ENTITY e 'http://e/'>", &description.repeat(COUNT)), 3 * COUNT),
        (RdfFormat::RdfXml, xml("", &list), 3 * COUNT + 2),
    ] {
        let (found, granted_bytes) = read(format, &text).unwrap();
        assert_eq!(found, quads);
        assert!(granted_bytes < 2 << 20, "{granted_bytes} bytes for {format}");
    }
}

#[test]
fn long_literals_and_deep_nests_are_read_if_there_is_room() {
    let literal = "x".repeat(3 << 20);
    let nest = |open: &str, middle: &str, close: &str| open.repeat(5000) + middle + &close.repeat(5000);
    for (format, text) in [
        (RdfFormat::NTriples, format!("<e:s> <e:p> \"\\n{literal}\" .")),
        (RdfFormat::Turtle, format!("<e:s> <e:p> '{literal}' .")),
        (RdfFormat::RdfXml, xml("", &format!("<A><p>{literal}</p></A>"))),
        (RdfFormat::Turtle, format!("<e:s> <e:p> {} .", nest("[ <e:p> ", "1", "]"))),
        (RdfFormat::RdfXml, xml("", &nest("<A><p>", "1", "</p></A>"))),
    ] {
        read(format, &text).unwrap();
    }
}

const JSON_LD: RdfFormat = RdfFormat::JsonLd { profile: oxrdfio::JsonLdProfileSet::empty() };

/// Each is read at sizes that double, so that the bound is tested both where it is granted and where it is refused.
#[test]
fn json_ld_takes_no_more_than_it_asks_for_however_it_expands() {
    let long = "x".repeat(5000);
    let list = |count, item: &str| vec![item; count].join(",");
    let terms = |count| numbered(count, |n| format!(r#""t{n}":"e:{n}","#));
    let nest = |open: &str, middle: &str, close: &str| open.repeat(40) + middle + &close.repeat(40);
    let documents: [&dyn Fn(usize) -> String; 20] = [
        &|n| {
            let context = format!(
                r#"{{"@context":{{"T":{{"@id":"e:T","@context":{{{}"q":"e:q"}}}}}},"e:p":"#,
                terms(n)
            );
            context + &nest(r#"{"@type":"T","e:p":"#, "1", "}") + "}"
        },
        &|n| {
            let context = r#"{"e:p":{"@container":["@graph","@index"],"@index":"e:i"}}"#;
            format!(r#"{{"@context":{context},"e:p":{{{}"{long}":[{}]}}}}"#, terms(n), list(n, "{}"))
        },
        &|n| {
            let context = format!(r#"{{"@vocab":"e:{long}","p":{{"@container":"@type"}}}}"#);
            format!(r#"{{"@context":{context},"p":{{"T":[{}]}}}}"#, list(n, r#""e:o""#))
        },
        &|n| format!(r#"{{"@nest":[{}]}}"#, list(n, r#"{"@type":"e:T","@included":{},"e:p":[[[]]]}"#)),
        &|n| format!(r#"{{"e:p":{{"@type":"@json","@value":"{}"}}}}"#, "\\u0001".repeat(10 * n)),
        &|n| format!(r#"{{"@id":"_:{}","e:p":1}}"#, "é".repeat(10 * n)),
        &|n| format!(r#"{{"@context":{{"@vocab":"e:{long}"}},{}"p":1}}"#, terms(n)),
        &|n| format!(r#"{{"@id":"e:{long}","e:p":[{}]}}"#, list(n, "1")),
        &|n| format!(r#"{{"@context":{{"a":"@id","b":"a"}},"b":"e:{long}","e:p":[{}]}}"#, list(n, "1")),
        &|n| format!(r#"{{"@context":{{"p":"e:{long}/"}},"p:p":[{}]}}"#, list(n, r#"{"@id":"p:o"}"#)),
        &|n| format!(r#"{{"@context":{{"@vocab":"e:{long}"}},"@type":[{}]}}"#, list(n, r#""t""#)),
        &|n| {
            format!(
                r#"{{"@context":{{"@language":"en-x{}"}},"e:p":[{}]}}"#,
                "-abcd".repeat(1000),
                list(n, r#""""#)
            )
        },
        &|n| {
            format!(
                r#"{{"@context":[{}],"p":[{}]}}"#,
                list(50, &format!(r#"{{"@vocab":"{long:.200}"}}"#)).replacen("xx", "e:", 1),
                list(n, "1")
            )
        },
        &|n| format!(r#"{{"e:p":{{"@list":[{}]}}}}"#, list(n, "{}")),
        &|n| nest(r#"{"e:p":"#, &format!("[{}]", list(n, "1")), "}"),
        &|n| {
            format!(
                r#"{{"@context":{{{}"p":"e:p"}},"p":{}}}"#,
                terms(n),
                nest(r#"{"@context":{},"p":"#, "1", "}")
            )
        },
        &|n| {
            format!(
                r#"{{"@context":{{{}"p":{{"@id":"e:p","@context":{{}}}}}},"p":{}}}"#,
                terms(n),
                nest(r#"{"p":"#, "1", "}")
            )
        },
        &|n| {
            format!(
                r#"{{"@context":{{"p":{{"@id":"e:p","@context":{{{}"q":"e:q"}}}}}},"p":{}}}"#,
                terms(n),
                nest(r#"{"p":"#, "1", "}")
            )
        },
        &|n| {
            format!(
                r#"{{"@context":{{"p":"e:{long}/",{}"q":"e:q"}},"q":1}}"#,
                numbered(n, |n| format!(r#""t{n}":"p:{n}","#))
            )
        },
        &|n| format!(r#"{{"e:p":{{"@type":"@json","@value":[{}]}}}}"#, list(n, r#"{"a":[]}"#)),
    ];
    for document in documents {
        assert!(
            read(JSON_LD, &document(1)).is_ok(),
            "{:?}: {:.300}",
            read(JSON_LD, &document(1)),
            document(1)
        );
        let mut outcomes = (1..22).map(|power| read(JSON_LD, &document(1 << power)));
        assert!(
            matches!(outcomes.find(Result::is_err), Some(Err(Error::OverBudget(_)))),
            "{:.300}",
            document(1)
        );
    }
}

#[test]
fn json_ld_cannot_overflow_the_stack() {
    let chain = numbered(5000, |n| format!(r#""t{}":"t{n}:a/","#, n + 1));
    let nest = |depth| r#"{"e:p":"#.repeat(depth) + "1" + &"}".repeat(depth);
    assert_eq!(read(JSON_LD, &nest(99)).unwrap().0, 99);
    for text in [nest(100_000), "[".repeat(100_000), format!(r#"{{"@context":{{{chain}"t0":"e:/"}}}}"#)] {
        assert!(matches!(read(JSON_LD, &text), Err(Error::Syntax { .. })), "{text:.100}");
    }
}

/// Each term is defined by the next, so that the first has to wait for all the others. The chains are short enough to
/// fit in memory, so only a limit on their depth can refuse them.
#[test]
fn no_chain_of_json_ld_terms_overflows_the_stack() {
    let links: [&dyn Fn(usize, usize) -> String; 6] = [
        &|n, next| format!(r#""e:{n:05}":"e:{next:05}","#),
        &|n, next| format!(r#""http://e/{n:05}":"http://e/{next:05}","#),
        &|n, next| format!(r#""@{n:05}":"@{next:05}","#),
        &|n, next| format!(r#""e:{n:05}":{{"@type":"e:{next:05}"}},"#),
        &|n, next| format!(r#""e:{n:05}":{{"@reverse":"e:{next:05}"}},"#),
        &|n, next| format!(r#""t{n:05}":"t{next:05}:a/","#),
    ];
    for link in links {
        let context = format!(r#"{{{}"p":"e:p"}}"#, numbered(1500, |n| link(n, n + 1)));
        for context in [format!(r#"{{"q":{{"@id":"e:q","@context":{context}}}}}"#), context] {
            let outcome = read(JSON_LD, &format!(r#"{{"@context":{context},"e:p":1}}"#));
            assert!(matches!(outcome, Err(Error::Syntax { .. })), "{outcome:?}: {context:.100}");
        }
    }
}

#[test]
fn json_ld_contexts_whose_cost_is_the_square_of_their_length_stay_within_their_memory() {
    let long = "x".repeat(400);
    for count in [100, 200, 400, 800, 1600] {
        let nulls = vec!["null"; count].join(",");
        let chain =
            |mark: &str| numbered(count, |n| format!(r#""{mark}{:04}":"{mark}{n:04}:{long}/","#, n + 1));
        let protected = numbered(count, |n| format!(r#""t{n}":"e:p","#));
        for text in [
            format!(r#"{{"@context":{{{}"@0000":"e:/"}},"e:p":1}}"#, chain("@")),
            format!(r#"{{"@context":{{{}"t0000":"e:/"}},"e:p":1}}"#, chain("t")),
            format!(
                r#"{{"@context":{{{protected}"@protected":true}},"e:p":{{"@context":[{nulls}],"e:p":1}}}}"#
            ),
        ] {
            // This checks the memory, whether the document is read or refused.
            read(JSON_LD, &text).ok();
        }
    }
}

#[test]
fn a_json_ld_array_of_any_length_is_read_in_the_same_memory() {
    let nodes =
        vec![r#"{"@id":"http://e/s","http://e/p":[{"@value":"some text"},{"@id":"http://e/o"}]}"#; 50_000];
    let (quads, granted_bytes) = read(JSON_LD, &format!("[{}]", nodes.join(",\n"))).unwrap();
    assert!(quads == 100_000 && granted_bytes < 6 << 20, "{quads} quads in {granted_bytes} bytes");
}
