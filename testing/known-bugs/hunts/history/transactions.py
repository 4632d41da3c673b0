#!/usr/bin/env python3
"""Random transactions of DDL and writes, beside faults, compared with PostgreSQL 15 after each one.

    PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/history/transactions.py --seed 1 --seconds 300 --faults failures

Each session has two schemas and two topics of its own, so that PostgreSQL can repeat it although all share one catalog. There a source is a view
of a table of its events, and a materialized view is a plain one. A second connection may commit DDL in the middle of a transaction, or race its commit.
Right: the names, columns and rows are PostgreSQL's after the confirmed transactions and some of the unknown ones, a reader meanwhile sees one of the
states in between, a pin keeps its state, a sink and a stream add up to the rows, an index has its relation's rows, no error is internal, nothing hangs and no node ends by itself.
"""
import argparse, collections, itertools, json, random, re, shutil, sys, threading, time
sys.dont_write_bytecode = True
from rig import Rig, SqlError, batch, until
from history import FAILURES, Nodes, Sql, describe, inject, now
from newer import committed
from postgres import Server

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name, default in dict(seed=1, seconds=120, faults="none", nodes=3, sessions=6, large=0.01, side=0.35, steps=7, rest=12, memory="1g", keep="").items():
    parser.add_argument("--" + name, type=type(default), default=default)
parser.add_argument("--known", action="store_true", help="also send what shows N53 and N110: ADD COLUMN after CREATE INDEX, and a new priority for an unchanged query")
options = parser.parse_args()
KINDS = dict(t="TABLE", m="MATERIALIZED VIEW", p="VIEW", s="SOURCE", u="SOURCE", k="SINK")
PASSING = "57P03", "53000", "LOST!", "57P01", "72000"
RULES = "^57014|^42P10|^0A000.*(same transaction|both with and)|another transaction is committing|would lose events|would no longer fit"
findings, counts, refusals, over = collections.defaultdict(list), collections.Counter(), collections.Counter(), False
kind_of = lambda name: name.partition(".")[2][0]
Step = collections.namedtuple("Step", "ours theirs data", defaults=[None, b""])


class Diverged(Exception):
    pass


class Team:
    def __init__(self, number, attempt):
        self.name, self.rng = f"{number}_{attempt}", random.Random(f"{options.seed} {number} {attempt}")
        self.schemas, self.ids, self.journal, self.pins = [f"a{self.name}", f"b{self.name}"], itertools.count(), [], []
        self.pg, self.kafka, self.fee, self.texts, self.sunk, self.defined = Sql(postgres.port, 300), rig.producer(), f"a{self.name}.fee", {}, {}, []
        self.within = "('%s', '%s')" % tuple(self.schemas)
        for topic in "su":
            self.kafka.create(topic + self.name)
            self.pg.query(f"CREATE TABLE log_{topic}{self.name} (id bigint, g bigint, v bigint)")
        self.pg.query("SET jit = off")
        for text in [f"CREATE SCHEMA {schema}" for schema in self.schemas] + [f"CREATE OR REPLACE FUNCTION {self.fee}(x bigint) RETURNS bigint RETURN x + 1"]:
            self.pg.query(text), until(lambda: nodes.ask(text, timeout=30) is not None or nodes.complaint.startswith("42P06"), 120)
        self.produce()

    def produce(self):
        events = [(self.rng.randrange(60), self.rng.randrange(10), self.rng.randrange(1000)) for _ in range(20)]
        self.kafka.append("s" + self.name, batch([(None, b'{"id":%d,"g":%d,"v":%d}' % event) for event in events]))
        self.kafka.append("u" + self.name, batch([(b"%d" % key, b'{"g":%d,"v":%d}' % (g, v) if g else None) for key, g, v in events]))
        for event in events:
            self.pg.query(f"INSERT INTO log_s{self.name} VALUES {event}; DELETE FROM log_u{self.name} WHERE id = {event[0]}" + f"; INSERT INTO log_u{self.name} VALUES {event}" * bool(event[1]))

    def relations(self, sql, kinds="tmpsu"):
        there = collections.defaultdict(list)
        for schema, name, column in sql.query("SELECT nspname, relname, attname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute a ON attrelid = c.oid "
                                              f"WHERE nspname IN {self.within} AND relkind IN ('r', 'v', 'm', 'f') AND attnum > 0 ORDER BY 1, 2, attnum"):
            if name[0] in kinds:
                there[f"{schema}.{name}"].append(column)
        return there

    def state(self, sql):
        state = {}
        for name, columns in self.relations(sql).items():
            state[name] = [columns]
            if kind_of(name) in "tmp":
                terms = "".join(f", count({column}), sum({column} * (id % 7 + 1))" for column in columns)
                exact = "v" if sql is not self.pg else "v + 0"
                state[name] += sql.query(f"SELECT count(*){terms} FROM {name}") + sql.query(f"SELECT count(*){terms} FROM {name} WHERE {exact} BETWEEN 100 AND 400")
        return state

    def read(self, pin=None, seconds=150):
        """Returns the state at one epoch, through any gateway."""
        deadline = now() + seconds
        while True:
            sql = None
            try:
                sql = Sql(nodes.port(random.randrange(nodes.count)), 150)
                sql.query(f"SET read_epoch = {pin}" if pin else "RESET read_epoch"), sql.query("BEGIN")
                return self.state(sql)
            except (SqlError, OSError) as error:
                if describe(error)[:5] not in PASSING or pin and describe(error)[:5] == "72000" or now() > deadline > 0 and seconds:
                    raise Diverged(f"a read{' at a pin' * bool(pin)} gives {describe(error)[:5]}", describe(error))
                if not seconds:
                    return None
                time.sleep(0.3)
            finally:
                sql and sql.close()

    def query(self, inputs, there):
        rng = self.rng
        a, b, c, m = rng.choice(inputs), rng.choice(inputs), rng.randrange(4), rng.choice([7, 50])
        if rng.random() < 0.25:
            column = there[a][-1]
            return rng.choice([f"SELECT * FROM {a}", f"SELECT * FROM {a} ORDER BY v, id, g, {', '.join(there[a])} LIMIT 20", f"SELECT id, g, coalesce({column}, 3) + {c} AS v FROM {a}",
                               f"SELECT id % {m} AS id, min(g) AS g, ((sum(v) + {c}) % 1000)::bigint AS v, max({column}) AS w FROM {a} GROUP BY 1",
                               f"SELECT a.* FROM {a} a WHERE id IN (SELECT g FROM {b})"])
        return rng.choice([
            f"SELECT id, g, v + {c} AS v FROM {a} WHERE v % 5 <> {c}", f"SELECT id, g, {self.fee}(v) AS v FROM {a}", f"SELECT id, g, v FROM {a}",
            f"SELECT id % {m} AS id, min(g) AS g, ((sum(v) + {c}) % 1000)::bigint AS v FROM {a} GROUP BY 1",
            f"SELECT id % {m} AS id, min(g) AS g, {self.fee}((sum(v) % 997)::bigint) AS v FROM {a} GROUP BY 1 HAVING sum(v) % 4 <> {c}",
            f"SELECT a.id, a.g, (a.v + b.n + {c}) % 1000 AS v FROM {a} a JOIN (SELECT id, count(*) AS n FROM {b} GROUP BY id) b ON a.id = b.id",
            f"SELECT a.id, a.g, coalesce(b.v, {c}) AS v FROM {a} a LEFT JOIN (SELECT id, max(v) AS v FROM {b} GROUP BY id) b ON a.g = b.id",
            f"SELECT id, g, v + {c} AS v FROM {a} ORDER BY v DESC, id, g LIMIT 12", f"SELECT DISTINCT ON (g) id, g, v + {c} AS v FROM {a} ORDER BY g, v DESC, id",
            f"SELECT id, g, v FROM {a} a WHERE NOT EXISTS (SELECT 1 FROM {b} b WHERE b.id = a.id + {c + 1})", f"SELECT id, g, v FROM {a} UNION SELECT id, g, v + {c} FROM {b}",
            f"SELECT g AS id, count(DISTINCT v) AS g, max(v) + {c} AS v FROM {a} GROUP BY g", f"SELECT {c}::bigint AS id, count(*) AS g, coalesce(max(v), 0) AS v FROM {a}",
            f"SELECT id, g, (sum(v) OVER (PARTITION BY id % 1000 ORDER BY v, id, g) % 1000)::bigint AS v FROM {a}"])

    def write(self, table, columns, inputs):
        rng = self.rng
        first, value = rng.randrange(80), rng.randrange(1000)
        last = first + (rng.choice([30000, 130000]) if rng.random() < options.large else rng.choice([0, 0, 5, 40]))
        column, rows = rng.choice(columns[1:]), f"SELECT i, i % 10, (i + {value}) % 1000 FROM generate_series({first}::bigint, {last}) AS i"
        where, back = rng.choice(["", f" WHERE id = {first}", f" WHERE id BETWEEN {first} AND {last}", f" WHERE v < {value}"]), rng.choice(["", "", " RETURNING id, v"]) * (last < 200)
        return rng.choice([
            Step(f"INSERT INTO {table} (id, g, v) {rows}{back}"), Step(f"INSERT INTO {table} (id, g, v) VALUES ({first}, 1, {value}){back}"),
            Step(f"INSERT INTO {table} (id, g, v) {rows} ON CONFLICT DO NOTHING{back}"),
            Step(f"INSERT INTO {table} AS x (id, g, v) {rows} ON CONFLICT (id) DO UPDATE SET {column} = (x.g + EXCLUDED.v) % 1000{back}"),
            Step(f"INSERT INTO {table} AS x (id, g, v) {rows} ON CONFLICT (id) DO UPDATE SET {column} = EXCLUDED.v WHERE x.v < EXCLUDED.v"),
            Step(f"INSERT INTO {table} (id, g, v) SELECT id + {first}, min(g), max(v) FROM {rng.choice(inputs)} GROUP BY id ON CONFLICT DO NOTHING"),
            Step(f"COPY {table} (id, g, v) FROM STDIN", None, b"".join(b"%d\t%d\t%d\n" % (i + value * 100, i % 10, (i + value) % 1000) for i in range(first, last + 1))),
            Step(f"UPDATE {table} SET {column} = (v + {value}) % 1000{where}"), Step(f"UPDATE {table} SET id = id + 1000 WHERE id = {first}{back}"),
            Step(f"DELETE FROM {table}{where}"), Step(f"TRUNCATE {table}")])

    def step(self, side=False, beside=False):
        """Returns a statement that may fit PostgreSQL's present catalog. Those beside a second transaction read only tables, which that does not write."""
        rng, there = self.rng, self.relations(self.pg)
        some = lambda kinds: [name for name in there if kind_of(name) in kinds]
        fresh = lambda kind: f"{rng.choice(self.schemas[:1] * 3 + self.schemas[1:])}.{kind}{rng.randrange(4)}"
        what = rng.choice("column column index view view replace replace grow widen function sink plain rename move drop table unindex trifle again".split() if side else "table table as source view view view replace replace plain function index unindex column rename rename move drop drop option grow widen sink unsink rest trifle trifle schema keyed again".split() + ["write"] * 13)
        if what == "table" or not some("t"):
            return Step(f"CREATE TABLE {rng.choice(['', 'IF NOT EXISTS '])}{fresh('t')} (id bigint{rng.choice([' PRIMARY KEY'] * 2 + [''])}, g bigint, v bigint)")
        stored, target = some("t") if beside else some("ttmp"), rng.choice(list(there))
        if what == "write":
            table = rng.choice(some("t"))
            return self.write(table, there[table], stored)
        if what == "keyed":
            name = fresh("t")
            return Step(f"CREATE TABLE {name} (id bigint, g bigint, v bigint); ALTER TABLE {name} ADD PRIMARY KEY (id)")
        if what == "schema":
            second = self.schemas[1]
            return Step(rng.choice([f"DROP SCHEMA {second} CASCADE; CREATE SCHEMA {second}", f"ALTER SCHEMA {second} RENAME TO old{second}; CREATE SCHEMA {second}; DROP SCHEMA old{second} CASCADE",
                                    f"ALTER SCHEMA {second} RENAME TO old{second}; ALTER SCHEMA old{second} RENAME TO {second}"]))
        if what == "again" and (earlier := [step for step in self.defined[-12:] if options.known or "priority" not in step.ours]):
            return rng.choice(earlier)
        if what == "trifle":
            kind, sinks = KINDS[kind_of(target)], list(self.relations(self.pg, "k"))
            return Step(rng.choice([f"COMMENT ON {kind} {target} IS 'c{rng.randrange(9)}'", f"GRANT SELECT ON {target} TO PUBLIC", f"DROP TABLE IF EXISTS {self.schemas[0]}.none"]
                                   + [f"ALTER MATERIALIZED VIEW {target} {each}" for each in ("RESUME", "ACCEPT STATE", "SET (skew = 'allow')", "RESET (priority)") if kind_of(target) == "m"]
                                   + [f"CREATE MATERIALIZED VIEW IF NOT EXISTS {target} AS SELECT * FROM {some('t')[0]}"] * (kind_of(target) == "m")
                                   + [f"ALTER SINK {sink} PAUSE; ALTER SINK {sink} RESUME" for sink in sinks] + [f"ALTER SINK {sink} SET (max_backlog = '{rng.randint(1, 9)}GB')" for sink in sinks]), "")
        if what == "as":
            return Step(f"CREATE TABLE {fresh('t')} AS SELECT id, g, v FROM {rng.choice(stored)}")
        if what == "source":
            kind = rng.choice("su")
            name = fresh(kind)
            return Step(rig.source(name, f"id bigint{' PRIMARY KEY' * (kind == 'u')}, g bigint, v {rng.choice(['int', 'bigint'])}", topic=kind + self.name, **{"envelope": "upsert"} if kind == "u" else {}),
                        f"CREATE VIEW {name} AS SELECT * FROM log_{kind}{self.name}")
        if what in ("view", "replace"):
            name = rng.choice(some("m")) if what == "replace" and some("m") else fresh("m")
            text = f"CREATE {'OR REPLACE ' * (name in there or rng.random() < 0.3)}MATERIALIZED VIEW {name} AS {self.query([other for other in list(there) + some('msu') if other != name], there)}"
            if name in there and rng.random() < 0.5:  # A small change keeps state.
                text = f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS " + re.sub(r"(?<=[+>] )\d\b", lambda _: str(rng.randrange(4)), self.texts.get(name, "SELECT"))
            self.texts[name] = text.partition(" AS ")[2]
            chosen = rng.choice([""] * 8 + [" WITH (on_error = 'skip')", " WITH (priority = 'critical')" * (options.known or name not in there), " WITH (shard_by = 'first_column')" * ("GROUP BY 1" in text), " WITH (history = 'discard')" * (name in there)])
            return Step(text.replace(" AS ", chosen + " AS ", 1), text.replace("MATERIALIZED ", ""))
        if what == "plain":
            name = fresh("p")
            return Step(f"CREATE OR REPLACE VIEW {name} AS {self.query([other for other in some('tmp') if other != name], there)}")
        if what == "function":
            return Step(f"CREATE OR REPLACE FUNCTION {self.fee}(x bigint) RETURNS bigint RETURN x + {rng.randrange(9)}")
        if what == "index":
            return Step(f"CREATE INDEX i{next(self.ids)} ON {rng.choice(some('tmu'))} ({rng.choice(['v', 'v DESC, id', 'g', 'id, v'])})", "")
        if what == "unindex":
            return Step(f"DROP INDEX IF EXISTS {self.schemas[0]}.i{next(self.ids) - rng.randrange(1, 6)}".replace("i-", "i"), "")
        if what == "column":
            return Step(f"ALTER TABLE {rng.choice(some('t'))} ADD COLUMN c{next(self.ids)} bigint{rng.choice(['', ' DEFAULT 5', ' NOT NULL DEFAULT 7'])}")
        if what in ("grow", "widen", "rest") and some("su"):
            source, column = rng.choice(some("su")), f"c{next(self.ids)}"
            kept = "".join(f", 5::bigint AS {each}" for each in there[source][3:] + [column])
            return {"grow": Step(f"ALTER SOURCE {source} ADD COLUMN {column} bigint DEFAULT 5", f"CREATE OR REPLACE VIEW {source} AS SELECT id, g, v{kept} FROM log_{kind_of(source)}{self.name}"),
                    "widen": Step(f"ALTER SOURCE {source} ALTER COLUMN v TYPE bigint", ""), "rest": Step(f"ALTER SOURCE {source} RESUME", "")}[what]
        keyed = "SELECT oid::regclass FROM pg_class WHERE relhasindex AND relkind = 'r' OR relname LIKE 'u_' OR CASE WHEN relname LIKE 'm_' AND relnamespace::regnamespace::text IN %s THEN pg_get_viewdef(oid) LIKE '%%GROUP BY%%' END"
        if what == "sink" and (keyed := [row[0] for row in self.pg.query(keyed % self.within) if row[0] in there]):
            name, relation = f"{self.schemas[0]}.k{next(self.ids)}", rng.choice(keyed)
            self.kafka.create(name)
            return Step(f"CREATE SINK {name} FROM {relation} WITH (connector = 'kafka', brokers = '{rig.brokers}', topic = '{name}', format = 'json', envelope = 'upsert', key = 'id', parallelism = 1)",
                        f"CREATE VIEW {name} AS SELECT id, g, v FROM {relation}")
        if what == "unsink" and (sinks := list(self.relations(self.pg, "k"))):
            return Step(f"DROP SINK {sinks[0]}", f"DROP VIEW {sinks[0]}")
        if what not in ("rename", "move", "drop"):
            return Step(f"ALTER MATERIALIZED VIEW {rng.choice(some('m') or ['none'])} SET (priority = '{rng.choice(['critical', 'normal', 'background'])}')", "" if some("m") else None)
        text = {"rename": f"ALTER %s {target} RENAME TO {kind_of(target)}{rng.randrange(4)}", "move": f"ALTER %s {target} SET SCHEMA {rng.choice(self.schemas)}",
                "drop": f"DROP %s {target}{rng.choice(['', ' CASCADE'])}"}[what]
        return Step(text % KINDS[kind_of(target)], text % ("TABLE" if kind_of(target) == "t" else "VIEW"))

    def in_postgres(self, step):
        return step.theirs != "" and (sorted(self.pg.query(step.theirs or step.ours, step.data)), self.pg.tags)

    def draw(self, count, **how):
        """Returns statements that PostgreSQL takes, and what it answers."""
        steps, answers = [], []
        for _ in range(count * 4):
            step = self.step(**how)
            if len(steps) == count or not options.known and "ADD COLUMN" in step.ours and any(each.ours.startswith("CREATE INDEX") for each in steps):
                continue
            if any(" ADD COLUMN" in each.ours and each.ours.split()[2] in step.ours for each in steps) and re.match("INSERT|UPDATE|DELETE|COPY|TRUNCATE|CREATE", step.ours) and self.rng.random() < 0.9:
                continue
            self.pg.query("SAVEPOINT s")
            try:
                answer = self.in_postgres(step)
                if " VIEW " in step.ours or " FUNCTION " in step.ours:  # PostgreSQL finds a cycle only on reading.
                    [self.pg.query(f"SELECT FROM {name} LIMIT 0") for name in self.relations(self.pg)]
                steps.append(step), answers.append(answer)
                self.defined += [step] * step.ours.startswith("CREATE OR REPLACE")
            except SqlError:
                self.pg.query("ROLLBACK TO s")
        return steps, answers

    def send(self, sql, steps, answers, outcome, between=lambda at: None):
        """Fills in the outcome, which is ok, failed or unknown."""
        style = "lone" if len(steps) == 1 and self.rng.random() < 0.7 else self.rng.choice(["block"] * 3 + ["string"] * (not any(step.data for step in steps)))
        sent = {"lone": steps, "string": [Step("; ".join(step.ours for step in steps))], "block": [Step("BEGIN"), *steps, Step("COMMIT")]}[style]
        outcome.update(style=style, result="failed", s=now())
        try:
            for at, step in enumerate(sent):
                between(len(sent) - 1 - at)
                if at == len(sent) - 1 and self.rng.random() < 0.1:
                    threading.Timer(self.rng.uniform(0, 0.8), sql.cancel).start()
                answer = sorted(sql.query(step.ours, step.data)), sql.tags
                if re.match("INSERT|UPDATE|DELETE|COPY", step.ours) and style != "string" and answer != (right := answers[at - (style == "block")]):
                    outcome["differs"] = f"{step.ours} gives {str(answer)[-200:]} for {str(right)[-200:]}"
            outcome["result"] = "ok"
        except (SqlError, OSError) as error:
            code = (text := describe(error))[:5]
            outcome.update(error=text, at=at)
            if code == "40003" or isinstance(error, OSError) and at == len(sent) - 1:
                outcome["result"] = "unknown"
            refusals[re.sub(r'"[^"]*"|\b[ab]\d\S*|(?<=.{6})\d+', "_", text)[:110]] += 1
            if code[:2] in ("XX", "08") or code == "HUNG!" or "internal error" in text:
                findings[f"a transaction gets {code}"].append(f"team {self.name}: {text}: {[step.ours for step in steps]}")
        finally:
            outcome["e"] = now()
            sql.close()

    def connect(self):
        while True:
            try:
                return Sql(nodes.port(self.rng.randrange(nodes.count)), 200)
            except (SqlError, OSError):
                time.sleep(0.3)

    def after(self, *transactions):
        """Leaves PostgreSQL in an open transaction that has run these, and returns its state, or None."""
        self.pg.query("ROLLBACK"), self.pg.query("BEGIN")
        try:
            [self.in_postgres(step) for steps in transactions for step in steps]
            return self.state(self.pg)
        except SqlError:
            return None

    def turn(self):
        rng = self.rng
        self.pg.query("BEGIN")
        side, side_answers = self.draw(rng.choice([1, 1, 2]), side=True) if rng.random() < options.side else ([], [])
        if side and rng.random() < 0.7:
            self.pg.query("ROLLBACK"), self.pg.query("BEGIN")
        produces = rng.random() < 0.2
        steps, answers = self.draw(rng.randint(1, options.steps), beside=bool(side) or produces)
        self.pg.query("ROLLBACK")
        if not steps:
            return
        main, other, seen, moment = {}, {}, [], rng.choice([0, 0, 0, 1, 2])
        beside = threading.Thread(target=lambda: (time.sleep(rng.choice([0, 0, rng.uniform(0, 0.6)])), self.send(self.connect(), side, side_answers, other)))
        reader = threading.Thread(target=lambda: until(lambda: "e" in main or seen.append(self.watch()), 300, 0.1))

        def between(left):
            if side and left == moment:
                beside.start(), beside.join(rng.choice([0, 200]))
            if produces and not left:
                self.produce()

        self.journal.append(dict(steps=[step.ours for step in steps], side=[step.ours for step in side], main=main, other=other, moment=moment, produces=produces))
        streamed, followed = [], rng.choice([name for name in self.relations(self.pg, "tmp")] or [None])
        if followed and rng.random() < 0.3:
            reader = threading.Thread(target=self.follow, args=(followed, streamed, main))
        if not produces and rng.random() < 0.5:
            reader.start()
        self.send(self.connect(), steps, answers, main, between)
        [thread.join() for thread in (beside, reader) if thread.ident]
        counts["transactions " + main["result"]] += 1
        if not side and options.faults == "none" and not re.search(RULES, main.get("error", "57014")):
            findings[f"a lone transaction gets {main['error'][:5]}"].append(f"team {self.name}: {main['error']}: {[step.ours for step in steps]}")
            print(findings[f"a lone transaction gets {main['error'][:5]}"][-1], flush=True)
        counts["beside " + other.get("result", "none")] += 1
        sent = [(each, outcome["result"]) for each, outcome in ((side, other), (steps, main)) if outcome.get("result", "failed") != "failed"]
        if any(result == "unknown" for _, result in sent):
            time.sleep(22)
            until(lambda: (rows := nodes.ask("SELECT name FROM tidemark.builds")) is not None and not any(self.name in row[0] or "COMMIT" in row[0] for row in rows), 120)
        orders = [order for size in range(len(sent) + 1) for order in itertools.permutations(sent, size)]
        whole = [[each for each, _ in order] for order in orders if all(pair in order for pair in sent if pair[1] == "ok")]
        passed = collections.defaultdict(list)
        for order in orders if self.sunk else ():
            if self.after(*[each for each, _ in order]) is not None:
                [passed[sink].append(self.rows_of(sink)) for sink in self.relations(self.pg, "k")]
        if (seen := [state for state in seen if state is not None]) or streamed:
            allowed = [self.after(*[each for each, _ in order]) for order in orders]
            counts["commits of streams"] += len(streamed)
            for sums in streamed:
                if sums not in (rights := [state[followed][1][:7] for state in allowed if state and followed in state]):
                    raise Diverged("a stream has rows that never were", f"{followed} is {sums} for {rights}")
            counts["states read meanwhile"] += len(seen)
            for state in seen:
                if state not in allowed:
                    raise Diverged("a reader sees a state that never was", str(state)[:300] if isinstance(state, str) else " OR ".join(differences(state, each) for each in allowed))
        for attempt in range(30 if produces else 1):
            state, rights = self.read(), []
            for order in whole:
                rights.append(self.after(*order))
                if rights[-1] == state:
                    break
            else:
                time.sleep(produces)
                continue
            break
        else:
            raise Diverged("the state is not PostgreSQL's", " OR ".join(differences(state, each) for each in rights))
        self.pg.query("COMMIT")
        counts["relations compared"] += len(state)
        sinks = self.relations(self.pg, "k")
        self.sunk = {sink: self.sunk.get(sink, 0) for sink in sinks}
        for sink in sinks:
            self.check_sink(sink, None if produces else passed[sink])
        if "differs" in main and not side:
            raise Diverged("a write's answer differs", main["differs"])
        if rng.random() < 0.1 and not produces and (pin := nodes.ask("SELECT pin_epoch()")):
            self.pins.append((pin[0][0], state, now()))
            if len(self.pins) > 2:
                nodes.ask(f"SELECT release_epoch({self.pins.pop(0)[0]})", timeout=30)
        if self.pins and rng.random() < 0.3:
            pin, right, taken = rng.choice(self.pins)
            counts["pins read"] += 1
            if now() - taken < 500 and (state := self.read(pin)) != right:
                raise Diverged("a pin's state has changed", differences(state, right))

    def rows_of(self, sink):
        return sorted(list(map(int, row)) for row in self.pg.query(f"SELECT * FROM {sink}"))

    def check_sink(self, sink, passed):
        """Its topic must come to add up to its rows, and each epoch since the last check to one of those that they have passed."""
        right, folds = self.rows_of(sink), {}

        def adds_up():
            rows, folds[0] = {}, []
            for epoch, records in itertools.groupby(committed(self.kafka, sink, 0), lambda record: record[1]):
                rows.update({key: value and [json.loads(value)[column] for column in ("id", "g", "v")] for _, _, key, value in records})
                folds[epoch] = sorted(filter(None, rows.values()))
            return folds[max(folds)] == right

        counts["sinks compared"] += 1
        if not until(adds_up, 100, 0.3):
            raise Diverged("a sink does not add up", f"{sink}: {nodes.ask(f'SELECT * FROM tidemark.sinks WHERE name = {sink!r}')} {str(folds[max(folds)])[:300]} for {str(right)[:300]}")
        for epoch, rows in folds.items():
            if passed and epoch > self.sunk[sink] and rows not in passed + [right]:
                raise Diverged("a sink has sent rows that never were", f"{sink} at {epoch}: {str(rows)[:300]} for {[str(each)[:300] for each in passed]}")
        self.sunk[sink] = max(folds)

    def follow(self, name, streamed, main):
        """Notes the rows' sums at each commit of a stream, until a second after the transaction."""
        rows, sql = collections.Counter(), self.connect()
        try:
            for _, change, *row in sql.stream(f"SUBSCRIBE (SELECT id, g, v FROM {name})"):
                if change != "commit":
                    rows[tuple(map(int, row))] += 1 if change == "insert" else -1
                    continue
                size = sum(rows.values())
                sums = [str(sum(row[at] * (row[0] % 7 + 1) * count for row, count in rows.items())) if size else None for at in range(3)]
                streamed.append([str(size)] + [each for total in sums for each in (str(size), total)])
                if now() > main.get("e", now()) + 0.5:
                    break
        except (SqlError, OSError) as error:
            counts["streams that end with " + describe(error)[:5]] += 1
        finally:
            sql.close()

    def watch(self):
        try:
            return self.read(seconds=0)
        except Diverged as error:
            return str(error)


def differences(state, right):
    return "PostgreSQL refuses" if right is None else "; ".join(f"{name} is {state.get(name)} for {right.get(name)}" for name in sorted({*state, *right}) if state.get(name) != right.get(name))[:900]


def session(number):
    for attempt in itertools.count():
        team = Team(number, attempt)
        try:
            while not over:
                team.turn()
            return
        except Diverged as error:
            findings[error.args[0]].append(f"team {team.name}: {error.args[1]}")
            print(f"team {team.name}: {error.args}", *team.journal[-2:], sep="\n    ", flush=True)
        finally:
            team.pg.close()
            if options.keep:
                open(f"{options.keep}.team{team.name}", "w").writelines(f"{entry}\n" for entry in team.journal)


with Rig() as rig:
    rig.start_broker()
    postgres, rng = Server(rig), random.Random(options.seed)
    nodes = Nodes(rig, options.nodes, options.memory, 8, coordinators=min(3, options.nodes), log=lambda **death: findings["a node ended"].append(str(death))).up()
    threads = [threading.Thread(target=session, args=(number,), daemon=True) for number in range(options.sessions)]
    [thread.start() for thread in threads]
    began = now()
    while now() < began + options.seconds:
        time.sleep(rng.uniform(0.5, 1.5) * options.rest)
        [nodes.start(node) for node in nodes.deaths()]
        kind = rng.choice(FAILURES if options.faults == "failures" else options.faults.split(","))
        if kind != "none":
            print(f"{now():.1f}: {kind}", flush=True)
            inject(nodes, kind, rng)
            counts["fault " + kind] += 1
        if not until(lambda: nodes.healthy() and nodes.ask("DROP TABLE IF EXISTS alive; CREATE TABLE alive AS SELECT 1 AS one", timeout=20) is not None, 90):
            findings["no recovery"].append(f"after {kind}: {nodes.complaint}")
            break
    over, deadline = True, now() + 60
    [thread.join(max(0, deadline - now())) for thread in threads]
    nodes.deaths()
    if not until(lambda: nodes.ask("SELECT * FROM tidemark.builds") == [], 20):
        findings["a build never ends"].append(str(nodes.ask("SELECT * FROM tidemark.builds")))
    if options.keep:
        [shutil.copy(log, f"{options.keep}.{log.name}") for log in rig.folder.glob("n*.log")]
print(dict(sorted(counts.items())), *(f"{count:5} {text}" for text, count in sorted(refusals.items())), sep="\n")
for name, texts in findings.items():
    print(f"{name}: {len(texts)} times", *texts[:4], sep="\n    ")
print("broken: " + "; ".join(findings) if findings else "every state is PostgreSQL's")
sys.exit(bool(findings))
