CREATE TABLE payment (id int PRIMARY KEY, score float8, memo text, CHECK (memo ~ '^INV'));
CREATE INDEX by_bucket ON payment (width_bucket(score, 0, 100, 100));
CREATE UNIQUE INDEX by_number ON payment (substring(memo from '(INV|INV-\d+)(-\d+)?')) WHERE id = 7 OR id > 2000;
CREATE INDEX by_memo ON payment (lower(memo));
INSERT INTO payment SELECT g, g % 100, 'INV-' || g FROM generate_series(1, 2000) g;

CREATE TABLE mark (id int PRIMARY KEY, at pg_lsn UNIQUE);
INSERT INTO mark SELECT g, ('0/' || to_hex(g))::pg_lsn FROM generate_series(1, 2000) g;
INSERT INTO mark VALUES (0, 'FFFFFFFF/FFFFFFFF'), (-1, '7FFFFFFF/FFFFFFFF');

CREATE TABLE spot (at pg_lsn PRIMARY KEY, note text);
CREATE INDEX ON spot (upper(note));
INSERT INTO spot SELECT at, 'n' || id FROM mark;
CREATE TABLE visit (at pg_lsn REFERENCES spot);
INSERT INTO visit VALUES ('FFFFFFFF/FFFFFFFF');
