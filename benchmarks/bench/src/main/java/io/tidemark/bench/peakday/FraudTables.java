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
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

  private record ById(
      String name, List<Heading> headings, int slots, IntFunction<long @Nullable []> rows)
      implements ExpectedTable {
    @Override
    public long @Nullable [] row(int id) {
      return rows.apply(id);
    }
  }

  private final Map<Integer, long[]> bursts = new HashMap<>();
  private final Map<Integer, long[]> hops = new HashMap<>();

  /** Each seller has whole cents, and then millionths of a cent. One long would overflow. */
  private final long[] dollars;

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
    dollars = new long[2 * (marketplace.population().sellers() + 1)];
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
            bursts::get),
        new ById(
            "country_hops",
            List.of(buyer, Heading.count("hops"), seen),
            inMinute.length,
            hops::get),
        new ById(
            "seller_dollars",
            List.of(
                Heading.count("seller_id"),
                new Heading("trunc(dollars, 2)", ExpectedTable.Unit.CENTS),
                Heading.count("(mod(dollars * 100, 1) * 1000000)::bigint")),
            marketplace.population().sellers() + 1,
            seller ->
                dollars[2 * seller] + dollars[2 * seller + 1] == 0
                    ? null
                    : new long[] {seller, dollars[2 * seller], dollars[2 * seller + 1]}));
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

  /** The partitions are read side by side, and then the four rules are applied so. */
  private void replay(long[] ends) {
    List<NavigableMap<Long, List<Order>>> waiting = new ArrayList<>();
    LongStream.of(ends).forEach(_ -> waiting.add(new TreeMap<>()));
    long[] next = new long[ends.length];
    Schedule schedule = marketplace.schedule();
    for (long step = 0; !Arrays.equals(next, ends); step++) {
      long until = schedule.startMillis() + step * STEP_MILLIS;
      IntStream.range(0, ends.length)
          .parallel()
          .forEach(partition -> {
            long end =
                Math.min(ends[partition], schedule.endOffset(EventStream.ORDERS, partition, until));
            read(partition, next[partition], end, waiting.get(partition));
            next[partition] = end;
          });
      takeBefore(LongStream.of(watermarks).min().orElseThrow(), waiting);
    }
    takeBefore(Long.MAX_VALUE, waiting);
  }

  private void read(int partition, long from, long to, Map<Long, List<Order>> waiting) {
    Event event = new Event();
    long watermark = watermarks[partition];
    for (long offset = from; offset < to; offset++) {
      marketplace.generate(EventStream.ORDERS, partition, offset, event);
      long millis = event.get(EventField.TS);
      if (millis >= watermark) {
        waiting.computeIfAbsent(millis, _ -> new ArrayList<>()).add(orderOf(event));
        watermark = Math.max(watermark, millis - WATERMARK_DELAY_MILLIS);
      }
    }
    watermarks[partition] = watermark;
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

  private void takeBefore(long endMillis, List<NavigableMap<Long, List<Order>>> waiting) {
    Map<Long, List<Order>> complete = new TreeMap<>();
    for (NavigableMap<Long, List<Order>> partition : waiting) {
      Map<Long, List<Order>> head = partition.headMap(endMillis);
      head.forEach((millis, orders) ->
          complete.computeIfAbsent(millis, _ -> new ArrayList<>()).addAll(orders));
      head.clear();
    }
    complete.values().parallelStream()
        .forEach(orders -> orders.sort(Comparator.comparingLong(Order::id)));
    Stream.<BiConsumer<Long, List<Order>>>of(
            (millis, orders) -> orders.forEach(order -> countHop(millis, order)),
            (millis, orders) -> orders.forEach(order -> countDollars(millis, order)),
            (millis, orders) ->
                orders.forEach(
                    order -> minutes.add(millis, order.country, order.buyer, order.cents)),
            (millis, orders) ->
                countBursts(
                    new Placed(
                        millis,
                        orders.stream().filter(Order::placed).mapToInt(Order::buyer).toArray())))
        .parallel()
        .forEach(complete::forEach);
  }

  private void countDollars(long millis, Order order) {
    long second = Math.floorDiv(millis - marketplace.schedule().startMillis(), 1000);
    if (order.placed && second >= 0) {
      int at = 2 * order.seller;
      long millionths =
          dollars[at + 1] + Rates.at(second, order.country) * order.quantity * order.cents;
      dollars[at] += millionths / 1_000_000;
      dollars[at + 1] = millionths % 1_000_000;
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
