CREATE TABLE person (
  id int PRIMARY KEY,
  name text CONSTRAINT one_word CHECK (name !~ '\s'),
  letters text GENERATED ALWAYS AS (regexp_replace(name, '\W', '', 'g')) STORED UNIQUE,
  CONSTRAINT has_letters CHECK (name ~ '\w'));
CREATE INDEX plain_names ON person (id) WHERE name ~ '^\w+$';
INSERT INTO person SELECT g, 'n' || g FROM generate_series(3, 2000) g;
INSERT INTO person VALUES (1, 'Müller'), (2, U&'Anna\2003Lena');

-- The two keys differ only while their last letters do not count as letters.
CREATE TABLE tag (id int PRIMARY KEY, name text);
CREATE UNIQUE INDEX one_ending ON tag (regexp_replace(name, '^\w*', ''));
INSERT INTO tag VALUES (1, 'café'), (2, 'naïve');

-- A new value would leave the child without its parent.
CREATE TABLE town (name text, code text GENERATED ALWAYS AS (substring(name from '\w+')) STORED PRIMARY KEY);
CREATE TABLE street (town text REFERENCES town);
INSERT INTO town VALUES ('Köln');
INSERT INTO street VALUES ('K');

-- No value of this one changes.
CREATE TABLE letter (id int PRIMARY KEY, body text, word text GENERATED ALWAYS AS (substring(body from '\w+')) STORED);
INSERT INTO letter SELECT g, 'dear ' || repeat('.', 1000) FROM generate_series(1, 3000) g;
CREATE TABLE log_end AS SELECT pg_current_wal_lsn() AS at;
