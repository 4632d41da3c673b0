#!/usr/bin/env python3
"""A table gets a NOT NULL column. From then on, CREATE SINK on an older view of it ends with an internal error, which comes as 40003.

Steps: create a table, and a view with a tag in each branch of UNION ALL. ALTER TABLE … ADD COLUMN … NOT NULL DEFAULT 0. Create a sink of the view.
Right: the sink is created. CONTROL=1 leaves NOT NULL out.
"""
import os
from rig import Short, bar


def check(rig):
    rig.start_broker()
    session = rig.cluster().up("--nodes", 1).session()
    rig.producer().create("moves")
    session.query("CREATE TABLE items (id int PRIMARY KEY, amount int)")
    session.query("CREATE MATERIALIZED VIEW moves AS SELECT 1 AS side, id, amount FROM items UNION ALL SELECT 2, id, -amount FROM items")
    session.query(f"ALTER TABLE items ADD COLUMN reserved int {'' if os.environ.get('CONTROL') else 'NOT NULL'} DEFAULT 0")
    if error := session.refusal(f"CREATE SINK out FROM moves WITH (connector = 'kafka', brokers = '{rig.brokers}', topic = 'moves', format = 'json', envelope = 'upsert', key = 'side,id')"):
        raise Short(f"CREATE SINK gives {error}")
    return "the sink is created"


bar(check)
