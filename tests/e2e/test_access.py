"""What guards a cluster's passwords and its record in etcd."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg


def test_many_guesses_at_once_get_only_two_verdicts_a_second(standalone):
    port, user = standalone.address().port, standalone.env()["PGUSER"]

    def is_judged(_):
        try:
            psycopg.connect(host="127.0.0.1", port=port, user=user, password="stale").close()
        except psycopg.OperationalError as error:
            return "password authentication failed" in str(error)
        return True

    began = time.monotonic()
    with ThreadPoolExecutor(200) as pool:
        verdicts = sum(pool.map(is_judged, range(200)))
    assert verdicts <= 11 + 2 * (time.monotonic() - began)
