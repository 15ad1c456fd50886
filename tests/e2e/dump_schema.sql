-- Something of each kind that `baton dump` must carry over, some under awkward names.

CREATE SCHEMA "we""ird; DROP SCHEMA public; --";
CREATE SEQUENCE "we""ird; DROP SCHEMA public; --"."it's a \ counter"
    AS integer START WITH 500 INCREMENT BY -5 MINVALUE 0 MAXVALUE 1000;
CREATE SEQUENCE unused START WITH 42;

CREATE TABLE "we""ird; DROP SCHEMA public; --"."../Täble
'x'" (
    "select" text PRIMARY KEY,
    "a,b"    int NOT NULL
        DEFAULT nextval('"we""ird; DROP SCHEMA public; --"."it''s a \ counter"'),
    "%s{}"   text DEFAULT 'it''s \ here'
);
INSERT INTO "we""ird; DROP SCHEMA public; --"."../Täble
'x'" ("select")
SELECT 'k''\' || n FROM generate_series(1, 50) AS n;

CREATE TABLE parent (
    id      bigint GENERATED ALWAYS AS IDENTITY (START WITH 10 INCREMENT BY 3) PRIMARY KEY,
    dropped int,
    code    varchar(8) NOT NULL CONSTRAINT one_code UNIQUE,
    amount  numeric(12,2) CONSTRAINT positive CHECK (amount > 0)
);
ALTER TABLE parent DROP COLUMN dropped;
INSERT INTO parent (code, amount) SELECT 'c' || n, n / 4.0 FROM generate_series(1, 100) AS n;

CREATE TABLE child (
    parent bigint REFERENCES parent ON DELETE CASCADE,
    line   serial,
    note   text,
    PRIMARY KEY (parent, line)
);
INSERT INTO child (parent, note) SELECT 10 + 3 * (n % 20), 'n' || n FROM generate_series(1, 90) AS n;
CREATE INDEX child_note ON child (note DESC, line);
CREATE UNIQUE INDEX child_upper ON child (upper(note)) WHERE line > 10;

CREATE TABLE keyless (t text, b bytea, f float8, at timestamptz, span interval, yes boolean);
INSERT INTO keyless VALUES
    (E'tab\tline\nreturn\r\\.\n\\N', '\x00ff0a', 0.1, '2025-03-30 01:30:00.000001+02', '-1 day 2 s', true),
    ('\.', '', 'NaN', 'infinity', '1 year', false),
    ('', NULL, 1e-300, NULL, NULL, NULL),
    ('', NULL, 1e-300, NULL, NULL, NULL),
    (repeat('long ', 100000), NULL, NULL, NULL, NULL, NULL);

CREATE TABLE extremes (id bigint PRIMARY KEY);
INSERT INTO extremes VALUES (-9223372036854775808), (0), (9223372036854775807);
CREATE TABLE empty (id int PRIMARY KEY);

CREATE VIEW older AS SELECT id FROM parent;
CREATE VIEW newer AS SELECT id, amount FROM parent WHERE amount > 20;
CREATE OR REPLACE VIEW older AS SELECT id FROM newer;

CREATE TABLE seat (
    id     int PRIMARY KEY DEFERRABLE,
    place  int UNIQUE INITIALLY DEFERRED,
    parent bigint REFERENCES parent DEFERRABLE INITIALLY DEFERRED,
    label  text GENERATED ALWAYS AS ('seat ' || place::text) STORED
);
INSERT INTO seat SELECT n, n, 10 FROM generate_series(1, 20) AS n;
UPDATE seat SET id = id + 1, place = 21 - place;
