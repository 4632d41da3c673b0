#!/usr/bin/env python3
"""After the upgrade from 0.6.0, an unchanged dbt project fails on its Kafka source, and advises the refresh that drops all totals.

The upgrade writes on_error and missing_fields into the source, and the model has neither. It needs the dbt that .ci/run installs.
Right: dbt succeeds. CONTROL=1 writes both options into the model after the upgrade.
"""
import os, subprocess
from pathlib import Path
from rig import HOST, Short, bar

DBT = os.environ.get("DBT", Path.home() / ".cache/tidemark/dbt/bin/dbt")


def check(rig):
    rig.start_broker()
    launcher, project = rig.release("0.6.0"), rig.folder / "project"
    cluster = rig.cluster().switch_to(launcher).up("--nodes", 1, "--shards", 4, "--no-warm-up")
    rig.producer().create("orders"), (project / "models").mkdir(parents=True)
    (project / "dbt_project.yml").write_text("name: shop\nprofile: shop\nflags: {send_anonymous_usage_stats: false}\n")
    (project / "profiles.yml").write_text(f"shop:\n  target: live\n  outputs:\n    live: {{type: tidemark, host: {HOST}, port: {cluster.port}, user: tidemark, schema: public}}\n")
    (project / "models/revenue.sql").write_text("{{ config(materialized='materialized_view') }}\nSELECT count(*) FROM {{ ref('orders') }}")

    def failure(tree, **options):
        (project / "models/orders.sql").write_text("{{ config(materialized='source') }}\n" + rig.source("orders", "id int", **options).removeprefix("CREATE SOURCE orders "))
        done = subprocess.run([DBT, "--no-version-check", "--no-use-colors", "--no-partial-parse", "run"], cwd=project, capture_output=True, text=True,
                              env={**os.environ, "PYTHONPATH": str(tree / "deploy/dbt"), "DO_NOT_TRACK": "1"})
        text = " ".join((done.stdout + done.stderr).split())
        return done.returncode and text[max(0, text.find("Failure in")):][:400]

    if error := failure(launcher.parent.parent):
        raise OSError(error)
    cluster.switch_to().up()
    if error := failure(Path.cwd(), **({"on_error": "reject", "missing_fields": "*"} if os.environ.get("CONTROL") else {})):
        raise Short(error)
    return "dbt succeeds"


bar(check)
