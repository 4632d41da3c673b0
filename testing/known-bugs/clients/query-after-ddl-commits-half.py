"""A query after DDL, or a write after ADD COLUMN, commits the first half of its query string.

Right: the string is one transaction, so nothing of it stays when its last statement fails.
"""
from rig import Short, bar, parts


def check(rig):
    db = rig.cluster().up().session()
    db.query("CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 10)")

    def fail_after(statements):
        before = db.read("SELECT n FROM stock")
        error = db.refusal(f"UPDATE stock SET n = n - 1; {statements}; SELECT 1 / 0")
        if db.read("SELECT n FROM stock") != before:
            raise Short(f"the string failed with {error.code}, but its UPDATE stays")
        return "nothing stays"

    return parts({"a new table": lambda: fail_after("CREATE TABLE notes (id int); SELECT count(*) FROM notes"),
                  "a new view": lambda: fail_after("CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM stock; SELECT * FROM total"),
                  "a new column": lambda: fail_after("ALTER TABLE stock ADD COLUMN note text; UPDATE stock SET note = 'x'")})


bar(check)
