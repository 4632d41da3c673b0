"""A cheap view of a source with a trickle of events, whose age shows how stale the tables are."""
import contextlib
import threading
import time

from rig import Short, SqlError


class CheapView:
    """Starts a broker and three nodes, with the source e (id, ts)."""

    def __init__(self, rig):
        rig.start_broker()
        cluster = rig.cluster().up("--shards", 16, "--no-warm-up")
        self.sql, self.kafka, self.ages = cluster.session(0, 300), rig.producer(), []
        self.kafka.create("e", 4)
        self.sql.read(rig.source("e", "id bigint, ts bigint"))
        self.sql.read("CREATE MATERIALIZED VIEW cheap AS SELECT coalesce(max(ts), 0) FROM e")
        threading.Thread(target=self.watch, args=(cluster.session(), rig.producer()), daemon=True).start()
        time.sleep(5)

    def watch(self, sql, kafka):
        with contextlib.suppress(OSError, SqlError):
            while True:
                kafka.send("e", None, b'{"ts": %d}' % (time.time() * 1000))
                newest = int(sql.read("TABLE cheap")[0])
                self.ages.append(time.time() - newest / 1000)
                time.sleep(0.05)

    def stays_fresh(self, action, seconds_after):
        self.ages.clear()
        action()
        time.sleep(seconds_after)
        figure = f"the cheap view was up to {max(self.ages):.1f} s stale"
        if max(self.ages) > 2:
            raise Short(figure)
        return figure
