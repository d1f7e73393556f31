const { sql } = require("drizzle-orm");
const { bigserial, check, index, integer, numeric, pgEnum, pgTable, text, timestamp } = require("drizzle-orm/pg-core");

const status = pgEnum("status", ["held", "paid"]);
const shows = pgTable(
  "shows",
  { id: integer().primaryKey().generatedAlwaysAsIdentity(), title: text().notNull().unique(), available: integer().notNull().default(10) },
  (table) => [check("not_oversold", sql`${table.available} >= 0`)],
);
const orders = pgTable(
  "orders",
  {
    id: bigserial({ mode: "number" }).primaryKey(),
    showId: integer("show_id").references(() => shows.id, { onDelete: "cascade" }),
    price: numeric({ precision: 8, scale: 2 }),
    status: status().default("held"),
    createdAt: timestamp("created_at").defaultNow(),
  },
  (table) => [index().on(table.status, table.createdAt.desc())],
);

module.exports = { status, shows, orders };
