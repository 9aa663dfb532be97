#!/usr/bin/env python3
"""`hexad load` must keep to `--memory`, or refuse the file, if a page of Parquet is larger than that.

pyarrow wrote large_page.parquet with zstd, no dictionary and `data_page_size=1 << 30`. It has 1,000 rows, each with
an `id` and a `text` of 300,000 letters. With CONTROL=1 the mapping does not read the text.
"""
import os
import subprocess
from pathlib import Path

from cases import start_small
from harness import IS_CONTROL, expect, main

MEMORY_MIB = 128
MAPPING = f"""PREFIX : <http://e/> CONSTRUCT {{ ?row :length ?length }}
WHERE {{ BIND(IRI(CONCAT("http://e/", STR(?id))) AS ?row) BIND({1 if IS_CONTROL else "STRLEN(?text)"} AS ?length) }}"""


def case(cluster):
    start_small(cluster)
    loader = subprocess.Popen([cluster.binary, "load", "--quiet", Path(__file__).with_name("large_page.parquet"),
                               "--mapping", cluster.file("rows.rq", MAPPING), "--memory", f"{MEMORY_MIB}MiB"])
    peak_mib = os.wait4(loader.pid, 0)[2].ru_maxrss >> 10
    expect(peak_mib <= MEMORY_MIB, f"with --memory {MEMORY_MIB}MiB the loader took {peak_mib} MiB")


main(case)
