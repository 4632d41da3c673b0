package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.heap.HeapShard;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Writes while a worker's disk has no room for any row. */
class FullDiskWritesTest extends GatewayFixture {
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
