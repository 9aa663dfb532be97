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
        "; <urn:wants> ?tag FILTER(isIRI(?tag) && LANG(?l) != ?tag && LANG(?l) != 'de')",
        "BIND(LANG(?l) AS ?t) OPTIONAL { ?x <urn:not> ?t } FILTER(?t = 'en-GB')",
        "BIND(LANG(?l) AS ?t) OPTIONAL { ?x <urn:wants> ?t FILTER(?t = 'en-GB') } FILTER(BOUND(?x))",
        "BIND(LANG(?l) AS ?t) ?x <urn:wants> ?t FILTER(?t = 'en-GB' && ?t = 'en-gb')",
        "BIND(LANG(?l) AS ?t) FILTER EXISTS { ?x <urn:wants> ?t }",
        "BIND(LANG(?l) AS ?t) FILTER EXISTS { { ?x <urn:not> ?t } UNION { FILTER(?t = 'en-GB') } }",
        "BIND(LANG(?l) AS ?t) FILTER EXISTS { ?x <urn:wants> ?t VALUES ?t { 'EN-gb' } }",
        "{ VALUES ?t { 'en-GB' } { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) } }",
        "; <urn:wants> ?t { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) }",
        "; <urn:wants> ?t FILTER EXISTS { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) }",
        "{ SELECT ?l (MIN(LANG(?l)) AS ?t) { ?s <urn:label> ?l } GROUP BY ?l } FILTER(?t = 'en-GB')",
        "{ SELECT ?l { ?s <urn:label> ?l } GROUP BY ?l HAVING(CONTAINS(GROUP_CONCAT(LANG(?l)), 'en-GB')) }",
        "{ SELECT ?l { ?s <urn:label> ?l } GROUP BY ?l HAVING(SAMPLE(DISTINCT LANG(?l)) IN ('en-GB')) }",
        "FILTER(IF(LANG(?l) = '', 'N/A', LANG(?l)) = 'en-GB')",
        "FILTER(CONCAT('Tumour@', LANG(?l)) = 'Tumour@en-GB')",
        "FILTER(CONCAT('non-ST@', LANG(?l)) = 'non-ST@en-GB')",
        "FILTER(CONCAT('tumour@', LANG(?l)) NOT IN ('Tumour@en-GB', 'tumour@de'))",
        "FILTER(STRBEFORE(CONCAT(STR(?l), '@', LANG(?l)), '@en-GB') = 'tumour')",
        "FILTER(REPLACE(LANG(?l), '-', '_') = 'en_GB')",
        "BIND(CONCAT('A@', LANG(?l)) AS ?t) VALUES ?t { 'A@en-GB' 'a@de' }",
    ] {
        assert_eq!(labels(rest), british, "{rest}");
    }
    let wanted = "SELECT ?t { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) ?s <urn:wants> ?t }";
    assert_eq!(cluster.select(1, wanted).concat(), ["\"en-GB\""], "a stored string keeps its spelling");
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
