"""What a full refresh takes along.

The server's dependencies count beside the project's, since a live view reads what its model read at the last run.
"""

from collections import defaultdict
from graphlib import TopologicalSorter

from dbt_common.exceptions import DbtRuntimeError

from .connections import Refusal

# These are rebuilt or dropped with their inputs.
FOLLOWERS = {"materialized_view", "view", "ephemeral", "sink"}
DEPENDENT_OBJECTS = "2BP01"
READINGS = """
    SELECT n.nspname, c.relname, c.relkind, c.oid::regclass::text, input_n.nspname, input.relname
    FROM pg_depend JOIN pg_rewrite r ON r.oid = objid
      JOIN pg_class c ON c.oid = r.ev_class JOIN pg_namespace n ON n.oid = c.relnamespace
      JOIN pg_class input ON input.oid = refobjid JOIN pg_namespace input_n ON input_n.oid = input.relnamespace
    WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass AND deptype = 'n'
"""


def readers_of(start, edges):
    """Returns all that lies over something, topmost first, given pairs of a reader and its input."""
    readers = defaultdict(set)
    for reader, read in edges:
        readers[read].add(reader)
    reached, due = set(), [start]
    while due:
        new = readers[due.pop()] - reached
        reached |= new
        due += new
    return [each for each in TopologicalSorter(readers).static_order() if each in reached]


def name_of(model):
    return model["schema"], model["alias"]


class Refresh:
    def __init__(self, connections, relation, nodes, selected):
        self.connections = connections
        self.relation = relation
        self.models = {key: node for key, node in nodes.items() if node["config"].get("materialized") in FOLLOWERS}
        self.selected = selected

    def live_readers(self):
        """Returns the statement that drops each view over the relation, by its schema and name."""
        rows = self.connections.add_query(READINGS, auto_begin=False)[1].fetchall()
        drops = {row[:2]: f"DROP {'MATERIALIZED ' if row[2] == 'm' else ''}VIEW {row[3]}" for row in rows}
        own = self.relation.schema, self.relation.identifier
        return {name: drops[name] for name in readers_of(own, ((row[:2], row[4:]) for row in rows))}

    def kept_models(self, node_id):
        """Returns the models with `full_refresh: false` that would lose their state along with the relation."""
        edges = ((key, read) for key, model in self.models.items() for read in model["depends_on"]["nodes"])
        planned, live = readers_of(node_id, edges), self.live_readers()
        return sorted(
            model["name"]
            for key, model in self.models.items()
            if model["config"].get("full_refresh") is False and (key in planned or name_of(model) in live)
        )

    def drop(self, kind):
        """Drops the relation with the views that this run builds again, in a transaction that stays open.

        Without CASCADE, the server refuses if anything else depends on them, such as a sink.
        """
        live = self.live_readers()
        if lost := live.keys() - {name_of(model) for key, model in self.models.items() if key in self.selected}:
            raise DbtRuntimeError(
                f"{self.relation} would be dropped with {', '.join(sorted('.'.join(name) for name in lost))}, which this "
                f"run does not build. Use dbt build --full-refresh --select {self.relation.identifier}+, or drop those."
            )
        try:
            self.connections.add_query("; ".join([*live.values(), f"DROP {kind} {self.relation}"]))
        except Refusal as refusal:
            if refusal.state != DEPENDENT_OBJECTS:
                raise
            raise DbtRuntimeError(
                f"{self.relation} would be dropped with more than views: {refusal.msg}. Drop that yourself. "
                "A new sink deletes nothing in its topic, so give a sink's model an empty one."
            ) from refusal
