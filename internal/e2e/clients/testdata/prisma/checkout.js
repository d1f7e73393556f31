const { PrismaClient } = require("./client");

async function main() {
  const prisma = new PrismaClient({ transactionOptions: { maxWait: 60000, timeout: 60000 } });
  const { id } = await prisma.show.create({ data: { title: "Opening" } });
  const buyTicket = () =>
    prisma.$transaction(async (transaction) => {
      const { count } = await transaction.show.updateMany({ where: { id, available: { gt: 0 } }, data: { available: { decrement: 1 } } });
      if (count > 0) {
        await transaction.order.create({ data: { showId: id, price: "12.50", status: "paid" } });
      }
    });
  await Promise.all(Array.from({ length: 20 }, buyTicket));
  console.log(await prisma.show.findMany({ select: { available: true, _count: true } }), await prisma.order.aggregate({ _sum: { price: true } }));
  await prisma.$disconnect();
}

main();
