"""A cluster that has one core, and more clients than it can serve."""
import threading

from harness import *

SCAN = "SELECT (COUNT(DISTINCT ?o) AS ?n) { ?s ?p ?o FILTER(STRLEN(STR(?o)) > 3) }"
LOOK_UP = "ASK { ?s ?p :nothing }"


def start_on_one_core(cluster, nodes):
    cluster.up("--nodes", nodes, "--memory", "256MiB", "--set", "threads=2")
    cluster.hexad("load", cluster.file("graph.nt", cluster.hexad("generate", "--triples", "300k").stdout), check=True)
    cores = sorted(os.sched_getaffinity(0))
    for node in cluster.status():
        subprocess.run(["taskset", "-apc", str(cores[nodes % len(cores)]), str(node["pid"])], capture_output=True)


@contextlib.contextmanager
def asking(cluster, text, nodes, clients):
    """Sends a query again and again from several clients. Gives a list that fills with (node, time, reply)."""
    replies, is_done = [], threading.Event()

    def ask(node):
        while not is_done.wait(0.05):
            reply = cluster.query(text, node=node, timeout=10, wait=15)
            replies.append((node, time.monotonic(), reply))

    for number in range(clients):
        threading.Thread(target=ask, args=[nodes[number % len(nodes)]], daemon=True).start()
    try:
        yield replies
    finally:
        is_done.set()
