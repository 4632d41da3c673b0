"""What the probes of PostgreSQL sources share. They print what they see, for a reader to judge. Put this folder on PYTHONPATH too."""
import concurrent.futures, re, sys, time, traceback

from operatorlib import answer
from rig import HOST, SqlError, until


class Probe:
    """A source, a publication and a schema on each side, all of one name."""

    def __init__(self, name, server, cluster):
        self.name, self.server, self.lines, self.up = name, server, [], server.session()
        self.up.query(f"CREATE SCHEMA IF NOT EXISTS {name}; SET search_path = {name}")
        self.use(cluster)

    def use(self, cluster):
        self.cluster, self.sql = cluster, cluster.session(timeout=90)
        self.sql.read(f"CREATE SCHEMA IF NOT EXISTS {self.name}")
        self.sql.query(f"SET search_path = {self.name}; SET statement_timeout = '20s'")

    def note(self, *words):
        self.lines.append("  " + " ".join(map(str, words))[:600])

    def do(self, statement):
        error = self.sql.refusal(statement)
        self.note(statement[:130], "->", error or "ok")
        return error

    def source(self, name=None, more=""):
        return f"CREATE SOURCE {name or self.name} WITH (connector = 'postgres', host = '{HOST}', port = '{self.server.port}', database = 'postgres', user = 'tidemark', publication = '{self.name}'{more})"

    def follow(self, ddl, *views, tables="t", more=""):
        self.up.query(f"{ddl}; CREATE PUBLICATION {self.name} FOR TABLE {tables}")
        self.sql.query(self.source(more=more))
        for table in tables.split(", "):
            self.sql.query(f"CREATE TABLE {table} FROM SOURCE {self.name} (REFERENCE {self.name}.{table})")
        for view in views:
            self.sql.query(view)

    def state(self):
        return self.sql.read(f"SELECT state, error FROM tidemark.sources WHERE name LIKE '%{self.name}'")[0]

    def stop(self):
        until(lambda: self.state().startswith("stopped"), 8)
        self.note("state:", self.state())
        return self.state()

    def advised(self, text):
        for statement in re.findall(r"run (ALTER TABLE .*?(?=\. To)|ALTER SOURCE .*?'again'\))", str(text)):
            error = self.do(statement)
        return error

    def again(self):
        return self.do(f"ALTER SOURCE {self.name} RESUME WITH (snapshot = 'again')")

    def same(self, *queries):
        """Each is a query for both sides, or a pair with ours first."""
        if error := self.sql.refusal(f"SELECT wait_for_lsn('{self.name}', '{self.up.query('SELECT pg_current_wal_lsn()')[0]}')"):
            self.note("WAIT:", error, "/", self.state())
        for query in queries or ["TABLE t"]:
            mine, other = (query, query) if isinstance(query, str) else query
            ours, theirs = answer(self.sql, mine, 3), sorted(self.up.query(other))
            self.note("same" if ours == theirs else f"DIFFERS {mine}: {str(ours)[:250]} against {str(theirs)[:250]}")

    def slots(self, name):
        time.sleep(4)
        self.note("slots:", self.up.query(f"SELECT slot_name, active FROM pg_replication_slots WHERE slot_name = '{name}'"))


def run(probes, server, cluster, jobs=5):
    def one(item):
        probe = Probe(item[0], server, cluster)
        try:
            item[1](probe)
        except (SqlError, OSError, UnboundLocalError):
            probe.note("FAILED", traceback.format_exc()[-400:])
        print("\n".join([item[0], *probe.lines]), flush=True)

    with concurrent.futures.ThreadPoolExecutor(jobs) as pool:
        list(pool.map(one, [item for item in probes.items() if not sys.argv[1:] or item[0] in sys.argv]))
