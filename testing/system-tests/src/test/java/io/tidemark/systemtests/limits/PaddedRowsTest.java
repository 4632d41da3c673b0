package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgConnection;

/** A char(n) is stored without its padding, so its rows can be far larger as they are sent. */
@Timeout(300)
class PaddedRowsTest extends SmallClusterTest {
  @Test
  void aBinaryRowHasTheLimitOfOneInText() throws Exception {
    try (Connection client = small.cluster.connect(0)) {
      client.unwrap(PGConnection.class).setPrepareThreshold(-1);
      client.unwrap(PgConnection.class).getQueryExecutor().addBinaryReceiveOid(Oid.BPCHAR_ARRAY);
      try (PreparedStatement query =
          client.prepareStatement(
              "SELECT array_agg('a'::char(2000)) FROM generate_series(1, 40000)")) {
        assertThatThrownBy(query::executeQuery)
            .hasMessageContaining("a row of the result takes more than");
      }
    }
  }

  @Test
  void aSubscriberGetsMorePaddingThanTheHeapHolds() throws Exception {
    small.run("CREATE TABLE padded (id int PRIMARY KEY, c char(2000))");
    try (Connection client = small.cluster.connect(0)) {
      CopyOut rows =
          client
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "COPY (SUBSCRIBE (SELECT id%s FROM padded)) TO STDOUT"
                      .formatted(", c".repeat(50)));
      assertThat(rows.readFromCopy()).asString().contains("commit");
      small.run("INSERT INTO padded SELECT g, 'a' FROM generate_series(1, 4000) g");

      for (int left = 4000; left > 0; ) {
        left -= rows.readFromCopy().length > 100_000 ? 1 : 0;
      }
      assertThat(rows.readFromCopy()).asString().contains("commit");
      client.abort(Runnable::run);
    }
  }
}
