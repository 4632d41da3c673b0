package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.write.TablesRead;
import io.tidemark.query.write.Transaction;
import io.tidemark.query.write.Upload;
import io.tidemark.testkit.PostgresServer;
import io.tidemark.types.SqlException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random writes and queries give the counts, errors and rows that PostgreSQL gives. */
@Tag("slow")
class PostgresAgreesTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 150);
  private static PostgresServer server;

  private final Database database = Database.onHeap(5).create(RandomSql.SCHEMA);
  private final Client client = new Client(database);
  private java.sql.Statement postgres;

  @BeforeAll
  static void startPostgres() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stopPostgres() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void onRandomStatements(long seed) throws SQLException {
    RandomSql sql = new RandomSql(seed);
    Random random = new Random(seed);
    List<FakeAccess.Copy> copies = List.of(FakeAccess.Copy.values());
    client.access.copies = _ -> copies.get(random.nextInt(copies.size()));
    client.access.workerHas = _ -> random.nextInt(4) > 0;
    ReadCache cache = client.access.cache;
    try (Connection connection = server.connect()) {
      postgres = connection.createStatement();
      postgres.execute(
          "DROP TABLE IF EXISTS keyed, bag CASCADE;"
              + RandomSql.SCHEMA.replace("MATERIALIZED", ""));
      for (int round = 0; round < ROUNDS; round++) {
        String single = sql.write();
        assertThat(outcome(() -> client.write(single)))
            .as(single)
            .isEqualTo(expectedOutcome(single));
        compareTransaction(Stream.generate(sql::write).limit(random.nextInt(6)).toList());
        for (int i = 0; i < 4; i++) {
          client.access.cache = i % 2 == 0 ? cache : null;
          compareQuery(sql.query());
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void onRandomUpsertsAndTruncates(long seed) throws SQLException {
    RandomSql sql = new RandomSql(seed);
    try (Connection connection = server.connect()) {
      postgres = connection.createStatement();
      postgres.execute(
          "DROP TABLE IF EXISTS keyed, bag CASCADE;"
              + RandomSql.SCHEMA.replace("MATERIALIZED", ""));
      for (int round = 0; round < 3 * ROUNDS; round++) {
        String single = sql.upsertOrWrite();
        Object outcome = outcome(() -> client.write(single));
        assertThat(single.startsWith("TRUNCATE") && outcome instanceof Long ? 0L : outcome)
            .as(single)
            .isEqualTo(expectedOutcome(single));
        compareTransaction(Stream.generate(sql::upsertOrWrite).limit(round % 7).toList());
        compareQuery("SELECT * FROM keyed ORDER BY a, b");
        compareQuery("SELECT * FROM by_a ORDER BY a");
      }
    }
  }

  private void compareTransaction(List<String> writes) throws SQLException {
    Transaction transaction = Transaction.begin(_ -> {}, Upload.none(), new TablesRead());
    postgres.execute("BEGIN");
    for (String write : writes) {
      Object expected = expectedOutcome(write);
      assertThat(outcome(() -> client.write(transaction, write)))
          .as("%s in %s", write, writes)
          .isEqualTo(expected);
      if (!(expected instanceof Long)) {
        postgres.execute("ROLLBACK");
        return;
      }
    }
    postgres.execute("COMMIT");
    database.commit(transaction.request());
  }

  private void compareQuery(String query) throws SQLException {
    List<String> expected = new ArrayList<>();
    try (ResultSet rows = postgres.executeQuery(query)) {
      while (rows.next()) {
        expected.add(
            String.join(
                "|", rows.getString(1), rows.getString(2), rows.getString(3), rows.getString(4)));
      }
    }
    Client.Prepared prepared = client.prepare(query);
    assertThat(client.query(prepared)).as(query).isEqualTo(expected);
    assertThat(client.query(prepared)).as("again: " + query).isEqualTo(expected);
    assertThat(client.spilling(200).query(prepared)).as("spilled: " + query).isEqualTo(expected);
  }

  private Object expectedOutcome(String write) {
    try {
      return postgres.executeLargeUpdate(write);
    } catch (SQLException e) {
      return errorClass(e.getSQLState());
    }
  }

  private static Object outcome(LongSupplier write) {
    try {
      return write.getAsLong();
    } catch (SqlException e) {
      return errorClass(e.state().code());
    }
  }

  /** When different rows break different constraints, the order of the checks picks the code. */
  private static String errorClass(String code) {
    return "error of class " + code.substring(0, 2);
  }
}
