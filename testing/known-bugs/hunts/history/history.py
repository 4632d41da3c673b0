#!/usr/bin/env python3
"""Records what clients send and get while real nodes fail under load, and checks the record against the promises.

Run it from the product's checkout, with PYTHONPATH=testing/known-bugs. It needs JDK 25, PostgreSQL 15's server, gcc for the disk faults,
libfaketime for the clock faults, and Python's standard library. Give it eight CPUs, 10 GB of memory, and ports by RIG_PORTS=FIRST-LAST.

    history.py --seed 1 --seconds 650 --faults all          record and check; exits 1 if a promise is broken. The first pin is read for 11 minutes.
    history.py --load spare --faults kill,isolate,stutter   a load that leaves CPUs spare, so that the limits of time mean something
    history.py --faults gray,upstream --parts postgres,in_step --without big,build    only these faults and parts, and without those clients
    history.py --check FILE                                 check a kept record, which --out names
    history.py --check FILE --doctor [--forgeries parts]    falsify a record in many ways; exits 1 if one goes unnoticed. It also takes numbers, as 2,14.

It ends by listing each promise of promises.md, which lies beside it, as held, broke or not checked. A seed fixes the faults and the events, but not the timing.
The nodes have the whole JIT compiler, and each is a process behind a proxy. At most one has a lost or old disk at any time.

--faults takes `none`, `all`, the groups `failures` and `planned` (here), `more`, `gray` and `upstream` (in those files), or single names. `clock` and
`source-cut-clock` run only if they are named. --narrow fixes the bytes a second of a narrow link.
--only names the clients to run. --without also takes `costly`, `wide`, `pg_large`, `file_move` and `restore`.
--nodes 4 with --gateway 1, --serving 1 or --grouped 1, and --nodes 6 --apart 1, which keeps coordinators and workers apart, give other clusters.

    history.py   the nodes, the first faults, views, writes, pins and streams     more.py      appends, grants, Kafka's transactions, disk faults (disk.c)
    newer.py     sinks, priorities, event time, backups and large queries         probes.py    promises that need a set-up of their own; it runs alone
    parts.py     joins the parts: in_step, windows, indexes, rankings, postgres, archive, files, roles, locks and cursors, each in the file of its name
    gray.py      nodes that half work                                             upstream.py  faults of the broker's link and of PostgreSQL
    common.py, feeder.py, network.py and parquet.py serve the parts               verdicts.py  held, broke or not checked
    doubts.py    writes whose outcome is unknown                                  history-ddl.py, transactions.py  random DDL; each runs alone
"""
import argparse, bisect, collections, contextlib, copy, glob, itertools, json, multiprocessing, os, random, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, types
from pathlib import Path

sys.dont_write_bytecode = True
from rig import HOST, Producer, SqlError, batch, until
from common import mix
from network import SLOTS, Network, RelayedRig
import gray, more, newer, parts, verdicts

now = time.monotonic
PARTS, KEYS, SELLERS, IDS, WINDOW, INF = 4, 150, 12, 40000, 6, float("inf")


# ---------------------------------------------------------------- a client

class Sql:
    """Simple and prepared queries, COPY and streams. A row is a list of texts."""

    def __init__(self, port, timeout=90, user="tidemark"):
        self.sock = socket.create_connection((HOST, port), timeout=5)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.prepared, self.port, self.tags = self.sock.makefile("rb"), {}, port, []
        body = struct.pack(">i", 3 << 16) + b"user\0%s\0database\0tidemark\0\0" % user.encode()
        self.sock.sendall(struct.pack(">i", len(body) + 4) + body)
        list(self.rows())
        self.sock.settimeout(timeout)

    @staticmethod
    def message(kind, body):
        return kind + struct.pack(">i", len(body) + 4) + body

    def stream(self, sql, data=b""):
        self.sock.sendall(self.message(b"Q", sql.encode() + b"\0"))
        return self.rows(data)

    def query(self, sql, data=b""):
        return list(self.stream(sql, data))

    def execute(self, sql):
        name, out = self.prepared.get(sql), b""
        if not name:
            name = b"s%d" % random.getrandbits(40)
            out = self.message(b"P", name + b"\0" + sql.encode() + b"\0\0\0")
        self.sock.sendall(out + self.message(b"B", b"\0" + name + b"\0" + bytes(6)) + self.message(b"E", bytes(5)) + self.message(b"S", b""))
        rows = list(self.rows())
        self.prepared[sql] = name
        return rows

    def bound(self, sql, values=(), portal=b""):
        """Returns Parse and Bind, without Execute."""
        texts = b"".join(struct.pack(">i", len(text)) + text for text in (str(value).encode() for value in values))
        return self.message(b"P", b"\0" + sql.encode() + b"\0\0\0") + self.message(b"B", portal + b"\0\0\0\0" + struct.pack(">h", len(values)) + texts + b"\0\0")

    def pipeline(self, statements):
        """Sends (text, values) pairs with one Sync."""
        self.sock.sendall(b"".join(self.bound(*each) + self.message(b"E", bytes(5)) for each in statements) + self.message(b"S", b""))
        return list(self.rows())

    def paged(self, sql, size, rest):
        """Fetches from a portal, as a driver with a fetch size does. It needs a transaction."""
        out = self.bound(sql, portal=b"c")
        while True:
            self.sock.sendall(out + self.message(b"E", b"c\0" + struct.pack(">i", size)) + self.message(b"S", b""))
            out, rows = b"", list(self.rows())
            yield from rows
            if self.tags:
                self.sock.sendall(self.message(b"C", b"Pc\0") + self.message(b"S", b""))
                return list(self.rows())
            time.sleep(rest)

    def cancel(self):
        with contextlib.suppress(OSError), socket.create_connection((HOST, self.port), timeout=2) as other:
            other.sendall(struct.pack(">ii", 16, 80877102) + self.key)

    def rows(self, data=b""):
        error, self.tags = None, []
        while True:
            head = self.input.read(5)
            if len(head) < 5:
                raise OSError("the connection was closed")
            kind, size = struct.unpack(">ci", head)
            body = self.input.read(size - 4)
            if len(body) < size - 4:
                raise OSError("the connection was closed")
            if kind == b"D":
                at, row = 2, []
                while at < len(body):
                    length = struct.unpack_from(">i", body, at)[0]
                    row.append(None if length < 0 else body[at + 4:at + 4 + length].decode())
                    at += 4 + max(length, 0)
                yield row
            elif kind == b"C":
                self.tags.append(body[:-1].decode())
            elif kind == b"K":
                self.key = body
            elif kind == b"d":
                for line in body.decode().splitlines():
                    yield [None if value == "\\N" else value for value in line.split("\t")]
            elif kind == b"G":
                for at in range(0, len(data), 1 << 16):
                    self.sock.sendall(self.message(b"d", data[at:at + (1 << 16)]))
                self.sock.sendall(self.message(b"c", b""))
            elif kind == b"E":
                fields = {f[:1]: f[1:].decode(errors="replace") for f in body.split(b"\0") if f}
                error = SqlError(f"{fields[b'C']} {fields[b'M']}")
                if fields[b"S"] == "FATAL":
                    raise error
            elif kind == b"Z":
                if error:
                    raise error
                return

    def close(self):
        self.input.close()
        self.sock.close()


def describe(error):
    return str(error)[:200] if isinstance(error, SqlError) else "HUNG!" if isinstance(error, TimeoutError) else f"LOST! {error}"


# ---------------------------------------------------------------- nodes and their network

class Nodes:
    lanes, workers, faulty_disks, options = 2, None, False, ()

    def __init__(self, rig, count=3, memory="1g", shards=64, clocks=False, log=lambda **_: None, coordinators=3, proxied=True):
        self.rig, self.count, self.memory, self.shards, self.clocks, self.log = rig, count, memory, shards, clocks, log
        self.coordinators, self.step, self.processes, self.extra = coordinators, 2 if proxied else 1, {}, {}
        self.network = Network(rig)
        self.held, self.resets = self.network.held, self.network.resets
        self.environment = dict(os.environ, TIDEMARK_BUILD=subprocess.check_output(["bin/tidemark", "build"], text=True).strip())

    def port(self, node):
        return self.rig.base + 4 * node

    def folder(self, node):
        return self.rig.folder / f"n{node}"

    def start(self, node, *options):
        port, environment = self.port(node), self.environment
        if self.clocks:
            if not (self.rig.folder / f"clock{node}").exists():
                self.shift(node, 0)
            environment = dict(environment, LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], FAKETIME_CACHE_DURATION="1", NO_FAKE_STAT="1",
                               FAKETIME_TIMESTAMP_FILE=str(self.rig.folder / f"clock{node}"), FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
        if self.faulty_disks:
            environment = more.with_faulty_disk(self, node, environment)
        first = ",".join(f"n{i}={HOST}:{self.port(i) + self.step}" for i in range(self.coordinators))
        self.processes[node] = self.rig.spawn(f"n{node}", [
            "bin/tidemark", "node", f"--name=n{node}", "--cluster-id=history", f"--data-dir={self.folder(node)}", f"--coordinators={first}", f"--sql={port}",
            f"--listen={port + 1}", f"--advertise={HOST}:{port + self.step}", f"--machine=n{node}", f"--memory={self.memory}", f"--shards={self.shards}",
            f"--workers={self.workers or self.count}", f"--lanes={self.lanes}", "--no-warm-up", *self.options, *self.extra.get(node, ()), *options], env=environment)

    def up(self):
        for node in range(self.count):
            self.start(node, *["--create-cluster"] * (node < self.coordinators))
        if not until(self.healthy, 120):
            raise OSError("the cluster did not start")
        return self

    def shift(self, node, seconds):
        (self.rig.folder / "clock").write_text(f"{seconds:+d}\n")
        (self.rig.folder / "clock").rename(self.rig.folder / f"clock{node}")

    def kill(self, node, how=signal.SIGKILL):
        self.deaths()
        if process := self.processes.pop(node, None):
            process.send_signal(how)
            process.wait()

    def signal(self, node, how):
        if node in self.processes:
            self.processes[node].send_signal(how)

    def deaths(self):
        dead = [node for node, process in list(self.processes.items()) if process.poll() is not None]
        for node in dead:
            self.log(t="death", node=node, s=now(), status=self.processes.pop(node).returncode, tail=(self.rig.folder / f"n{node}.log").read_text(errors="replace")[-400:])
        return dead

    def save(self, node):
        """Copies a running node's folder, as a snapshot of its disk would."""
        self.signal(node, signal.SIGSTOP)
        time.sleep(0.05)
        shutil.rmtree(f"{self.folder(node)}.old", ignore_errors=True)
        shutil.copytree(self.folder(node), f"{self.folder(node)}.old", ignore=shutil.ignore_patterns("reserve"))
        self.signal(node, signal.SIGCONT)

    def wipe(self, node, old=False):
        self.kill(node)
        shutil.rmtree(self.folder(node), ignore_errors=True)
        if old:
            shutil.copytree(f"{self.folder(node)}.old", self.folder(node))

    def cut(self, senders, receivers):
        for a, b in itertools.product(senders, receivers):
            self.held[a * SLOTS + b] = a != b

    def isolate(self, node):
        self.cut([node], range(SLOTS))
        self.cut(range(SLOTS), [node])

    def heal(self, lose=False):
        self.resets.value += lose
        self.held[:] = [0] * len(self.held)

    def ask(self, sql, node=None, timeout=4):
        for node in random.sample(list(self.processes), len(self.processes)) if node is None else [node]:
            try:
                client = Sql(self.port(node), timeout)
                try:
                    return client.query(sql)
                finally:
                    client.close()
            except (SqlError, OSError) as error:
                self.complaint = describe(error)

    def leader(self):
        rows = self.ask("SELECT name FROM tidemark.nodes WHERE is_leader", timeout=1)
        return int(rows[0][0][1:]) if rows else 0

    def healthy(self):
        rows = self.ask("SELECT name, state, copies_in_sync, detail FROM tidemark.nodes")
        if rows:
            self.complaint = str(rows)
        return (rows and all(row[1] in ("up", "drained") for row in rows) and sum(int(row[2] or 0) for row in rows) >= min(3, self.count) * self.shards
                and all(self.ask("SELECT current_epoch()", node) for node in range(self.count)))


FAILURES = "kill kill-leader kill-all pause pause-leader pause-all isolate isolate-leader mute deafen link split wipe old-disk churn overlap in-recovery wipe-in-recovery all-with-wipe all-with-old forgetful kill-two kill-long".split()
PLANNED = "rolling join-drain coordinators".split()


def inject(nodes, kind, rng):
    everyone = list(range(nodes.count))
    node = nodes.leader() if kind.endswith("leader") or rng.random() < 0.3 else rng.choice(everyone)
    other = rng.choice([n for n in everyone if n != node])
    wait = lambda low=1.0, high=6.0: time.sleep(rng.uniform(low, high))

    def hit(node, how):
        {"kill": lambda: nodes.kill(node), "pause": lambda: nodes.signal(node, signal.SIGSTOP), "isolate": lambda: nodes.isolate(node),
         "mute": lambda: nodes.cut([node], everyone), "deafen": lambda: nodes.cut(everyone, [node])}[how]()

    def mend():
        nodes.heal(rng.random() < 0.5)
        for n in rng.sample(everyone, len(everyone)):
            nodes.signal(n, signal.SIGCONT) if n in nodes.processes else nodes.start(n)

    any_way = lambda: rng.choice(["kill", "pause", "isolate", "mute", "deafen"])
    if kind in ("old-disk", "all-with-old", "forgetful"):
        nodes.save(node)
        if kind == "forgetful":  # The others commit without `other`. Then `node` forgets that, and reaches only `other`.
            nodes.isolate(other)
        wait(3, 6)
    if kind.removesuffix("-leader") in ("kill", "pause", "isolate", "mute", "deafen"):
        hit(node, kind.removesuffix("-leader"))
    elif kind in ("kill-all", "all-with-wipe", "all-with-old"):
        doomed = [nodes.processes.pop(n) for n in list(nodes.processes)]
        [process.kill() for process in doomed], [process.wait() for process in doomed]
        if kind != "kill-all":
            nodes.wipe(node, kind == "all-with-old")
        for n in rng.sample(everyone, len(everyone) - 1):
            nodes.start(n), wait(0, 2)
    elif kind == "pause-all":
        [hit(n, "pause") for n in everyone]
    elif kind == "link":
        nodes.cut([node], [other]), nodes.cut([other], [node])
    elif kind == "split":
        for _ in range(3):
            nodes.heal(rng.random() < 0.5)
            [nodes.cut([a], [b]) for a in everyone for b in everyone if rng.random() < 0.35]
            wait(1, 3)
    elif kind in ("wipe", "old-disk"):
        nodes.wipe(node, kind == "old-disk")
    elif kind == "churn":
        for _ in range(5):
            hit(nodes.leader(), any_way()), wait(0.5, 2), mend(), wait(0.1, 2)
    elif kind in ("overlap", "kill-two"):
        hit(node, "kill" if kind == "kill-two" else any_way()), wait(0, 2), hit(other, "kill" if kind == "kill-two" else any_way())
    elif kind in ("in-recovery", "wipe-in-recovery"):
        nodes.kill(node) if kind == "in-recovery" else nodes.wipe(node)
        wait(1, 3)
        for _ in range(3):
            mend(), wait(1.5, 4.5), hit(rng.choice(everyone), any_way()), wait(0, 1)
    elif kind == "forgetful":
        nodes.wipe(node, True)
        nodes.heal(True)
        [nodes.isolate(n) for n in everyone if n not in (node, other)]
        nodes.start(node), wait(4, 6)
    elif kind == "kill-long":
        nodes.kill(node), wait(20, 22)
    elif kind == "clock":
        nodes.shift(node, rng.choice([-86400, -900, -5, 5, 900, 86400])), wait(), hit(nodes.leader(), "pause"), wait(1, 2), mend(), wait()
        nodes.shift(node, 0)
    elif kind == "rolling":
        for n in everyone:
            nodes.kill(n, signal.SIGTERM), nodes.start(n), until(nodes.healthy, 90)
            until(lambda: all(row[0] == "100" for row in nodes.ask("SELECT weight FROM tidemark.progress") or [[0]]), 20)
        return node
    elif kind in ("join-drain", "coordinators"):
        new, node = nodes.count, node % (nodes.workers or nodes.count)
        nodes.ask(f"SELECT add_nodes('n{new}')"), nodes.start(new)
        until(lambda: nodes.ask(f"SELECT 1 FROM tidemark.nodes WHERE name = 'n{new}' AND state = 'up' AND copies_in_sync > 0"), 60)
        there, back = ((f"drain_nodes('n{node}')", f"add_nodes('n{node}')") if kind == "join-drain" else (f"set_coordinators('n{new},n1,n2')", "set_coordinators('n0,n1,n2')"))
        for command in there, back, f"drain_nodes('n{new}')":
            wait(2, 4), until(lambda: nodes.ask(f"SELECT {command}", 1, 90), 90)
        process = nodes.processes.pop(new)
        nodes.ask(f"SELECT remove_nodes('n{new}')", 1, 90), until(lambda: process.poll() is not None, 30), process.kill(), process.wait()
        shutil.rmtree(nodes.folder(new))
        return node
    elif kind not in FAILURES:
        raise OSError(f"no such fault: {kind}")
    wait(), mend()
    return node


# ---------------------------------------------------------------- the load

def order(seed, partition, offset, wide):
    """Returns key, seller, value, id, a shift of its time in ms, and its padding. A bad event is None."""
    x = mix(seed, partition, offset)
    padding = (1 + x % 40) * 100000 if wide and (x >> 7) % 12000 == 0 else 0
    return None if x % 211 == 0 else ((x >> 8) % KEYS if x & 3 else 7, (x >> 18) % SELLERS, (x >> 26) % 1000 - 200, (x >> 36) % IDS, (x >> 52) % 4000 - 3000, padding)


def upsert(seed, partition, offset):
    """Returns a key of this partition and its price, or None for a delete."""
    x = mix(seed + 77, partition, offset)
    return x % (KEYS // 2) * 2 + partition, None if (x >> 10) % 4 == 0 else (x >> 20) % 100


def produce(port, options, log, stop):
    """stop is 1 at the end, 2 during a rest, and 3 for a burst. A batch whose fate is unknown is looked up."""
    kafka, ends, due = Producer(port), collections.Counter(), now()
    for tick in itertools.count():
        while stop.value == 2:
            time.sleep(0.02)
        if stop.value == 1:
            return
        due = max(due + 0.05, now() - 1)
        time.sleep(max(0, due - now()))
        millis, factor = int(time.time() * 1000), 20 if stop.value == 3 else 1
        for topic, partition, count in [("orders", p, factor * max(1, options.rate // 20 // PARTS)) for p in range(PARTS)] + [("cat", tick % 2, 10), ("ev", tick % 2, 2)]:
            first, records = ends[topic, partition], []
            for offset in range(first, first + count):
                if topic == "cat":
                    key, price = upsert(options.seed, partition, offset)
                    records.append((b"%d" % key, None if price is None else b'{"price":%d}' % price))
                elif topic == "ev":
                    u, v, shift = newer.event(mix(options.seed + 5, partition, offset))
                    records.append((None, b'{"u":%d,"v":%d,"ts":%d}' % (u, v, millis + shift)))
                elif event := order(options.seed, partition, offset, "wide" not in options.without):
                    records.append((None, b'{"k":%d,"s":%d,"v":%d,"id":%d,"ts":%d,"pad":"%s"}' % (*event[:4], millis + event[4], b"x" * event[5])))
                else:
                    records.append((None, b'{"k":"bad"}'))
            while True:
                try:
                    if not kafka:
                        kafka = Producer(port)
                        if more.log_end(kafka, topic, partition) == first + count:
                            break
                    if kafka.append(topic, batch(records, True), partition) != first:
                        return log(t="note", promise="harness", text="the broker gave another offset", s=now())
                    break
                except OSError:
                    kafka = time.sleep(0.3)
            ends[topic, partition] += count
            log(t="events", topic=topic, p=partition, first=first, count=count, millis=millis, e=now())


def replacement(version):
    """Even versions keep their state, and odd ones read Kafka again."""
    total = f"sum(v + {version})" if version % 2 else f"sum(v) + {version} * count(*)"
    return f"CREATE OR REPLACE MATERIALIZED VIEW rep AS SELECT s, ({total})::bigint AS x, {version} AS ver FROM orders GROUP BY s"


SCHEMA = f"""
CREATE MATERIALIZED VIEW by_k AS SELECT k, count(*) AS n, sum(v) AS total, sum(length(pad)) AS width FROM orders GROUP BY k
CREATE INDEX ON by_k (total)
CREATE MATERIALIZED VIEW by_p AS SELECT part, s, count(*) AS n, sum(v) AS total, max(place) AS last FROM orders GROUP BY part, s
CREATE MATERIALIZED VIEW by_id AS SELECT id, count(*) AS n, sum(v) AS total FROM orders GROUP BY id
CREATE MATERIALIZED VIEW top5 AS SELECT k, total FROM by_k ORDER BY total, k LIMIT 5
CREATE MATERIALIZED VIEW recent AS SELECT s, count(*) AS n, sum(v) AS total, max(v) AS most FROM orders WHERE ts > now() - INTERVAL '{WINDOW} seconds' AND ts <= now() GROUP BY s
CREATE MATERIALIZED VIEW priced AS SELECT k % 5 AS band, sum(v * price) AS total FROM orders JOIN cat ON cat.id = k GROUP BY 1
CREATE MATERIALIZED VIEW unlisted AS SELECT k, n FROM by_k WHERE NOT EXISTS (SELECT 1 FROM cat WHERE cat.id = k)
CREATE TABLE log (w int, seq int, PRIMARY KEY (w, seq))
CREATE MATERIALIZED VIEW log_sum AS SELECT w, count(*) AS n, sum(seq) AS total, max(seq) AS last FROM log GROUP BY w
CREATE TABLE ctr (id int PRIMARY KEY, n bigint)
INSERT INTO ctr VALUES (0, 0), (1, 0)
CREATE TABLE acct (id int PRIMARY KEY, bal bigint)
INSERT INTO acct SELECT i, 100 FROM generate_series(0, 9) AS i
CREATE TABLE big (id int PRIMARY KEY, ver int, pad text)
CREATE INDEX ON big (ver, id)
CREATE TABLE big_tag (ver int)
CREATE MATERIALIZED VIEW big_sum AS SELECT ver, count(*) AS n, sum(id) AS total FROM big GROUP BY ver
CREATE TABLE bulk (id int PRIMARY KEY, n bigint)
INSERT INTO bulk SELECT i, 0 FROM generate_series(1, 60000) AS i
CREATE MATERIALIZED VIEW bulk_sum AS SELECT n % 1000000 AS rounds, count(*) AS n, sum(n / 1000000) AS singles FROM bulk GROUP BY 1
CREATE TABLE fixed (id int PRIMARY KEY)
INSERT INTO fixed SELECT i FROM generate_series(1, 5) AS i
CREATE MATERIALIZED VIEW srep AS SELECT id, 0 AS ver FROM fixed
CREATE MATERIALIZED VIEW srep_dep AS SELECT ver, count(*) AS n FROM srep GROUP BY ver
CREATE VIEW plain AS SELECT id, 0 AS ver FROM fixed
CREATE MATERIALIZED VIEW plain_dep AS SELECT ver, count(*) AS n FROM plain GROUP BY ver
{replacement(0)}
CREATE INDEX ON rep (ver)
CREATE MATERIALIZED VIEW rep_dep AS SELECT ver, sum(x) AS x FROM rep GROUP BY ver
CREATE TABLE swap (id int PRIMARY KEY, ver int)
INSERT INTO swap SELECT i, 0 FROM generate_series(1, 5) AS i
CREATE MATERIALIZED VIEW swap_sum AS SELECT ver, count(*) AS n FROM swap GROUP BY ver
CREATE MATERIALIZED VIEW swap_src AS SELECT 0 AS ver, count(*) AS n FROM by_p""".strip().splitlines() + more.SCHEMA

HEAD = "SELECT current_epoch(), (extract(epoch FROM now()) * 1000000)::bigint, replace(source, '_moved', ''), partition_id, next_offset FROM tidemark.source_offsets WHERE source IN ('orders', 'cat', 'txo', 'txo_moved', 'ev')"
QUERIES = {
    "by_k": "SELECT * FROM by_k", "by_k_index": "SELECT k, total FROM by_k ORDER BY total LIMIT 1000", "point": "SELECT * FROM by_k WHERE k = 7", "by_p": "SELECT * FROM by_p",
    "by_id": "SELECT count(*), coalesce(sum(n * id), 0), coalesce(sum(total), 0) FROM by_id", "top5": "SELECT * FROM top5", "recent": "SELECT * FROM recent", "cat": "SELECT id, price FROM cat",
    "priced": "SELECT * FROM priced", "unlisted": "SELECT * FROM unlisted", "log_sum": "SELECT * FROM log_sum", "ctr": "SELECT * FROM ctr", "acct": "SELECT * FROM acct",
    "rep": "SELECT ver, s, x FROM rep", "rep_index": "SELECT ver, s, x FROM rep WHERE ver >= 0", "rep_dep": "SELECT * FROM rep_dep", "srep": "SELECT ver, id FROM srep", "srep_dep": "SELECT * FROM srep_dep",
    "plain": "SELECT ver, id FROM plain", "plain_dep": "SELECT * FROM plain_dep", "swap": "SELECT ver, id FROM swap", "swap_sum": "SELECT * FROM swap_sum", "swap_src": "SELECT ver FROM swap_src",
    "big_sum": "SELECT * FROM big_sum", "big": "SELECT ver, count(*), sum(id) FROM big GROUP BY ver", "big_ends": "SELECT ver FROM big WHERE id IN (1, 5000)", "big_tag": "SELECT ver FROM big_tag",
    "bulk": "SELECT * FROM bulk_sum", "built": "SELECT * FROM built", **more.QUERIES}
SMALL = "rep rep_dep srep srep_dep plain plain_dep swap swap_sum swap_src log_sum ctr by_p".split()
STREAMS = {"by_p": "by_p", "recent": "recent", "cat": "(SELECT id, price FROM cat)", "top5": "top5", "rep_dep": "rep_dep", "srep": "(SELECT ver, id FROM srep)", "big_sum": "big_sum",
           "acct": "acct", "unlisted": "unlisted", "rep": "(SELECT ver, s, x FROM rep)", "plain": "(SELECT ver, id FROM plain)", "log_sum": "log_sum", "swap_sum": "swap_sum"}


def numbers(rows):
    return sorted([-10 ** 18 if value is None else int(value) for value in row] for row in rows)


class Load(more.Clients, newer.Clients):
    calm, Sql, describe, numbers, HEAD, all_queries = False, Sql, staticmethod(describe), staticmethod(numbers), HEAD, QUERIES

    def __init__(self, nodes, options, log):
        self.nodes, self.options, self.log, self.over, self.threads, self.pins = nodes, options, log, False, [], []
        self.counters, self.parts = collections.defaultdict(lambda: itertools.count(1)), parts.chosen(options.parts)

    def read_parts(self, sql):
        parts.read_copy(self, sql)

    def client(self, step, pause, gateway=None, timeout=90, user="tidemark"):
        name = step.__name__
        if name in self.options.without or self.options.only and name not in self.options.only.split(","):
            return
        rng, number = random.Random(f"{self.options.seed} {len(self.threads)}"), len(self.threads)

        def run():
            sql = time.sleep(rng.uniform(0, min(10, pause * self.options.pace)))
            while not self.over:
                while self.calm:
                    time.sleep(0.01)
                try:
                    if sql and self.nodes.processes.get(sql.node, sql.process) is not sql.process:
                        sql = sql.close()  # Its gateway was killed and started again while this client slept.
                    if not sql:
                        node = rng.randrange(self.nodes.count) if gateway is None else gateway
                        sql = Sql(self.nodes.port(node), timeout, user)
                        sql.node, sql.number, sql.process = node, number, self.nodes.processes.get(node)
                    if step(sql, rng) is False or gateway is None and rng.random() < 0.3:
                        sql = sql.close()
                except (SqlError, OSError):
                    sql = sql and sql.close()
                    time.sleep(0.2)
                until(lambda: self.over, rng.uniform(0, 2 * pause * self.options.pace), min(1, pause * self.options.pace / 2)) if pause > 2 else time.sleep(rng.uniform(0, 2 * pause * self.options.pace))

        self.threads.append(threading.Thread(target=run, daemon=True))
        self.threads[-1].start()

    def start(self):
        for node in range(self.nodes.count):
            for step, pause in (self.probe, 0.04), (self.audit, 0.3), (self.bounded, 0.1), (self.cached, 0.03), (self.write, 0.1):
                self.client(step, pause, node)
        for step, pause in [(self.slow, 0.5), (self.pin, 3), (self.pinned, 0.2), (self.pinned, 0.2), (self.big, 8), (self.rep, 4), (self.srep, 1), (self.plain, 1.5),
                            (self.swap, 1.5), (self.build, 4), (self.waited, 0.5), (self.bulk, 6), (self.single_row, 0.2)] + [(self.subscribe, 0.1)] * 4 + [(self.noise, 0)] * self.options.noise:
            self.client(step, pause)
        self.start_more(), self.start_newer(), parts.start_clients(self)

    def snapshot(self, sql, names, kind, before=None, rest=0, **more):
        """Reads the epoch, its time and offsets, and then some queries, in one transaction."""
        entry = dict(t="read", kind=kind, g=sql.node, s=now(), q={}, **more)
        name = "head"
        try:
            if before:
                sql.query(before)
            sql.query("BEGIN")
            entry["s"] = now()
            head = sql.query(HEAD)
            entry.update(e=now(), epoch=int(head[0][0]), now=int(head[0][1]), offsets={f"{row[2]}{row[3]}": int(row[4]) for row in head})
            for name in sorted(names, key=("built", "twin").__contains__):  # These may not exist, and an error ends the transaction.
                time.sleep(0 if self.over else rest)
                entry["q"][name] = numbers(sql.query(QUERIES.get(name) or newer.QUERIES[name]))
            name = "tail"
            entry["again"] = int(sql.query("SELECT current_epoch()")[0][0])
            sql.query("COMMIT")
        except (SqlError, OSError) as error:
            entry.update(error=describe(error), at=name)
            if isinstance(error, OSError):
                return False
            sql.query("ROLLBACK")
        finally:
            self.log(**entry, end=now())

    def single(self, sql, kind, text, read, **more):
        entry = dict(t="read", kind=kind, g=sql.node, s=now(), q={}, **more)
        try:
            entry.update(read(sql.execute(text) if random.random() < 0.5 else sql.query(text)), e=now())
        except (SqlError, OSError) as error:
            entry.update(error=describe(error), at=more.get("name"))
            return not isinstance(error, OSError)
        finally:
            self.log(**entry, end=now())

    def probe(self, sql, rng):
        return self.single(sql, "probe", HEAD, lambda head: dict(epoch=int(head[0][0]), now=int(head[0][1]), offsets={f"{row[2]}{row[3]}": int(row[4]) for row in head}))

    def audit(self, sql, rng):
        names = rng.sample([name for name in QUERIES if name not in ("built", "big")], 12)
        return self.snapshot(sql, names + ["big"] * (rng.random() < 0.1) + ["built"], "audit")

    def slow(self, sql, rng):
        return self.snapshot(sql, rng.sample(sorted(set(QUERIES) - {"built"}), 25), "slow", rest=rng.choice([0.1, 0.5, 1.2]))

    def bounded(self, sql, rng):
        limit = rng.choice([1, 2])
        sql.query(f"SET max_staleness = '{limit}s'")
        return self.single(sql, "bounded", QUERIES["by_p"], lambda rows: dict(q={"by_p": numbers(rows)}), limit=limit)

    def cached(self, sql, rng):
        name = rng.choice(SMALL + ["big_sum"] * (rng.random() < 0.2))
        return self.single(sql, "cached", QUERIES[name], lambda rows: dict(q={name: numbers(rows)}), name=name)

    def waited(self, sql, rng):
        partition = rng.randrange(PARTS)
        offset = int(sql.query(f"SELECT next_offset FROM tidemark.source_offsets WHERE source = 'orders' AND partition_id = {partition}")[0][0]) + self.options.rate // 10
        sql.query(f"SET statement_timeout = '20s'; SELECT wait_for_offset('orders', {partition}, {offset})")
        self.log(t="waited", p=partition, offset=offset, e=now())

    def change(self, sql, what, statements, data=b"", **more):
        """The outcome is unknown only after 40003, or if the connection is lost during the statement that commits."""
        entry = dict(t="write", what=what, g=sql.node, s=now(), outcome="failed", **more)
        try:
            for index, statement in enumerate(statements):
                sql.query(statement, data)
            entry["outcome"] = "ok"
            return True
        except (SqlError, OSError) as error:
            entry["error"] = describe(error)
            if entry["error"].startswith("40003") or isinstance(error, OSError) and index == len(statements) - 1:
                entry["outcome"] = "unknown"
            return False
        finally:
            self.log(**entry, e=now())

    def write(self, sql, rng):
        seq, w, choice = next(self.counters[sql.number]), sql.number, rng.random()
        insert = f"INSERT INTO log (w, seq) VALUES ({w}, {seq})"
        if choice < 0.3:
            return self.change(sql, "log", [insert], w=w, seq=seq, lone=True)
        if choice < 0.55:
            return self.change(sql, "ctr", ["UPDATE ctr SET n = n + 1 WHERE id = 0"], lone=True)
        if choice < 0.7:
            return self.change(sql, "ctr", ["INSERT INTO ctr VALUES (0, 1) ON CONFLICT (id) DO UPDATE SET n = ctr.n + 1"], lone=True)
        a, b = rng.sample(range(10), 2)
        return self.change(sql, "log", ["BEGIN", f"UPDATE acct SET bal = bal + CASE WHEN id = {a} THEN 7 ELSE -7 END WHERE id IN ({a}, {b})", insert, "COMMIT"], w=w, seq=seq, move=[a, b])

    def big(self, sql, rng, how=None):
        version, rows = next(self.counters["big"]), self.options.big_rows
        how = how or rng.choice(["load", "load", "upsert", "update", "broken"])
        tag = ["TRUNCATE big_tag", f"INSERT INTO big_tag VALUES ({version})", "COMMIT"]
        if how == "update":
            return self.change(sql, "big", [f"UPDATE big SET ver = {version}"], version=version, how=how)
        if how == "upsert":
            pieces = [f"INSERT INTO big SELECT i, {version}, 'u' FROM generate_series({at + 1}, {min(rows, at + 20000)}) AS i ON CONFLICT (id) DO UPDATE SET ver = EXCLUDED.ver" for at in range(0, rows, 20000)]
            return self.change(sql, "big", ["BEGIN", *pieces, *tag], version=version, how=how)
        data = (b"\t%d\tpadding-padding\n" % version).join(b"%d" % i for i in [*range(1, rows + 1), *[1] * (how == "broken"), 0])[:-1]
        return self.change(sql, "big", ["BEGIN", "TRUNCATE big", "COPY big FROM STDIN", *tag], data, version=version, how=how)

    def noise(self, sql, rng):
        """Fills the coordinators' log, so that snapshots are taken and sent during the faults."""
        sql.query("SELECT " + ", ".join(["release_epoch(1)"] * 20))

    def bulk(self, sql, rng):
        return self.change(sql, "bulk", ["UPDATE bulk SET n = n + 1"])

    def single_row(self, sql, rng):
        return self.change(sql, "single_row", [f"UPDATE bulk SET n = n + 1000000 WHERE id = {rng.randrange(60000) + 1}"], lone=True)

    def replace(self, sql, rng, what, statement):
        version = next(self.counters[what])
        sql.query(f"SET statement_timeout = {rng.choice([0, 0, 0, rng.randrange(20, 900)])}")
        return self.change(sql, what, [statement(version)], version=version)

    def rep(self, sql, rng):
        return self.replace(sql, rng, "rep", replacement)

    def srep(self, sql, rng):
        return self.replace(sql, rng, "srep", lambda version: f"CREATE OR REPLACE MATERIALIZED VIEW srep AS SELECT id, {version} AS ver FROM fixed")

    def plain(self, sql, rng):
        return self.replace(sql, rng, "plain", lambda version: f"CREATE OR REPLACE VIEW plain AS SELECT id, {version} AS ver FROM fixed")

    def swap(self, sql, rng):
        v = next(self.counters["swap"])
        return self.change(sql, "swap", [
            "BEGIN", f"CREATE TABLE swap{v} (id int PRIMARY KEY, ver int)", f"INSERT INTO swap{v} VALUES " + ", ".join(f"({i}, {v})" for i in range(1, 6)),
            f"CREATE MATERIALIZED VIEW swap_sum{v} AS SELECT ver, count(*) AS n FROM swap{v} GROUP BY ver", "DROP TABLE swap CASCADE",
            f"CREATE OR REPLACE MATERIALIZED VIEW swap_src AS SELECT {v} AS ver, count(*) AS n FROM by_p",
            f"ALTER TABLE swap{v} RENAME TO swap", f"ALTER MATERIALIZED VIEW swap_sum{v} RENAME TO swap_sum", "COMMIT"], version=v)

    def build(self, sql, rng):
        create = "CREATE MATERIALIZED VIEW built AS SELECT s, sum(v) AS total, min(v) AS least FROM orders GROUP BY s"
        if self.change(sql, "drop", ["DROP MATERIALIZED VIEW IF EXISTS built"]):
            return self.change(sql, "build", ["BEGIN", create, "COMMIT"] if rng.random() < 0.5 else [create])
        return False

    def pin(self, sql, rng):
        entry = dict(t="pin", g=sql.node, s=now())
        try:
            entry["epoch"] = int(sql.query("SELECT pin_epoch()")[0][0])
            self.pins.append((entry["epoch"], entry["s"]))
        except (SqlError, OSError) as error:
            entry["error"] = describe(error)
            return False
        finally:
            self.log(**entry, e=now())
        if len(self.pins) > 6:
            self.release(sql, self.pins.pop(rng.randrange(1, 6))[0])

    def release(self, sql, epoch):
        if epoch != self.pins[0][0]:
            self.log(t="release", epoch=epoch, s=now())
            sql.query(f"SELECT release_epoch({epoch})")

    def pinned(self, sql, rng):
        pins = [pin for pin in self.pins if now() - pin[1] < 660]
        if pins:
            epoch = (pins[0] if rng.random() < 0.3 else rng.choice(pins))[0]
            return self.snapshot(sql, rng.sample(sorted(set(QUERIES) - {"built"}), 8) + ["built"], "pinned", f"SET read_epoch = {epoch}", pin=epoch)

    def subscribe(self, sql, rng):
        saved = self.__dict__.setdefault("saved", {})
        name, after, rows = saved.pop(sql.number, None) or (rng.choice(list(STREAMS)), None, {})
        rows, pinning, limit = collections.Counter(rows), rng.random() < 0.5, 2 if not after and rng.random() < 0.3 else 0
        entry = dict(kind="stream", g=sql.node, s=now(), stream=rng.getrandbits(40), name=name, after=after)
        ends, previous = now() + rng.uniform(3, 25), entry["s"]
        try:
            sql.query(f"SET max_staleness = '{limit}s'")
            for epoch, change, *row in sql.stream(f"SUBSCRIBE {STREAMS[name]}" + f" AFTER {after}" * bool(after) + " PIN EVERY '10min'" * pinning):
                if change in ("insert", "delete"):
                    rows[tuple(row)] += 1 if change == "insert" else -1
                    if rows[tuple(row)] < 0:
                        self.log(t="note", promise="P72", text=f"a stream of {name} deletes {row} at {epoch}, which it does not have", s=now())
                    if not rows[tuple(row)]:
                        del rows[tuple(row)]
                elif change == "pin":
                    saved[sql.number] = name, int(epoch), dict(rows)
                    self.log(t="pin", epoch=int(epoch), g=sql.node, s=entry["s"], e=now())
                else:
                    self.log(t="read", **entry, epoch=int(epoch), e=now(), end=now(), silence=now() - previous, q={name: numbers(rows.elements())})
                    previous = now()
                    if now() > ends or self.over or self.calm:
                        break
        except (SqlError, OSError) as error:
            self.log(t="read", **{**entry, "s": previous}, q={}, end=now(), error=describe(error), at=name, **{"pin": after} if after else {}, **{"limit": limit} if limit else {})
        if after and self.pins:
            other = Sql(self.nodes.port(sql.node), 10)
            try:
                self.release(other, after)
            finally:
                other.close()
        return False


def record(options, path):
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
    log = lambda **entry: os.write(file, json.dumps(entry, separators=",:").encode() + b"\n")
    rng = random.Random(options.seed)
    groups = {"none": [], "more": more.FAULTS, "failures": FAILURES, "planned": PLANNED, "gray": gray.FAULTS, "upstream": parts.upstream_faults(parts.chosen(options.parts))}
    kinds = [kind for word in options.faults.split(",") for kind in (sum(groups.values(), []) if word == "all" else groups.get(word, [word]))]
    with RelayedRig() as rig:
        nodes, stop = Nodes(rig, options.nodes, options.memory, options.shards, any(kind.endswith("clock") for kind in kinds), log, proxied=not options.no_proxy), multiprocessing.RawValue("b")
        log(t="setup", seed=options.seed, wide="wide" not in options.without, big_rows=options.big_rows, s=now(), wall=time.time(), parts=options.parts, grouped=options.grouped, serving=options.serving, command=sys.argv[1:])
        rig.start_broker()
        nodes.lanes, nodes.faulty_disks = options.lanes, bool(set(kinds) & set(more.DISK_FAULTS))
        nodes.options = ["--grouped-from=4"] * options.grouped
        if options.apart:  # The coordinators are no workers.
            nodes.workers, nodes.extra = options.nodes - 3, {node: ["--roles=coordinator,gateway"] for node in range(3)}
        if options.gateway or options.serving:  # The last node is only a gateway, and so reads nothing in place.
            nodes.workers, nodes.extra[options.nodes - 1] = options.nodes - 1, ["--roles=serving" if options.serving else "--roles=gateway"]
        nodes.up()
        kafka, sql = rig.producer(), Sql(nodes.port(0))
        kafka.create("orders", PARTS), kafka.create("cat", 2), kafka.create("txo", 2)
        sql.node = 0
        sql.query(rig.source("orders", "k int, s int, v bigint, id bigint, ts timestamptz, pad text, part int, place bigint", on_error="reject", timestamp_unit="milliseconds", partition_column="part", offset_column="place"))
        sql.query(rig.source("cat", "id int PRIMARY KEY, price bigint", on_error="reject", envelope="upsert"))
        sql.query(rig.source("txo", "v bigint, part int, place bigint", on_error="reject", partition_column="part", offset_column="place"))
        for statement in SCHEMA:
            sql.query(statement)
        kafka.create("ev", 2)
        sql.query(rig.source("ev", "u int, v bigint, ts timestamptz, part int, place bigint, WATERMARK FOR ts AS ts - INTERVAL '2 seconds'", on_error="reject", timestamp_unit="milliseconds", partition_column="part", offset_column="place"))
        newer.set_up(rig, kafka, sql, "costly" not in options.without)
        load = Load(nodes, options, log)
        load.stop, load.rig = stop, rig
        parts.set_up(load, kafka, sql)
        if not load.big(sql, rng, "load"):
            raise OSError("the first load failed")
        producer = multiprocessing.Process(target=produce, args=(rig.base + 30, options, log, stop), daemon=True)
        producer.start()
        rig.cleanups.append(producer.kill)
        transactor = multiprocessing.Process(target=more.transact, args=(rig.base + 30, options, log, stop), daemon=True)
        transactor.start()
        rig.cleanups.append(transactor.kill)
        parts.start_processes(load)
        time.sleep(3 + options.warm)
        if not until(lambda: load.pin(sql, rng) or load.pins, 60):
            raise OSError("the first pin failed")
        load.start()
        began = now()

        def watch():
            cpus = {f"cpu{number}" for number in os.sched_getaffinity(0)}
            while not load.over:
                ticks = [list(map(int, line.split()[1:9])) for line in Path("/proc/stat").read_text().splitlines() if line.split()[0] in cpus]
                log(t="cpu", s=now(), all=sum(map(sum, ticks)), idle=sum(t[3] + t[4] for t in ticks), disk=more.disk_use(nodes) if int(now()) % 10 == 0 else None)
                time.sleep(1)

        threading.Thread(target=watch, daemon=True).start()
        fresh = lambda: nodes.ask("SET max_staleness = '1s'; SELECT count(*) FROM by_p, priced") and parts.are_well(load)
        log(t="load", s=began)
        time.sleep(min(options.quiet, options.seconds))
        queue, well = [], True
        while well and now() - began < options.seconds:
            for node in nodes.deaths():
                nodes.start(node)
            if not kinds:
                time.sleep(1)
                continue
            queue = queue or rng.sample(kinds, len(kinds))
            entry = dict(t="fault", kind=queue.pop(), s=now())
            entry.update(node=parts.inject(load, lambda *how: more.inject(load, inject, *how), entry["kind"], random.Random(rng.random())), healed=now())
            well = until(lambda: [nodes.start(node) for node in nodes.deaths()] == [] and nodes.healthy() and nodes.ask("UPDATE ctr SET n = n + 1 WHERE id = 1", timeout=10) is not None and fresh(), 150)
            log(**entry, e=now(), well=bool(well), complaint=not well and nodes.complaint)
            print(f"{entry['s'] - began:5.0f} s: {entry['kind']} of n{entry['node']} for {entry['healed'] - entry['s']:.0f} s, well {now() - entry['healed']:.1f} s later" + " NOT" * (not well), flush=True)
            time.sleep(rng.uniform(1, 2 * options.rest))
        load.over = True
        deadline = now() + 100
        [thread.join(max(0, deadline - now())) for thread in load.threads]
        stop.value = 1
        load.wind_up()
        transactor.join(20)
        time.sleep(4)
        nodes.deaths()
        for node in list(nodes.processes):
            try:
                sql = Sql(nodes.port(node), 30)
                sql.node = node
                load.snapshot(sql, list(QUERIES), "final")
                log(t="final", log=numbers(sql.query("SELECT w, seq FROM log")), acct=numbers(sql.query("SELECT * FROM acct")), s=now(),
                    rejected=sql.query("SELECT rejected_events FROM tidemark.failures WHERE name = 'orders'"), builds=sql.query("SELECT * FROM tidemark.builds"),
                    names=[row[0] for row in sql.query("SELECT name FROM tidemark.relations")], lists=sql.query("SELECT id, l FROM lists WHERE l <> ''"), posts=load.posts(sql))
            except (SqlError, OSError) as error:
                log(t="note", promise="P58", text=f"at the end n{node} gives {describe(error)}", s=now())
        load.drain_sinks(), parts.finish(load)
        for name in rig.folder.glob("n*.log"):
            shutil.copy(name, f"{path}.{name.name}")
        if "restore" not in options.without:
            load.restore_point(), load.restore()


# ---------------------------------------------------------------- the checker

class Model:
    """What the views must hold after the events before some offsets."""

    def __init__(self, setup, batches):
        self.setup, self.batches, self.at, self.bad = setup, batches, collections.Counter(), 0
        self.k, self.p, self.least, self.ids, self.id_sum, self.cat, self.timed = {}, {}, {}, set(), 0, {}, []

    def advance(self, offsets):
        for name, end in offsets.items():
            if name.startswith(("txo", "ev")):
                continue
            partition, firsts = int(name[-1]), self.batches[name]
            for offset in range(self.at[name], end):
                if name.startswith("cat"):
                    key, price = upsert(self.setup["seed"], partition, offset)
                    self.cat.pop(key, None) if price is None else self.cat.update({key: price})
                elif event := order(self.setup["seed"], partition, offset, self.setup["wide"]):
                    k, s, v, number, shift, width = event
                    a, b = self.k.setdefault(k, [0, 0, 0]), self.p.setdefault((partition, s), [0, 0, 0])
                    a[0] += 1; a[1] += v; a[2] += width; b[0] += 1; b[1] += v; b[2] = offset
                    self.least[s] = min(v, self.least.get(s, v))
                    self.ids.add(number)
                    self.id_sum += number
                    self.timed.append(((firsts[bisect.bisect_right(firsts, offset, key=lambda b: b["first"]) - 1]["millis"] + shift) * 1000, s, v))
                else:
                    self.bad += 1
            self.at[name] = max(end, self.at[name])

    def sellers(self):
        totals = {}
        for (_, s), (n, total, _) in self.p.items():
            totals[s] = [a + b for a, b in zip(totals.get(s, (0, 0)), (n, total))]
        return totals

    def expect(self, name, micros, version):
        if name in ("by_k", "point"):
            return [[k, *row] for k, row in self.k.items() if name == "by_k" or k == 7]
        if name in ("by_k_index", "top5"):
            return sorted(([k, row[1]] for k, row in self.k.items()), key=lambda row: row[::-1])[:5 if name == "top5" else None]
        if name == "by_p":
            return [[*key, *row] for key, row in self.p.items()]
        if name == "by_id":
            return [[len(self.ids), self.id_sum, sum(row[1] for row in self.k.values())]]
        if name == "cat":
            return [list(pair) for pair in self.cat.items()]
        if name == "unlisted":
            return [[k, row[0]] for k, row in self.k.items() if k not in self.cat]
        if name == "priced":
            return [[band, sum(terms)] for band in range(5) if (terms := [row[1] * self.cat[k] for k, row in self.k.items() if k % 5 == band and k in self.cat])]
        if name == "built":
            return [[s, total, self.least[s]] for s, (_, total) in self.sellers().items()]
        if name in ("rep", "rep_index", "rep_dep"):
            rows = [[version, s, total + n * version] for s, (n, total) in self.sellers().items()]
            return rows if name != "rep_dep" else [[version, sum(row[2] for row in rows)]] * bool(rows)
        if name == "recent":
            self.timed, groups = [event for event in self.timed if event[0] > micros - WINDOW * 10 ** 6], {}
            for at, s, v in self.timed:
                if at <= micros:
                    groups.setdefault(s, []).append(v)
            return [[s, len(values), sum(values), max(values)] for s, values in groups.items()]


def check(entries):
    """Returns the findings by promise, and some figures."""
    found, figures, of = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list)
    for entry in entries:
        of[entry["t"]].append(entry)
    setup, began = of["setup"][0], of["load"][0]["s"]
    faults, reads, writes = of["fault"], of["read"], of["write"]

    def during(start, end):
        return [fault["kind"] for fault in faults if fault["s"] - 0.05 < end and start < fault["e"] + 0.5]

    def busy(start, end):
        marks = [c for c in of["cpu"] if start - 1 <= c["s"] <= end + 1] or of["cpu"]
        return round(100 - 100 * (marks[-1]["idle"] - marks[0]["idle"]) / max(1, marks[-1]["all"] - marks[0]["all"]))

    def fail(promise, entry, text):
        at = entry.get("e", entry["s"]) if entry.get("kind") == "stream" else entry["s"]
        found[promise].append(f"at {at - began:.2f} s, {entry.get('kind', entry.get('what', entry['t']))} on n{entry.get('g', '?')}, epoch {entry.get('epoch')}, {during(at, entry.get('end', at)) or 'no fault'}, CPUs {busy(at - 2, at + 1)}%: {text}"[:900])

    def floor_of(pairs):
        """For (time, value) pairs, gives the greatest value before a time."""
        pairs = sorted(pairs)
        times, peaks = [t for t, _ in pairs], list(itertools.accumulate((v for _, v in pairs), max))
        return lambda t, default=-INF: peaks[i - 1] if (i := bisect.bisect_left(times, t)) else default

    batches = collections.defaultdict(list)
    for entry in of["events"]:
        batches[f"{entry['topic']}{entry['p']}"].append(entry)
        figures["events"] += entry["count"]
    figures["requests"] = len(writes) + len(of["pin"]) + sum(len(r["q"]) + (r["kind"] in ("audit", "slow", "pinned", "final")) or 1 for r in reads if r["kind"] != "stream")
    figures["stream commits"] = sum(r["kind"] == "stream" for r in reads)
    pins = {}
    for pin in of["pin"]:
        if "epoch" in pin:
            pins.setdefault(pin["epoch"], pin)
    answered = [r for r in reads if "e" in r]
    for r in answered:  # A pinned read is as old as its pin, and one that resumes a stream is at least as new as its statement.
        r["from"], r["to"] = (pins[r["pin"]]["s"], pins[r["pin"]]["e"]) if r["kind"] == "pinned" else (r["s"], r["e"])

    # Epochs rise, and each has one content.
    dated = [r for r in answered if "epoch" in r]
    served = floor_of([(r["e"], r["epoch"]) for r in dated + list(pins.values())])
    contents, last_in_stream = {}, {}
    for r in dated + [dict(pin, q={}, kind="pin", **{"from": pin["s"]}) for pin in pins.values()]:
        figures["checks"] += 1
        if r["epoch"] < served(r["from"]):
            fail("P15 epochs rise", r, f"epoch {served(r['from'])} had been served")
        if r.get("again", r["epoch"]) != r["epoch"] or r["kind"] == "pinned" and r["pin"] != r["epoch"]:
            fail("P13 one epoch", r, f"it ended at {r.get('again')}, with pin {r.get('pin')}")
        if r["kind"] == "stream":
            if r["epoch"] < last_in_stream.get(r["stream"], 0):
                fail("P73 a stream's epochs rise", r, f"after {last_in_stream[r['stream']]}")
            last_in_stream[r["stream"]] = r["epoch"]
        for name, value in [*r["q"].items(), *[(key, r[key]) for key in ("offsets", "now") if key in r]]:
            figures["checks"] += 1
            if contents.setdefault((r["epoch"], name), value) != value:
                fail("P14 one epoch has one content" + " under ties" * (name == "ties"), r, f"{name} is {value} and was {contents[r['epoch'], name]}")

    # Exactly once.
    model, previous, clock = Model(setup, batches), {}, 0
    for epoch, group in itertools.groupby(sorted(dated, key=lambda r: r["epoch"]), lambda r: r["epoch"]):
        group, offsets = list(group), contents.get((epoch, "offsets"))
        if offsets is None:
            continue
        if any(offsets.get(name, 0) < offset for name, offset in previous.items()) or contents[epoch, "now"] < clock:
            fail("P16 offsets and time rise", group[0], f"{offsets} after {previous}, time {contents[epoch, 'now']} after {clock}")
            continue
        model.advance(offsets)
        previous, clock, known = offsets, contents[epoch, "now"], {}
        for r in group:
            for name, rows in r["q"].items():
                version = rows[0][0] if rows and name.startswith("rep") else 0
                if (name, version) not in known:
                    known[name, version] = model.expect(name, clock, version)
                if (right := known[name, version]) is not None:
                    figures["checks"] += 1
                    figures["compared with the model"] += 1
                    if rows != sorted(right):
                        promise = "P72 streams" if r["kind"] == "stream" else {"recent": "P69 expiring rows", "cat": "P67 upserts", "built": "P36 new views"}.get(name, "P1 exactly once")
                        fail(promise, r, f"{name} has {[row for row in rows if row not in right][:3]} for {[row for row in sorted(right) if row not in rows][:3]}")

    # A read of by_p names its own offsets, so it can be checked without an epoch.
    own = [r for r in answered if "by_p" in r["q"]]
    for partition in range(PARTS):
        name, alone = f"orders{partition}", Model(setup, batches)
        for end, _, r in sorted((max([row[4] + 1 for row in r["q"]["by_p"] if row[0] == partition], default=0), i, r) for i, r in enumerate(own)):
            alone.advance({name: end})
            alone.timed.clear()
            figures["checks"] += 1
            if [row for row in r["q"]["by_p"] if row[0] == partition] != sorted(alone.expect("by_p", 0, 0)):
                fail("P1 exactly once", r, f"by_p is not a prefix of partition {partition}")
            r.setdefault("least", {})[name] = end
            while not order(setup["seed"], partition, end, False):  # Rejected events after the last good one may have been read too.
                end += 1
            r.setdefault("reach", {})[name] = end
        seen = floor_of([(r["e"], r.get("offsets", r.get("least"))[name]) for r in answered if name in r.get("offsets", r.get("least", ()))] + [(w["e"], w["offset"] + 1) for w in of["waited"] if w["p"] == partition])
        for r in answered:
            if (reach := r.get("reach", r.get("offsets", {})).get(name, INF)) < seen(r["from"]):
                fail("P17, P20 no older rows than were served or waited for", r, f"{name} ends at {reach}, and {seen(r['from'])} had been seen")

    # Freshness.
    lags = []
    for r in answered:
        if r["kind"] in ("probe", "bounded"):
            lag = r["lag"] = max([0] + [r["s"] - batches[name][i]["e"] for name, end in r.get("reach", r.get("offsets", {})).items() if (i := bisect.bisect_right(batches[name], end, key=lambda b: b["first"] + b["count"])) < len(batches[name])])
            figures["checks"] += 1
            if r["kind"] == "bounded" and lag > r["limit"] + 0.05 and not any(fault["kind"].endswith("clock") and fault["s"] < r["s"] for fault in faults):
                fail("P47 max_staleness", r, f"{lag:.2f} s stale with a limit of {r['limit']} s")
            if r["kind"] == "probe" and not set(kinds := during(r["s"] - lag, r["e"])) - set(PLANNED):
                lags.append(lag)
                if lag > 2:
                    work = sorted({w["what"] for w in writes if w["what"] in ("big", "bulk", "rep", "build") and w["s"] < r["s"] and w["e"] > r["s"] - lag})
                    fail("P48 fresh in planned changes" if kinds else "P3 fresh while healthy", r, f"{lag:.2f} s stale, beside {work}")
    lags.sort()
    figures.update({"healthy probes": len(lags), "their p99 lag in ms": int(1000 * lags[len(lags) * 99 // 100]), "their worst": int(1000 * lags[-1]), "CPUs busy %": busy(began, INF)} if lags else {})

    # Versions: replacements, swaps and large writes.
    rows_of_big = setup["big_rows"]
    for what in "rep", "srep", "plain", "swap", "big":
        made = {w["version"]: dict(w) for w in writes if w["what"] == what}
        made[0] = dict(s=-INF, e=-INF, outcome="ok", how="")
        seen = []
        for r in answered:
            pieces = {name: rows for name, rows in r["q"].items() if name.split("_")[0] == what and name != "big_tag"}
            versions = {row[0] for rows in pieces.values() for row in rows}
            for name, rows in pieces.items() if what != "rep" else ():
                v = rows[0][0] if rows else None
                right = ([[v]] if name == "swap_src" else [[v], [v]] if name == "big_ends" else [[v, rows_of_big, rows_of_big * (rows_of_big + 1) // 2]] if what == "big"
                         else [[v, i] for i in range(1, 6)] if name == what else [[v, 5]])
                if rows != right:
                    fail(f"P22, P30, P37 whole versions of {what}", r, f"{name} is {rows}")
            if len(versions) > 1:
                fail(f"P22, P30, P37 whole versions of {what}", r, f"it mixes {pieces}")
            elif versions:
                version = versions.pop()
                seen.append((r, version))
                if what == "big" and made.get(version, {}).get("how") in ("load", "upsert") and r["q"].get("big_tag", [[version]]) != [[version]]:
                    fail(f"P22, P30, P37 whole versions of {what}", r, f"big is {version} and its tag {r['q']['big_tag']}")
        done = {v: w["e"] if w["outcome"] == "ok" else INF for v, w in made.items()}
        for r, version in seen:
            done[version] = min(done.get(version, INF), r["to"])
        newest_start = floor_of([(done[v], w["s"]) for v, w in made.items() if w["outcome"] != "failed"])
        for r, version in seen:
            figures["checks"] += 1
            w = made.get(version)
            if w and (w["outcome"] == "failed" or w["s"] > r["to"]):
                fail(f"P24, P33 a failed {what} has no effect", r, f"it sees {w}")
            elif newest_start(r["from"]) > done[version]:
                fail(f"P21, P38 no old {what}", r, f"it sees version {version} after a later one")

    # Small writes.
    final = of["final"][0] if of["final"] else None
    logged = {(w["w"], w["seq"]): w for w in writes if w["what"] == "log"}
    if final:
        there, balances = set(map(tuple, final["log"])), [100] * 10
        for key, w in logged.items():
            figures["checks"] += 1
            if w["outcome"] != "unknown" and (key in there) != (w["outcome"] == "ok"):
                fail("P11 confirmed writes stay" if w["outcome"] == "ok" else "P24 a failed write has no effect", w, str(w))
            if key in there and "move" in w:
                balances[w["move"][0]] += 7
                balances[w["move"][1]] -= 7
        for f in of["final"]:
            if [row[1] for row in f["acct"]] != balances or f["log"] != final["log"]:
                fail("P22 atomic writes", f, f"the balances are {f['acct']} and should be {balances}")
            if f["rejected"] != [[str(model.bad)]]:
                fail("P65 rejected events", f, f"{f['rejected']} for {model.bad}")
            if left := f["builds"] + [name for name in f["names"] if name.startswith("swap") and name[-1].isdigit()]:
                fail("P29, P40 nothing is left over", f, str(left))
        for r in answered:
            if r["kind"] == "final" and any(r["offsets"][name] != b[-1]["first"] + b[-1]["count"] for name, b in batches.items() if b):
                fail("P58 all events arrive", r, str(r["offsets"]))
        for writer in {w for w, _ in logged}:
            mine = sorted(seq for w, seq in there if w == writer)
            sums, unsure = [0, *itertools.accumulate(mine)], [seq for seq in mine if logged.get((writer, seq), {}).get("outcome") != "ok"]
            confirmed = floor_of([(w["e"], w["seq"]) for w in logged.values() if w["w"] == writer and w["outcome"] == "ok"])
            for r in answered:
                if "log_sum" in r["q"]:
                    figures["checks"] += 1
                    _, n, total, last = next((row for row in r["q"]["log_sum"] if row[0] == writer), [0, 0, 0, 0])
                    count = bisect.bisect_right(mine, last)
                    if last < confirmed(r["from"]) or logged.get((writer, last), {"s": 0})["s"] > r["to"]:
                        fail("P21 confirmed writes are seen", r, f"writer {writer} is at {last}, and {confirmed(r['from'])} was confirmed")
                    elif not 0 <= count - n <= 3 or all(sum(late) != sums[count] - total for late in itertools.combinations([seq for seq in unsure if seq < last], count - n)):
                        fail("P22 atomic writes", r, f"writer {writer} has {n} rows up to {last} with the sum {total}")
    sure = sorted(w["e"] for w in writes if w["what"] == "ctr" and w["outcome"] == "ok")
    maybe = sorted(w["s"] for w in writes if w["what"] == "ctr" and w["outcome"] != "failed")
    counted = floor_of([(r["e"], r["q"]["ctr"][0][1]) for r in answered if "ctr" in r["q"]])
    for r in answered:
        if "ctr" in r["q"] and not (low := max(bisect.bisect_left(sure, r["from"]), counted(r["from"]))) <= r["q"]["ctr"][0][1] <= (high := bisect.bisect_left(maybe, r["to"])):
            fail("P23 no lost or repeated update", r, f"the counter is {r['q']['ctr'][0][1]}, outside {low} to {high}")
        if "acct" in r["q"] and sum(row[1] for row in r["q"]["acct"]) != 1000:
            fail("P22 atomic writes", r, f"the balances are {r['q']['acct']}")
        figures["checks"] += ("ctr" in r["q"]) + ("acct" in r["q"])
    for what, column in ("bulk", 0), ("single_row", 2):
        sure = sorted(w["e"] for w in writes if w["what"] == what and w["outcome"] == "ok")
        maybe = sorted(w["s"] for w in writes if w["what"] == what and w["outcome"] != "failed")
        for r in answered:
            if (rows := r["q"].get("bulk")) is not None:
                figures["checks"] += 1
                low, high = bisect.bisect_left(sure, r["from"]), bisect.bisect_left(maybe, r["to"])
                if [row[1] for row in rows] != [60000] or not low <= rows[0][column] <= high:
                    fail("P23 no lost or repeated update", r, f"bulk_sum is {rows}, and {what} should count {low} to {high}")

    # Errors, pins and recovery.
    released = {}
    left = collections.Counter(pin.get("epoch") for pin in of["pin"])
    for entry in of["release"]:  # An epoch is pinned until each pin of it is released. An `own` release is of a pin that is not in the record.
        left[entry["epoch"]] -= not entry.get("own")
        if not entry.get("own") and left[entry["epoch"]] <= 0:
            released.setdefault(entry["epoch"], entry["s"])
    errors = collections.Counter()
    for r in reads + writes + of["pin"] + of["append"] + of["lists"] + of["access"] + of["divide"]:
        end, code, kind = r.get("end", r.get("e")), r.get("error", "")[:5], r.get("kind", r.get("what", r["t"]))
        if kind == "pinned" and (r["q"] or r.get("x")):
            figures["oldest pin read, s"] = max(figures["oldest pin read, s"], int(r["s"] - pins[r["pin"]]["e"]))
        if not code:
            continue
        errors[kind, code] += 1
        kinds = set(during(r["s"], end))
        if code == "42P01" and (r.get("at") == "built" or kind == "stream" and r["name"] == "swap_sum") or code == "23505" and r.get("how") == "broken" or code == "57014" and kind in ("rep", "srep", "plain", "build"):
            continue
        if more.is_expected(r, code) or newer.is_expected(r, code) or parts.is_expected(r, code):
            continue
        if code in ("40001", "55006") and r["t"] in ("write", "append") and not r.get("lone") or code == "57P03" and r.get("limit") == 1 or code == "42P07" and kind == "build":
            continue
        if code == "72000":
            if "pin" not in r or released.get(r["pin"], INF) > end and end - pins[r["pin"]]["s"] < 600:
                fail("P5, P43 pins and transactions keep their epochs", r, f"{r['error']} at {r.get('at')}")
        elif code == "55000" and kind == "pinned":
            fail("P5 a pin reads every view", r, f"{r['error']} at {r.get('at')}")
        elif code == "HUNG!":
            fail("P59 nothing hangs", r, f"no answer in {end - r['s']:.0f} s at {r.get('at')}")
        elif code in ("57P03", "53000", "40003", "LOST!", "57P01"):
            if not kinds or kinds <= set(PLANNED) and code in ("57P03", "40003"):
                fail(f"P3, P48 no {code} while healthy", r, f"{r['error']} at {r.get('at')}")
        else:
            fail("P26 no 40001 for this write" if code == "40001" else f"P19 unexpected {code}", r, f"{r['error']} at {r.get('at')}")
    for entry in of["death"]:
        fail("P59 no node ends by itself", entry, f"n{entry['node']} ended with {entry['status']}: {entry['tail']}")
    for entry in of["note"]:
        fail(entry["promise"], entry, entry["text"])
    for fault in faults:
        figures["fault " + fault["kind"]] += 1
        if not fault["well"] or fault["e"] - fault["healed"] > 60:
            fail("P55, P58 recovery", fault, f"not well for {fault['e'] - fault['healed']:.0f} s after healing: {fault['complaint']}")
    for w in writes:
        figures[f"{w['what']} {w['outcome']}"] += 1
    more.check(of, fail, figures, floor_of, contents, pins, during, lambda: Model(setup, batches))
    newer.check(of, fail, figures, contents, during, mix, lambda: Model(setup, batches))
    figures.update({"faults": len(faults), "pins read for 10 minutes": int(figures["oldest pin read, s"] >= 600), "slow reads": sum(r["kind"] == "slow" for r in answered),
                    "waits for offsets": len(of["waited"]), "serving nodes": setup.get("serving", 0), "groups": setup.get("grouped", 0), "files moved": len(of["file_moved"])})
    count = lambda promise, times=1: figures.update({"checks of " + promise.split()[0]: times})
    parts.check(types.SimpleNamespace(of=of, setup=setup, fail=fail, figures=figures, count=count, during=during, floor_of=floor_of, order=lambda *place: order(setup["seed"], *place, False)))
    return found, figures, errors


def doctor(entries, wanted=""):
    """Each falsification must bring a finding of its promise that the true record does not have."""
    read = lambda name, kind="audit": lambda e: e.get("kind") == kind and e["q"].get(name) or e.get("kind") == kind and name in e["q"] and name == "built"

    def bump(name, column, by=1):
        def change(e):
            e["q"][name][0][column] += by
        return change

    def older(name):
        return lambda e: [row.__setitem__(0, 0) for row in e["q"][name]]

    first = next(e for e in entries if e.get("kind") == "cached" and "by_p" in e["q"])
    cases = [("P1 ", read("by_k"), bump("by_k", 1)), ("P69", read("recent"), bump("recent", 1)), ("P67", read("cat"), lambda e: e["q"]["cat"].pop()),
             ("P36", read("built"), bump("built", 1)), ("P15", lambda e: e.get("kind") == "probe" and "epoch" in e, lambda e: e.update(epoch=e["epoch"] - 500)),
             ("P14", read("by_k", "pinned"), bump("by_k", 2)), ("P1 ", read("by_p", "stream"), bump("by_p", 2)), ("P22, P30", read("big_sum"), bump("big_sum", 1, -1)),
             ("P21, P38", read("srep", "cached"), older("srep")), ("P23", read("ctr"), bump("ctr", 1, -50)), ("P22 ", read("acct"), bump("acct", 1)),
             ("P11", lambda e: e.get("what") == "log" and e["outcome"] == "failed", lambda e: e.update(outcome="ok")),
             ("P24", lambda e: e.get("what") == "swap" and e["outcome"] == "ok", lambda e: e.update(outcome="failed")),
             ("P47", read("by_p", "bounded"), lambda e: e.update(q=first["q"])), ("P17", read("by_p", "cached"), lambda e: e.update(q=first["q"])),
             ("P5", lambda e: e.get("kind") == "pinned" and "error" in e and e["pin"] == first_pin, lambda e: e.update(error="72000 gone"))]
    cases += more.FORGERIES + newer.FORGERIES + parts.FORGERIES
    first_pin = next(e["epoch"] for e in entries if e["t"] == "pin")
    count = lambda found, promise: sum(len(texts) for name, texts in found.items() if name.startswith(promise))
    before = check(copy.deepcopy(entries))[0]
    global attempt

    def attempt(number):
        promise, fits, change = cases[number]
        fits = fits(entries) if hasattr(fits, "needs_record") else fits
        places = [i for i, e in enumerate(entries) if fits(e)]
        for turn, share in enumerate((0.5, 0.8, 0.3) if places else (), 1):  # A check must allow more in a fault or beside an unknown outcome.
            forged, place = [dict(e) for e in entries], places[int(len(places) * share)]
            forged[place] = copy.deepcopy(forged[place])
            change(forged[place])
            if count(check(forged)[0], promise) > count(before, promise):
                return "noticed" + f" in try {turn}" * (turn > 1)
        return "NOT NOTICED" if places else "nothing to falsify"

    attempt.__qualname__, missed = "attempt", 0
    with multiprocessing.get_context("fork").Pool(len(os.sched_getaffinity(0)), maxtasksperchild=1) as pool:
        chosen = range(len(cases) - len(parts.FORGERIES), len(cases)) if wanted == "parts" else [int(number) - 1 for number in wanted.split(",")] if wanted else range(len(cases))
        for number, result in zip(chosen, pool.imap(attempt, chosen)):
            missed += result == "NOT NOTICED"
            print(f"forgery {number + 1}, {cases[number][0].strip()}: {result}", flush=True)
    return missed


LOADS = {"heavy": dict(rate=2000, big_rows=60000, pace=2.0, warm=10),
         "spare": dict(rate=400, big_rows=20000, pace=6.0, warm=20, quiet=60, rest=8.0, without="costly,wide,big,bulk,spill,large_stream,deaf_stream,backup,if_not_exists,pg_large")}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in dict(seed=1, seconds=120, faults="all", nodes=3, rate=2000, rest=3.0, noise=0, pace=1.0, memory="2g", shards=16, big_rows=120000, without="", only="", lanes=2, gateway=0, serving=0, grouped=0, apart=0,
                              parts="all", scale=1.0, narrow=0, warm=0, quiet=15, out="", check="", forgeries="").items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument("--doctor", action="store_true")
    parser.add_argument("--no-proxy", action="store_true", help="for timing; links cannot then be cut")
    parser.add_argument("--load", choices=LOADS, default="heavy", help="sets other options' defaults")
    parser.set_defaults(**LOADS[parser.parse_args().load])
    options = parser.parse_args()
    options.without = options.without.split(",")
    path = options.check or options.out or os.path.join(tempfile.gettempdir(), f"history-{options.seed}-{os.getpid()}.jsonl")
    if not options.check:
        record(options, path)
    entries = [json.loads(line) for line in open(path)]
    if options.doctor:
        return int(doctor(entries, options.forgeries) > 0)
    found, figures, errors = check(entries)
    print("record:", path, "\nfigures:", dict(figures), "\nerrors:", {" ".join(key): n for key, n in sorted(errors.items())})
    for promise, texts in sorted(found.items()):
        print(f"{promise}: {len(texts)} times", *texts[::max(1, len(texts) // 4)][:5], sep="\n    ")
    print(verdicts.summary(found, figures))
    print("broken: " + "; ".join(sorted(found)) if found else "all checked promises hold")
    return int(bool(found))


if __name__ == "__main__":
    sys.exit(main())
