"""Gives a dbt project with sinks and protected totals full refreshes, and shows what dbt says and what is left."""
import json
from dbtlib import Project
from operatorlib import answer, small
from rig import bar
from topics import appended


def check(rig):
    rig.start_broker()
    cluster, kafka = small(rig), rig.producer()
    sql, project = cluster.session(), Project(rig, cluster)
    for topic in ("sales", "clicks", "users", "feed"):
        kafka.create(topic)
    for i in range(6):
        kafka.send("sales", None, b'{"amount": 100}'), kafka.send("clicks", None, b'{"n": 1}')

    def run(title, *words):
        print(title, project.failure("run", *words))
        for result in json.loads((project.folder / "target/run_results.json").read_text())["results"]:
            print("    ", result["unique_id"], result["status"], " ".join(str(result["message"]).split())[:300])
        print("    ", [answer(sql, f"TABLE {name}") for name in ("kept", "n_clicks", "by_hand")], len(appended(kafka, "feed")), flush=True)

    project.topic("sales", "amount int")
    project.topic("clicks", "n int")
    project.topic("users", "id int PRIMARY KEY, name text", ", envelope = 'upsert'")
    project.model("big", "SELECT * FROM {{ ref('sales') }} WHERE amount > 5", "view")
    project.model("kept", "SELECT count(*) FROM {{ ref('big') }}", full_refresh=False)
    project.model("n_clicks", "SELECT count(*) FROM {{ ref('clicks') }}", full_refresh=False)
    sink = "FROM {{ ref('clicks') }} " + f"WITH (connector = 'kafka', brokers = '{rig.brokers}', topic = 'feed', format = 'json', envelope = 'append')"
    project.model("ledger", sink, "sink")
    run("first")
    sql.query("CREATE MATERIALIZED VIEW by_hand AS SELECT count(*) FROM big")
    kafka.delete_before("sales", 4), kafka.delete_before("clicks", 4)
    project.topic("users", "id bigint PRIMARY KEY, name text", ", envelope = 'upsert'")
    project.model("big", "SELECT * FROM {{ ref('sales') }} WHERE amount > 6", "view")
    project.model("n_clicks", "SELECT count(*), sum(n) FROM {{ ref('clicks') }}", full_refresh=False)
    run("a refresh", "--full-refresh")


bar(check)
