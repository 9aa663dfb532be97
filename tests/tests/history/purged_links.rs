//! A purge of triples whose terms all stay in use, and of answers that are still on their way.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use hexad_model::Id;
use hexad_runtime::{File, Memory, Pool};
use hexad_store::{Cache, for_each_term_in, has_entry_with};
use hexad_tests::{Cluster, contents, wait_until};

use crate::decoded::{files_with, id_of_number};
use crate::{run, update};

/// The donor loses these two, and another keeps them.
const DIAGNOSIS: &str = "huntington";
const MARKER: &str = "731942058617345";
const DONOR: &str = "urn:donor:withdrawn";

type Files = BTreeMap<PathBuf, Vec<u8>>;

/// How a file could show that the donor has the diagnosis or the marker.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// By an entry with both ids. A run of the dictionary has terms alone.
    Run,
    /// It cannot, since it is made from one run of the dictionary.
    Words,
    /// By having the text or the number at all. Nobody has written either since the purge.
    Plain,
    /// A purge is documented not to reach it.
    Audit,
}

/// Whoever adds a kind of file must say here how it is searched, and have a purge reach it.
fn kind_of(path: &Path) -> Kind {
    let parts = Vec::from_iter(path.iter().map(|part| part.to_str().unwrap()));
    match (&parts[..], path.extension().and_then(|it| it.to_str())) {
        (["audit", ..], _) => Kind::Audit,
        (["shards", _, _], Some("run")) | (["loads", _, _, _], None) => Kind::Run,
        (["shards", _, _], Some("words")) => Kind::Words,
        (["shards", _, "manifest" | "manifest.tmp"] | ["log", "layout" | "incarnations"], _)
        | (["log", "voter", "base" | "ballot" | "committed" | "synced" | "last-synced"], _)
        | (["log", "voter", _], Some("segment" | "keys"))
        | (["identity.json" | "identity.copy" | "last-commit" | "shown-commits" | "announced" | "lock"], _) => {
            Kind::Plain
        }
        _ => panic!("nothing says whether a purge reaches {}", path.display()),
    }
}

fn files_of(cluster: &Cluster, node: u32) -> Files {
    let folder = cluster.data_dir(node);
    let relative = |(path, bytes): (PathBuf, _)| (path.strip_prefix(folder).unwrap().to_owned(), bytes);
    contents(folder).into_iter().map(relative).collect()
}

fn open(bytes: &[u8], memory: &Memory) -> File {
    File::in_memory(bytes.to_vec(), memory.empty(Pool::Query))
}

fn id_of(text: &str, files: &Files) -> Id {
    let memory = Memory::new(128 << 20);
    let mut found = None;
    for (_, bytes) in files.iter().filter(|(path, _)| kind_of(path) == Kind::Run) {
        let mut visit = |_, id, term: hexad_model::TermRef<'_>| {
            found = found.or(term.encoded().ends_with(text).then_some(id));
        };
        for_each_term_in(open(bytes, &memory), 0, &Cache::new(&memory), &mut visit).unwrap();
    }
    found.unwrap_or_else(|| panic!("no dictionary has {text}"))
}

/// The kinds of the `files` that link the donor with the diagnosis or the marker.
fn kinds_with_link(files: &Files) -> BTreeSet<Kind> {
    let memory = Memory::new(128 << 20);
    let donor = id_of(DONOR, files);
    let objects = [id_of(DIAGNOSIS, files), id_of_number(MARKER).unwrap()];
    let with_object = [DIAGNOSIS, MARKER].map(|text| files_with(text, files).unwrap()).concat();
    let has_link = |&(path, bytes): &(&PathBuf, &Vec<u8>)| match kind_of(path) {
        Kind::Run => objects.iter().any(|&object| {
            has_entry_with(open(bytes, &memory), &[donor, object], &Cache::new(&memory)).unwrap()
        }),
        Kind::Words => !files.contains_key(&path.with_extension("run")),
        Kind::Plain => with_object.contains(path),
        Kind::Audit => false,
    };
    files.iter().filter(has_link).map(|(path, _)| kind_of(path)).collect()
}

fn load(cluster: &Cluster, triples: impl Iterator<Item = String>) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("donors.nt");
    fs::write(&path, String::from_iter(triples)).unwrap();
    run(cluster, &["load", path.to_str().unwrap()]).unwrap();
}

#[test]
fn no_kind_of_file_links_two_terms_afterwards_although_both_stay_in_use() {
    let builder = Cluster::builder().nodes(3).set("shards", "4");
    let cluster = builder.set("review_interval", "100ms").set("flush_interval", "1s").start();
    let facts = |who: &str| format!("<{who}> <urn:has> '{DIAGNOSIS}', {MARKER} .");
    let insert =
        format!("INSERT DATA {{ {} {} <{DONOR}> <urn:age> 61 }}", facts(DONOR), facts("urn:donor:other"));
    cluster.update_request(1, &insert).header("Idempotency-Key", "first").send().ok();
    load(&cluster, (0..400).map(|it| format!("<urn:sample:{it}> <urn:note> \"sample {it}\" .\n")));
    let files_on = |id| {
        cluster.pause(id);
        let files = files_of(&cluster, id);
        cluster.resume(id);
        files
    };
    let kinds_on = |id| kinds_with_link(&files_on(id));
    wait_until("runs have the link", || {
        let mut runs = files_on(1);
        runs.retain(|path, _| path.extension().is_some_and(|it| it == "run"));
        let has_term = |text| !files_with(text, &runs).unwrap().is_empty();
        has_term(DONOR) && has_term(DIAGNOSIS) && kinds_with_link(&runs).contains(&Kind::Run)
    });
    update(&cluster, &format!("DELETE DATA {{ {} }}", facts(DONOR)));
    assert!(kinds_on(1).is_superset(&[Kind::Run, Kind::Plain].into()), "{:?}", kinds_on(1));

    run(&cluster, &["purge"]).unwrap();
    cluster.ids().into_iter().for_each(|id| assert_eq!(kinds_on(id), [].into(), "node {id}"));
    assert_eq!(cluster.select(2, "SELECT (COUNT(*) AS ?n) { ?s <urn:has> ?o }"), [["2"]]);
}

#[test]
fn an_answer_that_waits_on_disk_for_a_slow_client_is_cut_off() {
    is_cut_off("/store?default", "application/n-triples");
}

#[test]
fn a_streamed_answer_that_waits_in_its_spills_is_cut_off() {
    let query = "SELECT+(CONCAT(?o,'!')+AS+?t)+%7B?s+?p+?o%7D+ORDER+BY+?t";
    is_cut_off(&format!("/sparql?stream=true&timeout=300&query={query}"), "text/csv");
}

/// Stops reading the answer to `path`, which is too large for memory, and purges all that is in it.
fn is_cut_off(path: &str, media_type: &str) {
    let cluster = Cluster::builder().nodes(1).memory("128MiB").start();
    let padding = "x".repeat(300);
    load(
        &cluster,
        (0..80_000).map(|it| format!("<urn:donor:{it}> <urn:has> \"{DIAGNOSIS} {it} {padding}\" .\n")),
    );
    let address = cluster.url(1).trim_start_matches("http://");
    let mut client = TcpStream::connect(address).unwrap();
    write!(client, "GET {path} HTTP/1.1\r\nHost: {address}\r\nAccept: {media_type}\r\n\r\n").unwrap();
    let mut status = [0; 12];
    client.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    let is_on_disk = || {
        let spills = fs::read_dir(cluster.data_dir(1).join("spill")).map_or(0, Iterator::count);
        spills > 0 || cluster.metric(1, "hexad_spool_bytes") > 0.0
    };
    assert!(is_on_disk());

    update(&cluster, "DROP DEFAULT");
    run(&cluster, &["purge"]).unwrap();
    assert!(!is_on_disk());
    let mut received = Vec::new();
    let _ = client.read_to_end(&mut received);
    assert!(received.len() < 80_000 * padding.len(), "the answer is cut short");
}
