#!/usr/bin/env python3
"""A node that is started on format 12's folder of another cluster with the same name must stop, and change nothing."""
import ctypes
import subprocess
from pathlib import Path

from harness import expect, main

ARCHIVE = Path(__file__).resolve().parent.parent / "old_folders/bca937f/stopped.tar.zst"


def unpack(folder):
    """With the library that dpkg needs, since the `zstd` program may be missing."""
    packed, tar = ARCHIVE.read_bytes(), ctypes.create_string_buffer(64 << 20)
    decompress = ctypes.CDLL("libzstd.so.1").ZSTD_decompress
    size = decompress(tar, ctypes.c_size_t(len(tar)), packed, ctypes.c_size_t(len(packed)))
    assert size > 0
    folder.mkdir()
    subprocess.run(["tar", "-x", "--no-same-owner", "-C", folder], input=tar[:size], check=True)


def case(cluster):
    unpack(cluster.scratch / "old")
    config, folder = (cluster.scratch / "old/cluster" / name for name in ("cluster.toml", "node-3"))
    cluster.up("--config", config)
    cluster.kill(3)
    before = {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}
    done = cluster.hexad("node", "--config", config, "--id", 3, "--dir", folder, timeout=90)
    changed = [file.name for file in before if not file.exists() or file.read_bytes() != before[file]]
    expect(not changed, f"the node changed {changed}, and then said: {done.stderr[-200:]}")


main(case)
