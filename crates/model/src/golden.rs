//! A term's hash says which shard has it, and an inline id is stored in place of its term. Both are on every disk, so
//! these numbers, which are those of format 12, can never change.

use crate::{Band, Bands, Id, Inline, Term, TermKind};

fn typed(value: &str, datatype: &str) -> Term {
    Term::typed(value, &format!("http://www.w3.org/2001/XMLSchema#{datatype}"))
}

/// These are of format 14.
#[test]
fn terms_keep_their_buckets_in_a_band() {
    let bands = Bands::new(vec![Band::new("<https://", 4000, 1000)], 1).unwrap();
    assert_eq!(bands.bucket(Term::iri("https://example.org/gène").as_ref()), 244);
}

#[test]
fn terms_keep_their_hashes_and_buckets() {
    let terms = [
        Term::iri("https://example.org/gène"),
        Term::from_rdf(&oxrdf::BlankNode::new_unchecked("b1")),
        Term::from_rdf(&oxrdf::Literal::new_language_tagged_literal_unchecked("gene", "en-gb")),
        typed("", "string"),
        typed(&"ACGT".repeat(40), "string"),
        typed(&"ACGT".repeat(500), "string"),
        typed("1.0E0", "double"),
    ];
    let found = terms.map(|term| (term.as_ref().stable_hash(), term.as_ref().hashed_bucket()));
    assert_eq!(
        found,
        [
            (1150227212954286882, 2850),
            (13978492526379063665, 2417),
            (3798702969852837917, 29),
            (2844895380948538806, 1462),
            (7106473800738209701, 4005),
            (6157329018347841645, 2157),
            (17963497615407378096, 3760)
        ]
    );
}

#[test]
fn stored_ids_keep_their_bits() {
    assert_eq!(
        TermKind::ALL.map(|kind| Id::stored(kind, 0xABC, 5).0),
        [0x1000_0000_0000_5ABC, 0x2000_0000_0000_5ABC, 0x3000_0000_0000_5ABC]
    );
}

#[test]
fn the_same_values_are_inline_and_keep_their_ids() {
    let cases: &[(&str, &str, Option<u64>)] = &[
        ("0", "integer", Some(0x8800000000000000)),
        ("1", "integer", Some(0x8800000000000001)),
        ("-1", "integer", Some(0x87FFFFFFFFFFFFFF)),
        ("01", "integer", None),
        ("+1", "integer", None),
        ("576460752303423487", "integer", Some(0x8FFFFFFFFFFFFFFF)),
        ("576460752303423488", "integer", None),
        ("-576460752303423488", "integer", Some(0x8000000000000000)),
        ("-576460752303423489", "integer", None),
        ("1.5", "decimal", Some(0x98000000000000F1)),
        ("1.50", "decimal", Some(0x9800000000000962)),
        ("-0.001", "decimal", Some(0x97FFFFFFFFFFFFF3)),
        ("0.0", "decimal", Some(0x9800000000000001)),
        ("-0.0", "decimal", None),
        ("7", "decimal", Some(0x9800000000000070)),
        (".5", "decimal", None),
        ("0.123456789012345", "decimal", Some(0x9807048860DDF79F)),
        ("0.1234567890123456", "decimal", None),
        ("true", "boolean", Some(0xA000000000000001)),
        ("false", "boolean", Some(0xA000000000000000)),
        ("1", "boolean", None),
        ("2024-02-29", "date", Some(0xB0000000000B7D5B)),
        ("0001-01-01", "date", Some(0xB000000000000174)),
        ("9999-12-31", "date", Some(0xB00000000038C33F)),
        ("2023-02-31", "date", Some(0xB0000000000B7BE9)),
        ("2024-02-29Z", "date", None),
        ("-0044-03-15", "date", None),
        ("2024-02-29T23:59:59", "dateTime", Some(0xC000001E4B8993FE)),
        ("2024-02-29T23:59:59Z", "dateTime", Some(0xC000001E4B8993FF)),
        ("2024-02-29T23:59:59.5Z", "dateTime", None),
        ("2024-02-29T23:59:59+02:00", "dateTime", None),
        ("1.0E0", "double", None),
        ("1", "int", None),
    ];
    for &(value, datatype, id) in cases {
        let (term, id) = (typed(value, datatype), id.map(Id));
        assert_eq!(Inline::id_of(term.as_ref()), id, "{value} as {datatype}");
        assert!(id.is_none_or(|id| Inline::from_id(id).unwrap().to_term() == term), "{value} as {datatype}");
    }
}
