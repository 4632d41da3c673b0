package io.tidemark.bench.largestate;

import io.tidemark.bench.wire.Gateway;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Reads baskets at random, each connection one after another, and checks every answer. */
record ColdReads(Baskets baskets, List<Gateway> gateways, int connections) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Reads for this long, and describes the rate and the latency. */
  String run(Duration length) throws InterruptedException, ExecutionException {
    List<Callable<Histogram>> readers =
        IntStream.range(0, connections)
            .<Callable<Histogram>>mapToObj(
                i -> () -> read(gateways.get(i % gateways.size()), length))
            .toList();
    Histogram micros = new Histogram(3);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Histogram> reader : threads.invokeAll(readers)) {
        micros.add(reader.get());
      }
    }
    return String.format(
        Locale.ROOT,
        "%,d a second on %d connections, all right; p50 %.2f  p99 %.2f  max %.2f ms",
        micros.getTotalCount() / length.toSeconds(),
        connections,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3);
  }

  private Histogram read(Gateway gateway, Duration length) throws SQLException {
    Histogram micros = new Histogram(3);
    try (Connection connection = gateway.connect(PATIENCE);
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT " + Baskets.COLUMNS + " FROM baskets WHERE basket = ?")) {
      for (long begun = System.nanoTime(); System.nanoTime() - begun < length.toNanos(); ) {
        long basket = ThreadLocalRandom.current().nextLong(baskets.rows());
        query.setLong(1, basket);
        long sent = System.nanoTime();
        try (ResultSet answer = query.executeQuery()) {
          micros.recordValue((System.nanoTime() - sent) / 1000);
          check(basket, answer);
        }
      }
    }
    return micros;
  }

  private void check(long basket, ResultSet answer) throws SQLException {
    long[] expected = baskets.row(basket);
    long[] row = new long[answer.next() ? expected.length : 0];
    for (int i = 0; i < row.length; i++) {
      row[i] = answer.getLong(i + 1);
    }
    if (!Arrays.equals(row, expected) || answer.next()) {
      throw new IllegalStateException(
          "basket %d should be the one row %s, and is %s"
              .formatted(basket, Arrays.toString(expected), Arrays.toString(row)));
    }
  }
}
