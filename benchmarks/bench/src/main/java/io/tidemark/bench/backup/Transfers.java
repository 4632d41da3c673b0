package io.tidemark.bench.backup;

import io.tidemark.bench.check.ExpectedTable;
import io.tidemark.bench.check.HeldEpoch;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.watch.Poller;
import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntToLongFunction;

/** Numbered transactions, each of which moves money between two accounts and records that. */
public final class Transfers implements AutoCloseable {
  public static final List<String> TABLES =
      List.of(
          "CREATE TABLE accounts (id BIGINT PRIMARY KEY, amount BIGINT)",
          "CREATE TABLE transfers (id BIGINT PRIMARY KEY, amount BIGINT)",
          "INSERT INTO accounts SELECT id, 0 FROM generate_series(0, %d) AS id"
              .formatted(Transfers.ACCOUNTS - 1));

  private static final int ACCOUNTS = 1000;
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** How many transfers each epoch that was read had. */
  private final NavigableMap<Long, Integer> seen = new ConcurrentSkipListMap<>(Map.of(0L, 0));

  private final Poller poller;
  private int next;

  public Transfers(List<Gateway> gateways) {
    poller = new Poller(gateways, PERIOD, PATIENCE, this::transfer);
  }

  /** Checks that the tables are as they were at an epoch, and returns how many transfers it had. */
  public int check(HeldEpoch held, long epoch, Verdict verdict) throws SQLException {
    int made = Integer.parseInt(held.value("SELECT count(*) FROM transfers"));
    int least = Objects.requireNonNull(seen.floorEntry(epoch)).getValue();
    Map.Entry<Long, Integer> later = seen.ceilingEntry(epoch);
    int most = later == null ? least + 1 : later.getValue();
    if (made < least || made > most) {
      verdict.addWrong(
          "epoch %d had %d to %d transfers, not %d".formatted(epoch, least, most, made));
    }
    long[] balances = new long[ACCOUNTS];
    for (int number = 0; number < made; number++) {
      balances[payer(number)] -= amount(number);
      balances[payee(number)] += amount(number);
    }
    held.compare(new Amounts("accounts", ACCOUNTS, id -> balances[id]), verdict);
    held.compare(new Amounts("transfers", made, Transfers::amount), verdict);
    return made;
  }

  @Override
  public void close() {
    poller.close();
  }

  /**
   * A transfer whose outcome is unknown is sent again, and its key keeps it from counting twice.
   */
  private void transfer(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      try (ResultSet row =
          statement.executeQuery(
              "SELECT current_epoch(), count(*) FROM transfers WHERE id = " + next)) {
        if (row.next()) {
          next += row.getInt(2);
          seen.put(row.getLong(1), next);
        }
      }
      statement.execute(
          """
          BEGIN;
          INSERT INTO transfers VALUES (%1$d, %2$d);
          UPDATE accounts SET amount = amount - %2$d WHERE id = %3$d;
          UPDATE accounts SET amount = amount + %2$d WHERE id = %4$d;
          COMMIT
          """
              .formatted(next, amount(next), payer(next), payee(next)));
    }
  }

  private static int payer(int number) {
    return number % ACCOUNTS;
  }

  private static int payee(int number) {
    return (int) ((number * 7919L + 1) % ACCOUNTS);
  }

  private static long amount(int number) {
    return 1L + number % 97;
  }

  private record Amounts(String name, int slots, IntToLongFunction amounts)
      implements ExpectedTable {
    @Override
    public List<Heading> headings() {
      return List.of(Heading.count("id"), Heading.count("amount"));
    }

    @Override
    public long[] row(int id) {
      return new long[] {id, amounts.applyAsLong(id)};
    }
  }
}
