//! A long answer keeps the text of its earlier pieces for the later ones, for as long as that is of use.

use hexad_tests::Cluster;

#[test]
fn every_cell_has_its_own_text_whether_or_not_terms_recur() {
    const ROWS: usize = 400_000;
    let cluster =
        Cluster::builder().nodes(1).memory("1GiB").flag("--shards=2").set("batch_rows_max", "8192").start();
    let link = |n: usize| vec![format!("<urn:s{n}>"), format!("<urn:o{}>", n * 7919 % 5_003)];
    let file = cluster.dir().join("links.nt");
    std::fs::write(&file, (0..ROWS).map(|n| link(n).join(" <urn:p> ") + " .\n").collect::<String>()).unwrap();
    let mut load = hexad_tests::hexad();
    assert!(load.args(["load", "--endpoint", cluster.url(1)]).arg(&file).output().unwrap().status.success());

    let check = |query: &str, row: &dyn Fn(Vec<String>) -> Vec<String>| {
        let request = cluster.query_request(1, query).header("Accept", "text/tab-separated-values");
        let mut found = request.parameter("timeout", "600").send().ok().rows();
        let mut expected = Vec::from_iter((0..ROWS).map(link).map(row));
        found.sort_unstable();
        expected.sort_unstable();
        assert!(found == expected, "{query}");
    };
    check("SELECT ?s { ?s <urn:p> ?o }", &|link| link[..1].to_vec());
    check("SELECT ?s ?o ?none (STR(?o) AS ?computed) { ?s <urn:p> ?o }", &|link| {
        [&link[..], &[String::new(), link[1].replace(['<', '>'], "\"")]].concat()
    });
}
