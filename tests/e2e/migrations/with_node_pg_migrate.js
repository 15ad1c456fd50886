import assert from "node:assert/strict";
import { runner } from "node-pg-migrate";
import pg from "pg";

const client = new pg.Client();
await client.connect();
const migrate = (direction) => runner({
  dbClient: client, dir: "steps", migrationsTable: "pgmigrations", direction, count: Infinity });

assert.equal((await migrate("up")).length, 2);
assert.equal((await migrate("up")).length, 0);
await client.query("INSERT INTO accounts (name) VALUES ('ann')");
const { rows } = await client.query(
  "INSERT INTO payments (account, cents, state) VALUES (1, 150, $1) RETURNING state", ["settled"]);
assert.deepEqual(rows, [{ state: "settled" }]);
assert.equal((await migrate("down")).length, 2);
await client.end();
