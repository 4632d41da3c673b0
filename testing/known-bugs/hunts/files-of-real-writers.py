#!/usr/bin/env python3
"""Reads, loads, exports and compacts files of pyarrow, polars and DuckDB, which must be installed. It prints what it sees beside DuckDB's answers."""
import duckdb, polars, pyarrow.parquet

from probelib import run
from rig import bar

COLUMNS = "id bigint, k int, f double precision, d numeric(12, 2), ts timestamptz, day date, s text, u uuid, l bigint[]"
ROWS = """SELECT i AS id, nullif(i % 7, 0)::int AS k, CASE WHEN i % 1001 = 0 THEN 'nan'::double WHEN i % 5 > 0 THEN i / 4 END AS f, (i / 100)::decimal(12, 2) AS d,
          TIMESTAMP '2026-01-01' + to_seconds(i) AS ts, DATE '2026-01-01' + (i // 50000)::int AS day, nullif('ü' || i % 99, 'ü0') AS s, md5(i::text)::uuid::text AS u,
          CASE WHEN i % 3 > 0 THEN [i, NULL] END AS l FROM range({}, {}) t(i)"""
SUMS = "SELECT count(*) AS n, sum(k) AS k, count(f) AS f, sum(d) AS d, count(s) AS s, count(l) AS l FROM "


def write(writer, path, *ends):
    rows, draft = duckdb.connect().sql(ROWS.format(*ends)), path.with_name("." + path.name)
    if writer == "duck":
        rows.write_parquet(str(draft), compression="lz4")
    elif writer == "arrow":
        pyarrow.parquet.write_table(rows.to_arrow_table(), draft, compression="zstd", data_page_version="2.0", use_deprecated_int96_timestamps=True)
    else:
        polars.from_arrow(rows.to_arrow_table()).write_parquet(draft, compression="lz4")
    draft.rename(path)


def probe(first, second):
    def one(p):
        write(first, p.lake / "a.parquet", 0, 100000), write(first, p.lake / "b.parquet", 100000, 150000), p.source(COLUMNS)
        p(f"CREATE MATERIALIZED VIEW @_v AS {SUMS} @", "TABLE @_v", f"CREATE TABLE @_t ({COLUMNS}, PRIMARY KEY (id))", f"COPY @_t FROM 'file://{p.lake}/' WITH (FORMAT parquet)",
          f"COPY @_t TO 'file://{p.lake}-out/' WITH (FORMAT parquet)")
        p.lines.append(str([duckdb.connect().sql(f"{SUMS} '{p.lake}{suffix}/*.parquet'").fetchall() for suffix in ("", "-out")]))
        write(second, p.lake / "m.parquet", 0, 150000), p.look("TABLE @_v", wait=15), (p.lake / "m.parquet").unlink()
        p(f"COPY @_t TO 'file://{p.lake}/own/' WITH (FORMAT parquet)"), p.look("TABLE @_v", wait=15)

    one.__name__ = f"{first}_{second}"
    return one


bar(lambda rig: run(rig, rig.cluster().up(memory="2g"), [probe("duck", "polars"), probe("polars", "arrow"), probe("arrow", "duck")]))
