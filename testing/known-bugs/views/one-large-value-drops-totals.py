"""One event of which a single formula makes more than the heap holds costs a view its totals.

Steps, on one node of 1 GiB: a view counts events, and has one formula that makes many times its text. Ten events come, and retention removes them.
One event of 900 kB comes. RESUME, then a replacement with on_error = 'skip'.
Right: the view still has the ten events. CONTROL=1 spreads the same bytes over many formulas.
"""
import json, os
from rig import Short, SqlError, bar

WIDE = "repeat(repeat(body || %d, 8), 2)"


def check(rig):
    rig.start_broker()
    cluster = rig.cluster().up("--shards", 4, "--no-warm-up", "--nodes", 1)
    sql, kafka = cluster.session(0, 200), rig.producer()
    kafka.create("e")
    sql.query(rig.source("e", "body text"))
    if os.environ.get("CONTROL"):
        formulas = ", ".join(f"min({WIDE % n}) m{n}" for n in range(16))
    else:
        formulas = "min(concat(" + ", ".join(WIDE % n for n in range(16)) + ")) m"
    query = f"SELECT count(*) events, {formulas} FROM e"
    sql.read(f"CREATE MATERIALIZED VIEW v AS {query}")

    def send(body):
        offset = kafka.send("e", None, json.dumps({"body": body}).encode())
        sql.read(f"SELECT wait_for_offset('e', 0, {offset})", 150)

    for _ in range(10):
        send("!")
    kafka.delete_before("e", 10)
    send("x" * 900_000)
    print("suspended:", sql.read("SELECT suspended FROM tidemark.relations WHERE suspended IS NOT NULL"), flush=True)
    print("RESUME:", sql.refusal("ALTER MATERIALIZED VIEW v RESUME"), flush=True)
    refusal = sql.refusal(f"CREATE OR REPLACE MATERIALIZED VIEW v WITH (on_error = 'skip') AS {query}")
    print("replacement:", refusal, "rollbacks:", cluster.logged("because a view failed"), flush=True)
    try:
        got = sql.read("SELECT events FROM v", 30)
    except SqlError as error:
        raise Short(f"the totals are gone: {str(refusal or error)[:200]}")
    if got not in (["10"], ["11"]):
        raise Short(f"the view counts {got[0]} events")
    return f"the view counts {got[0]} events"


bar(check)
