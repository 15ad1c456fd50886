-- The folder beside this file is a dump of this database by release 0.2.0. Each key is generated,
-- and gets a NULL or a duplicate from regular expressions that know more than ASCII.

CREATE TABLE mark (word text, sign text GENERATED ALWAYS AS (substring(word from '\W')) STORED PRIMARY KEY);
INSERT INTO mark VALUES ('Zoë'), ('a-b');
CREATE VIEW marks AS SELECT sign, word FROM mark GROUP BY sign;

CREATE TABLE feed (word text, sign text GENERATED ALWAYS AS (substring(word from '\W')) STORED NOT NULL UNIQUE);
ALTER TABLE feed REPLICA IDENTITY USING INDEX feed_sign_key;
INSERT INTO feed VALUES ('Zoë');

CREATE TABLE town (name text, rest text GENERATED ALWAYS AS (regexp_replace(name, '^\w*', '')) STORED PRIMARY KEY);
INSERT INTO town VALUES ('Köln'), ('Nîmes');
CREATE VIEW towns AS SELECT rest, name FROM town GROUP BY rest;
