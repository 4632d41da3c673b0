package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.plan.ddl.CatalogChanges;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writes while a worker's disk has no room for any row. */
class FullDiskWritesTest extends GatewayFixture {
  @Test
  void aTransactionGoesByItsKeysIfItOnlyDeletes() throws IOException {
    cluster.stored = new HeapShard();
    client.query("CREATE TABLE more (n bigint PRIMARY KEY)");
    cluster.catalog = CatalogChanges.apply(cluster.catalog, cluster.ddl.getFirst(), List.of());
    client.query(
        "INSERT INTO notes VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT INTO more VALUES (1), (2)");
    cluster.diskFull = true;
    String deletes =
        "DELETE FROM notes WHERE n = 3; DELETE FROM more WHERE n = 2; DELETE FROM notes WHERE n = 1; ";
    for (String other :
        List.of(
            "UPDATE notes SET label = 'z' WHERE n = 2",
            "INSERT INTO more VALUES (2)",
            "INSERT INTO more VALUES (2) ON CONFLICT DO NOTHING",
            "TRUNCATE more")) {
      assertThat(client.query(deletes + other)).contains("ERROR 53000");
    }
    assertThat(client.query("BEGIN; " + deletes + "COMMIT")).endsWith("COMMIT", "ready I");
    assertThat(client.value("SELECT sum(n) FROM notes WHERE n IN (1, 2, 3)")).isEqualTo("2");
    assertThat(client.value("SELECT sum(n) FROM more WHERE n IN (1, 2)")).isEqualTo("1");
  }

  @Test
  void aDeleteGoesByItsKeysAndAnUpdateIsRefused() throws IOException {
    cluster.stored = new HeapShard();
    client.query("INSERT INTO notes VALUES (1, 'a'), (2, 'b')");
    cluster.diskFull = true;
    assertThat(client.query("UPDATE notes SET label = 'c'")).startsWith("ERROR 53000");
    assertThat(client.query("DELETE FROM notes WHERE n = 1"))
        .containsExactly("DELETE 1", "ready I");
    assertThat(client.value("SELECT n FROM notes WHERE n IN (1, 2)")).isEqualTo("2");
  }
}
