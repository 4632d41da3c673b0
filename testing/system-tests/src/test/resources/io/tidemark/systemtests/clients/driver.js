// Uses node-postgres as an application would. The argument is a port.
const assert = require("node:assert/strict");
const { Pool } = require("pg");

async function main() {
  const pool = new Pool({ host: "127.0.0.1", port: process.argv[2], user: "tidemark" });
  const query = {
    name: "by_ids",
    text: 'SELECT name, price, sold, added, photo, "Note" FROM items WHERE id = ANY($1)',
  };
  for (let run = 0; run < 2; run++) {
    assert.deepEqual((await pool.query(query, [[1, 3]])).rows, [
      {
        name: "lamp",
        price: "10.50",
        sold: true,
        added: new Date("2024-03-01T12:00:00Z"),
        photo: Buffer.from([1, 2]),
        Note: "größe",
      },
    ]);
  }
  await pool.query("CREATE TABLE from_node (n int PRIMARY KEY)");
  const client = await pool.connect();
  await client.query("BEGIN");
  assert.equal((await client.query("INSERT INTO from_node VALUES ($1), ($2)", [1, 2])).rowCount, 2);
  await client.query("COMMIT");
  await assert.rejects(client.query("INSERT INTO from_node VALUES (1)"), { code: "23505" });
  client.release();
  await pool.query("DROP TABLE from_node");
  await pool.end();
  console.log("done");
}

main();
