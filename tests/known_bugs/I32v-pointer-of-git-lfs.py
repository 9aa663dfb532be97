#!/usr/bin/env python3
"""The error for a pointer of Git LFS must say what the file is. With CONTROL=1 the file has its real content."""
from cases import links, start_small
from harness import IS_CONTROL, expect, main

POINTER = f"version https://git-lfs.github.com/spec/v1\noid sha256:{'0' * 64}\nsize 4096\n"


def case(cluster):
    start_small(cluster)
    loaded = cluster.hexad("load", cluster.file("release.ttl", links(3) if IS_CONTROL else POINTER))
    expect(loaded.returncode == 0 or "LFS" in loaded.stderr, f"the error does not name Git LFS: {loaded.stderr}")


main(case)
