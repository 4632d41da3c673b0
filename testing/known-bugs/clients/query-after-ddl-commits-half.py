"""A query after DDL commits the first half of its query string.

Right: the string is one transaction, so nothing of it stays when its last statement fails.
"""
from rig import Short, bar


def check(rig):
    db = rig.cluster().up().session()
    db.query("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 10)")
    error = db.refusal("CREATE TABLE notes (id int PRIMARY KEY); UPDATE stock SET n = n - 1; SELECT count(*) FROM notes; INSERT INTO notes VALUES (1), (1)")
    rows = db.read("SELECT n FROM stock")
    if rows != ["10"]:
        raise Short(f"the string failed with {error.code}, but its UPDATE stays: n = {rows[0]}")
    return "nothing stays"


bar(check)
