"""Recovering an old disk that has heard of a hub's erasure, once for each set of damaged orderings."""
import contextlib
import json
import re
import shutil
import subprocess

from cases import answer, insist, load, must, noise, purge, wait_until_flushed
from harness import expect, http, wait_until

NUMBER = 87345120968431
SOME = "SELECT ?s { ?s :donor ?o } LIMIT 200"
SETTINGS = "voters_max=3 flush_interval=200ms review_interval=100ms hub_entries_min=2000 copy_bytes_per_second=20000"


def damage(folder, orders):
    """The manifest is MessagePack, and gives each file's number and then its ordering."""
    piece = rb"\xa6number([\x00-\x7f]|\xcc.|\xcd..)(?:(?!\xa6number).)*?\xa5order\xa3(...)"
    damaged = set()
    for manifest in folder.glob("shards/*/manifest"):
        for number, order in re.findall(piece, manifest.read_bytes(), re.DOTALL):
            if order in orders:
                manifest.with_name(f"{int.from_bytes(number[1:] or number, 'big'):08}.run").write_text("damaged")
                damaged.add(order)
    assert damaged == orders


def recover_old_disk(cluster, *damages):
    def hubs():
        return json.loads(http("GET", f"{cluster.urls[1]}/admin/cluster").text)["hubs"]

    def start_without_waiting():
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.up(check=False, timeout=3)

    settings = (f"--set={setting}" for setting in SETTINGS.split())
    cluster.up("--nodes", 4, "--zones", 4, "--memory", "256MiB", "--shards", 8, *settings)
    load(cluster, noise(10_000))  # So that a copy takes a while.
    insist(cluster, "INSERT DATA {" + " ".join(f":s{n} :donor {NUMBER} ." for n in range(3000)) + "}")
    assert wait_until(lambda: hubs() == 1, 40)
    for n in range(10):  # Meanwhile its entries move.
        wait_until_flushed(cluster, must(cluster.update(f"INSERT {{ ?s :round :r{n} }} WHERE {{ {SOME} }}")))
    cluster.kill(4)
    old = shutil.copytree(cluster.folder(4), cluster.scratch / "old")
    cluster.up()
    insist(cluster, f"DELETE WHERE {{ ?s ?p {NUMBER} }}")
    purge(cluster)
    assert hubs() == 0

    cluster.kill(4)
    shutil.rmtree(cluster.folder(4))
    shutil.copytree(old, cluster.folder(4))
    start_without_waiting()
    assert wait_until(lambda: len({(it / "log/layout").read_bytes() for it in (old, cluster.folder(4))}) == 2, 60)
    cluster.kill(1, 2, 3, 4)
    for lost in 1, 2, 3:
        shutil.rmtree(cluster.folder(lost))
    survivor = cluster.folder(4).rename(cluster.scratch / "survivor")
    for orders in damages:
        damage(shutil.copytree(survivor, cluster.folder(4)), orders)
        recovery = cluster.hexad("recover", "--dir", cluster.dir, "--zone", "d", "--give-up-absent", "--roll-back")
        expect(recovery.returncode == 0, f"with damage to {orders}, the recovery fails: {recovery.stderr}")
        start_without_waiting()
        patterns = f"?s ?p {NUMBER}", f"?s :donor {NUMBER}", f"?s ?p ?o FILTER(STR(?o) = '{NUMBER}')"
        counts = [len(answer(cluster, f"SELECT ?s {{ {pattern} }}", node=4)) for pattern in patterns]
        expect(counts == [3000] * 3, f"with damage to {orders}, two look-ups and a scan find {counts} of 3000 triples")
        cluster.kill(1, 2, 3, 4)
        for node in 1, 2, 3, 4:
            shutil.rmtree(cluster.folder(node))
