-- A key that is NOT VALID has still bound every row that came after it.
CREATE TABLE payee (name text, code text GENERATED ALWAYS AS (regexp_replace(name, '\W', '', 'g')) STORED PRIMARY KEY);
CREATE TABLE payment (code text);
ALTER TABLE payment ADD FOREIGN KEY (code) REFERENCES payee NOT VALID;
INSERT INTO payee VALUES ('Zoë');
INSERT INTO payment SELECT code FROM payee;

-- The function now refuses this row.
CREATE TABLE plan (months int);
CREATE INDEX by_months ON plan (array_fill(0, ARRAY[months]));
INSERT INTO plan VALUES (NULL), (2);
