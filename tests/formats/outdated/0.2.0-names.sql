CREATE ROLE clerk;
CREATE SCHEMA books;
CREATE VIEW keeper AS SELECT 'clerk'::regrole::text AS who, '{books}'::regnamespace[]::text AS what;
CREATE TABLE entry (id int, author regrole DEFAULT 'clerk');

CREATE TABLE parent (id int, code int);
CREATE UNIQUE INDEX by_code ON parent (code);
CREATE TABLE child (code int REFERENCES parent (code));
ALTER TABLE parent ADD UNIQUE USING INDEX by_code DEFERRABLE INITIALLY DEFERRED;
INSERT INTO parent VALUES (1, 1), (2, 2), (4, 4);
