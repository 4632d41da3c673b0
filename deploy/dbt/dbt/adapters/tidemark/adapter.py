"""The calls that dbt and the materializations make."""

import time

from dbt.adapters.base import available
from dbt.adapters.sql import SQLAdapter

from .connections import Refusal, TidemarkConnectionManager
from .deployment import Deployment, columns_of
from .refresh import Refresh

# A conflict, another build in the same chain of views, and a cluster that is recovering. None has any effect.
PASSING_STATES = {"40001", "55006", "57P03"}


class TidemarkAdapter(SQLAdapter):
    ConnectionManager = TidemarkConnectionManager

    @classmethod
    def date_function(cls):
        return "now()"

    @classmethod
    def convert_number_type(cls, agate_table, col_idx):
        return {"float8": "numeric", "integer": "bigint"}[super().convert_number_type(agate_table, col_idx)]

    @available
    def refresh_of(self, relation, nodes, selected):
        return Refresh(self.connections, relation, nodes, selected)

    @available
    def columns_to_add(self, relation, columns):
        """Returns those of a seed's columns that its table lacks, or None if that has others, or other types."""
        nulls = ", ".join(f"NULL::{type_name} AS {name}" for name, type_name in columns)
        wanted = columns_of(self.connections, f"(SELECT {nulls})")
        present = columns_of(self.connections, relation)
        if not set(present) <= set(wanted):
            return None
        return [written for written, column in zip(columns, wanted, strict=True) if column not in present]

    @available
    def deploy(self, relation, kind, body, config, refresh):
        """Brings a relation in line with its model, and returns a word for what was done."""
        deadline = time.monotonic() + self.config.credentials.retry_seconds
        while True:
            try:
                return Deployment(self.connections, relation, kind, body, config, refresh).run()
            except Refusal as refusal:
                if refusal.state not in PASSING_STATES or time.monotonic() > deadline:
                    raise
                time.sleep(0.5)
