"""A cluster that holds the benchmark's graph, and as many of its queries as the cores can serve."""
import os
import subprocess
from pathlib import Path

TRIPLES = "3M"
OWN_CORE, *NODES_CORES = sorted(os.sched_getaffinity(0))


def start_with_a_graph(cluster, *flags):
    """The nodes get all cores but one, which is left to the clients."""
    os.sched_setaffinity(0, NODES_CORES)
    cluster.up("--memory", "256MiB", *flags)
    os.sched_setaffinity(0, [OWN_CORE])
    with subprocess.Popen([cluster.binary, "generate", "--triples", TRIPLES], stdout=subprocess.PIPE) as graph:
        cluster.hexad("load", stdin=graph.stdout, check=True)


def benchmark(cluster, rate, seconds):
    return subprocess.Popen([cluster.binary, "bench", f"--triples={TRIPLES}", f"--rate={rate:.0f}", "--write-rate=0",
                             f"--duration={seconds}", "--warm-up=0", "--check=20", f"--out={cluster.scratch}/report",
                             f"--endpoint={','.join(cluster.urls.values())}"],
                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def cpu_seconds(cluster):
    stats = (Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in cluster.status())
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def capacity(cluster, send, count):
    """In queries a second. `send` sends `count` of them, and is first called once to warm the caches."""
    send()
    before = cpu_seconds(cluster)
    send()
    return len(NODES_CORES) * count / (cpu_seconds(cluster) - before)
