#!/usr/bin/env python3
"""A load begins while a cold start waits for a member. It must wait too, and commit once that member is back."""
from harness import *


def case(cluster):
    cluster.up("--nodes", 3, "--memory", "256MiB")
    cluster.kill(1, 2, 3)
    cluster.up("--only", "1,2", check=False)
    if not wait_until(lambda: cluster.query("ASK { ?s ?p ?o }").status == 503, 60):
        raise RuntimeError("the cold start does not wait")
    data = cluster.file("one.nt", "<http://e/a> <http://e/b> <http://e/c> .\n")
    load = subprocess.Popen([cluster.binary, "load", data], stderr=subprocess.PIPE, text=True)
    wait_until(lambda: load.poll() is not None, 25)
    cluster.up()
    said = load.communicate()[1]
    expect(load.returncode == 0, f"the load gave up: {said}")


main(case)
