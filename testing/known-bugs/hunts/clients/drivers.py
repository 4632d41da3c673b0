"""Runs the same probes of pgjdbc and node's pg against PostgreSQL 15 and Tidemark, and prints where they differ. Some differences are in the manual.

It needs the drivers that `bin/tidemark test` installs.
From the project's folder: PYTHONPATH=testing/known-bugs python3 testing/known-bugs/hunts/clients/drivers.py
"""
import os
from pathlib import Path
from debeziumlib import postgres
from rig import bar, kafka_java

HERE = Path(__file__).resolve().parent


def check(rig):
    ports = {"postgres": postgres(rig)[0], "tidemark": rig.cluster().up("--nodes", 1, "--shards", 2, "--no-warm-up", memory="3g").port}
    environment = {**os.environ, "TZ": "America/New_York", "NODE_PATH": str(Path.home() / ".cache/tidemark/drivers/node_modules")}
    drivers = {"node": ["node", HERE / "pg.js"], "jdbc": [*kafka_java(), HERE / "Jdbc.java"]}
    running = {(d, server): rig.spawn(f"{d}-{server}", [*command, port], env=environment) for d, command in drivers.items() for server, port in ports.items()}
    probes = 0
    for driver in drivers:
        [running[driver, server].wait() for server in ports]
        for right, got in zip(*((rig.folder / f"{driver}-{server}.log").read_text().splitlines() for server in ports), strict=True):
            probes += 1
            if right.split(" ## ")[0] != got.split(" ## ")[0]:
                print(driver, right[:700], "\n    Tidemark:", got.partition(" => ")[2][:700], flush=True)
    return f"{probes} probes"


bar(check)
