"""A cluster that has one core, and clients that keep it full."""
import itertools
import random
import threading

from harness import *

SUBJECTS = 200


def start_on_one_core(cluster, nodes):
    cluster.up("--nodes", nodes, "--memory", "256MiB", "--shards", 14, "--set", "threads=2")
    links = "".join(f"<http://e/n{a}> <http://e/p> <http://e/n{(a * step + 1) % SUBJECTS}> .\n"
                    for a in range(SUBJECTS) for step in (3, 7))
    cluster.hexad("load", cluster.file("graph.nt", links), check=True)
    core = max(os.sched_getaffinity(0))
    for node in cluster.status():
        subprocess.run(["taskset", "-apc", str(core), str(node["pid"])], capture_output=True)


def join(cluster, node, number):
    chain = f":n{number % SUBJECTS} :p ?b . ?b :p ?c . ?c :p ?d . ?d :p ?e"
    return cluster.query(f"SELECT ?e {{ {chain} }}", node=node, timeout=10, wait=15)


def write(cluster, node, number):
    return cluster.update(f"INSERT DATA {{ :writer{node} :wrote {number} }}", node=node, timeout=10, wait=15)


@contextlib.contextmanager
def sending(cluster, request, nodes, clients, rest_s=0.1):
    """Several clients send a request again and again. Gives a list that fills with each success's (node, start, end)."""
    successes, is_done, numbers = [], threading.Event(), itertools.count()

    def send(node):
        while not is_done.wait(random.uniform(0, 2 * rest_s)):
            start = time.monotonic()
            if request(cluster, node, next(numbers)).status in (200, 204):
                successes.append((node, start, time.monotonic()))

    threads = [threading.Thread(target=send, args=[nodes[number % len(nodes)]]) for number in range(clients)]
    for thread in threads:
        thread.start()
    try:
        yield successes
    finally:
        is_done.set()
        for thread in threads:
            thread.join()


def longest_stop(lists, nodes, seconds):
    """Watches for some seconds. Gives the longest time in which one of the nodes finished no request that began in them."""
    began = time.monotonic()
    time.sleep(seconds)
    ended, stops, successes = time.monotonic(), [], sum(lists, [])
    for node in nodes:
        times = sorted([began, ended, *(end for by, start, end in successes if by == node and began <= start and end <= ended)])
        stops += [later - earlier for earlier, later in zip(times, times[1:])]
    return max(stops)
