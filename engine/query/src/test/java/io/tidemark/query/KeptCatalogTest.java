package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeptCatalogTest {
  @Test
  void aPlanDoesNotKeepTheCatalogThatItWasMadeFor() {
    Client client =
        new Client(
            Database.onHeap(2)
                .create("CREATE TABLE t (a int PRIMARY KEY, b int); CREATE INDEX ON t (b)"));
    client.write("INSERT INTO t VALUES (1, 1)");
    List<Client.Prepared> plans =
        Stream.of(
                "SELECT a FROM t WHERE a = 1",
                "SELECT a FROM t WHERE b = 1",
                "SELECT a FROM t ORDER BY b LIMIT 1",
                "SELECT count(*) FROM t WHERE a + b > 0",
                "SELECT x.a FROM t x JOIN t y ON x.a = y.b")
            .map(client::prepare)
            .toList();
    WeakReference<Catalog> planned = new WeakReference<>(client.database.catalog());

    client.database.create("CREATE TABLE later (a int)");
    System.gc();

    assertThat(planned.get() == null).isTrue();
    plans.forEach(plan -> assertThat(client.query(plan)).containsExactly("1"));
  }
}
