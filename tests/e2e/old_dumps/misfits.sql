-- The folder beside this file is a dump of this database by release 0.2.0. Its regular expressions
-- knew only ASCII, and it let values and rows grow past their limits.

CREATE TABLE login (name text CONSTRAINT lower_case CHECK (name !~ '[[:upper:]]'),
                    CONSTRAINT filled CHECK (name <> ''));
INSERT INTO login VALUES ('Émile'), ('anna');

CREATE TABLE tag (id int PRIMARY KEY, name text);
CREATE UNIQUE INDEX one_ending ON tag (regexp_replace(name, '^\w*', ''));
CREATE UNIQUE INDEX one_word ON tag ((1)) WHERE name ~ '^\w+$';
CREATE INDEX by_rest ON tag ((1 / length(regexp_replace(name, '^\w*', ''))));
CREATE INDEX by_start ON tag (substring(name from '\w'));
INSERT INTO tag VALUES (1, 'café'), (2, 'naïve');

CREATE TABLE town (name text, code text GENERATED ALWAYS AS (regexp_replace(name, '^\w*', '')) STORED PRIMARY KEY);
CREATE TABLE street (town text REFERENCES town);
INSERT INTO town VALUES ('Köln'), ('Nîmes');
INSERT INTO street VALUES ('öln');

CREATE TABLE word (whole text,
                   short varchar(3) GENERATED ALWAYS AS (substring(whole from '\w+')) STORED NOT NULL);
INSERT INTO word VALUES ('Müller'), ('ok');

CREATE TABLE deep AS SELECT jsonb_set('{"a": 1.50, "bb": [0, "\n", null]}', '{bb,0}',
                                      (repeat('[', 256) || repeat(']', 256))::jsonb) AS one;
ALTER TABLE deep ADD many jsonb[];
UPDATE deep SET many = ARRAY[one];

SELECT format('CREATE TABLE wide (id int PRIMARY KEY, %s)', string_agg(format('c%s bigint', n), ', '))
  FROM generate_series(1, 480) n \gexec
INSERT INTO wide (id, c1) VALUES (1, 10), (2, 20);
ALTER TABLE wide ADD early text DEFAULT 'first';
INSERT INTO wide (id, early) VALUES (3, 'own');
SELECT format('ALTER TABLE wide ADD d%s bigint NOT NULL DEFAULT %s', n, n)
  FROM generate_series(1, 30) n \gexec
ALTER TABLE wide ADD note text DEFAULT E'it''s\ta \\', ADD nothing int;
ALTER TABLE wide ALTER d29 DROP DEFAULT, ALTER d30 SET DEFAULT 0;
