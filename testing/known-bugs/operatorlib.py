"""What the scripts on the operator's tools share: PostgreSQL servers, a small writer of Parquet, and backups.

Those with PostgreSQL need version 15's server, or a later one whose programs are in PG_PROGRAMS.
"""
import os, shutil, signal, struct, subprocess
from rig import HOST, Session, SqlError, until, varint

PROGRAMS = os.environ.get("PG_PROGRAMS", "/usr/lib/postgresql/15/bin")
USER = "nobody" if os.geteuid() == 0 else None
CONTROL = bool(os.environ.get("CONTROL"))


class Postgres:
    def __init__(self, rig, name="postgres", standby_of=None, **settings):
        self.rig, self.name, self.folder, self.port = rig, name, rig.folder / name, next(rig.spare_ports)
        self.settings = {"wal_level": "logical", "shared_buffers": "64MB", **settings}
        self.folder.mkdir(mode=0o700), rig.folder.chmod(0o711), USER and shutil.chown(self.folder, USER)
        if standby_of:
            self.run("pg_basebackup", "-D", self.folder, "-R", "-c", "fast", "-N", "-d", f"host={HOST} port={standby_of} user=tidemark application_name={name}")
        else:
            self.run("initdb", "-D", self.folder, "-U", "tidemark", "--auth=trust", "-E", "UTF8", "--locale=C", "--no-sync")
        self.start()

    def run(self, program, *words):
        subprocess.run([f"{PROGRAMS}/{program}", *map(str, words)], check=True, capture_output=True, cwd=self.folder, user=USER)

    def start(self):
        options = [word for key, value in self.settings.items() for word in ("-c", f"{key}={value}")]
        self.process = self.rig.spawn(self.name, [f"{PROGRAMS}/postgres", "-D", self.folder, "-p", self.port, "-h", HOST, "-k", "", *options],
                                      stop=signal.SIGQUIT, cwd=self.folder, user=USER)
        if not until(lambda: not subprocess.run([f"{PROGRAMS}/pg_isready", "-q", "-h", HOST, "-p", str(self.port)]).returncode, 60, 0.05):
            raise OSError("PostgreSQL did not start")
        self.own = self.session()

    def crash(self):
        """Does what `pg_ctl stop -m immediate` does."""
        self.process.send_signal(signal.SIGQUIT), self.process.wait()

    def session(self, timeout=240):
        return Session(self.port, {"database": "postgres"}, timeout)

    def query(self, sql):
        return self.own.query(sql)

    def lsn(self):
        return self.query("SELECT pg_current_wal_lsn()")[0]

    def source(self, name="shop", port=None, more=""):
        """Returns the statement that makes a source on the publication p."""
        return f"CREATE SOURCE {name} WITH (connector = 'postgres', host = '{HOST}', port = '{port or self.port}', database = 'postgres', user = 'tidemark', publication = 'p'{more})"

    def follow(self, sql, *tables, port=None):
        sql.query(self.source(port=port))
        for table in tables:
            sql.query(f"CREATE TABLE {table} FROM SOURCE shop (REFERENCE public.{table})")

    def catch_up(self, sql, seconds=30, name="shop"):
        """Waits for all that PostgreSQL has now, and returns the error of that wait or None."""
        sql.query(f"SET statement_timeout = '{seconds}s'")
        try:
            return sql.refusal(f"SELECT wait_for_lsn('{name}', '{self.lsn()}')")
        finally:
            sql.query("RESET statement_timeout")


def state(sql, name="shop"):
    return sql.read(f"SELECT state, error FROM tidemark.sources WHERE name = '{name}'")[0]


def small(rig, *options, nodes=1):
    return rig.cluster().up("--nodes", nodes, "--shards", 8, "--no-warm-up", *options)


def unsigned(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + unsigned(number >> 7)


class Long(int):
    """Thrift's i64. A plain int is its i32."""


def thrift(value):
    """Returns the type and the bytes, in the compact protocol. A struct is {field number: value}."""
    if isinstance(value, int):
        return 6 if isinstance(value, Long) else 5, varint(value)
    if isinstance(value, (str, bytes)):
        data = value.encode() if isinstance(value, str) else value
        return 8, unsigned(len(data)) + data
    if isinstance(value, list):
        items = [thrift(item) for item in value]
        head = bytes([min(len(items), 15) << 4 | items[0][0]]) + (unsigned(len(items)) if len(items) >= 15 else b"")
        return 9, head + b"".join(data for _, data in items)
    out, last = [], 0
    for number, (kind, data) in sorted((number, thrift(field)) for number, field in value.items()):
        out.append(bytes([number - last << 4 | kind]) + data)
        last = number
    return 12, b"".join(out) + b"\0"


def parquet(path, *groups, codec=0, pack=lambda page: page):
    """Writes a plain file, with statistics. A group is {column: values}, which are all int or all str. A column `ts` holds microseconds."""
    body, written = bytearray(b"PAR1"), []
    kinds = {name: 6 if isinstance(values[0], str) else 2 for name, values in groups[0].items()}
    for group in groups:
        chunks, start = [], len(body)
        for name, values in group.items():
            texts = kinds[name] == 6
            page = b"".join(struct.pack("<i", len(v.encode())) + v.encode() for v in values) if texts else struct.pack(f"<{len(values)}q", *values)
            packed, at = pack(page), len(body)
            header = thrift({1: 0, 2: len(page), 3: len(packed), 5: {1: len(values), 2: 0, 3: 3, 4: 3}})[1]
            body += header + packed
            bounds = {} if texts else {5: struct.pack("<q", max(values)), 6: struct.pack("<q", min(values))}
            chunks.append({2: Long(at), 3: {1: kinds[name], 2: [0, 3], 3: [name], 4: codec, 5: Long(len(values)), 6: Long(len(header) + len(page)),
                                            7: Long(len(header) + len(packed)), 9: Long(at), 12: {3: Long(0), **bounds}}})
        written.append({1: chunks, 2: Long(len(body) - start), 3: Long(len(values))})
    schema = [{4: "schema", 5: len(kinds)}] + [{1: kind, 3: 0, 4: name, **({6: 0} if kind == 6 else {6: 10} if name == "ts" else {})} for name, kind in kinds.items()]
    footer = thrift({1: 1, 2: schema, 3: Long(sum(group[3] for group in written)), 4: written, 6: "a script", 7: [{1: {}}] * len(kinds)})[1]
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_name("." + path.name)
    draft.write_bytes(body + footer + struct.pack("<i", len(footer)) + b"PAR1")
    draft.rename(path)


def files_source(name, columns, folder, **options):
    url = folder if isinstance(folder, str) else f"file://{folder}/"
    options = {"connector": "files", "format": "parquet", "url": url, **options}
    return f"CREATE SOURCE {name} ({columns}) WITH (" + ", ".join(f"{key} = '{value}'" for key, value in options.items()) + ")"


def refused(sql, *statements):
    """Runs them, and returns the first refusal with 55000, or None."""
    for statement in statements:
        if error := sql.refusal(statement):
            if error.code != "55000":
                raise error
            return error


def expect(sql, query, rows, seconds=30):
    """A step of the set-up."""
    if not until(lambda: sql.read(query) == rows, seconds):
        raise OSError(f"{query} gives {sql.read(query)}, and not {rows}")


def backed_up(sql, seconds=60):
    """Waits until the continuous backup has all that is committed by now."""
    epoch = sql.read("SELECT current_epoch()")[0]
    if not until(lambda: sql.read(f"SELECT 1 FROM tidemark.backups WHERE newest_epoch >= {epoch}"), seconds):
        raise OSError(f"the backup has no new point: {sql.read('SELECT * FROM tidemark.backups')}")


def answer(sql, query, seconds=20):
    """Returns a query's sorted rows, or its error."""
    try:
        return sorted(sql.read(query, seconds))
    except SqlError as error:
        return error
