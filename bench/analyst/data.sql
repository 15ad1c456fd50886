-- Scale 1 is 4 million payments, about 0.5 GB as CSV with the rest. Values are scrambled by
-- arithmetic, so that every engine loads the same rows.

DROP TABLE IF EXISTS payments, refunds, customers, merchants;

CREATE TABLE merchants (
    id int PRIMARY KEY, name text NOT NULL, category text NOT NULL, parent int,
    fee numeric(5,4) NOT NULL
);
CREATE TABLE customers (
    id bigint PRIMARY KEY, email text NOT NULL, country text NOT NULL, joined date NOT NULL,
    tier smallint NOT NULL
);
CREATE TABLE payments (
    id bigint PRIMARY KEY, customer bigint NOT NULL, merchant int NOT NULL,
    amount numeric(12,2) NOT NULL, currency char(3) NOT NULL, status text NOT NULL,
    paid_at timestamptz NOT NULL, reference text NOT NULL, risk float8
);
CREATE TABLE refunds (
    id bigint PRIMARY KEY, payment bigint NOT NULL, amount numeric(12,2) NOT NULL,
    reason text NOT NULL
);

INSERT INTO merchants
SELECT n, 'merchant ' || n, 'category ' || n * 7 % 40, nullif(n / 4, 0), 0.005 + n % 25 / 1000.0
FROM generate_series(1, 5000) n;

INSERT INTO customers
SELECT n, 'user' || n || '@mail' || n % 97 || '.example',
       chr(65 + (n * n % 101 % 26)::int) || chr(65 + (n % 2)::int),
       date '2020-01-01' + (n * 7919 % 1461)::int, n % 13 % 4
FROM generate_series(1::bigint, 400000::bigint * :scale) n;

INSERT INTO payments
SELECT n, 1 + a % (380000 * :scale), 1 + (a % 5000) * (b % 5000) / 5000,
       (1 + (b % 997) * (a % 101)) / 100.0,
       (ARRAY['USD', 'USD', 'EUR', 'GBP', 'JPY'])[1 + b % 5],
       CASE WHEN a % 53 = 0 THEN 'failed' WHEN a % 211 = 0 THEN 'disputed' ELSE 'settled' END,
       timestamptz '2024-01-01 00:00+00' + n * 7 / :scale * interval '1 second',
       'order ' || md5(n::text), nullif(b % 1009, 0) / 1009.0
FROM (SELECT n, (n * n + 17) % 1000003 * 48271 % 2147483647 + n AS a,
             n * 69621 % 2147483647 * 16807 % 2147483647 AS b
      FROM generate_series(1::bigint, 4000000::bigint * :scale) n) scrambled;

INSERT INTO refunds
SELECT n, 1 + n * 104729 % (4000000 * :scale), (1 + n * 31 % 4999) / 100.0,
       (ARRAY['fraud', 'duplicate', 'returned', 'goodwill'])[1 + n % 7 % 4]
FROM generate_series(1::bigint, 200000::bigint * :scale) n;

CREATE INDEX ON payments (customer);
CREATE INDEX ON payments (paid_at);
CREATE INDEX ON refunds (payment);
VACUUM ANALYZE;
