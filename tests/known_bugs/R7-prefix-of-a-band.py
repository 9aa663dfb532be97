#!/usr/bin/env python3
"""Once every IRI of a namespace is purged, its prefix must be in no file, even if it had a band."""
from cases import files_with, must, purge, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster, "--shards", 4)
    hosts = "quenneville", "drugs"
    lines = (f"<http://{host}.example/{n}> <http://e/p> <http://e/o> .\n" for host in hosts for n in range(15_000))
    sample = cluster.file("sample.nt", "".join(lines))
    for command in ["cluster", "bands"], ["load"]:
        cluster.hexad(*command, sample, check=True)
    must(cluster.update("DROP ALL"))
    purge(cluster)
    files = files_with(cluster.folder(1), b"quenneville")
    expect(not files, f"the prefix is still in {files}")


main(case)
