#!/usr/bin/python3
"""Run functions and triggers on Baton and PostgreSQL, and compare the servers' CPU time.

    bench/time_functions.py --baton 'port=5500' --baton-pid 4711 --postgres 'port=5432'

Both servers must be on this machine. Each figure is the least of a few runs. Answers must agree.
"""

import argparse
from typing import Any

import psycopg
from compare_plans import RUNS, cpu_seconds
from driver.cluster import value_of

SETUP = """
    SET client_min_messages = warning; SET jit = off; SET max_parallel_workers_per_gather = 0;
    DROP SCHEMA IF EXISTS timed CASCADE; CREATE SCHEMA timed; SET search_path = timed;
    CREATE TABLE account (id int PRIMARY KEY, cents bigint, changes int DEFAULT 0);
    CREATE TABLE stamped (LIKE account INCLUDING ALL);
    CREATE TABLE audited (LIKE account INCLUDING ALL);
    CREATE TABLE entry (account int, cents bigint);
    INSERT INTO account SELECT i, 1000 FROM generate_series(1, 200000) i;
    INSERT INTO stamped TABLE account; INSERT INTO audited TABLE account;
    CREATE FUNCTION plus(a int, b int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN a + b; END';
    CREATE FUNCTION gross(a int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + a / 5';
    CREATE FUNCTION total(n int) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE s bigint := 0; BEGIN FOR i IN 1..n LOOP s := s + i; END LOOP; RETURN s; END $$;
    CREATE FUNCTION fib(n int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN IF n < 2 THEN RETURN n; END IF; RETURN fib(n - 1) + fib(n - 2); END $$;
    CREATE FUNCTION fee(amount numeric, kind text) RETURNS text LANGUAGE plpgsql AS $$
        DECLARE rate numeric := 0.029;
        BEGIN
            IF kind IN ('1', '2') AND amount > 100 THEN rate := 0.015; END IF;
            RETURN kind || ':' || round(amount * rate + 0.30, 2);
        END $$;
    CREATE FUNCTION balance(key int) RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE c bigint; BEGIN SELECT cents INTO c FROM account WHERE id = key; RETURN c; END $$;
    CREATE FUNCTION pay(payer int, payee int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN
            UPDATE account SET cents = cents - 1 WHERE id = payer AND cents > 0;
            IF NOT FOUND THEN RAISE 'short'; END IF;
            UPDATE account SET cents = cents + 1 WHERE id = payee;
            INSERT INTO entry VALUES (payer, -1), (payee, 1);
            RETURN 1;
        END $$;
    CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN NEW.changes := OLD.changes + 1; RETURN NEW; END $$;
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO entry VALUES (NEW.id, NEW.cents - OLD.cents); RETURN NULL; END $$;
    CREATE TRIGGER t BEFORE UPDATE ON stamped FOR EACH ROW EXECUTE FUNCTION stamp();
    CREATE TRIGGER t AFTER UPDATE ON audited FOR EACH ROW EXECUTE FUNCTION audit()"""
UPDATE = "WITH u AS (UPDATE {} SET cents = cents + 1 RETURNING changes) SELECT sum(changes) FROM u"
WORK = {
    "2 million calls that add": "SELECT sum(plus(i, 1)) FROM generate_series(1, 2000000) i",
    "2 million calls of SQL": "SELECT sum(gross(i)) FROM generate_series(1, 2000000) i",
    "10 million turns of a loop": "SELECT total(10000000)",
    "1.7 million recursive calls": "SELECT fib(29)",
    "500,000 fees": "SELECT sum(length(fee(i, (i % 4)::text))) FROM generate_series(1, 500000) i",
    "200,000 lookups": "SELECT sum(balance(i)) FROM generate_series(1, 200000) i",
    "50,000 payments": "SELECT sum(pay(i, 200001 - i)) FROM generate_series(1, 50000) i",
    "200,000 BEFORE triggers": UPDATE.format("stamped"),
    "200,000 AFTER triggers": UPDATE.format("audited"),
}


def measure(conninfo: str, pid: int | None) -> dict[str, tuple[float, Any]]:
    results = {}
    with psycopg.connect(conninfo, autocommit=True) as session:
        session.execute(SETUP)
        server = pid or value_of(session, "SELECT pg_backend_pid()")
        for name, sql in WORK.items():
            times = []
            for _ in range(RUNS):
                start = cpu_seconds(server)
                answer = value_of(session, sql)
                times.append(cpu_seconds(server) - start)
            results[name] = min(times), answer
        session.execute("DROP SCHEMA timed CASCADE")
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baton", required=True)
    parser.add_argument("--baton-pid", required=True, type=int)
    parser.add_argument("--postgres", required=True)
    options = parser.parse_args()
    ours, theirs = measure(options.baton, options.baton_pid), measure(options.postgres, None)
    print(f"{'CPU seconds':30} Baton PostgreSQL ratio")
    for name, (seconds, answer) in ours.items():
        other, expected = theirs[name]
        if answer != expected:
            raise SystemExit(f"{name}: {answer}, where PostgreSQL gives {expected}")
        print(f"{name:30} {seconds:5.3f} {other:10.3f} {other / seconds:5.1f}")


if __name__ == "__main__":
    main()
