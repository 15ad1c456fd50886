-- The forms that came with cluster version 6. sample.sql has none, since 0.5.0 must run it too.
CREATE TABLE apart (id int PRIMARY KEY, balance bigint, note text, currency char(3));
INSERT INTO apart SELECT n, n * 100, repeat(md5(n::text), 3), 'EUR' FROM generate_series(1, 1500) n;
ALTER TABLE apart ALTER note SET STORAGE EXTERNAL;
INSERT INTO apart SELECT n, n * 100, repeat(md5(n::text), 3), 'CHF' FROM generate_series(1501, 3000) n;

CREATE TABLE as_they_came (id uuid PRIMARY KEY, made timestamptz, amount int)
  WITH (row_order = insertion);
CREATE INDEX covering ON as_they_came (made) INCLUDE (amount);
INSERT INTO as_they_came
  SELECT md5(n::text)::uuid, timestamptz '2026-01-01 00:00Z' + n * interval '1 minute', n
  FROM generate_series(1, 4000) AS n;

ALTER DATABASE baton SET default_transaction_isolation = 'repeatable read';
CHECKPOINT;
SELECT FROM baton_keep_snapshot('before', '366 days');
UPDATE apart SET note = repeat(md5(note), 4) WHERE id % 500 = 0;
DELETE FROM as_they_came WHERE amount % 900 = 0;
