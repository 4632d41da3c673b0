"""A real Debezium in Kafka Connect, and PostgreSQL 15. Maven fetches the jars, unless CONNECT_CLASSPATH names a file that lists them."""
import os, shutil, signal, subprocess
from pathlib import Path
from rig import HOST, Session, kafka_java, until

PROGRAMS = "/usr/lib/postgresql/15/bin"
JARS = ["io.debezium:debezium-connector-postgres:3.7.1.Final", "org.apache.kafka:connect-runtime:4.4.0", "org.apache.kafka:connect-json:4.4.0",
        "org.apache.kafka:connect-transforms:4.4.0", "org.slf4j:slf4j-simple:1.7.36"]


def postgres(rig):
    """Returns the port and a session. The user and the database are called as Tidemark's are."""
    folder, port, user = rig.folder / "postgres", next(rig.spare_ports), "nobody" if os.geteuid() == 0 else None
    folder.mkdir(), rig.folder.chmod(0o711), user and shutil.chown(folder, user)
    subprocess.run([f"{PROGRAMS}/initdb", "-D", folder, "-U", "tidemark", "--auth=trust", "-E", "UTF8", "--locale=C", "--no-sync"], check=True, capture_output=True, cwd=folder, user=user)
    rig.spawn("postgres", [f"{PROGRAMS}/postgres", "-D", folder, "-p", port, "-h", HOST, "-k", "", "-c", "wal_level=logical", "-c", "timezone=UTC"], stop=signal.SIGQUIT, cwd=folder, user=user)
    until(lambda: not subprocess.run([f"{PROGRAMS}/pg_isready", "-q", "-h", HOST, "-p", str(port)]).returncode, 30)
    Session(port, {"database": "postgres"}).query("CREATE DATABASE tidemark")
    return port, Session(port)


def classpath(rig):
    if "CONNECT_CLASSPATH" in os.environ:
        return Path(os.environ["CONNECT_CLASSPATH"]).read_text().strip()
    wanted = "".join("<dependency><groupId>{}</groupId><artifactId>{}</artifactId><version>{}</version></dependency>".format(*jar.split(":")) for jar in JARS)
    (rig.folder / "pom.xml").write_text("<project><modelVersion>4.0.0</modelVersion><groupId>t</groupId><artifactId>t</artifactId><version>1</version>"
                                        f"<dependencies>{wanted}</dependencies></project>")
    subprocess.run(["mvn", "-q", "-B", "dependency:build-classpath", "-Dmdep.outputFile=jars"], cwd=rig.folder, check=True, capture_output=True)
    return (rig.folder / "jars").read_text().strip()


class Connect:
    """Each connector is {name: settings}, and writes the topics NAME.public.TABLE. All follow the manual's checklist."""

    def __init__(self, rig, port, connectors, worker=None):
        self.rig, self.jars, self.names = rig, classpath(rig), list(connectors)
        self.write("worker", {"bootstrap.servers": rig.brokers, "offset.storage.file.filename": "connect.offsets", "plugin.discovery": "service_load",
                              "listeners": f"http://{HOST}:{next(rig.spare_ports)}", "key.converter": "org.apache.kafka.connect.json.JsonConverter",
                              "value.converter": "org.apache.kafka.connect.json.JsonConverter", "value.converter.replace.null.with.default": "false", **(worker or {})})
        for name, settings in connectors.items():
            self.write(name, {"name": name, "connector.class": "io.debezium.connector.postgresql.PostgresConnector", "plugin.name": "pgoutput",
                              "topic.prefix": name, "slot.name": name, "publication.name": name, "database.hostname": HOST, "database.port": port,
                              "database.user": "tidemark", "database.dbname": "tidemark", "skipped.operations": "none", "poll.interval.ms": 50,
                              "interval.handling.mode": "string", "decimal.handling.mode": "string",
                              "topic.creation.default.replication.factor": 1, "topic.creation.default.partitions": 1, **settings})

    def write(self, name, settings):
        (self.rig.folder / f"{name}.properties").write_text("".join(f"{key}={value}\n" for key, value in settings.items()))

    def start(self):
        self.process = self.rig.spawn("connect", [kafka_java()[0], "-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp", self.jars, "org.apache.kafka.connect.cli.ConnectStandalone",
                                                  "worker.properties", *(f"{name}.properties" for name in self.names)], cwd=self.rig.folder)
        return self

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how), self.process.wait()

    def logged(self, text):
        return (self.rig.folder / "connect.log").read_text(errors="replace").count(text)
