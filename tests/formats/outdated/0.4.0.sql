CREATE TABLE loan (id int PRIMARY KEY, rate real, usual real);
CREATE INDEX ON loan (usual) WHERE rate IN (usual, 0.1, 0.5);
CREATE INDEX ON loan (usual) WHERE rate NOT IN (usual, 0.1, 0.5);
INSERT INTO loan VALUES (1, 0.1, 0.2), (2, 0.3, 0.2);

CREATE FUNCTION norm(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper(t)';
CREATE SCHEMA app;
SET search_path = app;
SET TimeZone = 'Asia/Tokyo';
CREATE FUNCTION norm(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(t)';
CREATE FUNCTION key_of(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT norm(t)';
CREATE FUNCTION day_of(t timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT t::date';
CREATE TABLE person (id int PRIMARY KEY, name text, at timestamptz);
CREATE UNIQUE INDEX ON person (key_of(name));
CREATE INDEX ON person (day_of(at));
INSERT INTO person VALUES (1, 'Ab', '2020-01-01 01:00');

CREATE TABLE offer (id int PRIMARY KEY, name text, rate real, usual real,
  is_usual bool GENERATED ALWAYS AS (rate IN (usual, 0.1, 0.5)) STORED);
CREATE UNIQUE INDEX ON offer (key_of(name));
CREATE INDEX ON offer (rate) WHERE is_usual;
INSERT INTO offer VALUES (1, 'Ab', 0.1, 0.2);

CREATE TABLE quote (name text, rate real, usual real);
CREATE INDEX ON quote (key_of(name)) WHERE rate IN (usual, 0.1, 0.5);
INSERT INTO quote VALUES ('Ab', 0.1, 0.2);
