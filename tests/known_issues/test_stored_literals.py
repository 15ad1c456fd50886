"""A stored definition answers as its expression does in a query."""

import pytest
from expected import bug, known_issue


@known_issue("In a view or another stored definition, a quoted time with no type before `IN` or "
             "`BETWEEN` can take one type for all of its comparisons, and so give a wrong answer "
             "beside columns of different time types")
@pytest.mark.parametrize("test", ["IN (day, moment)", "BETWEEN moment AND day"])
def test_a_time_takes_the_type_of_each_comparison(standalone, test):
    query = f"SELECT '2020-01-01 10:00' {test} FROM t"
    with standalone.connect() as session:
        session.execute(f"""CREATE TABLE t (day date, moment timestamptz);
            INSERT INTO t VALUES ('2020-01-01', '2019-01-01');
            CREATE VIEW stored AS {query}""")
        assert session.execute(query).fetchall() == [(True,)]
        stored = session.execute("TABLE stored").fetchall()
    with bug():
        assert stored == [(True,)]
