import assert from "node:assert/strict";
import { DataSource, EntitySchema } from "typeorm";

const id = { type: Number, primary: true, generated: true };

async function open(states, more = {}) {
  const entities = [
    new EntitySchema({
      name: "account",
      columns: { id, name: { type: String, length: 40, unique: true, comment: "As printed" } } }),
    new EntitySchema({
      name: "payment",
      columns: {
        id,
        amount: { type: "numeric", precision: 18, scale: 2 },
        state: { type: "enum", enum: states, default: "new" },
        made: { type: "timestamptz", createDate: true },
        ...more },
      relations: { account: { type: "many-to-one", target: "account", onDelete: "CASCADE" } },
      indices: [{ columns: ["state"] }],
      checks: [{ expression: "amount > 0" }] })];
  const source = await new DataSource({ type: "postgres", entities }).initialize();
  await source.synchronize();
  const pending = await source.driver.createSchemaBuilder().log();
  assert.deepEqual(pending.upQueries.map((each) => each.query), []);
  return source;
}

const first = await open(["new", "paid", "lost"]);
const account = await first.getRepository("account").save({ name: "ann" });
await first.getRepository("payment").save({ amount: "1.50", state: "paid", account });
await first.destroy();

const second = await open(["new", "held", "paid"], { tags: { type: "text", array: true, nullable: true } });
await second.transaction((manager) => manager.save("payment", { amount: "2", state: "held", account }));
const payments = await second.getRepository("payment").find(
  { relations: { account: true }, order: { state: "ASC" } });
assert.deepEqual(payments.map((each) => [each.state, each.account.name]),
                 [["held", "ann"], ["paid", "ann"]]);
await second.dropDatabase();
await second.destroy();
