"""What the probes of Kafka sources share. Each prints what it sees, for a reader to judge. Arguments choose probes by name."""
import json, re, sys, threading, time, traceback
from rig import Registry, SqlError, until

SUBJECTS, IDS, FAULTS = {}, {}, {}


class Schemas(Registry):
    """Each tag has one subject of values. FAULTS[tag] is a status for all questions about subjects."""

    def answer(self, tag, path):
        path, known = path.partition("?")[0], SUBJECTS.get(tag, [])
        describe = lambda n: (200, {"schemaType": "PROTOBUF" if isinstance(IDS[tag, n], str) else "AVRO", "id": n, "version": n,
                                    "schema": IDS[tag, n] if isinstance(IDS[tag, n], str) else json.dumps(IDS[tag, n])})
        if found := re.fullmatch(r"/schemas/ids/(\d+)", path):
            return describe(int(found[1])) if (tag, int(found[1])) in IDS else (404, {"error_code": 40403})
        if path.startswith("/subjects") and tag in FAULTS:
            return FAULTS[tag], {"error_code": FAULTS[tag] * 100 + 1}
        if found := re.fullmatch(r"/subjects/[^/]+-value/versions/(\d+|latest)", path):
            number = max(known) if found[1] == "latest" else int(found[1])
            return describe(number) if number in known else (404, {"error_code": 40402})
        if re.fullmatch(r"/subjects/[^/]+-value/versions", path):
            return 200, known
        return (200, ["."]) if path == "/contexts" else (200, ["AVRO", "PROTOBUF"]) if path == "/schemas/types" else (404, {"error_code": 40401})


def register(tag, number, schema):
    IDS[tag, number] = schema
    SUBJECTS.setdefault(tag, []).append(number)


def encoded(value):
    return value if value is None or isinstance(value, bytes) else value.encode() if isinstance(value, str) else json.dumps(value).encode()


class Probe:
    def __init__(self, rig, cluster, name):
        self.rig, self.cluster, self.name, self.lines = rig, cluster, name, []
        self.sql, self.kafka = cluster.session(timeout=40), rig.producer()

    def say(self, *words):
        self.lines.append(" ".join(map(str, words)))

    def get(self, text):
        try:
            return self.sql.query(text)
        except SqlError as error:
            return str(error)

    def show(self, *texts):
        for text in texts:
            began, result = time.time(), self.get(text)
            self.say(text[:150], "->", str(result)[:900], f"({time.time() - began:.0f} s)" * (time.time() - began > 2))
        return result

    def do(self, *texts):
        for text in texts:
            if error := self.sql.refusal(text):
                self.say("FAILS", text, "->", error)

    def source(self, name, columns, partitions=1, **options):
        self.kafka.create(options.get("topic", name), partitions)
        self.do(self.rig.source(name, columns, **options))

    def send(self, topic, value, key=None, partition=0):
        return self.kafka.send(topic, encoded(key), encoded(value), partition)

    def stop(self, name, seconds=8):
        """Returns the error of a source once it has one."""
        rows = until(lambda: self.sql.read(f"SELECT error FROM tidemark.sources WHERE name = '{name}' AND state <> 'running' AND error <> ''"), seconds)
        self.say("error of", name, "=", rows and rows[0])
        return rows and rows[0]

    def follow(self, error, index=-1, name=None):
        """Runs an error's statements as they are written."""
        advised = re.findall(r"run (ALTER SOURCE .*?RESUME(?: WITH \(.*?\))?)", error or "")
        advised = advised or [f"ALTER SOURCE {name} {each}" for each in re.findall(r"RESUME WITH \(reject = .*?\)", error or "")]
        if advised:
            self.show(advised[index])
        time.sleep(2)


def run(rig, cluster, probes):
    def one(probe):
        own = Probe(rig, cluster, probe.__name__)
        try:
            probe(own)
        except Exception:
            own.say(traceback.format_exc())
        print("\n  ".join(["== " + own.name, *own.lines]), flush=True)

    threads = [threading.Thread(target=one, args=[probe]) for probe in probes if probe.__name__ in sys.argv[1:] or len(sys.argv) == 1]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
