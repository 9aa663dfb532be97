#!/usr/bin/env python3
"""A sort that fits in `spill_bytes_max` must be answered, whether its long keys come first in the scan or last."""
from cases import must, start_small
from harness import expect, main

ROWS, LONG_KEYS = 20_000, 1_000


def case(cluster):
    def sort(is_long):
        return cluster.query(f"SELECT ?v {{ ?s :v ?v }} ORDER BY IF({is_long}, CONCAT('{'x' * 1000}', STR(?v)), '')")

    start_small(cluster, "--set=spill_bytes_max=4194304", "--set=operator_bytes_max=65536", "--set=batch_rows_max=64")
    must(cluster.update("INSERT DATA { " + "".join(f":n{n} :v {n} . " for n in range(ROWS)) + "}"))
    must(sort(f"?v >= {ROWS - LONG_KEYS}"))
    reply = sort(f"?v < {LONG_KEYS}")
    expect("on course" not in reply.text, "a sort that fits is refused for its forecast")
    must(reply)


main(case)
