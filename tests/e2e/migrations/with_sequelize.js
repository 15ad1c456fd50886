import assert from "node:assert/strict";
import { DataTypes, Sequelize } from "sequelize";

const { PGDATABASE, PGUSER, PGPASSWORD, PGHOST, PGPORT } = process.env;
const database = new Sequelize(PGDATABASE, PGUSER, PGPASSWORD, {
  dialect: "postgres", host: PGHOST, port: PGPORT, logging: false });

function define(states, more = {}) {
  const Account = database.define("account", {
    name: { type: DataTypes.STRING(40), unique: true, allowNull: false } });
  const Payment = database.define("payment", {
    amount: { type: DataTypes.DECIMAL(18, 2), comment: "In euros" },
    state: { type: DataTypes.ENUM(...states), defaultValue: "new" },
    ...more }, { indexes: [{ fields: ["state"] }] });
  Account.hasMany(Payment, { onDelete: "CASCADE" });
  return { Account, Payment };
}

define(["new", "paid"]);
await database.sync();
const { Account, Payment } = define(["new", "held", "paid"], { note: DataTypes.JSONB });
await database.sync({ alter: true });

const schema = database.getQueryInterface();
const columns = await schema.describeTable("payments");
assert.deepEqual(columns.state.special.sort(), ["held", "new", "paid"]);
assert.equal(columns.state.defaultValue, "new");
assert.equal(columns.id.primaryKey, true);
assert.equal(columns.amount.comment, "In euros");
assert.deepEqual((await schema.showIndex("payments")).map((index) => index.name),
                 ["payments_pkey", "payments_state"]);
const [key] = await schema.getForeignKeyReferencesForTable("payments");
assert.equal(key.referencedTableName, "accounts");

const ann = await Account.create({ name: "ann" });
await database.transaction((transaction) => Payment.bulkCreate(
  ["paid", "held", "new"].map((state) => ({ state, amount: "1.50", accountId: ann.id })),
  { transaction }));
const [found] = await Account.findAll({ include: Payment, order: [[Payment, "state"]] });
assert.deepEqual(found.payments.map((payment) => payment.state), ["new", "held", "paid"]);
await Account.upsert({ id: ann.id, name: "anne" });
await database.drop({});
await database.close();
