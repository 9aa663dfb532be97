#!/usr/bin/env python3
"""A node of 128 MiB with certificates is kept busy with the heaviest queries and updates. Then 600 clients and 1,200 connections of peers all
stall. It must stay within its budget. The greeting is one that a real peer sent."""
import itertools
import resource
import socket
import ssl
import struct

from harness import *
from memory_watch import *

PEERS, CLASSES, DISCOVERY, SEND = 300, 4, b"\4", 2
HEADER = struct.Struct("<IIIQB")  # Checksum, length, message type, call number, kind.
FRAME_BYTES = 16 << 10


def read_frame(connection):
    with connection.makefile("rb") as reader:
        header = reader.read(HEADER.size)
        return header + reader.read(HEADER.unpack(header)[1])


def context(protocol, folder, host):
    made = ssl.SSLContext(protocol)
    made.load_verify_locations(folder / "ca.pem")
    made.load_cert_chain(folder / f"{host}.pem", folder / f"{host}.key")
    return made


def greeting_for(address, server):
    """Listens in a stopped node's place until a peer has greeted it."""
    with socket.create_server(address) as listener:
        listener.settimeout(20)
        while True:
            with listener.accept()[0] as plain, contextlib.suppress(OSError, struct.error):
                if plain.recv(1) != DISCOVERY:
                    with server.wrap_socket(plain, server_side=True) as connection:
                        return read_frame(connection)


def repeated(text, count, separator=" "):
    return separator.join(text.replace("#", str(number)) for number in range(count))


def keep_busy(cluster):
    data = repeated('<http://e/s#> <http://e/p> "value number #"; <http://e/q> # .', 200_000, "\n")
    cluster.hexad("load", "--endpoint", cluster.urls[1], cluster.file("a.ttl", data), check=True)
    cluster.update("INSERT DATA {" + repeated("GRAPH :g# { :a :p 1 }", 2000) + "}")
    pairs = f"VALUES ?s {{ {repeated(':s#', 220)} }} VALUES ?o {{ {repeated('#', 220)} }}"
    requests = [("query", "SELECT * { ?s ?p ?o } ORDER BY ?o OFFSET 300000 LIMIT 5"),
                ("query", "SELECT ?o (COUNT(DISTINCT ?s) AS ?n) { ?s :p ?o; :q ?x } GROUP BY ?o"),
                ("query", "ASK {" + "?s :q 1 FILTER EXISTS {" * 100 + "?s :q 1" + "}" * 101),
                ("update", f"INSERT {{ ?s :wNUMBER ?o }} WHERE {{ {pairs} }}")] * 3
    numbers = itertools.count()

    def send_for_ever(kind, text):
        while True:
            if cluster.send(kind, text.replace("NUMBER", str(next(numbers))), node=3, timeout=8).status not in (200, 204):
                time.sleep(0.1)

    for request in [*requests, ("update", repeated("DROP SILENT GRAPH :g#", 2000, ";"))]:
        threading.Thread(target=send_for_ever, args=request, daemon=True).start()


def case(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder = cluster.scratch / "certificates"
    cluster.hexad("certificates", "--dir", folder, "127.0.0.1", check=True)
    os.environ["SSL_CERT_FILE"] = str(folder / "ca.pem")
    cluster.up("--nodes", 3, "--memory", "128MiB", "--certificates", folder)
    hosts = {node["id"]: node["address"] for node in cluster.status()}
    address = (hosts[3], 7878)
    cluster.kill(3)
    greeting = greeting_for(address, context(ssl.PROTOCOL_TLS_SERVER, folder, hosts[3]))
    cluster.up()
    watch, client = Watch(cluster), context(ssl.PROTOCOL_TLS_CLIENT, folder, hosts[1])

    def stall_in_header(_):
        url = urllib.parse.urlsplit(cluster.urls[3])
        with contextlib.suppress(OSError):
            connection = client.wrap_socket(socket.create_connection((url.hostname, url.port), timeout=2), server_hostname=url.hostname)
            connection.sendall(b"POST /sparql HTTP/1.1\r\nX: " + b"a" * 50_000)
            return connection

    def dial(number):
        with contextlib.suppress(OSError, struct.error):
            plain = socket.create_connection(address, timeout=2)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.sendall(bytes([number % CLASSES]))
            connection = client.wrap_socket(plain, server_hostname=hosts[3])
            connection.sendall(greeting)
            read_frame(connection)
            return connection

    keep_busy(cluster)
    time.sleep(12)
    with ThreadPoolExecutor(16) as pool:
        clients = list(pool.map(stall_in_header, range(600)))
        connections = [connection for connection in pool.map(dial, range(PEERS * CLASSES)) if connection]
    assert connections, "the node took no connection"
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.sendall(HEADER.pack(0, FRAME_BYTES, 0, 0, SEND) + bytes(FRAME_BYTES - 100))
            # The next TLS record, with the end of the frame and what follows it, arrives only in part.
            os.write(connection.fileno(), b"\x17\3\3" + struct.pack("!H", FRAME_BYTES + 17) + bytes(FRAME_BYTES - 100))
    time.sleep(8)
    watch.expect_within(128, f"{len(clients)} clients and {len(connections)} connections of peers had stalled on a busy node", 3)


main(case)
