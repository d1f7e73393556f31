const { DataTypes, Op, Sequelize } = require("sequelize");

async function main() {
  const sequelize = new Sequelize(process.env.DATABASE_URL, { logging: false });
  const Show = sequelize.define("show", {
    title: { type: DataTypes.STRING, unique: true },
    available: { type: DataTypes.INTEGER, allowNull: false, defaultValue: 10, comment: "Unsold seats" },
  });
  const Order = sequelize.define("order", { price: DataTypes.DECIMAL(8, 2), status: DataTypes.ENUM("held", "paid") });
  Show.hasMany(Order);
  await sequelize.sync();
  await sequelize.sync({ alter: true });
  const schema = sequelize.getQueryInterface();
  console.log(Object.entries(await schema.describeTable("shows")).sort(), Object.entries(await schema.describeTable("orders")).sort());
  console.log((await schema.showIndex("shows")).map((index) => index.definition));

  for (let attempt = 0; attempt < 2; attempt++) {
    const [show, isCreated] = await Show.findOrCreate({ where: { title: "Opening" } });
    console.log(show.available, isCreated);
  }
  const buyTicket = () =>
    sequelize.transaction(async (transaction) => {
      const show = await Show.findOne({ where: { title: "Opening", available: { [Op.gt]: 0 } }, lock: true, transaction });
      if (show) {
        await show.decrement("available", { transaction });
        await show.createOrder({ price: "12.50", status: "paid" }, { transaction });
      }
    });
  await Promise.all(Array.from({ length: 20 }, buyTicket));
  const show = await Show.findOne({ include: Order });
  console.log(show.available, show.orders.length, await Order.sum("price"));
  await Show.create({ title: "Opening" }).catch((error) => console.log(error.name, error.fields));
  await sequelize.drop({});
  await sequelize.close();
}

main();
