"""The definitions of sources and sinks, and the changes that lead from one to another."""

import re
from dataclasses import dataclass

NAME = r'(?:"(?:[^"]|"")*"|[^\s."]+)'
STRING = r"'(?:[^']|'')*'"
OPTION = rf"([\w.]+) = ({STRING})"
SHOWN = re.compile(rf"CREATE \w+ {NAME}\.{NAME}(.*?) WITH \(((?:{OPTION}(?:, )?)*)\)", re.DOTALL)
ELEMENT = re.compile(r"""(?:'[^']*'|"[^"]*"|\([^)]*\)|[^,])+""")


def literal(value):
    return "'" + str(value).replace("'", "''") + "'"


@dataclass
class Definition:
    """A source's elements or a sink's input, and the options, in the server's own spelling."""

    elements: list[str]
    options: dict[str, str]

    @classmethod
    def of(cls, statement):
        head, options = SHOWN.fullmatch(statement).group(1, 2)
        elements = [each.strip() for each in ELEMENT.findall(head[2:-1])] if head.startswith(" (") else [head]
        return cls(elements, dict(re.findall(OPTION, options)))

    def fits(self, wanted, removed):
        """Only CSV can go by the order of columns."""
        compared = list if self.options.get("format", "").lower() == "'csv'" else set
        return compared(self.elements) == compared(wanted.elements) and not self.settings(wanted, removed)

    def settings(self, wanted, removed):
        changed = dict.fromkeys(removed & self.options.keys(), "''") | dict(wanted.options.items() - self.options.items())
        return ", ".join(f"{name} = {value}" for name, value in sorted(changed.items()))

    def column_changes(self, wanted):
        """Returns them in the one order that a transaction takes, in which options come last."""
        names = {re.match(NAME, each).group() for each in self.elements if each}
        widened, added = [], []
        for element in wanted.elements:
            if element and element not in self.elements:
                name = re.match(NAME, element).group()
                if name in names:
                    widened.append(f"ALTER {name} TYPE{element[len(name) :].partition(' DEFAULT ')[0]}")
                else:
                    added.append(f"ADD {element}")
        return [", ".join(some) for some in (widened, added) if some]


class DeployedOptions:
    """The names of the options that a model had at its last run, which lie in a table beside it.

    They tell an option that the model has lost from one that an operator or an upgrade has set, which must stay.
    """

    def __init__(self, sql, relation):
        self.sql = sql
        self.key = literal(relation.identifier)
        role = sql("SELECT current_user").fetchone()[0]
        self.table = relation.incorporate(path={"identifier": f"dbt_options_{role}"})
        if not sql(f"SELECT to_regclass({literal(self.table)})").fetchone()[0]:
            sql(f"CREATE TABLE IF NOT EXISTS {self.table} (relation text PRIMARY KEY, names text)")
        row = sql(f"SELECT names FROM {self.table} WHERE relation = {self.key}").fetchone()
        self.names = set(row[0].split()) if row else set()

    def store(self, names):
        if set(names) != self.names:
            self.sql(
                f"INSERT INTO {self.table} VALUES ({self.key}, {literal(' '.join(sorted(names)))})"
                " ON CONFLICT (relation) DO UPDATE SET names = excluded.names"
            )
