"""The SQL types that generated tables and queries use, with values that often collide."""

from dataclasses import dataclass
from enum import Enum, auto


class Kind(Enum):
    """Types that mix freely in an expression."""

    BOOL = auto()
    INTEGER = auto()
    NUMERIC = auto()
    FLOAT = auto()
    TEXT = auto()
    DATE = auto()
    TIMESTAMP = auto()
    INTERVAL = auto()
    ARRAY = auto()
    JSONB = auto()


@dataclass(frozen=True)
class SqlType:
    name: str
    kind: Kind
    values: tuple[str, ...]  # As text input.


SMALL = ("0", "1", "2", "3", "4", "5", "7", "10", "-1", "-3", "42")
DECIMALS = ("0", "1", "2.5", "0.05", "-1.25", "3", "10.10", "99.99", "-0.5", "7")
WORDS = ("", "a", "b", "ab", "B", "a b", "abc", "zé", "it's", "a%", "10")
MOMENTS = ("2024-02-29 00:00:00", "2024-03-31 01:30:00", "2023-12-31 23:59:59.5",
           "2024-03-01 12:00:00", "1999-01-08 04:05:06", "2024-02-29 18:45:10")

TYPES = (
    SqlType("boolean", Kind.BOOL, ("true", "false")),
    SqlType("smallint", Kind.INTEGER, SMALL),
    SqlType("integer", Kind.INTEGER, SMALL),
    SqlType("bigint", Kind.INTEGER, (*SMALL, "100")),
    SqlType("numeric", Kind.NUMERIC, (*DECIMALS, "0.333", "2.50", "123456.789")),
    SqlType("numeric(18,2)", Kind.NUMERIC, DECIMALS),
    # Binary fractions, whose sums do not depend on the order of the rows.
    SqlType("double precision", Kind.FLOAT, ("0", "1", "0.5", "-2.25", "3", "2.5", "1024")),
    SqlType("text", Kind.TEXT, WORDS),
    SqlType("varchar(40)", Kind.TEXT, WORDS),
    SqlType("char(4)", Kind.TEXT, WORDS),
    SqlType("date", Kind.DATE, ("2024-02-29", "2024-03-01", "2023-12-31", "1999-01-08")),
    SqlType("timestamp", Kind.TIMESTAMP, MOMENTS),
    SqlType("timestamptz", Kind.TIMESTAMP, (*MOMENTS, "2024-03-01 12:00:00+05:30")),
    SqlType("interval", Kind.INTERVAL, ("0", "1 day", "2 mons", "90 minutes", "-3 days 04:00:00")),
    SqlType("integer[]", Kind.ARRAY, ("{}", "{1}", "{1,2,3}", "{3,NULL}", "{2,2,5}")),
    SqlType("jsonb", Kind.JSONB, ('{}', '{"a": 1}', '{"a": {"b": "x"}, "b": [1, 2]}', '[1, "a"]',
                                  'null', '"a"')),
)

# Integers come up most, since joins and groups need matches.
COMMON_KINDS: tuple[Kind, ...] = (*Kind, Kind.INTEGER, Kind.INTEGER, Kind.INTEGER, Kind.TEXT,
                                  Kind.TEXT, Kind.NUMERIC)


def types_of(kind: Kind) -> list[SqlType]:
    return [sql_type for sql_type in TYPES if sql_type.kind is kind]


def quote(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"
