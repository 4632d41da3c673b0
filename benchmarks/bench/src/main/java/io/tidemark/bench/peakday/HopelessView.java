package io.tidemark.bench.peakday;

import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.overload.Stage;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * A view that spends milliseconds on each new order. Old ones are cheap, so its backfill can end.
 */
final class HopelessView {
  static final String NAME = "hopeless";

  private HopelessView() {}

  /** Creates it and drops it after some time, whether or not its backfill has ended. */
  static void keepFor(RetryingClient client, Duration length)
      throws SQLException, InterruptedException, ExecutionException {
    long endMillis = System.currentTimeMillis() + length.toMillis();
    // A text of over 8,192 characters would make each row fail, which costs nothing.
    String definition =
        """
        CREATE MATERIALIZED VIEW IF NOT EXISTS hopeless WITH (history = 'available') AS
        SELECT country, sum(length(regexp_replace(repeat(md5(order_id::text), 250), '[0-9]', '', 'g'))) AS letters
        FROM orders WHERE ts > '%s' GROUP BY country
        """
            .formatted(Instant.now());
    FutureTask<String> creation =
        new FutureTask<>(() ->
            client.call(
                "the hopeless view",
                sql ->
                    System.currentTimeMillis() < endMillis ? Scripts.value(sql, definition) : ""));
    Thread creator = Thread.ofPlatform().daemon().start(creation);
    Stage.sleepUntil(endMillis);
    // From here on, the drop may make the creation fail.
    if (creation.isDone()) {
      creation.get();
    }
    do {
      client.value("DROP MATERIALIZED VIEW IF EXISTS " + NAME);
    } while (!creator.join(Duration.ofSeconds(1)));
  }
}
