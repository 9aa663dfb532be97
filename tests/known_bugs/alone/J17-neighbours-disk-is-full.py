#!/usr/bin/env python3
"""A shard's last replica has missed a purge. A full disk on another node of its zone must not cost the zone its recovery.

Nine nodes; zone a is 1, 4 and 7, and one shard is on 4, 5 and 6. Its set-up races with the purge, so `run` leaves it out.
"""
import contextlib
import shutil
import subprocess
import time

from cases import answer, files_with, insist, links, load, must, purge, small_disks, start_small, wait_until_flushed
from harness import expect, main, wait_until

COUNT = "SELECT (COUNT(*) AS ?n) { ?s ?p ?o FILTER(STR(?o) != '') }"
ZONE = 1, 4, 7


def case(cluster):
    def start(nodes):
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.up("--only", nodes, check=False, timeout=3)

    def has_secrets(*nodes):
        return any(files_with(cluster.folder(node) / "shards", b"secret") for node in nodes)

    def lose(*nodes):
        cluster.kill(*nodes)
        for node in nodes:
            shutil.rmtree(cluster.folder(node))

    with small_disks("64m", cluster.folder(7)):
        start_small(cluster, "--set=voters_max=3", "--set=flush_interval=200ms", nodes=9)
        load(cluster, links(100))
        purge(cluster)  # So that no shard can be had from the log.
        secrets = " ".join(f':a :b "{n} secret" .' for n in range(20))
        wait_until_flushed(cluster, must(cluster.update(f"INSERT DATA {{ {secrets} }}")))
        wait_until_flushed(cluster, must(cluster.update(f"DELETE DATA {{ {secrets} }}")))
        assert has_secrets(5)
        cluster.kill(*ZONE)
        insist(cluster, "INSERT DATA {" + " ".join(f":later{n} :p :o{n} ." for n in range(20)) + "}", node=2)
        purging = subprocess.Popen([cluster.binary, "purge", "--endpoint", cluster.urls[2]], stderr=subprocess.DEVNULL)
        assert wait_until(lambda: not has_secrets(5, 6), 60)
        lose(5, 6)

        filler = cluster.folder(7) / "filler"
        with contextlib.suppress(OSError):
            filler.write_bytes(bytes(64 << 20))
        start("4,7")
        assert answer(cluster, COUNT, 15, node=2, timeout=3) == ["120"], "the purge trimmed the log first"
        time.sleep(20)
        filler.unlink()
        time.sleep(4)

        purging.kill()
        lose(2, 3, 8, 9)
        cluster.kill(*ZONE)
        recovery = cluster.hexad("recover", "--dir", cluster.dir, "--give-up-absent", "--roll-back")
        expect(recovery.returncode == 0, f"the zone cannot be recovered: {recovery.stderr}")
        start("1,4,7")
        count = answer(cluster, COUNT)
        expect(count == ["100"], f"the zone recovers {count} of its 100 triples")


main(case)
