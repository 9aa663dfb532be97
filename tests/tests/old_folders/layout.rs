//! What an old cluster has besides its quads: a tag, a prefix, and a token that is limited to one graph.

use hexad_tests::{Cluster, Request};

use crate::archive::OldFolder;
use crate::contents::Contents;
use crate::run;

const ARCHIVE: &str = "format-15/tags_bands_purge";
const COUNT: &str =
    "SELECT (COUNT(*) AS ?n) { { ?s old:number ?o } UNION { GRAPH ?g { ?s old:number ?o } } }";

fn count(request: Request) -> usize {
    let answer = request.parameter("query", COUNT).header("Accept", "application/sparql-results+json").send();
    answer.ok().json()["results"]["bindings"][0]["n"]["value"].as_str().unwrap().parse().unwrap()
}

fn expected(contents: &Contents, graph: Option<&str>) -> usize {
    let is_counted =
        |quad: &&[String; 4]| quad[1] == "<urn:old:number>" && graph.is_none_or(|it| quad[3] == it);
    contents.0.iter().filter(is_counted).count()
}

fn check_limited_token(old: &OldFolder, cluster: &Cluster) {
    let secret = &old.facts.tokens.iter().find(|token| token.name == "limited").unwrap().secret;
    let request = Request::new("GET", format!("{}/sparql", cluster.url(1)));
    assert_eq!(
        count(request.header("Authorization", &format!("Bearer {secret}"))),
        expected(&old.contents, Some("<urn:old:first-graph>"))
    );
}

#[test]
fn a_tag_a_prefix_and_a_tokens_limit_outlast_the_upgrade() {
    let old = OldFolder::at_a_free_port(ARCHIVE);
    let tagged = expected(&Contents::read(&old.unpacked.path().join("tagged.nq")), None);
    assert_ne!(tagged, expected(&old.contents, None));
    let check = || {
        assert_eq!(count(old.cluster.request(1, "GET", "/sparql").parameter("at", "release")), tagged);
        check_limited_token(&old, &old.cluster);
    };
    old.start_waiting();
    old.upgrade();
    check();
    old.cluster.kill_all(&old.cluster.ids());
    old.cluster.up();
    check();
}

#[test]
fn a_backup_by_files_is_restored_with_its_prefix_and_tokens() {
    for archive in [ARCHIVE, "format-17/tags_bands_purge"] {
        let old = OldFolder::at_a_free_port(archive);
        let (builder, token) = Cluster::builder().set("shards", "3").asking_for_tokens();
        let mut cluster = builder.start();
        cluster.token = Some(token);
        run(&cluster, &["restore", old.unpacked.path().join("backup").to_str().unwrap()]);
        old.contents.check(&cluster);
        check_limited_token(&old, &cluster);
    }
}
