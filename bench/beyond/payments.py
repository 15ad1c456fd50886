"""One payment, sent as a pipeline and as one call of a function. A fifth go to eight merchants."""

import dataclasses

from .workloads import Workload, noise

STATEMENTS = """
    UPDATE accounts SET balance = balance + :cents WHERE id = :payee;
    UPDATE accounts SET balance = balance - :cents WHERE id = :payer;
    INSERT INTO transfers VALUES (nextval('ids'), :payer, :payee, :cents, now());"""
# A payee's number is below its payer's, so that two payments never deadlock.
CHOICES = """\\set payer greatest(:one, :other, 8) + 1
    \\set payee case when random(1, 5) = 1 then :one % 8 else least(:one, :other) end
    \\set cents random(1, 9999)
"""

PIPELINED = Workload(
    name="payments", unit_bytes=130,
    schema=f"""
        CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, owner text NOT NULL);
        CREATE TABLE transfers (id bigint PRIMARY KEY, sender bigint NOT NULL,
                                receiver bigint NOT NULL, amount bigint NOT NULL, at timestamptz);
        CREATE SEQUENCE ids;
        CREATE FUNCTION pay(payer bigint, payee bigint, cents bigint) RETURNS void
            LANGUAGE plpgsql AS $$ BEGIN {STATEMENTS.replace(':', '')} END $$""",
    rows={"accounts": f"n, 0, {noise('n', 2)}",
          "transfers": "n - :units, n, n * 7919 % :units, 0, timestamptz '2026-01-01 00:00+00'"},
    indexes=["CREATE INDEX ON transfers (sender, at)", "CREATE INDEX ON transfers (receiver, at)"],
    variables=lambda units: {"one": units - 1, "other": units - 1},
    writes=[(1, f"{CHOICES}\\startpipeline\nBEGIN;{STATEMENTS}\nCOMMIT;\n\\endpipeline")],
    reports={"sent": "SELECT count(*), sum(amount) FROM transfers WHERE sender /*+ 0*/ = :one"},
    audit="""SELECT made, moved - held
             FROM (SELECT count(*) AS made, sum(amount * (receiver - sender)) AS moved
                   FROM transfers) AS t, (SELECT sum(balance * id) AS held FROM accounts) AS a""")
CALLED = dataclasses.replace(PIPELINED, name="payment-calls",
                             writes=[(1, f"{CHOICES}SELECT pay(:payer, :payee, :cents);")])
PAYMENTS = {workload.name: workload for workload in (PIPELINED, CALLED)}
