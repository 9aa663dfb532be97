"""An update that reads one graph, and whose SERVICE has a small write sent to that graph during each attempt."""
import threading

from cases import links, load
from service import NO_ROWS, serve

PORTS = {"quick": 26001, "slow": 26002}
ALLOWED = "--set", f"http.services={[f'http://127.0.0.1:{port}/' for port in PORTS.values()]}"


def contested_update(cluster, graph, during_its_turn=lambda: None):
    """Fills the graph, and gives the update's text."""

    def write_meanwhile(_):
        write = f"INSERT DATA {{ GRAPH :{graph} {{ [] :is :new }} }}"
        rival = threading.Thread(target=cluster.update, args=[write], kwargs={"node": 3})
        rival.start()
        rival.join(5)
        if rival.is_alive():
            during_its_turn()
        return NO_ROWS

    load(cluster, links(1000), "--graph", f"http://e/{graph}")
    serve(write_meanwhile, PORTS[graph])
    service = f"SERVICE <http://127.0.0.1:{PORTS[graph]}/> {{ ?s ?p ?o }}"
    return f"ADD :{graph} TO :{graph}Copy; INSERT {{ GRAPH :remote {{ ?s ?p ?o }} }} WHERE {{ {service} }}"
