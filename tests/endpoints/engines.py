"""Other SPARQL stores, each as an endpoint on a free port of this machine."""
import socket
import subprocess
import threading
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pyoxigraph
import rdflib

DIRECT = urllib.request.ProxyHandler({})
VIRTUOSO_SETTINGS = """[Database]
DatabaseFile=store.db
ErrorLogFile=store.log
LockFile=store.lck
TransactionFile=store.trx
xa_persistent_file=store.pxa
[TempDatabase]
DatabaseFile=temp.db
TransactionFile=temp.trx
[Parameters]
ServerPort=127.0.0.1:{sql_port}
DisableUnixSocket=1
[HTTPServer]
ServerPort=127.0.0.1:{http_port}
ServerThreads=10
"""

# The triples of each graph, as SPARQL writes them. The default graph has the empty name.
Graphs = dict[str, str]


@dataclass
class Engine:
    url: str
    replace_data: Callable[[Graphs], object]
    tag_case: str = "lower"
    restart_if_crashed: Callable[[], object] = lambda: None


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def insertion(graphs: Graphs) -> str:
    quads = (f"GRAPH {name} {{ {triples} }}" if name else triples for name, triples in graphs.items())
    return f"INSERT DATA {{ {' '.join(quads)} }}"


def post(url: str, form: dict[str, str], *handlers: urllib.request.BaseHandler) -> None:
    urllib.request.build_opener(DIRECT, *handlers).open(url, urllib.parse.urlencode(form).encode()).read()


@contextmanager
def virtuoso(folder: Path) -> Iterator[Engine]:
    port = free_port()
    url = f"http://127.0.0.1:{port}/sparql"
    (folder / "virtuoso.ini").write_text(VIRTUOSO_SETTINGS.format(sql_port=free_port(), http_port=port))
    passwords = urllib.request.HTTPPasswordMgrWithDefaultRealm()
    passwords.add_password(None, url + "-auth", "dba", "dba")  # A new database has this account.

    def update(text: str) -> None:
        post(url + "-auth", {"query": text}, urllib.request.HTTPDigestAuthHandler(passwords))

    def replace_data(graphs: Graphs) -> None:
        # Its default graph is the union of all others.
        for name, triples in graphs.items():
            update(f"CLEAR GRAPH {name or '<urn:default>'}")
            update(insertion({name or "<urn:default>": triples}).replace("INSERT DATA", "INSERT") + " WHERE {}")

    def start() -> subprocess.Popen[bytes]:
        (folder / "store.lck").unlink(missing_ok=True)
        started = subprocess.Popen(["virtuoso-t", "-f", "-c", "virtuoso.ini"], cwd=folder, stderr=subprocess.PIPE)
        assert any(b"Server online" in line for line in started.stderr), "Virtuoso did not start"
        threading.Thread(target=started.stderr.read, daemon=True).start()
        return started

    def restart_if_crashed() -> None:
        """Some patterns crash it, without any values."""
        nonlocal process
        try:
            post(url, {"query": "ASK {}"})
        except OSError:
            process.kill()
            process.wait()
            process = start()

    process = start()
    try:
        yield Engine(url, replace_data, restart_if_crashed=restart_if_crashed)
    finally:
        process.kill()
        process.wait()


@contextmanager
def jena(folder: Path, kind: str) -> Iterator[Engine]:
    command = ["java", "-Xmx512m", "--class-path", f"{folder}:{jena_jars()}", Path(__file__).with_name("Endpoint.java")]
    with subprocess.Popen([*command, folder, kind], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        url = f"http://127.0.0.1:{int(process.stdout.readline())}/"
        yield Engine(url, lambda graphs: post(url, {"update": "DROP ALL; " + insertion(graphs)}), "conventional")


def jena_jars() -> str:
    """Debian keeps them beside all other jars, of which the loggers would write to the standard output."""
    jars = sorted(Path("/usr/share/java").glob("*.jar"))
    return ":".join(str(jar) for jar in jars if "slf4j" not in jar.name or jar.stem in ("slf4j-api", "slf4j-nop"))


@contextmanager
def in_process(select: Callable[[str], bytes], replace_data: Callable[[Graphs], object]) -> Iterator[Engine]:
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            form = urllib.parse.parse_qs(self.rfile.read(int(self.headers["Content-Length"])).decode())
            try:
                status, body = 200, select(form["query"][0])
            except Exception as error:  # noqa: BLE001
                status, body = 500, repr(error).encode()
            self.send_response(status)
            self.send_header("Content-Type", "application/sparql-results+json")
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            pass

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield Engine(f"http://127.0.0.1:{server.server_port}/", replace_data)


@contextmanager
def oxigraph(_: Path) -> Iterator[Engine]:
    store = pyoxigraph.Store()
    with in_process(
        lambda query: store.query(query).serialize(format=pyoxigraph.QueryResultsFormat.JSON),
        lambda graphs: store.update("DROP ALL; " + insertion(graphs)),
    ) as engine:
        yield engine


@contextmanager
def rdflib_dataset(_: Path) -> Iterator[Engine]:
    store = rdflib.Dataset()

    def replace_data(graphs: Graphs) -> None:
        for name, triples in graphs.items():
            graph = store.graph(rdflib.URIRef(name.strip("<>"))) if name else store.default_graph
            graph.remove((None, None, None))
            graph.parse(data=triples, format="turtle")

    with in_process(lambda query: store.query(query).serialize(format="json"), replace_data) as engine:
        yield engine


ENGINES = {
    "virtuoso": virtuoso,
    "jena": lambda folder: jena(folder, "memory"),
    "jena-tdb2": lambda folder: jena(folder, "tdb2"),
    "oxigraph": oxigraph,
    "rdflib": rdflib_dataset,
}
