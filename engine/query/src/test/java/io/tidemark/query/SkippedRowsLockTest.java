package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.types.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;

class SkippedRowsLockTest {
  private static final String READ = "SELECT count(*) FROM tidemark.skipped_rows";

  private final Client client =
      new Client(
          Database.onHeap(4)
              .create(
                  """
                  CREATE TABLE t (id int PRIMARY KEY, n int);
                  CREATE MATERIALIZED VIEW v WITH (on_error = 'skip') AS SELECT id, 10 / n AS q FROM t;
                  """));

  @Test
  void skippedRowsAreNotShownInTheMiddleOfALargeWrite() {
    client.write("INSERT INTO t VALUES (1, 0)");
    client.errors =
        List.of(new RelationStatus.Suspended(client.database.relation("v").id(), "too slow"));
    assertThat(client.query(READ)).containsExactly("1");

    client.errors = List.of(new TableLock(client.database.relation("t").id(), 1));
    assertThat(Client.failureOf(() -> client.query(READ))).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
  }
}
