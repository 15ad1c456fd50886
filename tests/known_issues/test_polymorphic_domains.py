"""A polymorphic argument takes a domain's base type, where PostgreSQL keeps the domain."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the argument becomes an integer")
def test_a_polymorphic_argument_keeps_its_domain(standalone):
    standalone.psql("""
        CREATE DOMAIN small AS int CHECK (VALUE < 6);
        CREATE FUNCTION type_of(anyelement) RETURNS text LANGUAGE plpgsql
          AS 'BEGIN RETURN pg_typeof($1); END'""")
    assert standalone.rows("SELECT type_of(5::small)") == [("small",)]
