// Usage: DATABASE_URL=... MEDUSA_DISABLE_TELEMETRY=true medusa exec ./medusa_checkout.js
// Runs BUYER_COUNT checkouts of one product with CONCURRENCY clients, and checks outcomes and stock.
const assert = require("node:assert/strict");
const flows = require("@medusajs/medusa/core-flows");
exports.__esModule = true;
exports.default = async function runCheckouts({ container }) {
  const buyerCount = Number(process.env.BUYER_COUNT ?? 3), concurrency = Number(process.env.CONCURRENCY ?? 1), sku = `ticket${Date.now()}`;
  const runWorkflow = async (name, input) => (await flows[`${name}Workflow`](container).run({ input })).result;
  const [channel] = await runWorkflow("createSalesChannels", { salesChannelsData: [{ name: sku }] });
  const [region] = await runWorkflow("createRegions", { regions: [{ name: sku, currency_code: "eur", payment_providers: ["pp_system_default"] }] });
  const [location] = await runWorkflow("createStockLocations", { locations: [{ name: sku }] });
  await runWorkflow("linkSalesChannelsToStockLocation", { id: location.id, add: [channel.id] });
  const [product] = await runWorkflow("createProducts", { products: [{ title: sku, status: "published", sales_channels: [{ id: channel.id }],
    options: [{ title: "Area", values: ["Standing"] }], variants: [{ title: "Standing", sku, options: { Area: "Standing" }, prices: [{ amount: 50, currency_code: "eur" }] }] }] });
  const inventory = container.resolve("inventory"), [item] = await inventory.listInventoryItems({ sku });
  await inventory.updateInventoryItems({ id: item.id, requires_shipping: false });
  await inventory.createInventoryLevels({ inventory_item_id: item.id, location_id: location.id, stocked_quantity: 1000 });
  async function runCheckout(buyerIndex) {
    const cart = await runWorkflow("createCart", { region_id: region.id, sales_channel_id: channel.id, email: `${sku}.${buyerIndex}@example.test`, items: [{ variant_id: product.variants[0].id, quantity: 1 }] });
    const collection = await runWorkflow("createPaymentCollectionForCart", { cart_id: cart.id });
    await runWorkflow("createPaymentSessions", { payment_collection_id: collection.id, provider_id: "pp_system_default" });
    await runWorkflow("completeCart", { id: cart.id });
    return "completed";
  }
  const outcomeCounts = {}, startTime = Date.now();
  let startedCount = 0;
  await Promise.all(Array.from({ length: concurrency }, async () => {
    while (startedCount < buyerCount) {
      const outcome = await runCheckout(startedCount++).catch((error) => String(error.message).slice(-90));
      outcomeCounts[outcome] = (outcomeCounts[outcome] ?? 0) + 1;
    }
  }));
  const elapsedMs = Date.now() - startTime, [level] = await inventory.listInventoryLevels({ inventory_item_id: item.id });
  console.log(`RESULT concurrency=${concurrency} elapsed_ms=${elapsedMs} reserved_quantity=${level.reserved_quantity}`, JSON.stringify(outcomeCounts));
  assert.deepEqual(outcomeCounts, { completed: buyerCount });
  assert.equal(Number(level.reserved_quantity), buyerCount);
};
