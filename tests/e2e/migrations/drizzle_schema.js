import { sql } from "drizzle-orm";
import { check, index, integer, numeric, pgEnum, pgTable, serial, timestamp, varchar }
  from "drizzle-orm/pg-core";

const changed = process.env.VERSION === "2";

export const state = pgEnum("state", changed ? ["new", "held", "paid"] : ["new", "paid"]);
export const accounts = pgTable("accounts", {
  id: integer().primaryKey().generatedAlwaysAsIdentity(),
  name: varchar({ length: 40 }).notNull().unique() });
export const payments = pgTable("payments", {
  id: serial().primaryKey(),
  account: integer().references(() => accounts.id, { onDelete: "cascade" }),
  amount: numeric({ precision: 18, scale: 2 }),
  state: state().default("new"),
  ...(changed ? { made: timestamp().defaultNow() } : {}) },
(table) => [index("by_state").on(table.state), check("positive", sql`${table.amount} > 0`)]);
