// node-postgres as an application uses it. It connects as the PG* variables say.
import assert from "node:assert/strict";
import pg from "pg";

const pool = new pg.Pool({ max: 4 });
await pool.query(`CREATE TABLE payments (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  amount numeric(12, 2) CHECK (amount > 0), at timestamptz, receipt bytea, tags text[],
  detail jsonb, settled bool, reference uuid UNIQUE)`);

// Parameters go as untyped text, but for a Buffer, which goes as binary.
const payment = {
  amount: "10.50", at: new Date("2026-01-31T23:59:59.250Z"), receipt: Buffer.from([0, 255]),
  tags: ["a,b", "naïve", null], detail: { lines: [1, 2] }, settled: true,
  reference: "00000000-0000-0000-0000-000000000007",
};
const insert = {
  name: "pay",
  text: `INSERT INTO payments (${Object.keys(payment)}) VALUES ($1, $2, $3, $4, $5, $6, $7) RETURNING *`,
};
const pay = (client, change) =>
  client.query({ ...insert, values: Object.values({ ...payment, ...change }) });

assert.deepEqual((await pay(pool)).rows, [{ id: "1", ...payment }]);
await assert.rejects(pay(pool), { code: "23505", constraint: "payments_reference_key" });
await Promise.all(Array.from({ length: 20 }, () => pay(pool, { reference: null })));

const client = await pool.connect();
await client.query("BEGIN");
await pay(client, { reference: null });
await assert.rejects(pay(client, { amount: -1 }), { code: "23514", table: "payments" });
await client.query("ROLLBACK");
const some = await client.query({ text: "SELECT id FROM payments", rows: 5 });
assert.equal(some.rows.length, 21);
const found = await client.query("SELECT count(*)::int FROM payments WHERE id = ANY ($1)", [[1, 99]]);
assert.deepEqual(found.rows, [{ count: 1 }]);
const [updated, total] = await client.query(
  "UPDATE payments SET settled = false; SELECT sum(amount), interval '1 day 2 hours' FROM payments");
assert.equal(updated.rowCount, 21);
assert.deepEqual([total.rows[0].sum, total.rows[0].interval.hours], ["220.50", 2]);
await client.query("CREATE TABLE kept AS SELECT * FROM payments WHERE id <= $1", [3]);
client.release();
await pool.end();
