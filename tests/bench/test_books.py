"""The check of a large night's books must fail wherever check.sql would."""

import pytest
from driver import answers, data

ACCOUNTS = 1000
MISTAKES = {
    "cents were made": "UPDATE accounts SET balance = balance + 0.01 WHERE id = 7",
    "do not follow": """UPDATE accounts SET balance = balance + (CASE id WHEN 8 THEN -2 ELSE 1 END)
        WHERE id BETWEEN 7 AND 9""",
    "are not 1 to": "INSERT INTO accounts SELECT 0, '', 1, 'USD', 1, 1, now(), ''",
    "loaded transfers": "DELETE FROM transfers WHERE id = 1000",
    "not positive": "INSERT INTO transfers VALUES (DEFAULT, 3, 3, 1, now(), '')",
}


@pytest.mark.parametrize("problem", MISTAKES)
def test_a_mistake_is_found_and_not_in_an_earlier_snapshot(standalone, problem):
    cluster = standalone.cluster()
    data.load(cluster, ACCOUNTS, most_streams=1)
    with answers.snapshot_of(cluster, cluster.primary) as before:
        standalone.psql(MISTAKES[problem])
        assert answers.check_in_ranges(cluster, ACCOUNTS, before).problems == []
    assert problem in "".join(answers.check_in_ranges(cluster, ACCOUNTS).problems)
