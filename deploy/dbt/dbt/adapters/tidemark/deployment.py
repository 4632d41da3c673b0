"""Brings one relation in line with its model.

dbt's usual way is to build beside the old relation, swap names, and drop the old one with CASCADE. Here views follow
a rename, so that would drop them, with totals that Kafka may no longer have.
"""

import hashlib
import re

from dbt_common.exceptions import DbtRuntimeError

from .connections import Refusal

KINDS = {"r": "TABLE", "v": "VIEW", "m": "MATERIALIZED VIEW", "f": "SOURCE"}
UNDEFINED_TABLE = "42P01"
# The view's own columns cannot change so, or a view over it would no longer compile.
NOT_REPLACEABLE = {"42P16", "2BP01"}

NAME = r'(?:"(?:[^"]|"")*"|[^\s."]+)'
OPTION = r"[\w.]+ = '(?:[^']|'')*'"
SHOWN = re.compile(rf"CREATE \w+ {NAME}\.{NAME} (.*?) WITH \(((?:{OPTION}(?:, )?)*)\)", re.DOTALL)
ELEMENT = re.compile(r"""(?:'[^']*'|"[^"]*"|\([^)]*\)|[^,])+""")


def literal(value):
    return "'" + str(value).replace("'", "''") + "'"


class Deployment:
    def __init__(self, connections, relation, kind, body, config, full_refresh):
        self.connections = connections
        self.relation = relation
        self.kind = kind
        self.body = body.strip()
        self.config = config
        self.full_refresh = full_refresh

    def run(self):
        old_kind, old_id = self.existing()
        if old_kind is None:
            self.sql(self.creation())
            outcome = "CREATED"
        elif old_kind != self.kind:
            outcome = self.recreate(old_kind, f"it is a {old_kind.lower()} now")
        elif self.kind == "TABLE":
            outcome = self.refill()
        elif self.kind in ("SOURCE", "SINK"):
            outcome = self.alter()
        else:
            outcome = self.replace(old_id)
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
        if self.kind in ("SOURCE", "SINK"):
            return f"{verb} {self.kind} {self.relation} {self.body}"
        options = self.config.get("options") or {}
        if any(str(value).lower() == "discard" for key, value in options.items() if key.lower() == "history"):
            raise DbtRuntimeError("history = 'discard' is no option of a model: run dbt with --full-refresh")
        written = ", ".join(f"{key} = {literal(value)}" for key, value in (options | more_options).items())
        return f"{verb} {self.kind} {self.relation}{f' WITH ({written})' if written else ''} AS\n{self.body}"

    def recreate(self, old_kind, reason):
        """Only a plain view or a model's table holds no history, and only if nothing is built on it."""
        if not self.full_refresh and old_kind != "VIEW" and (old_kind, self.kind) != ("TABLE", "TABLE"):
            raise DbtRuntimeError(
                f"{self.relation} cannot be changed in place, since {reason}. "
                "With --full-refresh, it and all that is built on it are dropped and start again."
            )
        self.sql(f"DROP {old_kind} {self.relation} {'CASCADE' if self.full_refresh else 'RESTRICT'}; {self.creation()}")
        return "RECREATED"

    def replace(self, old_id):
        history = {"history": "discard"} if self.full_refresh else {}
        try:
            self.sql(self.creation("CREATE OR REPLACE", **history))
        except Refusal as refusal:
            if refusal.state not in NOT_REPLACEABLE:
                raise
            return self.recreate(self.kind, refusal.msg)
        return "UNCHANGED" if self.existing()[1] == old_id else "REPLACED"

    def refill(self):
        def columns(rows):
            return [tuple(column) for column in self.sql(f"SELECT * FROM {rows} AS r LIMIT 0").description]

        if columns(self.relation) != columns(f"({self.body}\n)"):
            return self.recreate(self.kind, "its columns differ")
        self.sql(f"TRUNCATE {self.relation}; INSERT INTO {self.relation} ({self.body}\n)")
        return "REFILLED"

    def shown(self, relation):
        """Returns a source's elements or a sink's input, and the options, in the server's own spelling."""
        head, options = SHOWN.fullmatch(self.sql(f"SHOW CREATE {self.kind} {relation}").fetchone()[0]).groups()
        elements = [each.strip() for each in ELEMENT.findall(head[1:-1])] if self.kind == "SOURCE" else [head]
        return elements, set(re.findall(OPTION, options))

    def alter(self):
        """Changes a source or a sink in place, if that gives exactly what the model would create."""
        old_elements, old_options = old = self.shown(self.relation)
        probe = self.relation.incorporate(path={"identifier": "dbt_probe"})
        self.connections.begin()
        self.sql(f"CREATE {self.kind} {probe} {self.body}")
        elements, options = wanted = self.shown(probe)
        self.connections.rollback_if_open()
        if wanted == old:
            return "UNCHANGED"
        changes = [f"SET ({', '.join(sorted(options - old_options))})"] if options - old_options else []
        old_names = {re.match(NAME, each).group() for each in old_elements}
        for element in (each for each in elements if each not in old_elements and self.kind == "SOURCE"):
            name = re.match(NAME, element).group()
            changes.append(f"ALTER {name} TYPE {element[len(name) :]}" if name in old_names else f"ADD {element}")
        reason = "ALTER cannot make that change"
        self.connections.begin()
        try:
            for change in changes:
                self.sql(f"ALTER {self.kind} {self.relation} {change}")
            is_wanted = self.shown(self.relation) == wanted
        except Refusal as refusal:
            if not str(refusal.state).startswith(("0A", "22", "42")):
                raise
            is_wanted, reason = False, refusal.msg
        if is_wanted:
            self.connections.commit()
            return "ALTERED"
        self.connections.rollback_if_open()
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
