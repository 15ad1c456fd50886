"""What a change says of values that are not plain."""

from test_slots import PEEK, publish


def test_a_key_that_changes_to_an_equal_one_comes_with_its_old_form(standalone):
    """PostgreSQL compares the stored bytes too."""
    publish(standalone, "i int, n numeric, f float8, d interval, PRIMARY KEY (i, n, f, d)")
    standalone.psql("""INSERT INTO t VALUES (1, 2.5, 0, '1 day'); UPDATE t SET n = 2.50;
        UPDATE t SET f = '-0'; UPDATE t SET d = '24 hours'; UPDATE t SET n = n, f = f, d = d""")
    assert [data[5:6] for data, in standalone.rows(f"SELECT data FROM {PEEK}")
            if data[:1] == b"U"] == [b"K", b"K", b"K", b"N"]
