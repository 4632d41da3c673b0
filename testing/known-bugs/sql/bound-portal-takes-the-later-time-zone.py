"""A portal's literals are read in the time zone of its first Execute, and its rights are those of the role at that moment.

Steps: in one transaction, a cursor is bound for each of two tenants after its SET LOCAL, as asyncpg does. Then the first is fetched.
Right: as in PostgreSQL, it has the orders of its own tenant's day, and needs only that tenant's role.
CONTROL=1 fetches before the second SET LOCAL.
"""
from rig import Short, bar, parts
from wirelib import CONTROL, Wire, start


def check(rig):
    cluster, _ = start(
        rig, "CREATE ROLE tokyo", "CREATE ROLE lima", "CREATE USER app IN ROLE tokyo, lima", "CREATE TABLE orders (id int, at timestamptz)",
        "INSERT INTO orders VALUES (1, '2026-03-01 20:00Z'), (2, '2026-03-02 20:00Z')", "GRANT SELECT ON orders TO tokyo")

    def first_tenant(first, second):
        app = Wire(cluster.port, "app")
        app.query(f"BEGIN; SET LOCAL {first}")
        app.bind("c", "SELECT id FROM orders WHERE at >= '2026-03-02' AND at < '2026-03-03'").sync()
        if not CONTROL:
            app.query(f"SET LOCAL {second}")
        rows = app.execute("c").sync()
        if rows != ["1"]:
            raise Short(f"Tokyo's cursor gave {rows}")
        return rows

    return parts({"zone": lambda: first_tenant("TimeZone = 'Asia/Tokyo'", "TimeZone = 'America/Lima'"),
                  "role": lambda: first_tenant("TimeZone = 'Asia/Tokyo'; SET LOCAL ROLE tokyo", "ROLE lima")})


bar(check)
