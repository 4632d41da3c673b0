"""Runs probes side by side, each with a session and a name of its own, and prints what each has seen. A reader judges that."""
import re, sys, threading, time, traceback

from historylib import files_source, parquet
from rig import SqlError


class Probe:
    """In a statement, @ stands for its name."""

    def __init__(self, rig, cluster, name):
        self.rig, self.name, self.lake, self.lines = rig, name, rig.folder / name, []
        self.lake.mkdir(exist_ok=True)
        self.cluster, self.sql = cluster, cluster.session(timeout=45)

    def __call__(self, *statements):
        for statement in statements:
            began = time.monotonic()
            try:
                answer = self.sql.query(statement.replace("@", self.name))
            except SqlError as error:
                answer = str(error)
            except TimeoutError:
                answer, self.sql = "NO ANSWER", self.cluster.session(timeout=45)
            self.lines.append(f"  {statement[:130]} -> {answer} [{time.monotonic() - began:.0f} s]".replace(str(self.rig.folder), ""))
        return answer

    def source(self, columns, **options):
        self(files_source("@", columns, self.lake, **options))

    def put(self, name, *groups, **options):
        parquet(self.lake / f"{name}.parquet", *groups, **options)

    def look(self, *statements, wait=9):
        time.sleep(wait)
        self("SELECT state, error FROM tidemark.sources WHERE name = '@'", *statements)


def run(rig, cluster, probes):
    def one(function):
        probe = Probe(rig, cluster, re.sub("_(before|between|after)$", "", function.__name__))
        try:
            function(probe)
        except Exception:
            probe.lines.append(traceback.format_exc())
        print("\n".join([function.__name__, *probe.lines]), flush=True)

    threads = [threading.Thread(target=one, args=[each]) for each in probes if len(sys.argv) < 2 or re.search(sys.argv[1], each.__name__)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
