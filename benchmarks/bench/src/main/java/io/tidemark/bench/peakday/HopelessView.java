package io.tidemark.bench.peakday;

import com.google.common.collect.Comparators;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.overload.Stage;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * A view that is cheap until its backfill has ended, and then spends milliseconds on each order.
 */
final class HopelessView {
  static final String NAME = "hopeless";

  /** A view is left behind only once it has lost ground for some seconds. */
  private static final Duration SHORTEST = Duration.ofSeconds(15);

  private static final Duration FIRST_GRACE = Duration.ofSeconds(5);

  private HopelessView() {}

  /** Returns for how much of a day it is costly. */
  static Duration lengthIn(Duration day) {
    return Comparators.max(day.dividedBy(15), SHORTEST);
  }

  static void keepFor(RetryingClient client, Duration length)
      throws SQLException, InterruptedException, ExecutionException {
    Duration grace = FIRST_GRACE;
    while (!attempt(client, Instant.now().plus(grace), length)) {
      Stage.announce("The hopeless view's backfill took over " + grace.toSeconds() + " s");
      grace = grace.multipliedBy(3);
    }
  }

  /**
   * Creates and drops it, and returns false at once if its costly orders begin before it is built.
   */
  private static boolean attempt(RetryingClient client, Instant costlyFrom, Duration length)
      throws SQLException, InterruptedException, ExecutionException {
    // A text of over 8,192 characters would make each row fail, which costs nothing.
    String definition =
        """
        CREATE MATERIALIZED VIEW IF NOT EXISTS hopeless WITH (history = 'available') AS
        SELECT country, sum(length(regexp_replace(repeat(md5(order_id::text), 250), '[0-9]', '', 'g'))) AS letters
        FROM orders WHERE ts > '%s' GROUP BY country
        """
            .formatted(costlyFrom);
    FutureTask<String> creation =
        new FutureTask<>(() ->
            client.call(
                "the hopeless view",
                sql -> Instant.now().isBefore(costlyFrom) ? Scripts.value(sql, definition) : ""));
    Thread creator = Thread.ofPlatform().daemon().start(creation);
    Stage.sleepUntil(costlyFrom.toEpochMilli());
    // From here on, the drop may make the creation fail.
    boolean isBuilt = creation.isDone();
    if (isBuilt) {
      creation.get();
      Thread.sleep(length);
    }
    do {
      client.value("DROP MATERIALIZED VIEW IF EXISTS " + NAME);
    } while (!creator.join(Duration.ofSeconds(1)));
    return isBuilt;
  }
}
