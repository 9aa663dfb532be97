//! Parts of a request that each of hundreds of connections would keep, beyond the buffers that are counted.

use crate::small_node;

#[test]
fn a_long_list_of_headers_in_a_preflight_is_not_sent_back() {
    let cluster = small_node();
    let preflight = cluster.request(1, "OPTIONS", "/sparql").header("Access-Control-Request-Method", "POST");
    let reply = preflight.header("Access-Control-Request-Headers", &"a".repeat(20_000)).send();
    assert_eq!(reply.status, 431);
}

#[test]
fn a_long_gzip_header_is_not_kept() {
    let cluster = small_node();
    let ask = |name_bytes: usize| {
        let header = [&b"\x1f\x8b\x08\x08\0\0\0\0\0\x03"[..], &vec![b'n'; name_bytes], b"\0"].concat();
        // One stored block, and then the checksum and the length.
        let body = [&header[..], b"\x01\x05\0\xfa\xffASK{}", b"\x35\xe9\xb9\xe4", b"\x05\0\0\0"].concat();
        let request = cluster.request(1, "POST", "/sparql").header("Content-Encoding", "gzip");
        request.body("application/sparql-query", body).send().status
    };
    assert_eq!([ask(1_000), ask(20_000)], [200, 400]);
}
