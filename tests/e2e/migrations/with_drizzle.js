import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { drizzle } from "drizzle-orm/node-postgres";

const { PGDATABASE, PGUSER, PGPASSWORD, PGHOST, PGPORT } = process.env;
const url = `postgres://${PGUSER}:${encodeURIComponent(PGPASSWORD)}@${PGHOST}:${PGPORT}/${PGDATABASE}`;
// It exits with 0 after some errors, so its output is what tells.
const kit = (...words) => execFileSync(
  "node_modules/.bin/drizzle-kit", [...words, "--dialect=postgresql", `--url=${url}`],
  { encoding: "utf8" });

assert.match(kit("push", "--schema=drizzle_schema.js"), /Changes applied/);
process.env.VERSION = "2";
assert.match(kit("push", "--schema=drizzle_schema.js"), /Changes applied/);
assert.match(kit("push", "--schema=drizzle_schema.js"), /No changes detected/);
kit("pull");
const pulled = readFileSync("drizzle/schema.ts", "utf8");
for (const part of [/pgEnum\("state", \['new', 'held', 'paid'\]\)/, /index\("by_state"\)/,
                    /onDelete\("cascade"\)/, /check\("positive"/, /generatedAlwaysAsIdentity/,
                    /id: serial\(\)/, /state\(\).default\('new'\)/]) {
  assert.match(pulled, part);
}

const { accounts, payments } = await import("./drizzle_schema.js");
const database = drizzle(url);
const [ann] = await database.insert(accounts).values({ name: "ann" }).returning();
await database.insert(payments).values(["paid", "held"].map((state) => ({ account: ann.id, state })));
const rows = await database.select().from(payments).orderBy(payments.state);
assert.deepEqual(rows.map((row) => row.state), ["held", "paid"]);
await database.$client.end();
