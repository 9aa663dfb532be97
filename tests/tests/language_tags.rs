//! A language tag is stored in lower case. Comparisons ignore case, and a delete may use a tag only where they do.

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
        "FILTER(REGEX(CONCAT(STR(?l), '@', LCASE(LANG(?l))), '[^a-zA-Z0-9 @-]'))",
        "BIND(LCASE(LANG(?l)) AS ?t) OPTIONAL { ?x <urn:code> ?t } FILTER(?t != 'en-gb')",
        "BIND(LCASE(LANG(?l)) AS ?t) OPTIONAL { ?x <urn:code> ?t } FILTER(!STRSTARTS(?t, 'en-gb'))",
        "BIND(CONCAT(LCASE(LANG(?l)), ':', STR(?l)) AS ?k) \
         { ?x <urn:label> ?m BIND(CONCAT(LCASE(LANG(?m)), ':', STR(?m)) AS ?k) } FILTER(?x != ?s)",
    ] {
        cluster
            .update(1, &format!("DELETE {{ ?s <urn:label> ?l }} WHERE {{ ?s <urn:label> ?l {rest} }}"))
            .ok();
        assert_eq!(cluster.select(1, "SELECT ?l { ?s <urn:label> ?l }").len(), 2, "{rest}");
    }
}

const LABELS: &str = "INSERT DATA { <urn:a> <urn:label> 'Colour'@en-GB, 'Farbe'@de; <urn:wants> 'en-GB' }";
const BRITISH: [&str; 1] = ["\"Colour\"@en-gb"];

fn labels(cluster: &Cluster) -> Vec<String> {
    cluster.select(1, "SELECT ?l { ?s <urn:label> ?l }").concat()
}

fn assert_refused(cluster: &Cluster, update: &str) {
    let reply = cluster.update(1, update);
    assert!(reply.status == 400 && reply.text().contains("Write LCASE(LANG("), "{update}: {}", reply.text());
    assert_eq!(labels(cluster).len(), 2, "{update}");
}

#[test]
fn a_clean_up_with_a_listed_use_of_lang_ignores_case() {
    let cluster = Cluster::start(1);
    for rest in [
        "FILTER(LANG(?l) != 'en-GB')",
        "FILTER('DE' = LANG(?l))",
        "FILTER(!sameTerm(LANG(?l), 'en-GB'))",
        "FILTER(LANG(?l) NOT IN ('fr', 'en-GB'))",
        "; <urn:wants> ?wanted FILTER(LANG(?l) != ?wanted)",
        "; <urn:wants> ?wanted FILTER(LANG(?l) NOT IN (?wanted, <urn:any>, LANG('a'@fr)))",
        "FILTER(LANG(?l) != LANG('a'@en-GB))",
        "FILTER(!LANGMATCHES(LANG(?l), 'en-GB') && !LANGMATCHES('en-GB', LANG(?l)))",
        "FILTER(UCASE(LANG(?l)) != 'EN-GB')",
        "FILTER(!sameTerm(STRLANG('a', LANG(?l)), 'a'@en-GB))",
        "FILTER NOT EXISTS { ?s <urn:wants> ?wanted FILTER(?wanted = LANG(?l)) }",
        "OPTIONAL { ?s <urn:wants> ?wanted FILTER(LANG(?l) = ?wanted) } FILTER(!BOUND(?wanted))",
        "{ SELECT ?l { ?s <urn:label> ?l } ORDER BY (LANG(?l) = 'en-GB') ?l LIMIT 1 }",
        "{ SELECT ?l { ?s <urn:label> ?l } GROUP BY ?l HAVING(SUM(IF(LANG(?l) = 'en-GB', 1, 0)) = 0) }",
    ] {
        cluster.update(1, LABELS).ok();
        let update = format!("DELETE {{ ?s <urn:label> ?l }} WHERE {{ ?s <urn:label> ?l {rest} }}");
        cluster.update(1, &update).ok();
        assert_eq!(labels(&cluster), BRITISH, "{rest}");
    }
}

#[test]
fn a_clean_up_that_compares_a_folded_tag_with_a_constant_in_another_case_is_refused() {
    let cluster = Cluster::start(1);
    cluster.update(1, LABELS).ok();
    for rest in [
        "FILTER(LCASE(LANG(?l)) != 'en-GB')",
        "FILTER(UCASE(LANG(?l)) NOT IN ('FR', 'en-GB'))",
        "FILTER(!STRENDS(LCASE(LANG(?l)), '-GB'))",
        "BIND(LCASE(LANG(?l)) AS ?t) FILTER(!sameTerm('en-GB', ?t))",
    ] {
        let reply = cluster
            .update(1, &format!("DELETE {{ ?s <urn:label> ?l }} WHERE {{ ?s <urn:label> ?l {rest} }}"));
        assert!(reply.status == 400 && reply.text().contains("never matches"), "{rest}: {}", reply.text());
        assert_eq!(labels(&cluster).len(), 2, "{rest}");
    }
}

#[test]
fn a_clean_up_with_any_other_use_is_refused_and_works_as_the_refusal_says() {
    let cluster = Cluster::start(1);
    let with_bind = [
        "FILTER(?t != 'en-GB')",
        "OPTIONAL { ?x <urn:code> ?t } FILTER(?t NOT IN ('fr', 'en-GB'))",
        "OPTIONAL { ?x <urn:code> ?t } FILTER(!REGEX(?t, '^en-(GB|US)$'))",
        "FILTER(IF(?t = '', 'N/A', ?t) != 'en-GB')",
        "VALUES ?wanted { 'en-GB' } FILTER(!REGEX(?wanted, ?t))",
        "?s <urn:wants> ?wanted FILTER(!STRSTARTS(LCASE(?wanted), ?t))",
        "FILTER(IRI(CONCAT('urn:', ?t)) != <urn:en-GB>)",
        "FILTER(!REGEX(?t, IF(EXISTS { ?s a <urn:German> }, 'de', 'en-GB')))",
        "FILTER(CONCAT(STR(?l), '@', ?t) != 'Colour@en-GB')",
        "FILTER(!sameTerm(STRDT(?t, <urn:tag>), 'en-GB'^^<urn:tag>))",
        "FILTER(?t < 'en' || ?t > 'en-GB')",
        "FILTER NOT EXISTS { ?s <urn:label> ?l VALUES ?t { 'en-GB' } }",
    ];
    let direct = [
        "FILTER(!REGEX(LANG(?l), '^(en-GB|fr)(-[a-z]+)?$'))",
        "BIND('en-GB,fr' AS ?keep) FILTER(!CONTAINS(CONCAT(',', ?keep, ','), CONCAT(',', LANG(?l), ',')))",
        "MINUS { VALUES ?t { 'en-US' 'en-us' 'en-GB' } { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) } }",
        "MINUS { VALUES ?x { 'en_GB' } BIND(REPLACE(?x, '_', '-') AS ?t) { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) } }",
        "MINUS { VALUES ?t { 'en-GB' } { ?s <urn:label> ?l BIND(SUBSTR(LANG(?l), 1, 5) AS ?t) } }",
        "FILTER(REPLACE(SUBSTR(LANG(?l), 1, 5), '-', '_') != 'en_GB')",
        "FILTER(!STRENDS(CONCAT(STR(?l), '|', LANG(?l)), 'en-GB'))",
        "FILTER(STRAFTER('en-GB fr', LANG(?l)) = '')",
        "FILTER(ENCODE_FOR_URI(LANG(?l)) != 'en-GB' && !CONTAINS(STR(?s), '?hl=en-gb'))",
        "FILTER(!CONTAINS('en-GB/en-US', ENCODE_FOR_URI(LANG(?l))) && !CONTAINS('en-gb/en-us', LANG(?l)))",
        "FILTER(LANG(?l) != CONCAT('en-', 'GB'))",
        "FILTER('en-GB' NOT IN (LANG(?l)))",
        "FILTER(STRLANG(LANG(?l), 'en') != 'en-GB'@en)",
        "FILTER(LANG(IF(CONTAINS('en-GB', LANG(?l)), 'a'@fr, ?l)) != 'fr')",
        "FILTER NOT EXISTS { FILTER(STRSTARTS('en-GB', LANG(?l))) }",
        "OPTIONAL { BIND(1 AS ?one) FILTER(STRSTARTS('en-GB', LANG(?l))) } FILTER(!BOUND(?one))",
        "{ SELECT ?l (MIN(LANG(?l)) AS ?u) { ?s <urn:label> ?l } GROUP BY ?l } FILTER(?u != 'en-GB')",
        "{ SELECT ?l { ?s <urn:label> ?l } ORDER BY STRSTARTS('en-GB', LANG(?l)) ?l LIMIT 1 }",
    ];
    let with_bind = with_bind.map(|rest| format!("BIND(LANG(?l) AS ?t) {rest}"));
    for rest in with_bind.iter().map(String::as_str).chain(direct) {
        cluster.update(1, LABELS).ok();
        let pattern = format!("WHERE {{ ?s <urn:label> ?l {rest} }}");
        let update = format!("DELETE {{ ?s <urn:label> ?l }} {pattern}");
        assert_refused(&cluster, &update);
        cluster.query(1, &format!("SELECT * {pattern}")).ok();
        cluster.update(1, &format!("INSERT {{ ?s <urn:other> ?l }} {pattern}")).ok();
        let corrected = update.replace("LANG(?l)", "LCASE(LANG(?l))").replace("GB", "gb");
        cluster.update(1, &corrected).ok();
        assert_eq!(labels(&cluster), BRITISH, "{corrected}");
    }
}

#[test]
fn a_clause_that_comes_before_a_delete_has_the_same_rule() {
    let cluster = Cluster::start(1);
    cluster.update(1, LABELS).ok();
    let wanted = "WHERE { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) ?s <urn:wants> ?t }";
    let note = "INSERT { [] <urn:text> ?l; <urn:tag> ?t } WHERE { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) }";
    let prune = "DELETE { ?s <urn:label> ?l } WHERE { ?s <urn:label> ?l. [] <urn:text> ?l; <urn:tag> ?t FILTER(?t != 'en-GB') }";
    assert_refused(&cluster, &format!("{note}; {prune}"));
    assert_refused(
        &cluster,
        &format!("INSERT {{ GRAPH <urn:new> {{ ?s <urn:label> ?l }} }} {wanted}; MOVE <urn:new> TO DEFAULT"),
    );
    assert_refused(
        &cluster,
        "DELETE { ?s <urn:label> ?l } WHERE { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) FILTER NOT EXISTS { ?s <urn:wants> ?t } }",
    );
    // What follows the last removal cannot decide it.
    cluster.update(1, &format!("DELETE DATA {{ <urn:a> <urn:wants> 'en-GB' }}; {note}")).ok();
    assert_eq!(
        cluster.select(1, "SELECT ?t { [] <urn:tag> ?t } ORDER BY ?t").concat(),
        ["\"de\"", "\"en-gb\""]
    );
}

#[test]
fn elsewhere_a_tag_is_a_string_in_lower_case() {
    let cluster = Cluster::start(1);
    cluster.update(1, LABELS).ok();
    cluster.update(1, "INSERT DATA { <urn:en-GB> <urn:code> 'en-GB'. <urn:en-gb> <urn:code> 'en-gb' }").ok();
    for pattern in [
        "<urn:en-GB> <urn:code> ?t { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) }",
        "VALUES ?t { 'en-GB' } { ?s <urn:label> ?l BIND(LANG(?l) AS ?t) }",
        "{ SELECT ?l (MIN(LANG(?l)) AS ?t) { ?s <urn:label> ?l } GROUP BY ?l } FILTER(?t = 'en-GB')",
        "?s <urn:label> ?l FILTER(CONCAT('@', LANG(?l)) = '@en-GB')",
        "?s <urn:label> ?l FILTER(IRI(CONCAT('urn:', LANG(?l))) = <urn:en-GB>)",
        "?s <urn:label> ?l FILTER(sameTerm(STRDT(LANG(?l), <urn:tag>), 'en-GB'^^<urn:tag>))",
        "?s <urn:label> ?l FILTER(LANG(?l) > 'en-AU' && LANG(?l) < 'en-US')",
    ] {
        let found = |pattern: &str| cluster.select(1, &format!("SELECT ?l {{ {pattern} }}")).concat();
        assert!(found(pattern).is_empty(), "{pattern}");
        assert_eq!(found(&pattern.replace("GB", "gb").replace("AU", "au").replace("US", "us")), BRITISH);
    }
}
