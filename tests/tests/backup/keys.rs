//! A write that is sent again to a restored cluster applies once.

use hexad_tests::{Cluster, Request};

use crate::files::place_beside;
use crate::run;

fn keyed(cluster: &Cluster, key: &str) -> Request {
    cluster.update_request(1, &format!("INSERT DATA {{ [] <urn:p> '{key}' }}")).header("Idempotency-Key", key)
}

fn count(cluster: &Cluster) -> usize {
    cluster.select(1, "SELECT ?s { ?s ?p ?o }").len()
}

#[test]
fn a_backup_of_either_kind_has_the_keys_of_just_its_own_writes() {
    for flags in [&[][..], &["--files"]] {
        let [source, target, without_data] = [(); 3].map(|()| Cluster::start(1));
        let place = &place_beside(&source);
        keyed(&source, "early").send().ok();
        let refused = |cluster: &Cluster| {
            let request = cluster.update_request(1, "CREATE GRAPH <urn:g> ; INSERT DATA { [] <urn:p> 1 }");
            request.header("Idempotency-Key", "refused").send().status
        };
        source.update(1, "INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }").ok();
        assert_eq!(refused(&source), 400);
        source.update(1, "DROP GRAPH <urn:g>").ok();
        run(&source, &[&["backup", place], flags].concat(), 0);
        keyed(&source, "late").send().ok();

        run(&target, &["restore", place], 0);
        assert_eq!(refused(&target), 400);
        let answers = [(); 2].map(|()| keyed(&target, "early").send().ok().commit());
        assert_eq!((count(&target), answers[0]), (1, answers[1]));
        let other = target.update_request(1, "CLEAR ALL").header("Idempotency-Key", "early");
        assert_eq!(other.send().status, 422);
        (0..2).for_each(|_| _ = keyed(&target, "late").send().ok());
        assert_eq!(count(&target), 2);

        run(&without_data, &["restore", "--no-data", place], 0);
        (0..2).for_each(|_| _ = keyed(&without_data, "early").send().ok());
        assert_eq!(count(&without_data), 1);
    }
}
