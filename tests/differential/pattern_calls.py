"""Calls of the functions that take a pattern: formats of numbers and dates, and regular
expressions. Their input is what the pattern would print, or nearly."""

from collections.abc import Callable
from random import Random

NUMBERS = ("0", "1", "-1", "5", "12", "-80", "0.5", "-0.5", "0.285", "1.005", "2.5", "-0.004",
           "111", "1234.5", "-1234.567", "99.995", "1000000", "2500000.75", "123456789012.3456")
NUMBER_PARTS = ("9", "9", "99", "999", "0", "00", ",", ".", "D", "G", "L", "S", "MI", "PL", "SG",
                "PR", "TH", "th", "FM", "V", " ", "$", '"INV-"', "£", "B")
NUMBER_TEXTS = ("0", "1", "75", "007", "1,234", ".", ".5", ",", "-", "+", " ", "<", ">", "$", "£",
                "INV-", "th")
INSTANTS = ("2031-04-09 15:04:05.678901", "2024-02-29 00:00:00", "1999-12-31 23:59:59.9",
            "2021-01-03 12:30:00", "1883-11-18 11:00:00", "0300-01-01 01:02:03 BC", "12345-06-07")
INTERVALS = ("0", "1 year 2 mons 3 days 04:05:06.7", "-14 mons -3 days -26:05:06.5", "200 years")
DATE_FIELDS = ("YYYY", "YYYY", "YYY", "YY", "Y", "Y,YYY", "MM", "MM", "DD", "DD", "Mon", "MONTH",
               "month", "Dy", "DAY", "DDD", "D", "WW", "W", "Q", "CC", "J", "RM", "rm", "IYYY",
               "IY", "IW", "ID", "IDDD", "HH24", "HH12", "HH", "MI", "SS", "SSSS", "MS", "US",
               "FF2", "FF6", "AM", "p.m.", "BC", "A.D.", "TZH", "TZM", "TZ", "tz", "OF")
DATE_LITERALS = ("", "", "-", "-", " ", " ", "  ", "/", ":", ".", '"T"', '"of "', "x", "é")
NUDGES = ("", "", " ", "-", "+", "0", "1", "31", "x")
ATOMS = ("a", "a", "b", "c", ".", "[ab]", r"\d", " ", "é", r"\w")
CLASSES = (r"\w", r"\W", r"\s", r"\S", r"\d", r"[\w-]", r"[^\s€]", r"[\Wé]", "[а-я_]", ".", "é",
           "[^[:alpha:]^]", "[[:upper:]1]", *(f"[[:{name}:]]" for name in (
               "alnum", "alpha", "ascii", "digit", "graph", "lower", "print", "punct", "space")))
QUANTIFIERS = ("", "", "", "*", "+", "?", "*?", "+?", "??", "{2}", "{0,2}", "{1,2}?")
ZONES = ("+05:30", "-0800", "+3", "5", "+16", "UTC+3", "EST", "Asia/Tokyo", "CET-1CEST",
         "EET-2EEST,M3.5.0/3,M10.5.0/4", "AEST-10AEDT,M10.1.0,M4.1.0/3", "<+03>-3", "nowhere")
INTERVAL_PARTS = ("1", "2", "15", "1.5", ".25", "-", "+", " ", " ", " ", ":", "04:05", "1-2", "day",
                  "days", "mon", "hours", "min", "s", "ms", "week", "y", "ago", "@", ",")
ISO_PARTS = ("1", "2", "0.5", "-3", "Y", "M", "W", "D", "T", "H", "S", "0001-02-03", "04:05:06",
             "00010203", "040506")


def some(random: Random, parts: tuple[str, ...], most: int) -> str:
    return "".join(random.choices(parts, k=random.randint(1, most)))


def nudged(random: Random, text: str) -> str:
    """SQL for the text, half of the time with a character added, changed or dropped."""
    if random.random() < 0.5:
        return text
    return (f"overlay({text} placing '{random.choice(NUDGES)}' from {random.randint(1, 10)} "
            f"for {random.randint(0, 1)})")


def number_pattern(random: Random) -> str:
    if random.random() < 0.4:
        return some(random, NUMBER_PARTS, 6)
    return "".join(map(random.choice, (
        ("", "", "FM"), ("", "", "S", "MI", "L", "SG", '"INV-"'),
        ("9", "990", "9,999", "0000", "999G999G999", ""), ("", ".", ".99", "D00", ".0999"),
        ("", "", "S", "MI", "PR", "PL", "th", " L"))))


def print_number(random: Random) -> str:
    kind = random.choice(("numeric", "numeric", "float8", "float4", "bigint"))
    return f"to_char(({random.choice(NUMBERS)})::{kind}, '{number_pattern(random)}')"


def read_number(random: Random) -> str:
    pattern = number_pattern(random)
    text = random.choice((f"'{some(random, NUMBER_TEXTS, 5)}'",
                          f"to_char({random.choice(NUMBERS)}, '{pattern}')"))
    return f"to_number({nudged(random, text)}, '{pattern}')"


def date_pattern(random: Random, fields: tuple[str, ...] = DATE_FIELDS) -> str:
    return random.choice(("", "", "", "FX")) + "".join(
        random.choice(("",) * 8 + ("FM", "TM")) + random.choice(fields)
        + random.choice(("",) * 12 + ("th",)) + random.choice(DATE_LITERALS)
        for _ in range(random.randint(1, 5)))


def print_date(random: Random) -> str:
    kind = random.choice(("timestamp", "timestamptz", "interval"))
    if kind == "interval":  # It has no ISO week or Julian day, though PostgreSQL makes one up.
        fields = tuple(field for field in DATE_FIELDS if field[0] not in "IJ")
        return f"to_char(interval '{random.choice(INTERVALS)}', '{date_pattern(random, fields)}')"
    return f"to_char({kind} '{random.choice(INSTANTS)}', '{date_pattern(random)}')"


def read_date(random: Random) -> str:
    pattern = date_pattern(random)
    text = nudged(random, f"to_char(timestamptz '{random.choice(INSTANTS)}', '{pattern}')")
    return f"{random.choice(('to_date', 'to_timestamp'))}({text}, '{pattern}')"


def regex(random: Random, depth: int = 0) -> str:
    def piece() -> str:
        atom = random.choice(ATOMS)
        if depth < 2 and random.random() < 0.45:
            atom = f"({random.choice(('', '', '', '?:'))}{regex(random, depth + 1)})"
        return atom + random.choice(QUANTIFIERS)

    return "|".join("".join(piece() for _ in range(random.randint(1, 3 - depth)))
                    for _ in range(random.choice((1, 1, 1, 2))))


def match(random: Random) -> str:
    pattern = random.choice(("", "", "", "^")) + regex(random) + random.choice(("", "", "", "$"))
    text = some(random, tuple("aaabbc1 é"), 8)
    return random.choice((f"regexp_match('{text}', '{pattern}')",
                          f"regexp_replace('{text}', '{pattern}', '<\\&|\\1>', 'g')"))


def match_classes(random: Random) -> str:
    def piece() -> str:
        if random.random() < 0.25:
            return random.choice((r"\y", r"\Y", "^", "$"))
        return random.choice(("{}", "{}", "({})")).format(random.choice(CLASSES) + random.choice(
            QUANTIFIERS))

    pattern = "".join(piece() for _ in range(random.randint(1, 4)))
    text = some(random, tuple("aZ1_ -\véÉжЖ中٣€\u2003\u00a0«"), 8)
    flags = random.choice(("g", "g", "gi"))
    return random.choice((f"'{text}' ~ '{pattern}'",
                          f"regexp_replace('{text}', '{pattern}', '<\\&|\\1>', '{flags}')"))


def use_zone(random: Random) -> str:
    zone, month = random.choice(ZONES), random.randint(1, 12)
    year = random.choice((1950, 2031, 2500))
    return random.choice((f"make_timestamptz({year}, {month}, 9, 12, 0, 0, '{zone}')",
                          f"timestamptz '{year}-{month}-09 12:00Z' AT TIME ZONE '{zone}'"))


def read_interval(random: Random) -> str:
    text = random.choice((some(random, INTERVAL_PARTS, 7), "P" + some(random, ISO_PARTS, 5)))
    fields = random.choice(("", "", "", "year", "day to hour", "minute to second"))
    return f"interval '{text}' {fields}"


CALLS: tuple[Callable[[Random], str], ...] = (
    print_number, read_number, print_date, read_date, match, match_classes, use_zone,
    read_interval)
