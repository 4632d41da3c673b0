"""Many small workers leave the tables stale under a load that three keep fresh on the same processors.

Steps: 40 small workers talk through groups, on three processors. Two stages of aggregates take 300,000 events a second from a cold start.
One worker is then killed.
Right: the tables trail by at most 2 s. CONTROL=1 has three workers. WORKERS and CPUS change the size.
"""
import contextlib, os, time
from rig import HOST, Session, Short, SqlError, bar, until

WORKERS = 3 if os.environ.get("CONTROL") else int(os.environ.get("WORKERS", "40"))


def check(rig):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:int(os.environ.get("CPUS", "3"))])
    ports = [port for base in [rig.free_block() for _ in range(0, WORKERS, 32)] for port in range(base, base + 32)]

    def start(name, *options):
        return rig.spawn(name, ["bin/tidemark", "node", f"--name={name}", "--cluster-id=many", f"--data-dir={rig.folder / name}", f"--machine={name}", "--no-warm-up",
                                f"--coordinators=c={HOST}:{rig.base + 1}", *options])

    def all_lead():
        with contextlib.suppress(OSError, SqlError):
            return Session(rig.base).query("SELECT count(*) FROM tidemark.nodes WHERE shards_led > 0") == [str(WORKERS)]

    start("c", "--roles=coordinator,gateway", "--memory=1g", "--create-cluster", f"--shards={4 * WORKERS}", "--grouped-from=16", f"--sql={rig.base}", f"--listen={rig.base + 1}")
    workers = [start(f"w{number}", "--roles=worker", "--memory=512m", f"--listen={ports[number]}") for number in range(WORKERS)]
    if not until(all_lead, 180, 1):
        raise OSError("the workers do not all come up")

    sql = Session(rig.base)
    sql.read("CREATE SOURCE carts (ts timestamptz, item_id bigint) WITH "
             f"(connector = 'marketplace', stream = 'carts', start = '{int(time.time() + 8) * 1000}', rate = '600000', items = '200000')")
    sql.read("CREATE MATERIALIZED VIEW items AS SELECT item_id, count(*) n FROM carts GROUP BY item_id;"
             "CREATE MATERIALIZED VIEW sizes AS SELECT n, count(*) FROM items GROUP BY n;"
             "CREATE MATERIALIZED VIEW newest AS SELECT max(ts) ts FROM carts")
    ages, end = [], time.monotonic() + 35
    while time.monotonic() < end:
        ages += [time.time() - float(ts) for ts in sql.read("SELECT extract(epoch FROM ts) FROM newest WHERE ts IS NOT NULL")]
        time.sleep(0.1)
        if time.monotonic() > end - 15:
            workers[0].kill()
    seen = f"the tables trail by up to {max(ages):.1f} s, and in the end by {ages[-1]:.1f} s"
    if max(ages) > 2:
        raise Short(seen)
    return seen


bar(check)
