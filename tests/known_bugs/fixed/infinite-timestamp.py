#!/usr/bin/env python3
"""The greatest timestamp in nanoseconds, which is how DuckDB writes infinity, must not load as a day.

pyarrow wrote infinite_timestamp.parquet. Its one cell, in the column `ends`, is 2^63 - 1.
"""
from pathlib import Path

from cases import start_small
from harness import expect, main


def case(cluster) -> None:
    start_small(cluster)
    mapping = cluster.file("rows.rq", "CONSTRUCT { <http://e/trial> <http://e/ends> ?ends } WHERE {}")
    cluster.hexad("load", Path(__file__).with_name("infinite_timestamp.parquet"), "--mapping", mapping)
    rows = cluster.rows("SELECT ?ends { :trial :ends ?ends }")
    assert isinstance(rows, list), rows
    expect(not rows, f"it loads as {rows}")


main(case)
