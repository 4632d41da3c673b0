"""Changes a dbt project step by step, and shows what dbt says and what is left."""
import json
from dbtlib import Project
from operatorlib import answer, small
from rig import bar
from sinklib import drained
from topics import held


def check(rig):
    rig.start_broker()
    cluster, kafka = small(rig), rig.producer()
    sql, project = cluster.session(), Project(rig, cluster)
    for topic in ("sales", "clicks", "users", "feed", "feed2", "feed3"):
        kafka.create(topic)
    for i in range(6):
        kafka.send("sales", None, json.dumps({"item": i % 2, "amount": 100}).encode()), kafka.send("clicks", None, b'{"n": 1}')

    def out(name, relation, topic, more=""):
        project.model(name, "FROM {{ ref('" + relation + "') }} " + f"WITH (connector = 'kafka', brokers = '{rig.brokers}', topic = '{topic}', format = 'json', envelope = 'upsert', key = 'item'{more})", "sink")

    def run(title, *words):
        print(title, "->", project.failure("run", *words), flush=True)
        for result in json.loads((project.folder / "target/run_results.json").read_text())["results"]:
            print("    ", result["unique_id"], result["status"], " ".join(str(result["message"]).split())[:400])
        print("    ", [answer(sql, f"TABLE {name}") for name in ("revenue", "kept", "n_clicks")], sql.read("SELECT name, state FROM tidemark.sinks"), flush=True)

    project.topic("sales", "item int, amount int", ", on_error = 'reject', timestamp_unit = 'seconds'")
    project.topic("clicks", "n int, at timestamptz, label varchar(5) DEFAULT 'a, (b', WATERMARK FOR at AS at - interval '5 seconds'")
    project.topic("users", "id int PRIMARY KEY, name text NOT NULL", ", envelope = 'upsert'")
    project.model("revenue", "SELECT item, sum(amount) AS total FROM {{ ref('sales') }} GROUP BY 1", indexes=[{"columns": ["total"]}])
    project.model("kept", "SELECT count(*) FROM {{ ref('sales') }}", full_refresh=False)
    project.model("n_clicks", "SELECT count(*) FROM {{ ref('clicks') }}")
    out("out1", "revenue", "feed", ", max_backlog = '1GB', compression = 'gzip', shared_topic = true")
    out("out2", "revenue", "feed2", ", snapshot = false")
    run("first")
    kafka.delete_before("sales", 4), kafka.delete_before("clicks", 4)
    project.topic("sales", "item int, amount int, tax numeric(10, 2) DEFAULT 0")
    project.topic("clicks", "n bigint, at timestamptz, label varchar(9) DEFAULT 'a, (b', WATERMARK FOR at AS at - interval '5 seconds'")
    project.topic("users", "id bigint PRIMARY KEY, name text NOT NULL", ", envelope = 'upsert'")
    out("out1", "revenue", "feed")
    run("options go, and columns widen")
    project.topic("sales", "item int, amount bigint, tax numeric(10, 2) DEFAULT 0")
    project.model("n_clicks", "SELECT count(*) FROM {{ ref('clicks') }}", alias="n_clicks", options={"priority": "low"})
    run("a column widens under sinks")
    project.topic("sales", "item int, amount int, tax numeric(10, 2) DEFAULT 0")
    project.model("revenue", "SELECT item, sum(amount) AS total, count(*) AS n FROM {{ ref('sales') }} GROUP BY 1")
    out("out2", "revenue", "feed3")
    run("a refresh", "--full-refresh")
    run("the same again")
    drained(sql, "out1"), print(held(kafka, "feed"), held(kafka, "feed3"))


bar(check)
