package io.tidemark.bench.peakday;

import io.tidemark.bench.check.Analysis;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.overload.Stage;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.connectors.marketplace.Marketplace;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Pins an epoch, and groups, joins and sorts all its buyers several times. */
final class Analyst {
  private static final int ROUNDS = 4;

  private final Marketplace marketplace;
  private final List<Analysis.Result> results = new CopyOnWriteArrayList<>();
  private volatile @Nullable Offsets pinned;

  Analyst(Marketplace marketplace) {
    this.marketplace = marketplace;
  }

  void work(RetryingClient client, Duration length) throws SQLException, InterruptedException {
    String epoch = client.value("SELECT pin_epoch()");
    long startMillis = System.currentTimeMillis();
    int partitions = marketplace.schedule().partitions();
    pinned =
        client
            .call("the pin's offsets", sql -> Offsets.read(at(epoch, sql), partitions))
            .orElseThrow();
    for (int round = 1; round <= ROUNDS; round++) {
      for (Analysis query : Analysis.values()) {
        long askedMillis = System.currentTimeMillis();
        results.add(client.call("the analyst's " + query, sql -> query.ask(at(epoch, sql))));
        Stage.announce(
            "The analyst's %s took %d ms"
                .formatted(query, System.currentTimeMillis() - askedMillis));
      }
      Stage.sleepUntil(startMillis + length.toMillis() * round / ROUNDS);
    }
    client.value("SELECT release_epoch(" + epoch + ")");
  }

  void check(Verdict verdict) {
    Offsets offsets = pinned;
    if (offsets != null) {
      Analysis.check(marketplace, offsets, results, verdict);
    }
  }

  private static Connection at(String epoch, Connection connection) throws SQLException {
    Scripts.value(connection, "SET read_epoch = " + epoch);
    return connection;
  }
}
