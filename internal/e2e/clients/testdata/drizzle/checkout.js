const { and, count, eq, gt, sql, sum } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/node-postgres");
const { orders, shows } = require("./schema");

async function main() {
  const db = drizzle(process.env.DATABASE_URL);
  const [{ id }] = await db.insert(shows).values({ title: "Opening" }).returning();
  const buyTicket = () =>
    db.transaction(async (transaction) => {
      const { rowCount } = await transaction.update(shows).set({ available: sql`${shows.available} - 1` }).where(and(eq(shows.id, id), gt(shows.available, 0)));
      if (rowCount > 0) {
        await transaction.insert(orders).values({ showId: id, price: "12.50" });
      }
    });
  await Promise.all(Array.from({ length: 20 }, buyTicket));
  console.log(await db.select({ count: count(), total: sum(orders.price) }).from(orders));
  await db.$client.end();
}

main();
