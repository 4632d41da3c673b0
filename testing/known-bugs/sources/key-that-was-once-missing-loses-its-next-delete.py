#!/usr/bin/env python3
"""After a missed delete of a key was accepted and sent again, a later missed delete of that key goes unseen.

A delete of A is lost: while the source is paused and its node is frozen for 3 s, delete.retention.ms is lowered, and raised again. The source stops,
and gets the advised RESUME and the delete. Then A comes back with another price, and its next delete is lost in the same way.
Right: the source stops and names A. Wrong: A is served, and the source is `running`. CONTROL=1 takes another key the second time.
"""
import os, re, signal, struct, time
from operatorlib import answer, small
from rig import Short, bar, string, until


def check(rig):
    rig.start_broker()
    cluster, kafka = small(rig), rig.producer()
    sql, again = cluster.session(), "B" if os.environ.get("CONTROL") else "A"
    kafka.create("items", configs={"cleanup.policy": "compact", "segment.ms": 100, "min.cleanable.dirty.ratio": 0.001})
    put = lambda sku, price=1: kafka.send("items", sku.encode(), b'{"price": %d}' % price)
    cleaned = lambda offset, seconds: until(lambda: put("filler") and not kafka.holds("items", offset), seconds, pause=0.15)
    keep = lambda millis: kafka.call(44, 0, struct.pack(">ib", 1, 2) + string("items") + struct.pack(">i", 1) + string("delete.retention.ms") + b"\0" + string(str(millis)) + b"\0")
    reach = lambda offset: sql.refusal(f"SELECT wait_for_offset('items', 0, {offset})")

    def lose_delete(sku, price):
        row = put(sku, price)
        reach(put("filler")), sql.query("ALTER SOURCE items PAUSE"), time.sleep(1)
        os.kill(cluster.nodes[0]["pid"], signal.SIGSTOP)
        try:
            keep(1)
            delete, has_met = kafka.send("items", sku.encode(), None), cleaned(row, 3)
            time.sleep(0.3), keep(86_400_000), time.sleep(0.5)
        finally:
            os.kill(cluster.nodes[0]["pid"], signal.SIGCONT)
        if not has_met or not cleaned(delete, 30):
            raise OSError("the broker did not remove the delete in time")
        sql.refusal("ALTER SOURCE items RESUME"), put("filler")
        return until(lambda: sql.complaint("items"), 40)

    put("first")
    sql.query(rig.source("items", "sku text PRIMARY KEY, price bigint", envelope="upsert"))
    sql.query("CREATE MATERIALIZED VIEW prices AS SELECT sku, price FROM items")
    cleaned(put("filler"), 60), time.sleep(8)
    if not (error := lose_delete("A", 1)):
        raise OSError("the first loss was not noticed")
    print(error)
    sql.query(re.search("ALTER SOURCE .*", error)[0]), time.sleep(15)
    reach(kafka.send("items", b"A", None)), time.sleep(5)
    print("after its delete was sent again:", answer(sql, "TABLE prices"))
    error = lose_delete(again, 2)
    if not error and answer(sql, f"SELECT price FROM prices WHERE sku = '{again}'") == ["2"]:
        raise Short(f"{again} was deleted, but the view has {answer(sql, 'TABLE prices')}, and the source shows {sql.read('SELECT state, lag_events, error FROM tidemark.sources')}")
    return error


bar(check)
