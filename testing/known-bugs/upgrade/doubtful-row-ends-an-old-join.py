#!/usr/bin/env python3
"""A view of 0.1.0 that joins events with a table cannot be read again once it has lost a row with an infinity.

later: the row comes under 0.2.0 and goes after the upgrade, so the view is right throughout. Kafka no longer has the events.
skipped: 0.1.0 skips the row, and 0.2.0 replaces the view. Kafka has all events.

Right: each view has its total, at the latest after its CREATE OR REPLACE.
"""
from rig import Short, SqlError, bar, parts

ROWS = "SELECT item, amount{} FROM {} JOIN offers USING (item) WHERE until::date > '2020-01-01'"


def define(name, columns=""):
    options = "WITH (on_error = 'skip')" if name == "skipped" else ""
    return f"CREATE OR REPLACE MATERIALIZED VIEW {name} {options} AS {ROWS.format(columns, name + '_events')}".replace("offers", name + "_offers")


def check(rig):
    rig.start_broker()
    cluster, kafka = rig.cluster(), rig.producer()
    sql = cluster.switch_to(rig.release("0.1.0")).up("--nodes", 1, "--shards", 4).session()
    for name in "later", "skipped":
        kafka.create(name + "_events")
        sql.query(rig.source(name + "_events", "item bigint, amount bigint"))
        sql.query(f"CREATE TABLE {name}_offers (item bigint PRIMARY KEY, until text)")
        sql.query(f"INSERT INTO {name}_offers VALUES (1, '2030-01-01')")
        sql.query(define(name))
        offset = kafka.send(name + "_events", None, b'{"item": 1, "amount": 100}')
        sql.read(f"SELECT wait_for_offset('{name}_events', 0, {offset})")
    sql.query("INSERT INTO skipped_offers VALUES (2, 'infinity')")
    kafka.delete_before("later_events", 1)
    sql = cluster.switch_to(rig.release("0.2.0")).up().session()
    sql.read(define("skipped", ", 1 AS one"))
    sql.read("INSERT INTO later_offers VALUES (2, 'infinity')")
    sql = cluster.switch_to().up().session()

    def total(name, columns):
        sql.read(f"DELETE FROM {name}_offers WHERE item = 2")
        refusal = sql.refusal(define(name, columns))
        try:
            return sql.read(f"SELECT sum(amount) FROM {name}")
        except SqlError as error:
            raise Short(f"{str(error)[:90]}; its replacement gave {str(refusal)[:90]}") from error

    return parts({"later": lambda: total("later", ""), "skipped": lambda: total("skipped", ", 1 AS one")})


bar(check)
