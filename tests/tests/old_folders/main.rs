//! What earlier versions have stored opens, whole, in this one.
//!
//! The real binaries wrote the archives in `tests/old_folders`. If one of these tests fails, users' data would not
//! survive the upgrade: mend the code, and never make the archive again.

mod access;
mod archive;
mod audit;
mod contents;
mod first_start;
mod layout;
mod old_binary;
mod shapes;
mod stopped_upgrade;

use std::fs;
use std::io::Write;

use hexad_model::Format;
use hexad_tests::{Cluster, NodeId, Request, wait_until};

use crate::archive::{OldFolder, unpack};
use crate::contents::{Contents, Quad, is_blank, parse};

/// A smaller load would be sent as an ordinary write.
const LOADED_QUADS: usize = 600;

macro_rules! folders {
    ($($module:ident: $name:literal,)*) => {$(
        mod $module {
            #[test]
            fn opens_whole_and_takes_writes() {
                super::opens_whole_and_takes_writes($name);
            }

            #[test]
            fn repairs_a_wiped_node_and_a_damaged_one() {
                super::repairs_a_wiped_node_and_a_damaged_one($name);
            }
        }
    )*};
}

folders! {
    stopped: "bca937f/stopped",
    killed: "bca937f/killed",
    open_load: "bca937f/open_load",
    split: "bca937f/split",
    hubs_tokens_keys: "bca937f/hubs_tokens_keys",
    recovered: "bca937f/recovered",
    moving: "bca937f/moving",
    splitting: "bca937f/splitting",
    killed_13: "format-13/killed",
    open_load_13: "format-13/open_load",
    hubs_tokens_keys_13: "format-13/hubs_tokens_keys",
    recovered_13: "format-13/recovered",
    killed_14: "format-14/killed",
    open_load_14: "format-14/open_load",
    recovered_14: "format-14/recovered",
    killed_15: "format-15/killed",
    open_load_15: "format-15/open_load",
    hubs_tokens_keys_15: "format-15/hubs_tokens_keys",
    recovered_15: "format-15/recovered",
    tags_bands_purge_15: "format-15/tags_bands_purge",
    killed_16: "format-16/killed",
    open_load_16: "format-16/open_load",
    hubs_tokens_keys_16: "format-16/hubs_tokens_keys",
    recovered_16: "format-16/recovered",
    tags_bands_purge_16: "format-16/tags_bands_purge",
    killed_17: "format-17/killed",
    open_load_17: "format-17/open_load",
    hubs_tokens_keys_17: "format-17/hubs_tokens_keys",
    recovered_17: "format-17/recovered",
    tags_bands_purge_17: "format-17/tags_bands_purge",
    star_files_17: "format-17/star_files",
}

#[test]
fn a_lone_node_opens_whole_and_takes_writes() {
    opens_whole_and_takes_writes("bca937f/one_node");
}

/// They hold copies of text, which no purge would reach.
#[test]
fn star_files_are_removed_at_the_start() {
    let old = OldFolder::at_a_free_port("format-17/star_files");
    let star_files = |node| shard_files(&old.cluster, node, "stars").count();
    assert!(old.cluster.ids().into_iter().all(|node| star_files(node) > 0));
    old.cluster.up();
    assert_eq!(Vec::from_iter(old.cluster.ids().into_iter().map(star_files)), [0; 3]);
    old.check();
}

fn opens_whole_and_takes_writes(name: &str) {
    let mut old = OldFolder::at_its_own_port(name);
    match name.strip_prefix("format-").map(|rest| Format(rest[..2].parse().unwrap())) {
        Some(format) if format < Format::OLDEST_SERVED => {
            old.start_waiting();
            assert_eq!(format_of(&old.cluster), format);
            old.upgrade();
        }
        format => {
            old.cluster.up();
            assert_eq!(format_of(&old.cluster), format.unwrap_or(Format::NEWEST));
        }
    }
    old.check();
    old.contents.check_dump(&old.cluster);

    old.write();
    // The next start reads what both versions have written.
    old.cluster.kill_all(&old.cluster.ids());
    old.cluster.up();
    old.check();

    run(&old.cluster, &["cluster", "upgrade"]);
    wait_until("the cluster is in the newest format", || format_of(&old.cluster) == Format::NEWEST);
    old.check();
    assert!(old.cluster.query(1, "ASK {}").commit() > 1 << 46, "its numbers are those of any other cluster");
}

/// Until then a node of the last version may serve another page, and it orders such a path by a hash of both ends.
#[test]
fn pages_keep_their_order_until_the_upgrade() {
    let old = OldFolder::at_a_free_port("format-16/killed");
    let cluster = &old.cluster;
    cluster.up();
    let links =
        String::from_iter((0..100).map(|n| format!("<urn:n{n}> <urn:cites> <urn:n{}> . ", (n + 1) % 100)));
    cluster.update(1, &format!("INSERT DATA {{ GRAPH <urn:ring> {{ {links} }} }}")).ok();
    let page = |path| {
        cluster.select(1, &format!("SELECT ?a ?b FROM <urn:ring> {{ ?a {path} ?b }} LIMIT 20 OFFSET 20"))
    };
    assert_ne!(page("<urn:cites>*"), page("<urn:cites>"));
    run(cluster, &["cluster", "upgrade"]);
    assert_eq!(page("<urn:cites>*"), page("<urn:cites>"));
}

/// Until then a node of the last version may compute some of them, or answer the next page.
#[test]
fn scores_take_no_account_of_spelling_until_the_upgrade() {
    let old = OldFolder::at_a_free_port("format-16/killed");
    let cluster = &old.cluster;
    cluster.up();
    cluster.update(1, "INSERT DATA { <urn:k1> <urn:k> 'b a' . <urn:k2> <urn:k> 'a b' }").ok();
    let search = "<http://jena.apache.org/text#query> (<urn:k> 'a b')";
    let queries = [
        format!("SELECT (COUNT(*) AS ?n) {{ (?s ?score) {search} FILTER(?score = 1) }}"),
        format!("SELECT (xsd:integer(MIN(?score)) + 1 AS ?n) {{ (?s ?score) {search} }}"),
        format!(
            "SELECT (COUNT(?o) AS ?n) {{ ?s <urn:k> [] OPTIONAL {{ (?s ?score ?o) {search} FILTER(?score = 1) }} }}"
        ),
    ];
    let answers = || queries.each_ref().map(|query| cluster.select(1, query).concat().concat());
    let first =
        || cluster.select(1, &format!("SELECT ?s {{ ?s {search} }} LIMIT 1 OFFSET 0")).concat().concat();
    assert_eq!((answers(), first()), (["2"; 3].map(String::from), "<urn:k1>".into()));
    run(cluster, &["cluster", "upgrade"]);
    assert_eq!((answers(), first()), (["1"; 3].map(String::from), "<urn:k2>".into()));
}

fn format_of(cluster: &Cluster) -> Format {
    let description = cluster.request(1, "GET", "/admin/cluster").send().ok().json();
    serde_json::from_value(description["format"].clone()).unwrap()
}

fn repairs_a_wiped_node_and_a_damaged_one(name: &str) {
    let old = OldFolder::at_a_free_port(name);
    let cluster = &old.cluster;
    let nodes = cluster.status();
    let zone = |name: &str| Vec::from_iter(nodes.iter().filter(|it| it.zone == name).map(|it| it.id));

    // This is before the first start, so all that the node is sent was written by the old version.
    fs::remove_dir_all(cluster.data_dir(zone("c")[0])).unwrap();
    old.start_with(&["--replaces-lost-disk"]);

    let damaged = zone("a")[0];
    cluster.kill(damaged);
    damage_runs(cluster, damaged);
    cluster.up();
    old.contents.check(cluster);
    wait_until("the damaged files are replaced", || !has_damage(cluster, damaged));
    cluster.wait_ready();

    // Only the repaired zones are left to answer.
    cluster.kill_all(&zone("b"));
    wait_until("they have a leader", || {
        [zone("a"), zone("c")].concat().iter().all(|&it| cluster.query(it, "ASK {}").is_ok())
    });
    old.check();
}

#[test]
fn an_old_recovery_is_undone() {
    undo_recovery(OldFolder::at_a_free_port("bca937f/recovered"));
    undo_recovery(OldFolder::at_a_free_port("format-13/recovered"));
}

/// Files of the old format then come back into a folder that has moved on.
#[test]
fn an_old_recovery_is_undone_after_this_version_has_written() {
    let mut old = OldFolder::at_a_free_port("bca937f/recovered");
    old.cluster.up();
    old.write();
    old.cluster.down();
    undo_recovery(old);
}

/// The copy's layout still has the original's addresses, and the two have made different keys for their peers.
#[test]
fn a_copy_whose_recovery_is_undone_is_not_stopped_by_the_original() {
    let original = OldFolder::at_its_own_port("bca937f/recovered");
    original.cluster.up();
    let copy = OldFolder::at_a_free_port("bca937f/recovered").cluster;
    run(&copy, &["recover", "--undo", "--roll-back", "--dir", copy.dir().to_str().unwrap()]);
    // While it is alone, it tries every address that it has for the others.
    copy.restart(1);
    wait_until("it has met the original", || copy.log(1).contains("has another key"));
    copy.up();
    copy.update(1, "INSERT DATA { <urn:s> <urn:p> 1 }").ok();
    assert!(copy.ids().iter().all(|&id| !copy.data_dir(id).join("superseded.json").exists()));
    original.check();
}

fn undo_recovery(mut old: OldFolder) {
    run(&old.cluster, &["recover", "--undo", "--roll-back", "--dir", old.cluster.dir().to_str().unwrap()]);
    old.contents = Contents::read(&old.unpacked.path().join("undone.nq"));
    // The commits since the recovery are gone, and their keys with them.
    old.facts.keyed_writes.retain(|write| !write.key.starts_with("recovered-"));
    old.facts.commit = old.facts.keyed_writes.last().unwrap().commit;
    old.start();
    old.check();
    old.write();
    old.contents.check_dump(&old.cluster);
}

#[test]
fn old_backups_are_restored() {
    let formats = (13..Format::NEWEST.0).map(|format| format!("format-{format}"));
    for version in ["04a5ad8", "3cbfda1", "bca937f"].map(String::from).into_iter().chain(formats) {
        let (unpacked, cluster) =
            (unpack(&format!("{version}/backup")), Cluster::builder().set("shards", "3").start());
        run(&cluster, &["restore", unpacked.path().join("backup").to_str().unwrap()]);
        Contents::read(&unpacked.path().join("expected.nq")).check(&cluster);
    }
}

impl OldFolder {
    /// Fails unless the running cluster has all its quads, tokens and idempotency keys.
    fn check(&self) {
        assert!(self.cluster.query(1, "ASK {}").commit() >= self.facts.commit, "commits have gone back");
        self.check_tokens();
        // What these inserted was deleted since, so the quads would show one that is applied again.
        for write in &self.facts.keyed_writes {
            let send =
                |text| self.cluster.update_request(1, text).header("Idempotency-Key", &write.key).send();
            assert_eq!(send(&write.update).ok().commit(), write.commit, "key {}", write.key);
            assert_eq!(send("CLEAR ALL").status, 422, "key {} with another request", write.key);
        }
        self.contents.check(&self.cluster);
    }

    fn check_tokens(&self) {
        let request = |method, path| Request::new(method, format!("{}{path}", self.cluster.url(1)));
        let query = || request("GET", "/sparql").parameter("query", "ASK {}");
        assert_eq!(query().send().status, if self.facts.tokens.is_empty() { 200 } else { 401 });
        for token in &self.facts.tokens {
            let update =
                request("POST", "/sparql").body("application/sparql-update", "CLEAR GRAPH <urn:new:none>");
            let statuses = [query(), update, request("GET", "/admin/tokens")]
                .map(|it| it.header("Authorization", &format!("Bearer {}", token.secret)).send().status);
            let expected = match &*token.role {
                _ if token.is_revoked => [401, 401, 401],
                "read" => [200, 403, 403],
                "write" => [200, 204, 403],
                _ => [200, 204, 200],
            };
            assert_eq!(statuses, expected, "token {}", token.name);
        }
    }

    /// Deletes old quads, inserts old ones again, clears an old graph, and adds new quads with old terms.
    fn write(&mut self) {
        let (cluster, quads) = (&self.cluster, &mut self.contents.0);
        let old =
            Vec::from_iter(quads.iter().filter(|quad| !quad.iter().any(|term| is_blank(term))).cloned());
        let with_new_subject = |name: &str, index: usize| {
            let [_, predicate, object, graph] = old[index * 7 % old.len()].clone();
            [format!("<urn:new:{name}{index}>"), predicate, object, graph]
        };

        let deleted = Vec::from_iter(old.iter().step_by(5).cloned());
        let new = (0..50).map(|index| with_new_subject("written", index));
        let inserted = Vec::from_iter(old.iter().step_by(3).cloned().chain(new));
        let cleared = old.iter().map(|[.., graph]| graph).max().unwrap();
        let update = format!(
            "DELETE DATA {{ {} }}; CLEAR GRAPH {cleared}; INSERT DATA {{ {} }}",
            as_sparql(&deleted),
            as_sparql(&inserted)
        );
        assert!(cluster.update(1, &update).ok().commit() > self.facts.commit);
        quads.retain(|quad| !deleted.contains(quad) && quad[3] != *cleared);
        quads.extend(inserted);

        let loaded = String::from_iter(
            (0..LOADED_QUADS).map(|index| with_new_subject("loaded", index).join(" ") + " .\n"),
        );
        // The load that was left open had given numbers to these terms.
        let loaded = loaded + "<urn:old:uncommitted1> <urn:old:label> \"uncommitted 1\" .\n";
        let path = self.unpacked.path().join("new.nq");
        fs::write(&path, &loaded).unwrap();
        run(cluster, &["load", path.to_str().unwrap()]);
        quads.extend(parse(loaded.as_bytes()));
    }
}

fn as_sparql(quads: &[Quad]) -> String {
    String::from_iter(quads.iter().map(|[s, p, o, graph]| match graph.is_empty() {
        true => format!("{s} {p} {o} . "),
        false => format!("GRAPH {graph} {{ {s} {p} {o} }} "),
    }))
}

/// The standard output of a command that must succeed.
#[track_caller]
fn run(cluster: &Cluster, args: &[&str]) -> Vec<u8> {
    let output = cluster.hexad(args);
    assert!(output.status.success(), "hexad {args:?}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

const DAMAGE: &[u8] = b"damaged!";

/// Of a node that runs, this may miss some.
fn shard_files(
    cluster: &Cluster,
    node: NodeId,
    extension: &'static str,
) -> impl Iterator<Item = std::path::PathBuf> {
    let list = |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let files = list(cluster.data_dir(node).join("shards")).flat_map(list);
    files.filter(move |path| path.extension().is_some_and(|it| it == extension))
}

fn damage_runs(cluster: &Cluster, node: NodeId) {
    for path in shard_files(cluster, node, "run") {
        fs::File::options().write(true).open(path).unwrap().write_all(DAMAGE).unwrap();
    }
    assert!(has_damage(cluster, node), "node {node} has no runs");
}

fn has_damage(cluster: &Cluster, node: NodeId) -> bool {
    shard_files(cluster, node, "run").any(|path| fs::read(path).is_ok_and(|bytes| bytes.starts_with(DAMAGE)))
}
