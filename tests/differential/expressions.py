"""Random expressions of a given kind, over the values that are in scope."""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from random import Random

from forms import AGGREGATES, GROUP_AGGREGATES, OF_ANY_KIND, SCALARS
from sqltypes import COMMON_KINDS, Kind, quote, types_of

OPERAND = re.compile(r"\{([A-Z]+)\}")


@dataclass(frozen=True)
class Value:
    sql: str
    kind: Kind


Scope = Sequence[Value]
# Makes a subquery expression of a kind, which may read the scope.
Subqueries = Callable[[Kind, Scope], str]


class Expressions:
    def __init__(self, random: Random, subqueries: Subqueries):
        self.random = random
        self.subqueries = subqueries
        self.subquery_rate = 0.0
        self.mistake_rate = 0.0  # How often an operand has the wrong kind, or no type at all.
        self.use_parameters = False

    def chance(self, probability: float) -> bool:
        return self.random.random() < probability

    def kind(self) -> Kind:
        return self.random.choice(COMMON_KINDS)

    def kind_in(self, scope: Scope) -> Kind:
        """One that the scope probably has a value of."""
        return self.random.choice(scope).kind if scope and self.chance(0.85) else self.kind()

    def make(self, kind: Kind, scope: Scope, depth: int) -> str:
        if self.chance(self.mistake_rate):
            if self.chance(0.5):
                return self.untyped(kind)
            kind = self.kind()
        if depth == 0 or self.chance(0.2):
            return self.leaf(kind, scope)
        if self.chance(self.subquery_rate * (3 if kind is Kind.BOOL else 1)):
            return self.subqueries(kind, scope)
        forms = OF_ANY_KIND if self.chance(0.15) else SCALARS[kind]
        return self.fill(self.random.choice(forms), kind, scope, depth - 1)

    def fill(self, form: str, kind: Kind, scope: Scope, depth: int) -> str:
        kinds = {"OWN": kind, "SAME": self.kind_in(scope)}
        key = self.make(Kind.INTEGER, scope, depth) if "{KEY}" in form else ""

        def operand(match: re.Match[str]) -> str:
            if match[1] == "KEY":
                return f"({key} + 0)"
            return self.make(kinds.get(match[1]) or Kind[match[1]], scope, depth)

        return OPERAND.sub(operand, form)

    def leaf(self, kind: Kind, scope: Scope) -> str:
        candidates = [value.sql for value in scope if value.kind is kind]
        if candidates and self.chance(0.8):
            return self.random.choice(candidates)
        return self.literal(kind)

    def literal(self, kind: Kind) -> str:
        sql_type = self.random.choice(types_of(kind))
        text = self.random.choice(sql_type.values)
        if self.chance(0.05):
            return f"NULL::{sql_type.name}"
        if kind in (Kind.INTEGER, Kind.BOOL) or (kind is Kind.NUMERIC and "." in text):
            return f"({text})" if text.startswith("-") else text
        return f"{quote(text)}::{sql_type.name}"

    def untyped(self, kind: Kind) -> str:
        """A literal, or a parameter as Statement.of() takes it, whose context gives its type."""
        text = self.random.choice(self.random.choice(types_of(kind)).values)
        if self.use_parameters:
            return f"<<{text}>>"
        return "NULL" if self.chance(0.2) else quote(text)

    def condition(self, scope: Scope, depth: int) -> str:
        """Often of a shape that an index can serve."""
        if not scope or self.chance(0.55):
            return self.make(Kind.BOOL, scope, depth)
        value = self.random.choice(scope)

        def constant() -> str:
            untyped = self.chance(0.7 if self.use_parameters else 0.2)
            return self.untyped(value.kind) if untyped else self.literal(value.kind)

        roll = self.random.random()
        if roll < 0.6:
            operator = self.random.choice(("=", "=", "<", "<=", ">", ">=", "<>"))
            test = f"{value.sql} {operator} {constant()}"
        elif roll < 0.75:
            test = f"{value.sql} BETWEEN {constant()} AND {constant()}"
        elif roll < 0.9:
            test = f"{value.sql} IN ({constant()}, {constant()}, {constant()})"
        else:
            test = f"{value.sql} IS {self.random.choice(('', 'NOT '))}NULL"
        if self.chance(0.3):
            return f"({test} {self.random.choice(('AND', 'OR'))} {self.condition(scope, depth)})"
        return f"({test})"

    def aggregate(self, kind: Kind, rows: Scope, over_window: bool = False) -> str | None:
        """Its operands read `rows`. Nothing if no aggregate gives that kind."""
        plain = AGGREGATES.get(kind, ())
        forms = plain if over_window else plain + GROUP_AGGREGATES.get(kind, ())
        if not forms:
            return None
        form = self.random.choice(forms)
        call = self.fill(form, kind, rows, self.random.randint(0, 1))
        if form in plain and self.chance(0.2):
            call += f" FILTER (WHERE {self.condition(rows, 1)})"
        return call

    def direction(self) -> str:
        return self.random.choice(("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"))

    def window_call(self, scope: Scope, row_key: Sequence[str]) -> Value:
        """`row_key` tells the rows apart, so that an order can be total."""
        choose = self.random.choice
        partition = f"PARTITION BY {choose(scope).sql} " if self.chance(0.5) else ""
        key = choose(scope)
        order = f"{partition}ORDER BY {key.sql}{self.direction()}"
        total_order = ", ".join([order, *row_key])
        kind = self.kind_in(scope)
        aggregate = self.aggregate(kind, scope, over_window=True)
        if aggregate and self.chance(0.5):
            windows = [partition, order, f"{total_order} {self.frame('ROWS', '2')}",
                       f"{order} {self.frame('GROUPS', '1')}"]
            if distance := {Kind.INTEGER: "2", Kind.NUMERIC: "1.5", Kind.DATE: "'2 days'",
                            Kind.TIMESTAMP: "'1 day'"}.get(key.kind):
                windows.append(f"{order} {self.frame('RANGE', distance)}")
            return Value(f"{aggregate} OVER ({choose(windows)})", kind)
        if self.chance(0.4):
            return Value(choose((f"rank() OVER ({order})", f"dense_rank() OVER ({order})",
                                 f"row_number() OVER ({total_order})",
                                 f"ntile(3) OVER ({total_order})")), Kind.INTEGER)
        form = choose(("lag({OWN})", "lead({OWN}, 2)", "lag({OWN}, 1, {OWN})", "first_value({OWN})",
                       "last_value({OWN})", "nth_value({OWN}, 2)"))
        frame = self.frame("ROWS", "1") if self.chance(0.5) else ""
        return Value(f"{self.fill(form, kind, scope, 0)} OVER ({total_order} {frame})", kind)

    def frame(self, unit: str, distance: str) -> str:
        edges = ["UNBOUNDED PRECEDING", f"{distance} PRECEDING", "CURRENT ROW",
                 f"{distance} FOLLOWING", "UNBOUNDED FOLLOWING"]
        start = self.random.randint(0, 3)
        end = self.random.randint(max(start, 1), 4)
        exclude = self.random.choice(("", "", "", " EXCLUDE CURRENT ROW", " EXCLUDE GROUP",
                                      " EXCLUDE TIES"))
        return f"{unit} BETWEEN {edges[start]} AND {edges[end]}{exclude}"
