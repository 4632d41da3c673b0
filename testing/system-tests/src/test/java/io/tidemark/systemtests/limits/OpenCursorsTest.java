package io.tidemark.systemtests.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The cursors of queries that are too small to be refused alone count together. */
@Timeout(300)
class OpenCursorsTest extends SmallClusterTest {
  @Test
  void cursorsOverTheCatalogAreRefusedBeforeTheyFillTheHeap() throws SQLException {
    assertTooManyAreRefused("SELECT * FROM pg_attribute a JOIN pg_class c ON c.oid = a.attrelid");
  }

  @Test
  void cursorsOfLookUpsAreRefusedBeforeTheyFillTheHeap() throws SQLException {
    small.run("CREATE TABLE notes (id int PRIMARY KEY, note text)");
    small.run("INSERT INTO notes SELECT g, repeat(md5(g::text), 4) FROM generate_series(0, 999) g");
    assertTooManyAreRefused(
        "SELECT * FROM notes WHERE id = ANY (ARRAY%s)"
            .formatted(IntStream.range(0, 1000).boxed().toList()));
  }

  private static void assertTooManyAreRefused(String query) throws SQLException {
    try (Connection client = small.cluster.connect(0)) {
      client.setAutoCommit(false);
      assertThatThrownBy(() -> open(client, query, 990))
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("53000"));
      assertThat(small.run(query)).isNotEmpty();
      client.rollback();
      open(client, query, 50);
    }
  }

  private static void open(Connection client, String query, int cursors) throws SQLException {
    for (int i = 0; i < cursors; i++) {
      Statement statement = client.createStatement();
      statement.setFetchSize(10);
      assertThat(statement.executeQuery(query).next()).isTrue();
    }
  }
}
