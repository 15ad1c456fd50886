"""Arrays and domains inside each other, where PostgreSQL 15 answers otherwise."""

import psycopg
import pytest
from expected import bug, known_issue


@known_issue("A cast to a domain over an array of another domain cuts an element that is too long")
def test_a_long_element_is_refused(standalone):
    standalone.psql("CREATE DOMAIN code AS varchar(3); CREATE DOMAIN codes AS code[]")
    with bug(pytest.fail.Exception), pytest.raises(psycopg.errors.StringDataRightTruncation):
        standalone.rows("SELECT '{abcd}'::codes::text")


@known_issue("`ARRAY[a, b]` of a domain over an array is one array of two dimensions")
def test_an_array_of_such_values_has_one_element_for_each(standalone):
    standalone.psql("CREATE DOMAIN ints AS int[]")
    counted = standalone.rows("SELECT cardinality(ARRAY['{1,2}'::ints, '{3,4}'::ints])")
    with bug():
        assert counted == [(2,)]


@known_issue("A literal that is compared with an array of a domain is not rounded as that domain's")
def test_a_literal_is_read_as_the_domains(standalone):
    standalone.psql("""CREATE DOMAIN price AS numeric(5,1); CREATE TABLE t (prices price[]);
                       INSERT INTO t VALUES ('{1.26}')""")
    found = standalone.rows("SELECT count(*) FROM t WHERE prices = '{1.26}'")
    with bug():
        assert found == [(1,)]
