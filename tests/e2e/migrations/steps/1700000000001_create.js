export function up(pgm) {
  pgm.createType("state", ["new", "paid"]);
  pgm.createTable("accounts", { id: "id", name: { type: "varchar(40)", notNull: true, unique: true } });
  pgm.createTable("payments", {
    id: "id",
    account: { type: "integer", references: "accounts", onDelete: "CASCADE" },
    amount: { type: "bigint", check: "amount > 0" },
    state: { type: "state", default: "new" },
    made: { type: "timestamp", default: pgm.func("current_timestamp") } });
}
