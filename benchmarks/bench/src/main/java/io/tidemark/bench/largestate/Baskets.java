package io.tidemark.bench.largestate;

import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The view {@code baskets}, and what it must hold. Each of the first orders opens a basket. A
 * quarter as many follow, and each adds to a basket that has long left memory.
 */
final class Baskets {
  static final String COLUMNS =
      "orders, units, buyer_id, seller_id, item_id, first_order, last_order";

  private static final int PARTITIONS = 64;
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final long RATE = 1_000_000;

  /** Its square fits in a long, and so does the sum of four billion remainders. */
  private static final long PRIME = 2_147_483_647;

  private static final long[] WEIGHTS = {40_503, 65_599, 92_821, 16_807, 48_271, 69_621, 39_373};

  private final long seed;
  private final long rows;
  private final Marketplace marketplace;

  Baskets(long seed, long rows) {
    this.seed = seed;
    this.rows = rows;
    marketplace =
        new Marketplace(
            seed, new Schedule(START_MILLIS, RATE, PARTITIONS), Marketplace.Population.FULL);
  }

  long rows() {
    return rows;
  }

  long events() {
    return rows + rows / 4;
  }

  /** Returns the statements that create the source and the view, and then start the events. */
  List<String> script() {
    return List.of(
        """
        CREATE SOURCE orders (order_id BIGINT, buyer_id BIGINT, seller_id BIGINT, item_id BIGINT, quantity INTEGER)
        WITH (connector = 'marketplace', stream = 'orders', seed = '%d', start = '%d', rate = '%d', partitions = '%d', events = '%d')
        """
            .formatted(seed, START_MILLIS, RATE, PARTITIONS, events()),
        "ALTER SOURCE orders PAUSE",
        """
        CREATE MATERIALIZED VIEW baskets AS
        SELECT (order_id - 1) %% %1$d AS basket, count(*) AS orders, sum(quantity) AS units,
               max(buyer_id) AS buyer_id, max(seller_id) AS seller_id, min(item_id) AS item_id,
               min(order_id) AS first_order, max(order_id) AS last_order
        FROM orders GROUP BY (order_id - 1) %% %1$d
        """
            .formatted(rows),
        "ALTER SOURCE orders RESUME");
  }

  /** Returns a basket's {@link #COLUMNS}. */
  long[] row(long basket) {
    long[] row = {0, 0, 0, 0, Long.MAX_VALUE, basket + 1, 0};
    Event order = new Event();
    for (long at = basket; at < events(); at += rows) {
      marketplace.generate(EventStream.ORDERS, (int) (at % PARTITIONS), at / PARTITIONS, order);
      row[0]++;
      row[1] += order.get(EventField.QUANTITY);
      row[2] = Math.max(row[2], order.get(EventField.BUYER_ID));
      row[3] = Math.max(row[3], order.get(EventField.SELLER_ID));
      row[4] = Math.min(row[4], order.get(EventField.ITEM_ID));
      row[6] = order.get(EventField.ORDER_ID);
    }
    return row;
  }

  /**
   * Returns a query for the count of rows and their {@link #checksum}. Squaring ties each value to
   * its row, so errors in different rows do not cancel out.
   */
  static String checksumQuery() {
    StringBuilder mix = new StringBuilder("basket");
    String[] columns = COLUMNS.split(", ", -1);
    for (int i = 0; i < columns.length; i++) {
      mix.append(" + ").append(columns[i]).append(" * ").append(WEIGHTS[i]);
    }
    return "SELECT count(*), sum(mix * mix %% %1$d) FROM (SELECT (%2$s) %% %1$d AS mix FROM baskets) AS mixes"
        .formatted(PRIME, mix);
  }

  long checksum() {
    return LongStream.range(0, rows).parallel().map(this::checksumOf).sum();
  }

  private long checksumOf(long basket) {
    long[] row = row(basket);
    long mix = basket;
    for (int i = 0; i < row.length; i++) {
      mix += row[i] * WEIGHTS[i];
    }
    mix %= PRIME;
    return mix * mix % PRIME;
  }
}
