#!/usr/bin/env python3
"""After the upgrade, a write of version 0.2.0 must be revertible even if one of its objects became a hub.

No client has changed its triples since. With CONTROL=1 a write without a hub is reverted.
"""
import json
import os
import re

from cases import unpack
from harness import IS_CONTROL, expect, main

# In that folder, these inserted the samples `late-gone` for the second time, and the samples `late-hub`.
COMMIT = "814231001765006" if IS_CONTROL else "814231001764981"


def case(cluster):
    unpack("format-15/hubs_tokens_keys", cluster.scratch / "old")
    facts = json.loads((cluster.scratch / "old/facts.json").read_text())
    os.environ.update(HEXAD_TOKEN=facts["admin_token"], HEXAD_ENDPOINT=f"http://127.0.0.1:{facts['port']}")
    cluster.dir = cluster.scratch / "old/cluster"
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text().replace("[settings]", '[settings]\nhistory = "36500d"'))
    cluster.up("--wait", 5, check=False)
    cluster.hexad("cluster", "upgrade", check=True)
    cluster.up()
    writes = [line.split()[0] for line in cluster.hexad("log", check=True).stdout.splitlines()]
    done = cluster.hexad("revert", COMMIT)
    blamed = re.search(r"commit (\d+) has changed some", done.stderr)
    assert done.returncode == 0 or blamed and blamed[1] not in writes, done.stderr
    expect(done.returncode == 0, f"the revert is refused for a commit that is no write: {done.stderr}")


main(case)
