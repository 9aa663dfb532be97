//! A system that does not know `fallocate`.

use hexad_tests::{Cluster, preloadable};

/// The call bypasses the C library, so it takes a filter to refuse it.
const WITHOUT_FALLOCATE: &str = r#"
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
__attribute__((constructor)) static void forget_fallocate(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_fallocate, 1, 0),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ENOSYS),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter});
}"#;

#[test]
fn writes_are_taken_where_fallocate_is_unknown() {
    let folder = tempfile::tempdir().unwrap();
    let library = preloadable(folder.path(), WITHOUT_FALLOCATE);
    let cluster = Cluster::builder().nodes(3).env("LD_PRELOAD", library).start();
    cluster.update(1, "INSERT DATA { <urn:s> <urn:p> <urn:o> }").ok();
    assert_eq!(cluster.select(2, "SELECT ?s { ?s ?p ?o }").len(), 1);
}
