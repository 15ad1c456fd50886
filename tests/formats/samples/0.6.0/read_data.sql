-- What a sample's folder and its dump must both give.
SELECT count(*), sum(balance), md5(string_agg(accounts::text, ',' ORDER BY id)) FROM books.accounts;
SELECT count(*), md5(string_agg(transfers::text, ',' ORDER BY day, number)) FROM books.transfers;
SELECT a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, md5(large) FROM kinds ORDER BY a;
SELECT * FROM books.notes ORDER BY mood;
SELECT * FROM books.rich ORDER BY id;
SELECT tableoid::regclass::text, count(*), md5(string_agg(events::text, ',' ORDER BY id))
FROM books.events GROUP BY 1 ORDER BY 1;
SELECT id, details -> 'tags' FROM books.events WHERE details @> '{"shop": 3}' ORDER BY id;
SELECT count(*) FROM books.transfers WHERE last_digit(account) = 7;
SELECT count(*), sum(count) FROM books.marks;
SELECT id, md5(nearly_half_a_page) FROM wide ORDER BY id;
SELECT policyname, qual FROM pg_policies;
INSERT INTO books.events (id) VALUES (70) RETURNING flags;
SELECT pg_get_indexdef(indexrelid) FROM pg_index ORDER BY 1;
SELECT pg_get_constraintdef(oid) FROM pg_constraint ORDER BY 1;
INSERT INTO books.accounts (owner) VALUES ('new') RETURNING id > 600, balance, region;
