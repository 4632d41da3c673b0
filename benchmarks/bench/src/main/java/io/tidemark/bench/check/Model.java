package io.tidemark.bench.check;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.load.Query;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Marrowgate's tables over a growing prefix of the events, which it generates again. */
final class Model {
  private static final int CHUNK_EVENTS = 64;
  private static final int DASHBOARD_ROWS = 24;
  private static final int LEADERBOARD_ROWS = 20;
  private static final DateTimeFormatter WHOLE_SECONDS =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ssx", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final Marketplace marketplace;
  private final ItemStock items;
  private final Sales sellers;
  private final SellerHourly hourly;
  private final FraudScore buyers;
  private final @Nullable DashboardTables dashboards;
  private Offsets reached;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  long touched;

  /** Makes room for the events that are due up to an instant. */
  Model(Marketplace marketplace, long untilMillis, boolean hasDashboards) {
    this.marketplace = marketplace;
    Marketplace.Population population = marketplace.population();
    long startMillis = marketplace.schedule().startMillis();
    items = new ItemStock(population.items());
    sellers = new Sales(population.sellers() + 1);
    hourly =
        new SellerHourly(
            population.sellers(), startMillis - Marketplace.MAX_LATENESS_MILLIS, untilMillis);
    buyers = new FraudScore(population.buyers());
    dashboards =
        hasDashboards
            ? new DashboardTables(
                sellers, startMillis - Marketplace.MAX_LATENESS_MILLIS, untilMillis)
            : null;
    reached = Offsets.dueBy(marketplace.schedule(), startMillis - 1);
  }

  Offsets reached() {
    return reached;
  }

  /** Takes in the events up to offsets that include those reached, on all processors. */
  void advance(Offsets target) {
    List<Runnable> tasks = new ArrayList<>();
    for (EventStream stream : EventStream.values()) {
      for (int i = 0; i < marketplace.schedule().partitions(); i++) {
        int partition = i;
        long from = reached.of(stream)[partition];
        tasks.add(() -> apply(stream, partition, from, target.of(stream)[partition]));
      }
    }
    tasks.parallelStream().forEach(Runnable::run);
    reached = target;
  }

  List<ExpectedTable> tables() {
    return Stream.concat(
            Stream.of(items, new SellerRevenue(sellers), hourly, TopSellers.of(sellers), buyers),
            dashboards == null ? Stream.empty() : dashboards.tables().stream())
        .toList();
  }

  FraudScore buyers() {
    return buyers;
  }

  long unitsSold() {
    return IntStream.range(0, sellers.slots()).mapToLong(sellers::units).sum();
  }

  /** Returns whether the rows, as text, answer the query. */
  boolean agrees(Query query, List<String> rows) {
    boolean ordered =
        query.kind() != Query.Kind.BASKET_CHECK && query.kind() != Query.Kind.STOREFRONT_GROUP;
    return answer(query).equals(ordered ? rows : rows.stream().sorted().toList());
  }

  List<String> answer(Query query) {
    int[] keys = query.keys();
    Stream<String> rows =
        switch (query.kind()) {
          case PRICE_CHECK ->
              rowsOf(items, keys)
                  .map(r -> r[ItemStock.AVAILABLE_COLUMN] + "|" + r[ItemStock.IN_CARTS_COLUMN]);
          case BASKET_CHECK ->
              rowsOf(items, keys).map(r -> r[0] + "|" + r[ItemStock.AVAILABLE_COLUMN]).sorted();
          case FRAUD_CHECK ->
              rowsOf(buyers, keys).map(r -> Long.toString(r[FraudScore.SCORE_COLUMN]));
          case SELLER_DASHBOARD ->
              hourly.rowsOf(keys[0]).stream().limit(DASHBOARD_ROWS).map(this::dashboardRow);
          case LEADERBOARD ->
              TopSellers.of(sellers).ranking().stream()
                  .limit(LEADERBOARD_ROWS)
                  .map(seller -> seller + "|" + money(sellers.cents(seller)));
          default -> requireNonNull(dashboards).answer(query);
        };
    return rows.toList();
  }

  private String dashboardRow(long[] hour) {
    String start = time(hour[1]);
    return start + "|" + hour[2] + "|" + money(hour[3]) + "|" + money(sellers.cents((int) hour[0]));
  }

  private static Stream<long[]> rowsOf(ExpectedTable table, int[] keys) {
    return IntStream.of(keys).distinct().boxed().flatMap(key -> Stream.ofNullable(table.row(key)));
  }

  static String time(long millis) {
    return WHOLE_SECONDS.format(Instant.ofEpochMilli(millis));
  }

  static String money(long cents) {
    return BigDecimal.valueOf(cents, 2).toPlainString();
  }

  private void apply(EventStream stream, int partition, long from, long to) {
    Event[] events = Stream.generate(Event::new).limit(CHUNK_EVENTS).toArray(Event[]::new);
    for (long first = from; first < to; first += CHUNK_EVENTS) {
      int count = (int) Math.min(CHUNK_EVENTS, to - first);
      for (int i = 0; i < count; i++) {
        marketplace.generate(stream, partition, first + i, events[i]);
      }
      prefetch(stream, events, count);
      for (int i = 0; i < count; i++) {
        apply(stream, events[i]);
      }
    }
  }

  /** Plain loads miss the cache side by side, where atomic updates would wait for each in turn. */
  private void prefetch(EventStream stream, Event[] events, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Event event = events[i];
      sum += items.touch((int) event.get(EventField.ITEM_ID));
      if (stream != EventStream.STOCK_MOVES) {
        sum += buyers.touch((int) event.get(EventField.BUYER_ID));
      }
      if (stream == EventStream.ORDERS) {
        int seller = (int) event.get(EventField.SELLER_ID);
        sum += sellers.touch(seller) + hourly.touch(seller, event.get(EventField.TS));
      }
    }
    touched = sum;
  }

  private void apply(EventStream stream, Event event) {
    long units =
        switch (stream) {
          case ORDERS -> applyOrder(event);
          case CARTS -> applyCart(event);
          case STOCK_MOVES -> applyMove(event);
        };
    items.add(stream, (int) event.get(EventField.ITEM_ID), event.get(EventField.TS), units);
  }

  /** Returns the units sold. */
  private long applyOrder(Event order) {
    long units = signedQuantity(order, EventField.KIND);
    long cents = order.get(EventField.UNIT_PRICE);
    int seller = (int) order.get(EventField.SELLER_ID);
    sellers.add(seller, units, cents);
    hourly.add(seller, order.get(EventField.TS), units, cents);
    buyers.addOrder(
        (int) order.get(EventField.BUYER_ID), units, cents, order.get(EventField.COUNTRY));
    if (dashboards != null && units > 0) {
      dashboards.addPlaced(order, units * cents);
    }
    return units;
  }

  /** Returns the units received. */
  private long applyMove(Event move) {
    if (dashboards != null) {
      dashboards.addMove(move);
    }
    return move.get(EventField.DELTA);
  }

  /** Returns the units put into the cart. */
  private long applyCart(Event cart) {
    long units = signedQuantity(cart, EventField.ACTION);
    if (units > 0) {
      buyers.addToCart((int) cart.get(EventField.BUYER_ID));
    }
    return units;
  }

  /** The field's first word is "placed" or "add". */
  private static long signedQuantity(Event event, EventField direction) {
    return event.get(direction) == 0
        ? event.get(EventField.QUANTITY)
        : -event.get(EventField.QUANTITY);
  }
}
