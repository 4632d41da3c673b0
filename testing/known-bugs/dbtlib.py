"""A dbt project on a throw-away cluster. It needs dbt where .ci/run installs it, or in DBT."""
import os, subprocess
from pathlib import Path
from rig import HOST

DBT = os.environ.get("DBT", Path.home() / ".cache/tidemark/dbt/bin/dbt")


class Project:
    """A dbt project whose models lie in public."""

    def __init__(self, rig, cluster):
        self.rig, self.folder = rig, rig.folder / "project"
        self.write("dbt_project.yml", "name: shop\nprofile: shop\nflags: {send_anonymous_usage_stats: false}\n")
        self.write("profiles.yml", "shop:\n  target: live\n  outputs:\n"
                   f"    live: {{type: tidemark, host: {HOST}, port: {cluster.port}, user: tidemark, schema: public}}\n")

    def write(self, path, text):
        (self.folder / path).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / path).write_text(text)

    def model(self, name, text, materialized="materialized_view", **config):
        settings = ", ".join(f"{key}={value!r}" for key, value in {"materialized": materialized, **config}.items())
        self.write(f"models/{name}.sql", "{{ config(" + settings + ") }}\n" + text)

    def topic(self, name, columns, more=""):
        self.model(name, f"({columns}) WITH (connector = 'kafka', brokers = '{self.rig.brokers}', topic = '{name}', format = 'json'{more})", "source")

    def failure(self, *words):
        """Runs dbt, and returns its first error or None."""
        done = subprocess.run([DBT, "--no-version-check", "--no-use-colors", "--no-partial-parse", *words], cwd=self.folder, capture_output=True, text=True,
                              env={**os.environ, "PYTHONPATH": str(Path("deploy/dbt").resolve()), "DO_NOT_TRACK": "1"})
        if done.returncode:
            text = " ".join((done.stdout + done.stderr).split())
            return text[max(0, text.find("Failure in")):].partition("compiled code")[0][:500]

    def run(self, *words):
        if failure := self.failure(*words):
            raise OSError(failure)
