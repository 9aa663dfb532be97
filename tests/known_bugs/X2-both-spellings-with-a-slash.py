#!/usr/bin/env python3
"""An update with both spellings of a tag is sound, and must pass the guard. CONTROL=1 has a comma for the slash."""
import os

from cases import must, start_small
from harness import expect, main


def case(cluster):
    start_small(cluster)
    must(cluster.update('INSERT DATA { :a :label "colour"@en-GB, "Farbe"@de }'))
    mark = "," if os.environ.get("CONTROL") else "/"
    condition = " && ".join(f'!CONTAINS("{it}", ENCODE_FOR_URI(LANG(?l)))' for it in (f"en-GB{mark}en-US", f"en-gb{mark}en-us"))
    reply = cluster.update(f"DELETE {{ ?s :label ?l }} WHERE {{ ?s :label ?l FILTER({condition}) }}")
    expect(reply.status == 204, f"a {reply.status}: {reply.text}")


main(case)
