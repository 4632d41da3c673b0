"""The calls that dbt and the materializations make."""

import time
from collections import defaultdict

from dbt.adapters.base import available
from dbt.adapters.sql import SQLAdapter

from .connections import Refusal, TidemarkConnectionManager
from .deployment import Deployment

# A conflict, another build in the same chain of views, and a cluster that is recovering. None has any effect.
PASSING_STATES = {"40001", "55006", "57P03"}
# These are rebuilt or dropped with their inputs.
FOLLOWERS = {"materialized_view", "view", "ephemeral", "sink"}


class TidemarkAdapter(SQLAdapter):
    ConnectionManager = TidemarkConnectionManager

    @classmethod
    def date_function(cls):
        return "now()"

    @classmethod
    def convert_number_type(cls, agate_table, col_idx):
        return {"float8": "numeric", "integer": "bigint"}[super().convert_number_type(agate_table, col_idx)]

    @available
    def kept_models_over(self, node_id, nodes):
        """Returns the models with `full_refresh: false` that would lose their state along with a node."""
        readers = defaultdict(list)
        for node in nodes.values():
            if node["config"].get("materialized") in FOLLOWERS:
                for parent in node["depends_on"]["nodes"]:
                    readers[parent].append(node["unique_id"])
        reached, due = set(), [node_id]
        while due:
            new = set(readers[due.pop()]) - reached
            reached |= new
            due += new
        return sorted(nodes[each]["name"] for each in reached if nodes[each]["config"].get("full_refresh") is False)

    @available
    def deploy(self, relation, kind, body, config, full_refresh):
        """Brings a relation in line with its model, and returns a word for what was done."""
        deadline = time.monotonic() + self.config.credentials.retry_seconds
        while True:
            try:
                return Deployment(self.connections, relation, kind, body, config, full_refresh).run()
            except Refusal as refusal:
                if refusal.state not in PASSING_STATES or time.monotonic() > deadline:
                    raise
                time.sleep(0.5)
