-- Release 0.3.0 ran this much,
CREATE TABLE trade (id int, doc jsonb,
  at timestamptz GENERATED ALWAYS AS (make_timestamptz(2009 + id, 7, 1, 12, 0, 0, 'MSK')) STORED);
CREATE INDEX ON trade (make_timestamptz(2009 + id, 7, 1, 12, 0, 0, 'MSK'));
CREATE TABLE watched (id int,
  at timestamptz GENERATED ALWAYS AS (make_timestamptz(2009 + id, 7, 1, 12, 0, 0, 'MSK')) STORED);
INSERT INTO trade VALUES (1, '{"tags": ["a", "b"]}');
INSERT INTO watched VALUES (1);
-- and the next release the rest.
CREATE INDEX ON trade USING gin ((doc -> 'tags'));
CREATE TABLE trades (LIKE trade INCLUDING GENERATED) PARTITION BY RANGE (id);
ALTER TABLE trades ATTACH PARTITION trade DEFAULT;

CREATE FUNCTION is_eight(at timestamptz) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
  IF at <> '2010-07-01 08:00Z' THEN RAISE 'not eight'; END IF; RETURN true; END $$;
ALTER TABLE watched ADD CONSTRAINT eight CHECK (is_eight(at));
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
CREATE TRIGGER pass AFTER DELETE ON watched FOR EACH ROW EXECUTE FUNCTION pass();
CREATE ROLE clerk;
GRANT SELECT ON watched TO clerk;
ALTER TABLE watched ENABLE ROW LEVEL SECURITY;
CREATE POLICY late ON watched USING (at > '2010-07-01 08:30Z');

CREATE TABLE rate (id int, factor float8);
INSERT INTO rate VALUES (1, 1 / 3.0);
CREATE FUNCTION rates() RETURNS SETOF rate LANGUAGE sql AS 'TABLE public.rate';
CREATE VIEW rate_ids AS SELECT id FROM rates();
CREATE FUNCTION spelled(float8) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::text; END';
SET extra_float_digits = -10;
CREATE INDEX ON rate (spelled(factor));

CREATE TABLE amount AS SELECT 7 AS n;
CREATE FUNCTION amounts() RETURNS SETOF amount LANGUAGE sql AS 'TABLE public.amount';
CREATE MATERIALIZED VIEW kept AS SELECT n FROM amounts();
ALTER TABLE amount ALTER n TYPE text;
