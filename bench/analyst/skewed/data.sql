-- Scale 1 is 3 million events. A few users, products and days have most of them, as in real data.
-- Values are scrambled by arithmetic, so that every engine loads the same rows.

DROP TABLE IF EXISTS events, order_lines, orders, products, users;

CREATE TABLE users (
    id int PRIMARY KEY, email text NOT NULL, city text NOT NULL, referrer int,
    signed_up timestamptz NOT NULL, tags text[] NOT NULL
);
CREATE TABLE products (
    id int PRIMARY KEY, title text NOT NULL, brand text NOT NULL, price numeric(10,2) NOT NULL
);
CREATE TABLE orders (
    id bigint PRIMARY KEY, buyer int NOT NULL, seller int NOT NULL, state text NOT NULL,
    placed_at timestamptz NOT NULL, shipped_at timestamptz
);
CREATE TABLE order_lines (
    order_id bigint, line int, product int NOT NULL, quantity int NOT NULL,
    discount numeric(4,2) NOT NULL, PRIMARY KEY (order_id, line)
);
CREATE TABLE events (
    id bigint PRIMARY KEY, visitor int NOT NULL, kind text NOT NULL, url text NOT NULL,
    at timestamptz NOT NULL, millis int NOT NULL, detail jsonb NOT NULL
);

-- a and b are uniform below 1,000,000. Dividing by one of them gives a heavy head and a long tail.
CREATE VIEW scrambled AS
SELECT n, (n * n + 29) % 1000003 * 48271 % 2147483647 % 1000000 AS a,
       n * 69621 % 2147483647 * 16807 % 2147483647 % 1000000 AS b
FROM generate_series(1::bigint, 3000000::bigint * :scale) n;

INSERT INTO users
SELECT n, 'Person' || n || '@host' || 1000 / (1 + a % 1000) || '.example',
       'city ' || 5000 / (1 + b % 5000), CASE WHEN a % 3 = 0 AND n > 1 THEN 1 + b % (n - 1) END,
       timestamptz '2022-01-01 00:00+00' + a * interval '1 minute',
       ARRAY['t' || a % 7, 't' || 7 + 100 / (1 + b % 100)]
FROM (SELECT * FROM scrambled LIMIT 200000 * :scale) s;

INSERT INTO products
SELECT n, initcap(substr(md5(n::text), 1, 8)) || ' model ' || b % 900,
       'brand ' || 300 / (1 + a % 300), (100 + b % 30000) / 100.0
FROM (SELECT * FROM scrambled LIMIT 50000) s;

INSERT INTO orders
SELECT n, CASE WHEN b % 2 = 0 THEN 1 + a * :scale / 5 ELSE 200000 / (1 + a % 200000) END,
       20000 / (1 + b % 20000),
       CASE WHEN a % 997 = 0 THEN 'lost' WHEN a % 19 = 0 THEN 'open' ELSE 'delivered' END,
       timestamptz '2024-01-01 00:00+00' + n * 30 / :scale * interval '1 second',
       CASE WHEN a % 19 <> 0 THEN timestamptz '2024-01-01 00:00+00'
           + (n * 30 / :scale + 3600 + b % 400000) * interval '1 second' END
FROM (SELECT * FROM scrambled LIMIT 1000000 * :scale) s;

INSERT INTO order_lines
SELECT 1 + (n - 1) / 3, (n - 1) % 3,
       CASE WHEN a % 3 = 0 THEN 1 + b % 50000 ELSE 50000 / (1 + b % 50000) END,
       20 / (1 + a % 20), a % 11 * (b % 3) / 100.0
FROM scrambled;

INSERT INTO events
SELECT n, CASE WHEN b % 4 = 0 THEN 200000 / (1 + a % 200000) ELSE 1 + a * :scale / 5 END,
       CASE WHEN b % 101 = 0 THEN 'purchase' WHEN b % 13 = 0 THEN 'cart' ELSE 'view' END,
       '/shop/' || 50 / (1 + a % 50) || '/item/' || b % 50000 || '?ref=' || a % 9,
       timestamptz '2024-01-01 00:00+00' + n * 10 / :scale * interval '1 second',
       5 + 100000 / (20 + b % 10007),
       ('{"device": "' || (ARRAY['phone', 'phone', 'laptop', 'tablet'])[1 + a % 4]
           || '", "geo": {"zone": ' || 40 / (1 + b % 40) || '}, "score": ' || a % 100 || '}')::jsonb
FROM scrambled;

DROP VIEW scrambled;
CREATE INDEX ON orders (buyer);
CREATE INDEX ON orders (seller);
CREATE INDEX ON order_lines (product);
CREATE INDEX ON events (visitor, at);
CREATE INDEX ON users (referrer);
VACUUM ANALYZE;
