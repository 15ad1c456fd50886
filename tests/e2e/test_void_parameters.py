"""JDBC's CallableStatement sends a parameter of type void for each output of a function."""

import pytest

VOID, INT, TEXT = 2278, 23, 25


def test_they_are_left_out_of_the_call(standalone):
    standalone.psql("CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / 100'")
    with standalone.connect() as session:
        result = session.pgconn.exec_params(b"select * from fee($1, $2) as result",
                                            [None, b"200"], [VOID, INT])
        assert result.error_message == b""
        assert result.get_value(0, 0) == b"2"


@pytest.mark.parametrize("sql, answer", [
    (b"select * from louder($1, $2) as result", b"X"),
    (b"select * from louder($1, word => $2) as result", b"X"),
    (b"select * from upper($1, $2) as result", b"X"),
    (b"select * from json_build_array($1, $2) as result", b'["x"]'),
    (b"call shout($1, $2)", b"X")])
def test_each_kind_of_call_gives_its_output(standalone, sql, answer):
    standalone.psql("""
        CREATE PROCEDURE shout(OUT loud text, word text) LANGUAGE sql AS 'SELECT upper(word)';
        CREATE FUNCTION louder(word text) RETURNS text LANGUAGE sql AS 'SELECT upper(word)'""")
    with standalone.connect() as session:
        result = session.pgconn.exec_params(sql, [None, b"x"], [VOID, TEXT])
        assert (result.error_message, result.get_value(0, 0)) == (b"", answer)
