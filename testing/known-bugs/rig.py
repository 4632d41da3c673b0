"""What the reproductions share: clients for PostgreSQL and Kafka, a stand-in registry, and throw-away clusters.

The current directory is the product's checkout. Only Python's standard library is used.
RIG_PORTS=FIRST-LAST picks the ports, and RIG_KEEP=1 keeps the folder with the nodes' logs.
"""
import base64, gzip, http.server, json, os, random, re, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, uuid
from pathlib import Path

HOST = "127.0.0.1"
WITHOUT_BUILD = {name: value for name, value in os.environ.items() if name != "TIDEMARK_BUILD"}
BLOCK = 40
PORTS = range(*map(int, os.environ.get("RIG_PORTS", "21000-21680").split("-")), BLOCK)


class Short(Exception):
    """The product falls short. The message says how."""


def until(check, seconds, pause=0.2):
    """Returns check's first true result, or its last one when the time is over."""
    deadline = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def exactly(sock, size):
    data = b""
    while len(data) < size:
        part = sock.recv(size - len(data))
        if not part:
            raise OSError("the connection was closed")
        data += part
    return data


class SqlError(Exception):
    @property
    def code(self):
        return str(self)[:5]


class Session:
    """PostgreSQL's simple query protocol. A row is its values' text, joined by " | "."""

    def __init__(self, port, settings=(), timeout=60):
        self.sock = socket.create_connection((HOST, port), timeout=timeout)
        pairs = {"user": "tidemark", "database": "tidemark", **dict(settings)}
        body = struct.pack(">i", 3 << 16) + b"".join(f"{k}\0{v}\0".encode() for k, v in pairs.items()) + b"\0"
        self.sock.sendall(struct.pack(">i", len(body) + 4) + body)
        self.answer([])

    def tell(self, kind, body):
        self.sock.sendall(kind + struct.pack(">i", len(body) + 4) + body)

    def query(self, sql, copy_lines=()):
        self.tell(b"Q", sql.encode() + b"\0")
        return self.answer(copy_lines)

    def answer(self, copy_lines):
        rows, error = [], None
        while True:
            kind, size = struct.unpack(">ci", exactly(self.sock, 5))
            body = exactly(self.sock, size - 4)
            if kind == b"D":
                at, row = 2, []
                while at < len(body):
                    length = struct.unpack_from(">i", body, at)[0]
                    row.append("NULL" if length < 0 else body[at + 4:at + 4 + length].decode(errors="replace"))
                    at += 4 + max(length, 0)
                rows.append(" | ".join(row))
            elif kind == b"G":
                self.tell(b"d", b"".join(line + b"\n" for line in copy_lines))
                self.tell(b"c", b"")
            elif kind == b"E":
                fields = {f[:1]: f[1:].decode(errors="replace") for f in body.split(b"\0") if f}
                error = SqlError(f"{fields[b'C']} {fields[b'M']}")
                if fields[b"S"] == "FATAL":
                    raise error
            elif kind == b"Z":
                if error:
                    raise error
                return rows

    def read(self, sql, seconds=20):
        """Queries, and tries again after the errors that the manual tells clients to retry."""
        deadline = time.monotonic() + seconds
        while True:
            try:
                return self.query(sql)
            except SqlError as error:
                if error.code not in ("53000", "57P03") or time.monotonic() > deadline:
                    raise
                time.sleep(0.2)

    def refusal(self, sql):
        """Runs a statement, and returns its error or None."""
        try:
            self.query(sql)
        except SqlError as error:
            return error

    def complaint(self, source):
        """Returns what tidemark.sources says is wrong with a source, or None."""
        rows = self.read(f"SELECT state, error FROM tidemark.sources WHERE name = '{source}' AND state <> 'running' AND error <> ''")
        return rows[0] if rows else None


def varint(number):
    number, out = (number << 1) ^ (number >> 63), b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def varint_at(data, at):
    """Returns the number and where it ends."""
    number = shift = 0
    while True:
        number, shift, at = number | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return number >> 1 ^ -(number & 1), at


def sized(data):
    return varint(-1) if data is None else varint(len(data)) + data


def crc_of_byte(crc):
    for _ in range(8):
        crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc


CRC_TABLE = [crc_of_byte(byte) for byte in range(256)]


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc = crc >> 8 ^ CRC_TABLE[(crc ^ byte) & 255]
    return crc ^ 0xFFFFFFFF


def string(text):
    return struct.pack(">h", len(text)) + text.encode()


def batch(records, compress=False, millis=None):
    """Packs (key, value) pairs of bytes or None, all with the record time `millis`, which is now by default."""
    millis = int(time.time() * 1000) if millis is None else millis
    body = b"".join(sized(b"\0\0" + varint(i) + sized(key) + sized(value) + b"\0") for i, (key, value) in enumerate(records))
    checked = struct.pack(">hiqqqhii", compress, len(records) - 1, millis, millis, -1, -1, -1, len(records))
    checked += gzip.compress(body, 6) if compress else body
    return struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked


class Producer:
    """Just enough of Kafka's protocol to make topics, to append to them, to trim them and to see what they hold."""

    def __init__(self, port):
        self.sock = socket.create_connection((HOST, port), timeout=60)

    def call(self, api, version, body):
        request = struct.pack(">hhih", api, version, 0, -1) + body
        self.sock.sendall(struct.pack(">i", len(request)) + request)
        return exactly(self.sock, struct.unpack(">i", exactly(self.sock, 4))[0])[4:]

    def create(self, topic, partitions=1, configs=None):
        name, configs = string(topic), configs or {}
        settings = struct.pack(">i", len(configs)) + b"".join(string(key) + string(str(value)) for key, value in configs.items())
        answer = self.call(19, 2, struct.pack(">i", 1) + name + struct.pack(">ihi", partitions, 1, 0) + settings + struct.pack(">i?", 30000, False))
        code = struct.unpack_from(">h", answer, 8 + len(name))[0]
        if code not in (0, 36):  # 36: it exists.
            raise OSError(f"the broker cannot create a topic: error {code}")

    def append(self, topic, packed, partition=0):
        """Appends what batch() made, and returns its first record's offset."""
        name = string(topic)
        for _ in range(200):
            answer = self.call(0, 3, struct.pack(">hhii", -1, -1, 30000, 1) + name + struct.pack(">iii", 1, partition, len(packed)) + packed)
            code, offset = struct.unpack_from(">hq", answer, 12 + len(name))
            if code == 0:
                return offset
            time.sleep(0.05)
        raise OSError(f"the broker refuses a record: error {code}")

    def send(self, topic, key, value, partition=0):
        """Returns the record's offset."""
        return self.append(topic, batch([(key, value)]), partition)

    def delete_before(self, topic, offset, partition=0):
        """Does what retention does."""
        name = string(topic)
        answer = self.call(21, 0, struct.pack(">i", 1) + name + struct.pack(">iiqi", 1, partition, offset, 30000))
        start, code = struct.unpack_from(">qh", answer, 16 + len(name))
        if code or start != offset:
            raise OSError(f"the broker does not delete records: error {code}")

    def holds(self, topic, offset, partition=0):
        """Says whether an uncompressed partition has a record at this offset."""
        name = string(topic)
        answer = self.call(1, 4, struct.pack(">iiiibi", -1, 0, 0, 1 << 20, 0, 1) + name + struct.pack(">iiqi", 1, partition, offset, 1 << 20))
        code = struct.unpack_from(">h", answer, 16 + len(name))[0]
        if code:
            raise OSError(f"the broker refuses a fetch: error {code}")
        first_batch = answer[42 + len(name):]
        if not first_batch:
            return False
        base, count, at = struct.unpack_from(">q", first_batch)[0], struct.unpack_from(">i", first_batch, 57)[0], 61
        for _ in range(count):
            size, at = varint_at(first_batch, at)
            if base + varint_at(first_batch, varint_at(first_batch, at + 1)[1])[0] == offset:
                return True
            at += size
        return False


def avro(schema, value, names):
    """Avro's binary form. Logical types are given as what they are stored as, and bytes in hexadecimal."""
    if isinstance(schema, list):
        branch = next(i for i, s in enumerate(schema) if (s == "null") == (value is None))
        return varint(branch) + avro(schema[branch], value, names)
    schema = names.get(schema, {"type": schema}) if isinstance(schema, str) else schema
    kind = schema["type"]
    if kind == "record":
        return b"".join(avro(f["type"], value[f["name"]], names) for f in schema["fields"])
    if kind == "array":
        return (varint(len(value)) if value else b"") + b"".join(avro(schema["items"], v, names) for v in value) + b"\0"
    return {
        "null": lambda: b"", "boolean": lambda: bytes([value]), "int": lambda: varint(value), "long": lambda: varint(value),
        "float": lambda: struct.pack("<f", value), "double": lambda: struct.pack("<d", value),
        "string": lambda: sized(value.encode()), "bytes": lambda: sized(bytes.fromhex(value)),
        "fixed": lambda: bytes.fromhex(value), "enum": lambda: varint(schema["symbols"].index(value)),
    }[kind]()


def named_types(node, names):
    if isinstance(node, dict) and node.get("type") in ("record", "enum", "fixed"):
        names[node["name"]] = names[f"{node.get('namespace')}.{node['name']}"] = node
    for child in node.values() if isinstance(node, dict) else node if isinstance(node, list) else ():
        named_types(child, names)
    return names


def framed(number, schema, value, *referenced):
    """Avro in Confluent's framing."""
    return struct.pack(">bi", 0, number) + avro(schema, value, named_types([schema, *referenced], {}))


class Registry(http.server.BaseHTTPRequestHandler):
    """A stand-in for schema registries. The first part of the path is a tag that picks one. Subclasses override answer()."""
    schemas = {}

    def answer(self, tag, path):
        """Returns the status and the body's value."""
        found = re.match(r"/schemas/ids/(\d+)", path)
        schema = found and self.schemas.get((tag, int(found[1])))
        return (200, {"schema": json.dumps(schema)}) if schema else (404, {"error_code": 40403}) if found else (200, ["AVRO"])

    def do_GET(self):
        tag, _, path = self.path[1:].partition("/")
        status, answer = self.answer(tag, "/" + path)
        body = json.dumps(answer).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Cluster:
    """Three nodes of `cluster up`. Node i, counted from 0, has SQL at port + 10 i and its peers' port one above."""

    def __init__(self, folder, port):
        self.folder, self.port, self.launcher, self.environment = folder, port, "bin/tidemark", None

    def tidemark(self, *words):
        return subprocess.run([self.launcher, *map(str, words)], capture_output=True, text=True, env=self.environment, stdin=subprocess.DEVNULL)

    def switch_to(self, launcher=None):
        """Stops the cluster, and has a release run it from now on, or else this tree."""
        self.down()
        self.launcher, self.environment = (launcher, WITHOUT_BUILD) if launcher else ("bin/tidemark", None)
        return self

    def up(self, *options, memory="1g"):
        started = self.tidemark("cluster", "up", "--dir", self.folder, "--base-port", self.port, "--memory", memory, *options)
        if started.returncode:
            raise OSError("the cluster did not start: " + started.stdout + started.stderr)
        self.nodes = json.loads(self.tidemark("cluster", "status", "--dir", self.folder, "--json").stdout)["nodes"]
        return self

    def down(self):
        if self.folder.exists():
            self.tidemark("cluster", "down", "--dir", self.folder)

    def session(self, node=0, timeout=60):
        return Session(self.port + 10 * node, timeout=timeout)

    def dead(self):
        """Names the nodes whose process of the last `up` has ended."""
        return [node["name"] for node in self.nodes if not is_running(node["pid"])]

    def logged(self, text):
        """Counts a text in all nodes' logs."""
        return sum(Path(node["log_file"]).read_text(errors="replace").count(text) for node in self.nodes)

    def deaths(self):
        """Describes the nodes that have died, or returns None."""
        dead = self.dead()
        return f"{len(dead)} of {len(self.nodes)} nodes died" + " of OutOfMemoryError" * bool(self.logged("OutOfMemoryError")) if dead else None


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] not in "ZX"
    except OSError:
        return False


def kafka_java():
    """The start of a command that runs a class of Kafka or pgjdbc, from the jars of the product's checker."""
    build = os.environ.get("TIDEMARK_BUILD") or subprocess.check_output(["bin/tidemark", "build", "check"], text=True).strip()
    jdk = os.environ.get("JAVA_HOME", "") if "25" in os.environ.get("JAVA_HOME", "") else next(Path("/usr/lib/jvm").glob("*25*"))
    return [f"{jdk}/bin/java", "-Xmx512m", "--enable-native-access=ALL-UNNAMED", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
            "-cp", Path(build, "testing/checker/target/runtime.classpath").read_text().strip()]


class Rig:
    """A temporary folder and free ports. Leaving the `with` block stops all that was started through it."""

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        self.folder, self.cleanups, self.claims = Path(tempfile.mkdtemp(prefix="rig-")), [], []
        self.base = self.free_block()  # A first cluster, then at 30 the broker, its controller and the registry, and from 33 spare ports.
        self.spare_ports, self.clusters = iter(range(self.base + 33, self.base + BLOCK - 1)), 0
        return self

    def __exit__(self, *_):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        for cleanup in reversed(self.cleanups):
            cleanup()
        if not os.environ.get("RIG_KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def free_block(self):
        """The block's last port stays bound, so that rigs which start together take different blocks."""
        for base in random.sample(PORTS, len(PORTS)):
            try:
                claim = socket.create_server((HOST, base + BLOCK - 1))
                for port in range(base, base + BLOCK - 1):
                    socket.create_server((HOST, port)).close()
                self.claims.append(claim)
                return base
            except OSError:
                continue
        raise OSError("no block of ports is free")

    def cluster(self):
        """Returns a new cluster, which is not yet up."""
        self.clusters += 1
        cluster = Cluster(self.folder / f"cluster{self.clusters}", self.base if self.clusters == 1 else self.free_block())
        self.cleanups.append(cluster.down)
        return cluster

    def release(self, version):
        """Returns the launcher of a release. It is built first, unless RELEASES names a folder that has it under its version."""
        if "RELEASES" in os.environ:
            return Path(os.environ["RELEASES"]) / version / "bin/tidemark"
        clone = self.folder / version
        commit = {"0.1.0": "d2c1bdf", "0.2.0": "14958fd2", "0.3.0": "e16c34f8a", "0.4.0": "5b9c50d9", "0.5.0": "cb1196576", "0.6.0": "f71901b58"}[version]
        for command in (["git", "clone", "-q", "--no-checkout", ".", clone], ["git", "-C", clone, "checkout", "-q", commit], [clone / "bin/tidemark", "build"]):
            if self.spawn("build", command, env=WITHOUT_BUILD).wait():
                raise OSError("cannot build the release: " + (self.folder / "build.log").read_text()[-300:])
        return clone / "bin/tidemark"

    def spawn(self, name, command, stop=signal.SIGKILL, **options):
        """Starts a process that writes to NAME.log."""
        process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=open(self.folder / f"{name}.log", "a"),
                                   stderr=subprocess.STDOUT, **options)
        self.cleanups.append(lambda: (process.send_signal(stop), process.wait()))
        return process

    def start_registry(self, handler=Registry):
        """Returns its URL, to which a tag must be added."""
        threading.Thread(target=http.server.ThreadingHTTPServer((HOST, self.base + 32), handler).serve_forever, daemon=True).start()
        return f"http://{HOST}:{self.base + 32}"

    def start_broker(self):
        """Does not wait for it: producer() does."""
        port, config = self.base + 30, self.folder / "kafka.properties"
        config.write_text(f"""process.roles=broker,controller
node.id=1
controller.quorum.voters=1@{HOST}:{port + 1}
listeners=PLAINTEXT://{HOST}:{port},CONTROLLER://{HOST}:{port + 1}
advertised.listeners=PLAINTEXT://{HOST}:{port}
controller.listener.names=CONTROLLER
log.dirs={self.folder / "kafka"}
auto.create.topics.enable=false
offsets.topic.replication.factor=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
log.retention.ms=-1
log.cleaner.backoff.ms=500
log.cleaner.dedupe.buffer.size=8000000
""")
        java = kafka_java()
        cluster_id = base64.urlsafe_b64encode(uuid.uuid4().bytes).decode().rstrip("=")
        if self.spawn("kafka", java + ["kafka.tools.StorageTool", "format", "--cluster-id=" + cluster_id, "-c", config], cwd=self.folder).wait():
            raise OSError("cannot format the broker's folder")
        self.broker, self.brokers = self.spawn("kafka", java + ["kafka.Kafka", config], cwd=self.folder), f"{HOST}:{port}"

    def producer(self):
        deadline = time.monotonic() + 90
        while True:
            try:
                producer = Producer(self.base + 30)
                producer.create("ready")
                return producer
            except OSError:
                if self.broker.poll() is not None or time.monotonic() > deadline:
                    raise
                time.sleep(0.3)

    def source(self, name, columns, **options):
        """Returns the statement that makes a source on the topic of the same name."""
        options = {"connector": "kafka", "brokers": self.brokers, "topic": name, "format": "json", **options}
        return f"CREATE SOURCE {name} ({columns}) WITH (" + ", ".join(f"{key} = '{value}'" for key, value in options.items()) + ")"


def one_line(error):
    return " ".join((str(error) if isinstance(error, Short) else f"could not run: {type(error).__name__}: {error}").split())


def parts(checks):
    """Runs each of {name: check}, where a check returns what it saw or raises Short, and sums them up for bar()."""
    faults = []
    for name, check in checks.items():
        try:
            print(f"holds: {name}: {check()}", flush=True)
        except (Short, SqlError, OSError) as error:
            faults.append(f"{name}: {one_line(error)}")
            print("short:", faults[-1], flush=True)
    if faults:
        raise Short(f"{len(checks) - len(faults)} of {len(checks)} hold; " + "; ".join(faults))
    return f"{len(checks)} of {len(checks)} hold"


def bar(check):
    """Calls check(rig), which returns its figure or raises Short. Prints either as the last line, and exits."""
    try:
        if not os.access("bin/tidemark", os.X_OK):
            raise Short("there is no bin/tidemark")
        with Rig() as rig:
            print(check(rig))
    except (Short, SqlError, OSError, subprocess.SubprocessError) as error:
        sys.exit(print(one_line(error)) or 1)
