//! The audit's records of an earlier version are still listed.

use serde_json::Value;

use crate::archive::OldFolder;
use crate::run;

fn records(lines: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(lines).into_iter().map(Result::unwrap).collect()
}

/// Later versions may give a record more fields.
fn is_listed(old: &Value, list: &[Value]) -> bool {
    list.iter().any(|new| old.as_object().unwrap().iter().all(|(name, value)| new[name] == *value))
}

#[test]
fn old_records_are_listed_before_and_after_the_upgrade() {
    let old = OldFolder::at_a_free_port("format-17/audited");
    let expected = records(&std::fs::read(old.unpacked.path().join("audit.jsonl")).unwrap());
    let check = || {
        let list = records(&run(&old.cluster, &["audit", "--json"]));
        for record in &expected {
            assert!(is_listed(record, &list), "{record} is not listed");
        }
        let query = "ASK { GRAPH <urn:old:first-graph> { ?s ?p ?o } }";
        assert_eq!(records(&run(&old.cluster, &["audit", "--json", "--query", query])).len(), 3);
    };
    old.start();
    check();
    old.upgrade();
    check();
    old.cluster.down();
    old.start();
    check();
}
