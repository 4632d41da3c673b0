package io.tidemark.bench.watch;

import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Notes in which seconds relations were not live or were being built, and sources were stale. */
public final class StateWatcher implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final List<String> QUERIES =
      List.of(
          "SELECT name, state FROM tidemark.relations WHERE state <> 'live'",
          "SELECT name, 'stale' FROM tidemark.relations WHERE kind = 'source' AND staleness > INTERVAL '2 seconds'",
          "SELECT name, 'building' FROM tidemark.builds");

  /** A relation, and its state in {@code tidemark.relations}, "stale" or "building". */
  public record Seen(String name, String state) {
    public boolean refusesReads() {
      return !state.equals("building") && !state.equals("stale");
    }
  }

  private final long startMillis;
  private final Map<Seen, BitSet> seen =
      new TreeMap<>(Comparator.comparing(Seen::state).thenComparing(Seen::name));
  private final Poller poller;

  /** Seconds count from the given instant. */
  public StateWatcher(List<Gateway> gateways, long startMillis) {
    this.startMillis = startMillis;
    poller = new Poller(gateways, PERIOD, PATIENCE, this::look);
  }

  /** Returns what was seen in any of these seconds, and in how many. */
  public synchronized Map<Seen, Long> during(BitSet seconds) {
    Map<Seen, Long> counts = new LinkedHashMap<>();
    seen.forEach((what, when) -> {
      if (when.intersects(seconds)) {
        counts.put(what, when.stream().filter(seconds::get).count());
      }
    });
    return counts;
  }

  @Override
  public void close() {
    poller.close();
  }

  private void look(Connection connection) throws SQLException {
    for (String sql : QUERIES) {
      try (Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery(sql)) {
        while (rows.next()) {
          note(new Seen(rows.getString(1), rows.getString(2)));
        }
      }
    }
  }

  private synchronized void note(Seen what) {
    long millis = System.currentTimeMillis() - startMillis;
    if (millis >= 0) {
      seen.computeIfAbsent(what, _ -> new BitSet()).set((int) (millis / 1000));
    }
  }
}
