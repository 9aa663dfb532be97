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
