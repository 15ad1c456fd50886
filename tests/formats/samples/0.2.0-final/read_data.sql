-- What a sample's folder and its dump must both give.
SELECT count(*), sum(balance), md5(string_agg(accounts::text, ',' ORDER BY id)) FROM books.accounts;
SELECT count(*), md5(string_agg(transfers::text, ',' ORDER BY day, number)) FROM books.transfers;
SELECT a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, md5(large) FROM kinds ORDER BY a;
SELECT * FROM books.notes ORDER BY mood;
SELECT * FROM books.rich ORDER BY id;
SELECT pg_get_indexdef(indexrelid) FROM pg_index ORDER BY 1;
SELECT pg_get_constraintdef(oid) FROM pg_constraint ORDER BY 1;
INSERT INTO books.accounts (owner) VALUES ('new') RETURNING id > 600, balance, region;
