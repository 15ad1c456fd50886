"""JDBC's CallableStatement sends a parameter of type void for each output of a function."""

VOID, INT = 2278, 23


def test_they_are_left_out_of_the_call(standalone):
    standalone.psql("CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / 100'")
    with standalone.connect() as session:
        result = session.pgconn.exec_params(b"select * from fee($1, $2) as result",
                                            [None, b"200"], [VOID, INT])
        assert result.error_message == b""
        assert result.get_value(0, 0) == b"2"
