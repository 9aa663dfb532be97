#!/usr/bin/env python3
"""Root backs up by files to a new folder, while the nodes run as another user, as the package has them.

That must work, or leave no folder that keeps the nodes' user from making the backup.
"""
import os
import shutil
import subprocess
from pathlib import Path

from cases import must, start_small
from harness import Cluster, expect, main

SERVICE = {"user": 65534, "group": 65534, "extra_groups": []}


def case(cluster):
    # That user may not be able to reach the binary or the temporary folder where they are. Only this case sees the mount.
    shutil.copy(cluster.binary, cluster.scratch / "hexad")
    for path in cluster.scratch, cluster.scratch / "hexad":
        os.chown(path, SERVICE["user"], SERVICE["group"])
    subprocess.run(["mount", "--bind", cluster.scratch, "/tmp"], check=True)
    os.chdir("/tmp")
    os.environ["TMPDIR"] = "/tmp"
    try:
        service = Cluster("/tmp/hexad", Path("/tmp"))
        start_small(service, **SERVICE)
        must(service.update("INSERT DATA { :s :p 1 }"))
        service.hexad("backup", "--files", "/tmp/own", check=True, **SERVICE)
        for place in "/tmp/new", "/tmp/parent/new":
            if service.hexad("backup", "--files", place, umask=0o022).returncode:
                done = service.hexad("backup", "--files", place, **SERVICE)
                expect(done.returncode == 0, f"it fails for root, and then for the nodes' user too: {done.stderr}")
    finally:
        subprocess.run(["umount", "--lazy", "/tmp"], check=True)


main(case)
