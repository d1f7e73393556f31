const assert = require("node:assert/strict");
const { Pool } = require("pg");

async function runTests() {
  const pool = new Pool({
    connectionString: process.env.DATABASE_URL,
    statement_timeout: 60000,
    lock_timeout: 30000,
    idle_in_transaction_session_timeout: 60000,
  });
  assert.equal((await pool.query("SHOW lock_timeout")).rows[0].lock_timeout, "30s");

  await pool.query(`CREATE TABLE orders (order_id serial PRIMARY KEY, seat_id int UNIQUE REFERENCES seats,
    details jsonb, tags text[], created_at timestamptz, receipt bytea, is_paid boolean)`);
  const order = { seat_id: 1, details: { a: [1, null] }, tags: ["x", 'y "z"'], created_at: new Date(1700000000123), receipt: Buffer.from([0, 255]), is_paid: true };
  const insert = `INSERT INTO orders (${Object.keys(order)}) VALUES ($1, $2, $3, $4, $5, $6) RETURNING *`;
  assert.deepEqual((await pool.query(insert, Object.values(order))).rows, [{ order_id: 1, ...order }]);
  await assert.rejects(pool.query(insert, Object.values(order)), { code: "23505", constraint: "orders_seat_id_key", table: "orders" });

  const claim = { name: "claim", text: "UPDATE seats SET buyer = $1 WHERE seat_id = $1" };
  const results = await Promise.all(Array.from({ length: 30 }, (_, index) => pool.query({ ...claim, values: [index + 1] })));
  assert.ok(results.every((result) => result.rowCount === 1));

  const client = await pool.connect();
  await client.query("BEGIN");
  await client.query("UPDATE seats SET buyer = NULL");
  await client.query("ROLLBACK");
  client.release();
  assert.deepEqual((await pool.query("SELECT sum(buyer) FROM seats")).rows, [{ sum: "465" }]);
  await pool.end();
}

runTests();
