//! A language tag is found by any spelling of it, as the data had it or in lower case.

use hexad_tests::Cluster;

#[test]
fn a_tag_is_compared_whatever_its_case() {
    let cluster = Cluster::start(1);
    let data = "<urn:a> <urn:label> 'tumour'@en-GB, 'Geschwulst'@de; <urn:wants> 'en-GB', <urn:any>";
    cluster.update(1, &format!("INSERT DATA {{ {data} }}")).ok();
    let labels =
        |rest: &str| cluster.select(1, &format!("SELECT ?l {{ ?s <urn:label> ?l {rest} }}")).concat();
    let british = ["\"tumour\"@en-gb"];
    for rest in [
        "FILTER(LANG(?l) = 'en-GB')",
        "FILTER('en-gb' = LANG(?l))",
        "FILTER(sameTerm(STR(LANG(?l)), 'en-GB'))",
        "FILTER(LANG(?l) IN ('fr', 'en-GB'))",
        "FILTER(LANG(?l) NOT IN ('DE'))",
        "FILTER(STRENDS(LANG(?l), '-GB'))",
        "FILTER(STRAFTER(LANG(?l), '-') = 'GB')",
        "FILTER(REGEX(LANG(?l), '^en-(GB|US)$'))",
        "FILTER(UCASE(LANG(?l)) = 'EN-GB')",
        "FILTER(COALESCE(LANG(?l), '') = CONCAT('en-', 'GB'))",
        "BIND(LANG(?l) AS ?tag) FILTER(?tag = 'en-GB')",
        "BIND(LANG(?l) AS ?tag) VALUES ?tag { 'en-GB' }",
        "BIND(LANG(?l) AS ?tag) VALUES ?tag { 'en-GB' 'en-gb' }",
        "BIND(LANG(?l) AS ?tag) MINUS { VALUES ?tag { 'DE' } }",
        "BIND(LANG(?l) AS ?tag) FILTER NOT EXISTS { ?s <urn:not> ?tag } FILTER(?tag = 'en-GB')",
        "{ ?s <urn:not> ?t } UNION { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) FILTER(?t = 'en-GB') }",
        "FILTER(LANG(?l) != 'de' && !REGEX(LANG(?l), '^[A-Z]') && !CONTAINS(UCASE('en-gb'), LANG(?l)))",
        "VALUES ?tag { 'en-GB' } FILTER(LANG(?l) = ?tag)",
        "; <urn:wants> ?tag FILTER(LANG(?l) = ?tag)",
        "; <urn:wants> ?tag FILTER(?tag IN (LANG(?l), '*'))",
        "; <urn:wants> ?tag FILTER(REGEX(LANG(?l), ?tag))",
        "FILTER(REGEX('en-GB fr', LANG(?l)) && !REGEX('en-GB', 'gb'))",
        "; <urn:wants> ?tag FILTER(REGEX(LANG(?l), IF(?tag IN ('', '*'), 'en', ?tag)))",
        "; <urn:wants> ?tag FILTER(IF(?tag IN ('', '*'), 'en', ?tag) IN (LANG(?l), 'all'))",
        "VALUES ?x { 'en_GB' } FILTER(REGEX(LANG(?l), REPLACE(?x, '_', '-')))",
        "; <urn:wants> ?tag FILTER(REGEX(LANG(?l), CONCAT('^', ?tag), 's'))",
        "VALUES ?x { 'N/A' } FILTER(LANG(?l) != 'de' && ?x IN (LANG(?l), 'N/A') && ?x NOT IN (LANG(?l), 'n/a'))",
        "VALUES ?x { '^[A-Z]' } FILTER(LANG(?l) != 'de' && !REGEX(LANG(?l), ?x))",
        "FILTER(REGEX(LANG(?l), '^en'@en) && 1 IN (LANG(?l), 1))",
        "; <urn:wants> ?tag FILTER(isIRI(?tag) && LANG(?l) != ?tag && LANG(?l) != 'de')",
    ] {
        assert_eq!(labels(rest), british, "{rest}");
    }
    let preferred =
        "SELECT ?l { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) } ORDER BY DESC(?t = 'en-GB') ?t LIMIT 1";
    assert_eq!(cluster.select(1, preferred).concat(), british);
    // Other strings keep their case, even in a variable that holds tags too.
    let mixed = "{ ?s <urn:label> ?l BIND(LANG(?l) AS ?t) } UNION { BIND('Bob' AS ?t) }";
    assert_eq!(cluster.select(1, &format!("SELECT ?t {{ {mixed} FILTER(?t = 'Bob') }}")).len(), 1);

    cluster
        .update(1, "DELETE { ?s <urn:label> ?l } WHERE { ?s <urn:label> ?l FILTER(LANG(?l) != 'en-GB') }")
        .ok();
    assert_eq!(labels(""), british);
}

#[test]
fn a_clean_up_keeps_the_labels_that_it_spares() {
    let cluster = Cluster::start(1);
    let data = "<urn:a> <urn:label> 'anti-C'@en-GB. <urn:b> <urn:label> 'anti-c'@en-GB. <urn:c> <urn:code> 'en-GB', 'EN-GB'";
    cluster.update(1, &format!("INSERT DATA {{ {data} }}")).ok();
    for rest in [
        "FILTER(LANG(?l) != 'en-GB')",
        "FILTER(LANG(?l) != 'en-gb')",
        "FILTER(REGEX(CONCAT(STR(?l), '@', LANG(?l)), '[^a-zA-Z0-9 @-]'))",
        "BIND(LANG(?l) AS ?t) OPTIONAL { ?x <urn:code> ?t } FILTER(?t != 'en-gb')",
        "BIND(LANG(?l) AS ?t) OPTIONAL { ?x <urn:code> ?t } FILTER(!STRSTARTS(?t, 'en-gb'))",
        "BIND(CONCAT(LANG(?l), ':', STR(?l)) AS ?k) \
         { ?x <urn:label> ?m BIND(CONCAT(LANG(?m), ':', STR(?m)) AS ?k) } FILTER(?x != ?s)",
    ] {
        cluster
            .update(1, &format!("DELETE {{ ?s <urn:label> ?l }} WHERE {{ ?s <urn:label> ?l {rest} }}"))
            .ok();
        assert_eq!(cluster.select(1, "SELECT ?l { ?s <urn:label> ?l }").len(), 2, "{rest}");
    }
}

#[test]
fn a_clean_up_whose_capitals_could_match_no_tag_is_refused_and_works_in_lower_case() {
    let cluster = Cluster::start(1);
    for rest in [
        "OPTIONAL { ?x <urn:code> ?t } FILTER(?t != 'en-GB')",
        "OPTIONAL { ?x <urn:code> ?t } FILTER(?t NOT IN ('fr', 'en-GB'))",
        "FILTER(IF(?t = '', 'N/A', ?t) != 'en-GB')",
        "VALUES ?wanted { 'en-GB' } FILTER(!REGEX(?wanted, ?t))",
        "BIND('en-GB fr' AS ?wanted) FILTER(!STRSTARTS(?wanted, ?t))",
        "FILTER(REPLACE(?t, '-', '_') != 'en_GB')",
        "FILTER(!REGEX(?t, IF(EXISTS { ?s a <urn:German> }, 'de', 'en-GB')))",
        "FILTER(CONCAT(STR(?l), '@', ?t) != 'Colour@en-GB')",
        "FILTER(!sameTerm(STRDT(?t, <urn:tag>), 'en-GB'^^<urn:tag>))",
        "FILTER(ENCODE_FOR_URI(?t) != 'en-GB' && STR(?s) != 'https://shop.example/en-gb/')",
        "FILTER(ENCODE_FOR_URI(?t) != 'en-GB')",
        "FILTER(?t < 'en' || ?t > 'en-GB')",
        "MINUS { VALUES ?u { 'en-GB' } { ?s <urn:label> ?l BIND(LANG(?l) AS ?u) } }",
        "FILTER NOT EXISTS { ?s <urn:label> ?l VALUES ?t { 'en-GB' } }",
        "{ SELECT ?l (MIN(LANG(?l)) AS ?u) { ?s <urn:label> ?l } GROUP BY ?l } FILTER(?u != 'en-GB')",
    ] {
        cluster.update(1, "INSERT DATA { <urn:a> <urn:label> 'Colour'@en-GB, 'Farbe'@de }").ok();
        let pattern = format!("WHERE {{ ?s <urn:label> ?l BIND(LANG(?l) AS ?t) {rest} }}");
        let update = format!("DELETE {{ ?s <urn:label> ?l }} {pattern}");
        let reply = cluster.update(1, &update);
        assert!(reply.status == 400 && reply.text().contains("lower case"), "{rest}: {}", reply.text());
        let labels = || cluster.select(1, "SELECT ?l { ?s <urn:label> ?l }").concat();
        assert_eq!(labels().len(), 2, "{rest}");
        cluster.query(1, &format!("SELECT * {pattern}")).ok();
        cluster.update(1, &format!("INSERT {{ ?s <urn:other> ?l }} {pattern}")).ok();
        cluster.update(1, &update.replace("GB", "gb")).ok();
        assert_eq!(labels(), ["\"Colour\"@en-gb"], "{rest}");
    }
}

#[test]
fn a_clean_up_whose_capitals_do_no_harm_is_not_refused() {
    let cluster = Cluster::start(1);
    for rest in [
        "FILTER(?t != 'en-GB')",
        "FILTER(!LANGMATCHES(?t, 'en-GB'))",
        "FILTER(!sameTerm(?l, STRLANG(STR(?l), 'en-GB')))",
        "MINUS { VALUES ?t { 'en-GB' } }",
        "VALUES ?t { 'de' 'de-AT' }",
        "VALUES ?wanted { 'en-GB' } FILTER(?t != ?wanted && !REGEX(?t, ?wanted) && ?wanted NOT IN (?t, '*'))",
        "VALUES ?wanted { 'en-GB' } FILTER(!STRSTARTS(LCASE(?wanted), ?t) && !REGEX(?wanted, ?t, 'i'))",
        "VALUES ?wanted { 'de-AT' } FILTER(IF(?t = '', 'N/A', ?t) = REPLACE(?wanted, '-.*', ''))",
        "OPTIONAL { ?x <urn:code> ?t } FILTER(?t NOT IN ('en-GB', 'en-gb'))",
        "?s <urn:locale> ?locale FILTER(?locale = 'en-GB' && CONCAT('@', ?t) = '@de')",
        "FILTER(CONCAT(?t, '-AT') = 'de-AT')",
        "FILTER(CONCAT(STRBEFORE(?t, '-'), '-', UCASE(STRAFTER(?t, '-'))) != 'en-GB')",
        "FILTER(CONCAT(STR(?l), '@', ?t) IN ('Farbe@de', 'pre-OP@en'))",
        "FILTER(IF(?t = 'de', 'N/A', ?t) = 'N/A')",
        "BIND(IF(?t = '', 'en-GB', ?t) AS ?new) FILTER(?new = 'de' || ?new != ?t)",
        "{ ?s <urn:not> ?m BIND(LANG(?m) AS ?u) } UNION { ?s <urn:locale> ?u FILTER(?u = 'en-GB') } FILTER(?t = 'de')",
    ] {
        cluster
            .update(1, "INSERT DATA { <urn:a> <urn:label> 'Colour'@en-GB, 'Farbe'@de; <urn:locale> 'en-GB' }")
            .ok();
        let pattern = format!("?s <urn:label> ?l BIND(LANG(?l) AS ?t) {rest}");
        let reply = cluster.update(1, &format!("DELETE {{ ?s <urn:label> ?l }} WHERE {{ {pattern} }}"));
        let labels = cluster.select(1, "SELECT ?l { ?s <urn:label> ?l }").concat();
        assert_eq!(labels, ["\"Colour\"@en-gb"], "{rest}: {}", reply.text());
    }
}
