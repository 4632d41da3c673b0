// Runs a migration with TypeORM against the port that is given, and prints "done".
const assert = require("node:assert/strict");
const { DataSource, EntitySchema, Table, TableIndex } = require("typeorm");

class Items1700000000000 {
  async up(runner) {
    const columns = [
      { name: "id", type: "int", isPrimary: true },
      { name: "name", type: "varchar", length: "20", default: "'none'" },
    ];
    await runner.createTable(new Table({ name: "items", columns }));
    await runner.createIndex("items", new TableIndex({ name: "by_name", columnNames: ["name"] }));
  }

  async down(runner) {
    await runner.dropTable("items");
  }
}

class Names1700000000001 {
  async up(runner) {
    await runner.query("CREATE MATERIALIZED VIEW names AS SELECT name, count(*)::int AS n FROM items GROUP BY name");
  }

  async down(runner) {
    await runner.query("DROP MATERIALIZED VIEW names");
  }
}

async function main() {
  const item = new EntitySchema({
    name: "items",
    columns: { id: { type: "int", primary: true }, name: { type: "varchar", default: "none" } },
  });
  const source = new DataSource({
    type: "postgres",
    url: `postgresql://typeorm@127.0.0.1:${process.argv[2]}/tidemark`,
    entities: [item],
    migrations: [Items1700000000000, Names1700000000001],
    migrationsTransactionMode: "each",
  });
  await source.initialize();
  try {
    // TypeORM would give this table a SERIAL column.
    await source.query(
      `CREATE TABLE migrations (id bigint DEFAULT extract(epoch FROM now()) * 1000, "timestamp" bigint, name text)`,
    );
    assert.equal((await source.runMigrations()).length, 2);
    assert.equal((await source.runMigrations()).length, 0);
    await source.getRepository(item).save({ id: 1 });
    assert.deepEqual(await source.query("TABLE names"), [{ name: "none", n: 1 }]);
    await source.undoLastMigration();
    await source.undoLastMigration();
    assert.equal(await source.createQueryRunner().hasTable("items"), false);
  } finally {
    await source.destroy();
  }
  console.log("done");
}

main();
