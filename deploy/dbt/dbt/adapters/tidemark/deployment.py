"""Brings one relation in line with its model.

dbt's usual way is to build beside the old relation, swap names, and drop the old one with CASCADE. Here views follow
a rename, so that would drop them, with totals that Kafka may no longer have.
"""

import hashlib

from dbt.adapters.events.logging import AdapterLogger
from dbt_common.exceptions import DbtRuntimeError

from .connections import Refusal
from .connectors import Definition, DeployedOptions, literal

LOGGER = AdapterLogger("Tidemark")
CONNECTED = ("SOURCE", "SINK")
KINDS = {"r": "TABLE", "v": "VIEW", "m": "MATERIALIZED VIEW", "f": "SOURCE"}
UNDEFINED_TABLE = "42P01"
# The view's own columns cannot change so, or a view over it would no longer compile.
NOT_REPLACEABLE = {"42P16", "2BP01"}
# A replacement keeps these unless it names them.
ALTERABLE_DEFAULTS = {"priority": "normal", "skew": "refuse"}


def columns_of(connections, rows):
    cursor = connections.add_query(f"SELECT * FROM {rows} AS r LIMIT 0", auto_begin=False)[1]
    return [tuple(column) for column in cursor.description]


class Deployment:
    def __init__(self, connections, relation, kind, body, config, refresh):
        """Takes a Refresh if the relation is to get a full one, and otherwise None."""
        self.connections = connections
        self.relation = relation
        self.kind = kind
        self.body = body.strip()
        self.config = config
        self.refresh = refresh

    def run(self):
        old_kind, old_id = self.existing()
        deployed = DeployedOptions(self.sql, self.relation) if self.kind in CONNECTED else None
        if old_kind is None:
            self.sql(self.creation())
            outcome = "CREATED"
        elif old_kind != self.kind:
            outcome = self.recreate(old_kind, f"it is a {old_kind.lower()} now")
        elif self.kind == "TABLE":
            outcome = self.refill()
        elif deployed:
            outcome = self.alter(deployed)
        else:
            outcome = self.replace(old_id)
        if deployed and old_kind != self.kind:
            deployed.store(self.shown(self.relation).options)
        if self.kind not in ("VIEW", "SINK"):
            self.index()
        return outcome

    def sql(self, text):
        return self.connections.add_query(text, auto_begin=False)[1]

    def existing(self):
        query = f"SELECT relkind, oid FROM pg_class WHERE oid = to_regclass({literal(self.relation)})"
        if row := self.sql(query).fetchone():
            return KINDS.get(row[0], "INDEX"), row[1]
        try:
            self.sql(f"SHOW CREATE SINK {self.relation}")
        except Refusal as refusal:
            if refusal.state != UNDEFINED_TABLE:
                raise
            return None, None
        return "SINK", None

    def creation(self, verb="CREATE", **more_options):
        if self.kind in CONNECTED:
            return f"{verb} {self.kind} {self.relation} {self.body}"
        options = {key.lower(): value for key, value in (self.config.get("options") or {}).items()}
        if str(options.get("history")).lower() == "discard":
            raise DbtRuntimeError("history = 'discard' is no option of a model: run dbt with --full-refresh")
        if self.kind == "MATERIALIZED VIEW":
            # A refresh of its input may have dropped it, and its first events may be gone.
            options = ALTERABLE_DEFAULTS | options | ({"history": "available"} if self.refresh else {})
        written = ", ".join(f"{key} = {literal(value)}" for key, value in (options | more_options).items())
        return f"{verb} {self.kind} {self.relation}{f' WITH ({written})' if written else ''} AS\n{self.body}"

    def recreate(self, old_kind, reason):
        """Only a plain view or a model's table holds no history, and only if nothing is built on it."""
        if self.refresh:
            self.refresh.drop(old_kind)
            self.sql(self.creation())
            self.connections.commit()
        elif old_kind == "VIEW" or old_kind == self.kind == "TABLE":
            self.sql(f"DROP {old_kind} {self.relation}; {self.creation()}")
        else:
            raise DbtRuntimeError(
                f"{self.relation} cannot be changed in place, since {reason}. To keep what has been counted, make the "
                "change in a new model. With --full-refresh, it and all that is built on it are dropped and start again."
            )
        return "RECREATED"

    def replace(self, old_id):
        history = {"history": "discard"} if self.refresh else {}
        old_options = self.view_options()
        try:
            self.sql(self.creation("CREATE OR REPLACE", **history))
        except Refusal as refusal:
            if refusal.state not in NOT_REPLACEABLE:
                raise
            return self.recreate(self.kind, refusal.msg)
        if self.existing()[1] != old_id:
            return "REPLACED"
        return "UNCHANGED" if self.view_options() == old_options else "ALTERED"

    def view_options(self):
        return self.statement(self.relation).partition(") AS ")[0] if self.kind == "MATERIALIZED VIEW" else None

    def refill(self):
        if columns_of(self.connections, self.relation) != columns_of(self.connections, f"({self.body}\n)"):
            return self.recreate(self.kind, "its columns differ")
        self.sql(f"TRUNCATE {self.relation}; INSERT INTO {self.relation} ({self.body}\n)")
        return "REFILLED"

    def statement(self, relation):
        return self.sql(f"SHOW CREATE {self.kind} {relation}").fetchone()[0]

    def shown(self, relation):
        return Definition.of(self.statement(relation))

    def alter(self, deployed):
        """Changes a source or a sink in place, if that gives what the model would create."""
        old = self.shown(self.relation)
        probe = self.relation.incorporate(path={"identifier": "dbt_probe"})
        self.connections.begin()
        self.sql(f"CREATE {self.kind} {probe} {self.body}")
        wanted = self.shown(probe)
        self.connections.rollback_if_open()
        removed = deployed.names - wanted.options.keys()
        outcome = "UNCHANGED" if old.fits(wanted, removed) else self.change(old, wanted, removed)
        deployed.store(wanted.options)
        if kept := sorted(self.shown(self.relation).options.keys() - wanted.options.keys()):
            LOGGER.info(f"{self.relation} keeps options that dbt has not set: {', '.join(kept)}")
        return outcome

    def change(self, old, wanted, removed):
        changes = old.column_changes(wanted) if self.kind == "SOURCE" else []
        changes += [f"SET ({settings})"] if (settings := old.settings(wanted, removed)) else []
        reason = "ALTER cannot make that change"
        self.connections.begin()
        try:
            for change in changes:
                self.sql(f"ALTER {self.kind} {self.relation} {change}")
            is_wanted = self.shown(self.relation).fits(wanted, removed)
        except Refusal as refusal:
            if not str(refusal.state).startswith(("0A", "22", "42")):
                raise
            is_wanted, reason = False, refusal.msg
        if is_wanted:
            self.connections.commit()
            return "ALTERED"
        self.connections.rollback_if_open()
        if self.kind == "SINK" and old.options.get("topic") == wanted.options.get("topic"):
            raise DbtRuntimeError(
                f"{self.relation} cannot be changed in place, since {reason}. A new sink deletes nothing in its topic, "
                "so give the model an empty one, and use --full-refresh."
            )
        return self.recreate(self.kind, reason)

    def index(self):
        """An index is named after its columns. Those that dbt did not make stay."""
        wanted = {}
        for index in self.config.get("indexes") or []:
            if set(index) != {"columns"}:
                raise DbtRuntimeError(f"an index takes only columns, and not {index}")
            columns = ", ".join(index["columns"])
            wanted["dbt_" + hashlib.sha256(f"{self.relation.identifier} {columns}".encode()).hexdigest()[:16]] = columns
        present = dict(
            self.sql(
                "SELECT relname, oid::regclass FROM pg_index JOIN pg_class ON oid = indexrelid"
                f" WHERE indrelid = {literal(self.relation)}::regclass AND relname ~ '^dbt_[0-9a-f]{{16}}$'"
            )
        )
        for name in sorted(wanted.keys() - present.keys()):
            self.sql(f"CREATE INDEX {name} ON {self.relation} ({wanted[name]})")
        for name in sorted(present.keys() - wanted.keys()):
            self.sql(f"DROP INDEX {present[name]}")
