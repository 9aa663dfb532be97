#!/usr/bin/env python3
"""An export that takes a second or two alone must end within half a minute beside other work."""
from busy_cores import *


def case(cluster):
    start_on_one_core(cluster, 20)
    export = lambda: cluster.query("SELECT * { ?s ?p ?o }", timeout=30, stream="true").status
    assert export() == 200
    with asking(cluster, SCAN, list(cluster.urls), 120):
        time.sleep(2)
        status = export()
    expect(status == 200, f"beside other work the export ended with {status or 'a broken connection'}")


main(case)
