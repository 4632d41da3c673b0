package io.tidemark.bench.peakday;

import io.tidemark.bench.check.ExpectedTable;
import io.tidemark.bench.check.ExpectedTable.Heading;
import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of the fraud rules, worked out from the orders that are not late, in order of time.
 */
final class FraudTables {
  private static final long WATERMARK_DELAY_MILLIS = 10_000;
  private static final long BURST_MILLIS = 60_000;
  private static final int BURST_ORDERS = 100;
  private static final long HOP_MILLIS = 5000;
  private static final long STEP_MILLIS = 1000;

  private record Order(
      long id, int buyer, byte country, boolean placed, int seller, byte quantity, int cents) {}

  /** The buyers of the orders that were placed in one millisecond. */
  private record Placed(long millis, int[] buyers) {}

  private record ById(String name, List<Heading> headings, int slots, Map<Integer, long[]> rows)
      implements ExpectedTable {
    @Override
    public long @Nullable [] row(int id) {
      return rows.get(id);
    }
  }

  private final Map<Integer, long[]> bursts = new HashMap<>();
  private final Map<Integer, long[]> hops = new HashMap<>();

  /** Each row has a seller, whole cents, and millionths of a cent. One long would overflow. */
  private final Map<Integer, long[]> dollars = new HashMap<>();

  private final ClosedMinutes minutes = new ClosedMinutes();
  private final Marketplace marketplace;
  private final long[] watermarks;
  private final Deque<Placed> lastMinute = new ArrayDeque<>();
  private final int[] inMinute;
  private final long[] lastMillis;
  private final byte[] lastCountry;

  /** Takes in each partition's orders up to its end offset. */
  FraudTables(Marketplace marketplace, long[] ends) {
    int slots = marketplace.population().buyers() + 1;
    inMinute = new int[slots];
    lastMillis = new long[slots];
    lastCountry = new byte[slots];
    this.marketplace = marketplace;
    watermarks = new long[ends.length];
    replay(ends);
  }

  List<ExpectedTable> tables() {
    Heading buyer = Heading.count("buyer_id");
    Heading seen = new Heading("last_seen", ExpectedTable.Unit.MILLIS);
    return List.of(
        new ById(
            "buyer_bursts",
            List.of(buyer, Heading.count("orders"), Heading.count("peak"), seen),
            inMinute.length,
            bursts),
        new ById(
            "country_hops", List.of(buyer, Heading.count("hops"), seen), inMinute.length, hops),
        new ById(
            "seller_dollars",
            List.of(
                Heading.count("seller_id"),
                new Heading("trunc(dollars, 2)", ExpectedTable.Unit.CENTS),
                Heading.count("(mod(dollars * 100, 1) * 1000000)::bigint")),
            marketplace.population().sellers() + 1,
            dollars));
  }

  ClosedMinutes minutes() {
    return minutes;
  }

  /** Returns the partitions' watermarks, in milliseconds. */
  LongSummaryStatistics watermarks() {
    return LongStream.of(watermarks).summaryStatistics();
  }

  /** Returns the rows of {@code country_hops}, by buyer. */
  Map<Integer, long[]> hops() {
    return hops;
  }

  private void replay(long[] ends) {
    Schedule schedule = marketplace.schedule();
    NavigableMap<Long, List<Order>> waiting = new TreeMap<>();
    long[] next = new long[ends.length];
    Event event = new Event();
    for (long until = schedule.startMillis(); !Arrays.equals(next, ends); until += STEP_MILLIS) {
      for (int partition = 0; partition < ends.length; partition++) {
        long end =
            Math.min(ends[partition], schedule.endOffset(EventStream.ORDERS, partition, until));
        for (; next[partition] < end; next[partition]++) {
          marketplace.generate(EventStream.ORDERS, partition, next[partition], event);
          long millis = event.get(EventField.TS);
          if (millis >= watermarks[partition]) {
            waiting.computeIfAbsent(millis, _ -> new ArrayList<>()).add(orderOf(event));
            watermarks[partition] =
                Math.max(watermarks[partition], millis - WATERMARK_DELAY_MILLIS);
          }
        }
      }
      Map<Long, List<Order>> complete =
          waiting.headMap(LongStream.of(watermarks).min().orElseThrow());
      complete.forEach(this::take);
      complete.clear();
    }
    waiting.forEach(this::take);
  }

  private static Order orderOf(Event event) {
    return new Order(
        event.get(EventField.ORDER_ID),
        (int) event.get(EventField.BUYER_ID),
        (byte) event.get(EventField.COUNTRY),
        event.get(EventField.KIND) == 0,
        (int) event.get(EventField.SELLER_ID),
        (byte) event.get(EventField.QUANTITY),
        (int) event.get(EventField.UNIT_PRICE));
  }

  private void take(long millis, List<Order> orders) {
    orders.sort(Comparator.comparingLong(Order::id));
    for (Order order : orders) {
      countHop(millis, order);
      countDollars(millis, order);
      minutes.add(millis, order.country, order.buyer, order.cents);
    }
    countBursts(
        new Placed(millis, orders.stream().filter(Order::placed).mapToInt(Order::buyer).toArray()));
  }

  private void countDollars(long millis, Order order) {
    long second = Math.floorDiv(millis - marketplace.schedule().startMillis(), 1000);
    if (order.placed && second >= 0) {
      long[] row = dollars.computeIfAbsent(order.seller, _ -> new long[] {order.seller, 0, 0});
      long millionths = row[2] + Rates.at(second, order.country) * order.quantity * order.cents;
      row[1] += millionths / 1_000_000;
      row[2] = millionths % 1_000_000;
    }
  }

  private void countHop(long millis, Order order) {
    if (millis - lastMillis[order.buyer] < HOP_MILLIS
        && order.country != lastCountry[order.buyer]) {
      hops.merge(
          order.buyer,
          new long[] {order.buyer, 1, millis},
          (old, _) -> new long[] {order.buyer, old[1] + 1, millis});
    }
    lastMillis[order.buyer] = millis;
    lastCountry[order.buyer] = order.country;
  }

  /** A frame has both its ends, and all the orders of the same instant. */
  private void countBursts(Placed now) {
    lastMinute.add(now);
    IntStream.of(now.buyers).forEach(buyer -> inMinute[buyer]++);
    while (lastMinute.element().millis < now.millis - BURST_MILLIS) {
      IntStream.of(lastMinute.remove().buyers).forEach(buyer -> inMinute[buyer]--);
    }
    for (int buyer : now.buyers) {
      int count = inMinute[buyer];
      if (count >= BURST_ORDERS) {
        bursts.merge(
            buyer,
            new long[] {buyer, 1, count, now.millis},
            (old, _) -> new long[] {buyer, old[1] + 1, Math.max(old[2], count), now.millis});
      }
    }
  }
}
