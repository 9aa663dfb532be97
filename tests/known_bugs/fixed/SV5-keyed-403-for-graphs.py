#!/usr/bin/env python3
"""A keyed write's 403 must be final, also if the repeat's renewed JWT has lost the graph and the first sending arrives later.
With CONTROL=1 the renewed JWT has lost its role, which gets a 401."""
from harness import IS_CONTROL, expect, main
from sign_in import Provider

ALL = ["*", "default"]


def case(cluster) -> None:
    provider = Provider(cluster)
    provider.serve()
    provider.start_cluster()
    first = provider.jwt(hexad_role="write", hexad_read_graphs=ALL, hexad_write_graphs=ALL)
    role, graphs = ("read", []) if IS_CONTROL else ("write", ["http://e/other"])
    renewed = provider.jwt(hexad_role=role, hexad_read_graphs=ALL, hexad_write_graphs=graphs)
    repeat, late = (cluster.update("INSERT DATA { [] :dose 5 }", headers={**jwt, "Idempotency-Key": "k"}).status
                    for jwt in (renewed, first))
    assert repeat in (401, 403) and late in (204, 403), (repeat, late)
    expect((repeat, late) != (403, 204), "the write is applied after its 403")


main(case)
