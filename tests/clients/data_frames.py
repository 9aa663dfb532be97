"""pandas and polars, on answers as Arrow and Parquet, and as the writers of tables that are loaded."""

import io
import subprocess
import sys
import tempfile
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

hexad, endpoint = sys.argv[1:]

COLUMNS = {
    "code": ["00102533", "NA", 'é\n"'],
    "count": [2**53 + 1, None, -1],
    "volume": [Decimal("1.50"), Decimal("0.01"), None],
    "ratio": [0.1, None, 1e300],
    "frozen": [True, None, False],
    "born": [date(1899, 12, 31), None, date(2024, 2, 29)],
    "drawn": [datetime(2024, 1, 2, 3, 4, 5, 678901, UTC), None, None],
}
VARIABLES = " ".join(f"?{name}" for name in COLUMNS)
QUERY = (
    f"SELECT {VARIABLES} FROM <urn:frames> {{ ?row <urn:number> ?number "
    + " ".join(f"OPTIONAL {{ ?row <urn:{name}> ?{name} }}" for name in COLUMNS)
    + " } ORDER BY ?number"
)


def fetch(query: str, format: str) -> io.BytesIO:
    with urlopen(f"{endpoint}?{urlencode({'query': query, 'format': format})}") as response:
        return io.BytesIO(response.read())


def plain(frame: pd.DataFrame) -> dict[str, list[object]]:
    return {name: [None if pd.isna(value) else value for value in frame[name]] for name in frame}


def read_in_every_way(query: str) -> list[dict[str, list[object]]]:
    printed = subprocess.run([hexad, "query", "--format=parquet", query], check=True, stdout=subprocess.PIPE).stdout
    return [
        plain(pa.ipc.open_stream(fetch(query, "arrow")).read_pandas()),
        plain(pd.read_parquet(fetch(query, "parquet"))),
        pl.read_ipc_stream(fetch(query, "arrow")).to_dict(as_series=False),
        pl.read_parquet(io.BytesIO(printed)).to_dict(as_series=False),
    ]


with tempfile.TemporaryDirectory() as folder:
    table, mapping = Path(folder, "samples.parquet"), Path(folder, "samples.rq")
    properties = " ".join(f"; <urn:{name}> ?{name}" for name in COLUMNS)
    mapping.write_text(f"CONSTRUCT {{ [] <urn:number> ?ROWNUM {properties} }} {{}}")
    load = [hexad, "load", "--quiet", "--graph=urn:frames", "--replace", f"--mapping={mapping}"]

    pl.DataFrame(COLUMNS).write_parquet(table)
    subprocess.run([*load, table], check=True)
    assert read_in_every_way(QUERY) == [COLUMNS] * 4, read_in_every_way(QUERY)

    for codec in ["snappy", "gzip", "lz4"]:
        pa.table(COLUMNS).to_pandas(types_mapper=pd.ArrowDtype).to_parquet(table, compression=codec)
        subprocess.run(load, input=table.read_bytes(), check=True)
        assert read_in_every_way(QUERY) == [COLUMNS] * 4, codec

    # As Spark writes them, and beyond the years that nanoseconds can count.
    moments = {**COLUMNS, "drawn": [datetime.fromisoformat(day) for day in ["1500-01-01", "2024-01-01", "9999-12-31"]]}
    pq.write_table(pa.table(moments), table, use_deprecated_int96_timestamps=True)
    subprocess.run([*load, "--allow-shrink", table], check=True)
    assert read_in_every_way(QUERY) == [moments] * 4

mixed = {"v": ["1", "1", "lung", None], "v.type": ["xsd:integer", "xsd:string", "@en", None]}
assert read_in_every_way("SELECT ?v { VALUES (?n ?v) { (1 1) (2 '1') (3 'lung'@en) (4 UNDEF) } } ORDER BY ?n") == [mixed] * 4
assert read_in_every_way("SELECT ?v { VALUES ?v {} }") == [{"v": []}] * 4
assert pl.read_ipc_stream(fetch("SELECT * { ?s ?p ?o } LIMIT 200000", "arrow")).n_unique() == 200000
