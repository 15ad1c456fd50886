"""`baton check` reaches every relation that stores rows, whatever it meets on the way."""

from publishers import conninfo_of

STALE = """
    CREATE TABLE rate AS SELECT 1 AS factor;
    CREATE FUNCTION converted(int) RETURNS int IMMUTABLE LANGUAGE sql
        AS 'SELECT $1 * factor FROM public.rate';
    CREATE {} priced AS SELECT generate_series(1, 5) AS cents;
    CREATE INDEX stale ON priced (converted(cents));
    UPDATE rate SET factor = 2"""


def findings(node, baton):
    done = baton("check", "-j", "1", "-d", conninfo_of(node))
    assert done.returncode == 1
    return done.stdout


def test_a_materialized_view_is_checked(standalone, baton):
    standalone.psql(STALE.format("MATERIALIZED VIEW"))
    assert "stale" in findings(standalone, baton)


def test_it_goes_on_after_a_function_fails(standalone, baton):
    standalone.psql("""
        CREATE FUNCTION helper() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION keyed(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.helper()';
        CREATE TABLE first AS SELECT 1 AS n;
        CREATE INDEX ON first (keyed(n));
        DROP FUNCTION helper;""" + STALE.format("TABLE"))
    printed = findings(standalone, baton)
    assert "table first: could not be checked" in printed
    assert "stale" in printed
