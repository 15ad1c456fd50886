"""Random queries, each with exactly one right answer.

Wherever an order could show, as under LIMIT or DISTINCT ON, it is total over the result's columns.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import count
from random import Random

from expressions import Expressions, Scope, Value
from schemas import Table
from sqltypes import Kind

JOINS = ("JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
SET_OPERATIONS = ("UNION", "UNION ALL", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT",
                  "EXCEPT ALL")


@dataclass(frozen=True)
class Source:
    """A FROM item."""

    sql: str
    values: list[Value]
    row_key: list[str] = field(default_factory=list)  # Empty if rows cannot be told apart.


@dataclass(frozen=True)
class Query:
    sql: str
    ordered: bool = False


def column_names(kinds: Sequence[Kind]) -> list[str]:
    return [f"c{number}" for number in range(len(kinds))]


def named_source(sql: str, alias: str, kinds: Sequence[Kind]) -> Source:
    return Source(sql, [Value(f"{alias}.{name}", kind)
                        for name, kind in zip(column_names(kinds), kinds)])


def table_source(table: Table, alias: str) -> Source:
    values = [Value(f"{alias}.{column.name}", column.type.kind) for column in table.columns]
    return Source(f"{table.name} AS {alias}", values, [f"{alias}.id"])


class Queries:
    def __init__(self, random: Random, tables: Sequence[Table]):
        self.random = random
        self.tables = tables
        self.expressions = Expressions(random, self.subquery_expression)
        self.chance = self.expressions.chance
        self.aliases = count()
        self.budget = 0  # How many more joins and subqueries the statement may have.
        self.join_on_keys = False  # Keeps joins of large tables small.
        self.common_tables: list[tuple[str, Sequence[Kind]]] = []

    def start_statement(self) -> None:
        self.aliases = count()
        self.budget = self.random.choice((0, 1, 1, 2, 2, 3, 4, 5))
        self.expressions.subquery_rate = 0.1
        self.expressions.use_parameters = self.chance(0.3)

    def spend(self, probability: float) -> bool:
        if self.budget == 0 or not self.chance(probability):
            return False
        self.budget -= 1
        return True

    def alias(self) -> str:
        return f"r{next(self.aliases)}"

    def kinds(self) -> list[Kind]:
        return [self.expressions.kind() for _ in range(self.random.randint(1, 3))]

    def depth(self) -> int:
        return self.random.choice((0, 0, 1, 1, 2))

    def query(self, kinds: Sequence[Kind], outer: Scope) -> Query:
        """Its columns are c0, c1... and have these kinds."""
        if self.spend(0.12):
            return self.with_common_table(kinds, outer)
        if self.spend(0.15):
            left, right = self.query(kinds, outer), self.query(kinds, outer)
            sql = f"({left.sql}) {self.random.choice(SET_OPERATIONS)} ({right.sql})"
            return self.order_and_limit(sql, kinds)
        if self.chance(0.06):
            sql = self.select(kinds, outer, "DISTINCT ON (1) ")
            return self.order_and_limit(sql, kinds, must_order=True)
        distinct = "DISTINCT " if self.chance(0.1) else ""
        return self.order_and_limit(self.select(kinds, outer, distinct), kinds)

    def order_and_limit(self, sql: str, kinds: Sequence[Kind], must_order: bool = False) -> Query:
        if not must_order and self.chance(0.6):
            return Query(sql)
        keys = [self.random.choice((name, str(number + 1))) + self.expressions.direction()
                for number, name in enumerate(column_names(kinds))]
        limit = self.random.choice(("", "", " LIMIT 1", " LIMIT 4", " LIMIT 3 OFFSET 2",
                                    " OFFSET 1", " FETCH FIRST 2 ROWS WITH TIES"))
        return Query(f"{sql} ORDER BY {', '.join(keys)}{limit}", ordered=True)

    def with_common_table(self, kinds: Sequence[Kind], outer: Scope) -> Query:
        name, own_kinds = self.alias(), self.kinds()
        if self.chance(0.3):
            own_kinds = [Kind.INTEGER, Kind.INTEGER]
            table = self.random.choice(self.tables)
            link = table.columns[1].name
            definition = (f"RECURSIVE {name}(c0, c1) AS (SELECT id::bigint, 0 FROM {table.name} "
                          f"WHERE id < 3 {self.random.choice(('UNION', 'UNION ALL'))} SELECT "
                          f"t.{link}::bigint, c1 + 1 FROM {name} JOIN {table.name} AS t "
                          f"ON t.id = c0 WHERE c1 < 3)")
        else:
            how = self.random.choice(("", "", "MATERIALIZED ", "NOT MATERIALIZED "))
            definition = f"{name} AS {how}({self.query(own_kinds, outer).sql})"
        self.common_tables.append((name, own_kinds))
        body = self.order_and_limit(self.select(kinds, outer, ""), kinds)
        self.common_tables.pop()
        return Query(f"WITH {definition} {body.sql}", body.ordered)

    def select(self, kinds: Sequence[Kind], outer: Scope, distinct: str) -> str:
        expressions = self.expressions
        source = self.from_clause(outer)
        scope = [*source.values, *outer]
        tests = [expressions.condition(scope, self.depth())] if self.chance(0.55) else []
        if outer and self.chance(0.7):
            tests.append(self.link(source.values, outer))
        clauses = f" WHERE {' AND '.join(tests)}" if tests else ""
        if self.chance(0.3):
            scope, grouping = self.group(source, kinds, not tests and " JOIN " not in source.sql)
            clauses += grouping
        elif source.row_key and self.chance(0.2):
            calls = [expressions.window_call(source.values, source.row_key) for _ in range(8)]
            return self.select_list(distinct, kinds, calls, source.sql + clauses, flat=True)
        elif self.chance(0.06):
            sets = [Value(f"unnest({expressions.leaf(Kind.ARRAY, scope)})", Kind.INTEGER),
                    Value("generate_series(1, 2)", Kind.INTEGER), *source.values]
            return self.select_list(distinct, kinds, sets, source.sql + clauses, flat=True)
        return self.select_list(distinct, kinds, scope, source.sql + clauses, flat=False)

    def select_list(self, distinct: str, kinds: Sequence[Kind], scope: Scope, rest: str,
                    flat: bool) -> str:
        targets = [f"{self.expressions.make(kind, scope, 0 if flat else self.depth())} AS {name}"
                   for name, kind in zip(column_names(kinds), kinds)]
        return f"SELECT {distinct}{', '.join(targets)} FROM {rest}"

    def group(self, source: Source, kinds: Sequence[Kind],
              unfiltered: bool) -> tuple[list[Value], str]:
        """The values of a group, and its GROUP BY and HAVING."""
        keys = self.random.sample(source.values, min(len(source.values), self.random.randint(0, 2)))
        if keys and self.chance(0.2):
            keys[0] = Value(f"({keys[0].sql} IS NULL)", Kind.BOOL)
        values = list(keys)
        for kind in (*kinds, Kind.INTEGER):
            # An aggregate with no column of its own query would belong to a subquery around it.
            anchor = f"{source.values[0].sql} IS NULL OR true"
            if call := self.expressions.aggregate(kind, source.values):
                anchored = any(value.sql in call for value in source.values)
                values.append(Value(call if anchored else f"count(*) FILTER (WHERE {anchor})",
                                    kind if anchored else Kind.INTEGER))
        listed = ", ".join(key.sql for key in keys)
        grouping = "()"
        # PostgreSQL 15 wrongly skips sorting a grouping set's key that a filter made constant.
        if keys and unfiltered and self.chance(0.5):
            grouping = self.random.choice((f"ROLLUP ({listed})", f"CUBE ({listed})",
                                           f"GROUPING SETS (({listed}), (), {keys[0].sql})"))
        elif keys:
            grouping = listed
        having = f" HAVING {self.expressions.condition(values, 1)}" if self.chance(0.25) else ""
        return values, f" GROUP BY {grouping}{having}"

    def link(self, left: Scope, right: Scope) -> str:
        """An equality between the two sides, if they have a kind in common."""
        pairs = [(a, b) for a in left for b in right if a.kind is b.kind]
        if not pairs:
            return "true"
        a, b = self.random.choice(pairs)
        return f"{a.sql} = {b.sql}"

    def from_clause(self, outer: Scope) -> Source:
        left = self.from_item(outer, lateral=())
        while self.spend(0.4):
            join = self.random.choice(JOINS)
            sees_left = join in ("JOIN", "LEFT JOIN") and self.chance(0.3)
            right = self.from_item(outer, left.values if sees_left else ())
            both = [*left.values, *right.values]
            # PostgreSQL runs a full join only on an equality.
            tests = [self.link(left.values, right.values)]
            if join != "FULL JOIN" and self.chance(0.4):
                tests = [*tests[:self.random.randint(0, 1)], self.expressions.condition(both, 1)]
            if self.join_on_keys and left.row_key:
                tests.append(self.link([Value(left.row_key[0], Kind.INTEGER)], right.values))
            match = f"ON {' AND '.join(tests)}"
            if len(left.row_key) == len(right.row_key) == 1 and self.chance(0.15):
                match = "USING (id)"
            keyed = left.row_key and right.row_key
            if self.chance(0.2) and not sees_left and match.startswith("ON") and self.spend(1):
                right = self.nested_join(right, outer)
                both, keyed = [*left.values, *right.values], []
            left = Source(f"{left.sql} {join} {right.sql} {match}", both,
                          [*left.row_key, *right.row_key] if keyed else [])
        return left

    def nested_join(self, left: Source, outer: Scope) -> Source:
        right = self.from_item(outer, lateral=())
        return Source(f"({left.sql} {self.random.choice(JOINS)} {right.sql} "
                      f"ON {self.link(left.values, right.values)})", [*left.values, *right.values])

    def from_item(self, outer: Scope, lateral: Scope) -> Source:
        alias, visible = self.alias(), [*lateral, *outer]
        keyword = "LATERAL " if lateral else ""
        if self.common_tables and self.chance(0.6):
            name, own_kinds = self.random.choice(self.common_tables)
            return named_source(f"{name} AS {alias}", alias, own_kinds)
        kinds = self.kinds()
        if self.spend(0.6 if lateral else 0.25):
            sql = f"{keyword}({self.query(kinds, visible).sql}) AS {alias}"
            return named_source(sql, alias, kinds)
        if lateral and self.chance(0.4):
            targets = ", ".join(f"{self.expressions.make(kind, visible, 1)} AS {name}"
                                for name, kind in zip(column_names(kinds), kinds))
            test = f" WHERE {self.expressions.condition(visible, 0)}" if self.chance(0.4) else ""
            return named_source(f"LATERAL (SELECT {targets}{test}) AS {alias}", alias, kinds)
        if self.chance(0.06):
            rows = [", ".join(self.expressions.leaf(kind, visible) for kind in kinds)
                    for _ in range(self.random.randint(1, 3))]
            names = ", ".join(column_names(kinds))
            return named_source(f"{keyword}(VALUES ({'), ('.join(rows)})) AS {alias}({names})",
                                alias, kinds)
        if self.chance(0.3 if lateral else 0.05):
            form = self.random.choice(("unnest({ARRAY})", "generate_series(0, {INTEGER} % 4)"))
            call = self.expressions.fill(form, Kind.INTEGER, visible, 0)
            return named_source(f"{call} WITH ORDINALITY AS {alias}(c0, c1)", alias,
                                [Kind.INTEGER, Kind.INTEGER])
        return table_source(self.random.choice(self.tables), alias)

    def subquery_expression(self, kind: Kind, scope: Scope) -> str:
        if not self.spend(1):
            return self.expressions.leaf(kind, scope)
        # An aggregate of the query around it may stand only in some clauses.
        outer = [value for value in scope if "(" not in value.sql]
        if kind is Kind.BOOL:
            kinds = [self.expressions.kind_in(scope) for _ in range(self.random.choice((1, 1, 2)))]
            inner = self.query(kinds, outer).sql
            if self.chance(0.4):
                return f"({self.random.choice(('', 'NOT '))}EXISTS ({inner}))"
            left = ", ".join(self.expressions.leaf(own, scope) for own in kinds)
            test = self.random.choice(("IN", "IN", "NOT IN", "< ANY", ">= ALL"))
            return f"(({left}) {test} ({inner}))"
        if kind is Kind.ARRAY:
            return f"ARRAY({self.select([Kind.INTEGER], outer, '')} ORDER BY 1 LIMIT 5)::int[]"
        direction = self.expressions.direction()
        return f"({self.select([kind], outer, '')} ORDER BY 1{direction} LIMIT 1)"
