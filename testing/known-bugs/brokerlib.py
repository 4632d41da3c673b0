"""Three Kafka brokers, numbered from 1, and a controller of their own."""
from rig import HOST, kafka_java


class Brokers:
    def __init__(self, rig):
        self.rig, self.base, self.running = rig, rig.free_block(), {}
        rig.brokers = ",".join(f"{HOST}:{self.base + n}" for n in (1, 2, 3))
        for n in range(4):
            (rig.folder / f"k{n}.properties").write_text(f"""process.roles={"broker" if n else "controller"}
node.id={n}
controller.quorum.voters=0@{HOST}:{self.base}
listeners={"PLAINTEXT" if n else "CONTROLLER"}://{HOST}:{self.base + n}
controller.listener.names=CONTROLLER
log.dirs={rig.folder}/k{n}
auto.create.topics.enable=false
min.insync.replicas=2
default.replication.factor=3
transaction.state.log.num.partitions=3
log.cleaner.backoff.ms=500
log.cleaner.dedupe.buffer.size=8000000
""")
        for n, process in enumerate([self.format(n) for n in range(4)]):
            process.wait()
            self.start(n)

    def java(self, *words):
        java = kafka_java()
        return [java[0], "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", *java[1:], *words]

    def start(self, n):
        self.running[n] = self.rig.spawn(f"k{n}", self.java("kafka.Kafka", f"k{n}.properties"), cwd=self.rig.folder)

    def format(self, n):
        command = self.java("kafka.tools.StorageTool", "format", "--cluster-id=MkU3OEVBNTcwNTJENDM2Qk", "-c", f"k{n}.properties")
        return self.rig.spawn(f"k{n}", command, cwd=self.rig.folder)
