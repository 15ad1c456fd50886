-- The folder beside this file is a dump of this database by release 0.2.0, which could not restore
-- it. That database also had these, which no later release takes:
--
--   CREATE ROLE climber;
--   ALTER ROLE climber SET "search_path=public; ALTER ROLE climber SUPERUSER; --".x = 1;
--   ALTER ROLE climber SET "nothing=at".x = 1;

CREATE ROLE senior;
CREATE ROLE junior;
ALTER ROLE junior SET search_path = "$user", "it's; odd";
CREATE SCHEMA books;
CREATE TYPE state AS ENUM ('open');
CREATE TABLE books.entry (state state);
INSERT INTO books.entry VALUES ('open');
GRANT USAGE ON SCHEMA books TO senior;
GRANT SELECT ON books.entry TO senior WITH GRANT OPTION;
SET ROLE senior;
GRANT SELECT ON books.entry TO junior;
RESET ROLE;
REVOKE USAGE ON SCHEMA books FROM senior;

CREATE TABLE marked (code text NOT NULL);
INSERT INTO marked VALUES (U&'\FEFFa');
CREATE UNIQUE INDEX gone ON marked (code);
ALTER TABLE marked REPLICA IDENTITY USING INDEX gone;
DROP INDEX gone;

CREATE TABLE earlier (n bigint, relation regclass);
CREATE TABLE later (id int GENERATED ALWAYS AS IDENTITY);
ALTER SEQUENCE later_id_seq AS bigint;
CREATE VIEW report AS SELECT 1 AS n;
CREATE INDEX by_id ON later (id);
ALTER TABLE earlier ALTER n SET DEFAULT nextval('later_id_seq'), ADD CHECK (relation <> 'later'::regclass);
INSERT INTO earlier (relation) VALUES ('report'), ('by_id');

CREATE TABLE outbox (xid xid8);
INSERT INTO outbox VALUES ('5000000000');
