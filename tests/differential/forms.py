"""The shapes of expressions, by the kind that they give. {KIND} is an operand of that kind.

{SAME} is one kind throughout a form, and {OWN} is the very kind that is being generated. No form
can fail on the generated values, since engines may differ in which rows they evaluate it for.
"""

from sqltypes import Kind

Forms = dict[Kind, tuple[str, ...]]

OF_ANY_KIND = (
    "CASE WHEN {BOOL} THEN {OWN} ELSE {OWN} END",
    "CASE {SAME} WHEN {SAME} THEN {OWN} WHEN {SAME} THEN {OWN} END",
    "coalesce({OWN}, {OWN})",
    "nullif({OWN}, {OWN})",
    "greatest({OWN}, {OWN})",
    "least({OWN}, {OWN}, {OWN})",
)

COMPARISONS = tuple(f"({{SAME}} {op} {{SAME}})" for op in ("=", "=", "<>", "<", "<=", ">", ">="))

SCALARS: Forms = {
    Kind.BOOL: (
        *COMPARISONS, *COMPARISONS,
        "({BOOL} AND {BOOL})", "({BOOL} AND {BOOL})", "({BOOL} OR {BOOL})", "({BOOL} OR {BOOL})",
        "(NOT {BOOL})", "({BOOL} IS TRUE)", "({BOOL} IS NOT FALSE)", "({BOOL} IS UNKNOWN)",
        "({SAME} IS NULL)", "({SAME} IS NOT NULL)",
        "({SAME} IS DISTINCT FROM {SAME})", "({SAME} IS NOT DISTINCT FROM {SAME})",
        "({SAME} BETWEEN {SAME} AND {SAME})", "({SAME} NOT BETWEEN SYMMETRIC {SAME} AND {SAME})",
        "({SAME} IN ({SAME}, {SAME}, {SAME}))", "({SAME} NOT IN ({SAME}, {SAME}))",
        "(({INTEGER}, {SAME}) < ({INTEGER}, {SAME}))", "(({SAME}, {TEXT}) >= ({SAME}, {TEXT}))",
        "(({INTEGER}, {SAME}) IN (({INTEGER}, {SAME}), ({INTEGER}, {SAME})))",
        "(({INTEGER}, {TEXT}) IS NOT NULL)",
        "({INTEGER} = {NUMERIC})", "({NUMERIC} < {FLOAT})", "({DATE} <= {TIMESTAMP})",
        "({INTEGER} = ANY ({ARRAY}))", "({INTEGER} > ALL ({ARRAY}))",
        "({ARRAY} @> {ARRAY})", "({ARRAY} && {ARRAY})",
        "({TEXT} LIKE {TEXT})", "({TEXT} LIKE 'a%')", "({TEXT} NOT ILIKE '_B%')",
        "({TEXT} ~ '^a.?')", "({TEXT} SIMILAR TO '(a|b)%')", "starts_with({TEXT}, {TEXT})",
        "({JSONB} @> {JSONB})", "({JSONB} ? {TEXT})",
    ),
    Kind.INTEGER: (
        "({INTEGER} + {INTEGER})", "({INTEGER} - {INTEGER})", "({INTEGER} + 1)", "(- {INTEGER})",
        "({INTEGER} % 7 * {INTEGER})", "({INTEGER} / nullif({INTEGER}, 0))",
        "({INTEGER} % nullif({INTEGER}, 0))", "({INTEGER} & {INTEGER})", "abs({INTEGER})",
        "({INTEGER})::bigint", "(({NUMERIC}) % 100)::int", "({BOOL})::int",
        "length({TEXT})", "position({TEXT} IN {TEXT})", "({DATE} - {DATE})",
        "({ARRAY})[{INTEGER}]", "cardinality({ARRAY})", "array_length({ARRAY}, 1)",
    ),
    Kind.NUMERIC: (
        "({NUMERIC} + {NUMERIC})", "({NUMERIC} - {INTEGER})", "({NUMERIC} * {NUMERIC})",
        "round({NUMERIC} / nullif({NUMERIC}, 0), 4)", "round({NUMERIC}, 1)", "trunc({NUMERIC}, 0)",
        "ceil({NUMERIC})", "floor({NUMERIC})", "abs({NUMERIC})", "sign({NUMERIC})", "(- {NUMERIC})",
        "({INTEGER})::numeric", "({NUMERIC})::numeric(60,1)",
        "extract(year FROM {DATE})", "extract(dow FROM {TIMESTAMP})",
        "extract(second FROM {TIMESTAMP})",
    ),
    Kind.FLOAT: (
        "({FLOAT} + {FLOAT})", "({FLOAT} * {INTEGER})", "({FLOAT} - 0.25)", "({FLOAT} / 4)",
        "round({FLOAT})", "floor({FLOAT})", "({INTEGER})::float8", "date_part('day', {TIMESTAMP})",
    ),
    Kind.TEXT: (
        "({TEXT} || {TEXT})", "({TEXT} || {INTEGER})", "upper({TEXT})", "lower({TEXT})",
        "substring({TEXT} FROM ({INTEGER})::int)", "substr({TEXT}, 2, 2)",
        "left({TEXT}, 2)", "right({TEXT}, -1)", "trim(BOTH 'a' FROM {TEXT})",
        "replace({TEXT}, {TEXT}, 'x')", "lpad({TEXT}, 3, '*')", "split_part({TEXT}, ' ', 2)",
        "concat({INTEGER}, {DATE}, {BOOL})", "({TEXT})::varchar(2)", "({TEXT})::text",
        "({INTEGER})::text", "({DATE})::text", "to_char({TIMESTAMP}, 'YYYY-MM-DD HH24')",
        "array_to_string({ARRAY}, '-')", "({JSONB} ->> {TEXT})", "jsonb_typeof({JSONB})",
    ),
    Kind.DATE: ("({DATE} + 3)", "({DATE} - 40)", "({TIMESTAMP})::date"),
    Kind.TIMESTAMP: (
        "({TIMESTAMP} + {INTERVAL})", "({DATE} - {INTERVAL})", "({DATE})::timestamp",
        "date_trunc('month', {TIMESTAMP})", "date_trunc('hour', {TIMESTAMP})",
        "({TIMESTAMP} AT TIME ZONE 'Europe/Berlin')", "({TIMESTAMP})::timestamptz(0)",
    ),
    Kind.INTERVAL: (
        "({INTERVAL} + {INTERVAL})", "(- {INTERVAL})", "({INTERVAL} * 2)",
        "({TIMESTAMP} - {TIMESTAMP})",
    ),
    Kind.ARRAY: (
        "ARRAY[{INTEGER}, {INTEGER}]::int[]", "({ARRAY} || {ARRAY})", "({ARRAY})[2:3]",
        "array_append({ARRAY}, 4)", "array_remove({ARRAY}, 2)",
    ),
    Kind.JSONB: (
        "({JSONB} -> 'a')", "({JSONB} -> 0)", "({JSONB} || {JSONB})", "({JSONB} #> '{a,b}')",
        "to_jsonb({INTEGER})", "jsonb_build_object('a', {INTEGER}, 'b', {ARRAY})",
    ),
}

# Those that also serve over a window, and give the same whatever the order of the rows.
AGGREGATES: Forms = {
    Kind.BOOL: ("bool_and({BOOL})", "bool_or({BOOL})"),
    Kind.INTEGER: ("count(*)", "count({SAME})", "sum(({INTEGER})::int)", "min({INTEGER})",
                   "max({INTEGER})"),
    Kind.NUMERIC: ("sum({NUMERIC})", "sum(({INTEGER})::bigint)", "min({NUMERIC})"),
    Kind.FLOAT: ("sum({FLOAT})", "max({FLOAT})"),
    Kind.TEXT: ("min(({TEXT})::text)", "max(({TEXT})::text)"),
    Kind.DATE: ("min({DATE})", "max({DATE})"),
    Kind.TIMESTAMP: ("min({TIMESTAMP})", "max({TIMESTAMP})"),
    Kind.INTERVAL: ("sum({INTERVAL})", "max({INTERVAL})"),
}

# Those that serve only over a group. {KEY} is one integer expression throughout a form.
GROUP_AGGREGATES: Forms = {
    Kind.INTEGER: ("count(DISTINCT {SAME})", "sum(DISTINCT ({INTEGER})::int)",
                   "percentile_disc(0.5) WITHIN GROUP (ORDER BY {INTEGER})"),
    Kind.NUMERIC: ("round(avg({NUMERIC}), 6)", "round(avg({INTEGER}), 6)",
                   "round(var_samp({INTEGER}), 6)"),
    Kind.FLOAT: ("percentile_cont(0.25) WITHIN GROUP (ORDER BY {INTEGER} DESC)",),
    Kind.TEXT: ("string_agg(({KEY})::text, ',' ORDER BY {KEY} DESC)",),
    Kind.ARRAY: ("array_agg({KEY} ORDER BY {KEY})::int[]", "array_agg(DISTINCT {INTEGER})::int[]"),
    Kind.JSONB: ("jsonb_agg({KEY} ORDER BY {KEY} NULLS FIRST)",),
}
