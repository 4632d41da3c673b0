#!/usr/bin/env python3
"""In S3, a job replaces monday/fees.parquet by tuesday/fees.parquet, which has the same bytes. It needs MinIO.

Right: both days count, or the source names the file. Wrong: the second passes for a move. CONTROL=1 names the folders by numbers.
"""
from historylib import CONTROL, expect, files_source, parquet, s3_options, s3_send, start_minio
from rig import Short, bar, until

FIRST, SECOND = (f"/lake/{day}/fees.parquet" for day in (("01", "02") if CONTROL else ("monday", "tuesday")))


def check(rig):
    port, file = start_minio(rig, "lake")[0], rig.folder / "fees.parquet"
    parquet(file, {"fee": [50, 50]})
    s3_send("PUT", port, FIRST, file.read_bytes())
    sql = rig.cluster().up("--nodes", 1).session()
    sql.query(files_source("fees", "fee bigint", "s3://lake/", **s3_options(port)))
    sql.query("CREATE MATERIALIZED VIEW charged AS SELECT count(*) FROM fees")
    expect(sql, "TABLE charged", ["2"])
    s3_send("DELETE", port, FIRST)
    s3_send("PUT", port, SECOND, file.read_bytes())
    if not until(lambda: sql.read("TABLE charged") == ["4"] or sql.read("SELECT error FROM tidemark.sources WHERE error <> ''"), 25):
        raise Short("the second day has not counted, and the source shows no error")
    return "the second file is counted or refused"


bar(check)
