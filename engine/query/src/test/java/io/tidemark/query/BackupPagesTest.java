package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.storage.TableId;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackupPagesTest {
  @Test
  void aPageOfWideRowsIsBoundedInBytes() {
    Client client =
        new Client(Database.onHeap(1).create("CREATE TABLE t (id int PRIMARY KEY, body text)"));
    client.write("INSERT INTO t SELECT i, repeat('x', 100000) FROM generate_series(1, 130) i");
    TableId table =
        StoredLayouts.of(client.database.catalog(), client.database.relation("t").id()).table();
    byte[] start = new WireWriter().writeTable(table).writeBytes(null).toBytes();

    byte[] page =
        client.database.requests.read(
            BackupPages.request(start, Map.of()), client.database.shards().getFirst(), _ -> null);

    assertThat(page.length).isBetween(100_000, 4 << 20);
    assertThat(BackupPages.next(page)).isNotNull();
  }
}
