package io.tidemark.bench.check;

import static io.tidemark.bench.check.Model.money;

import io.tidemark.bench.load.Query;
import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventField;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the views of dashboards.sql must hold, and so what their queries must answer. */
final class DashboardTables {
  private static final int COUNTRIES = Query.COUNTRIES.size();
  private static final int MAX_WAREHOUSE = 255;
  private static final long MINUTE_MILLIS = 60_000;
  private static final int BOARD_ROWS = 10;
  private static final int PAGE_ROWS = 20;
  private static final int COUNT = 0;
  private static final int SUM = 1;

  private final Sales sellers;
  private final int firstMinute;
  private final int minutes;
  private final Counters countries = new Counters(COUNTRIES, 2);
  private final Counters warehouses = new Counters(MAX_WAREHOUSE + 1, 2);
  private final Counters byMinute;
  private final Counters bySeller;

  /** Makes room for events whose times lie between two instants. */
  DashboardTables(Sales sellers, long fromMillis, long toMillis) {
    this.sellers = sellers;
    firstMinute = (int) (fromMillis / MINUTE_MILLIS);
    minutes = (int) (toMillis / MINUTE_MILLIS) - firstMinute + 1;
    byMinute = new Counters(minutes * COUNTRIES, 2);
    bySeller = new Counters(sellers.slots() * COUNTRIES, 2);
  }

  void addPlaced(Event order, long cents) {
    int country = (int) order.get(EventField.COUNTRY);
    int minute = (int) (order.get(EventField.TS) / MINUTE_MILLIS) - firstMinute;
    add(countries, country, cents);
    add(byMinute, minute * COUNTRIES + country, cents);
    add(bySeller, (int) order.get(EventField.SELLER_ID) * COUNTRIES + country, cents);
  }

  void addMove(Event move) {
    add(warehouses, (int) move.get(EventField.WAREHOUSE_ID), move.get(EventField.DELTA));
  }

  /** Returns the two tables that no query shows whole, with numbers in place of their keys. */
  List<ExpectedTable> tables() {
    return List.of(
        new ByCountry("substr(storefront, 7)::bigint", "storefront_countries", bySeller),
        new ByCountry(
            "extract(epoch FROM minute_start)::bigint / 60 - " + firstMinute,
            "country_minutes",
            byMinute));
  }

  Stream<String> answer(Query query) {
    int[] keys = query.keys();
    return switch (query.kind()) {
      case HEADLINE -> {
        long orders = total(countries, COUNT, 0, COUNTRIES);
        yield Stream.of(
            orders + "|" + (orders == 0 ? "NULL" : money(total(countries, SUM, 0, COUNTRIES))));
      }
      case COUNTRY_BOARD ->
          best(countries, 0).map(country -> row(country, countries.get(country, SUM)));
      case COUNTRY_CHART -> chart(keys[1] + Integer.signum(keys[2]), keys[0], 1);
      case MARKET_CHART -> chart(keys[0], 0, COUNTRIES);
      case STOREFRONT ->
          best(bySeller, keys[0] * COUNTRIES).map(country -> share(keys[0], country));
      case STOREFRONT_GROUP ->
          IntStream.of(keys)
              .distinct()
              .filter(seller -> total(bySeller, COUNT, seller * COUNTRIES, COUNTRIES) > 0)
              .mapToObj(seller ->
                  Query.storefront(seller)
                      + "|"
                      + money(total(bySeller, SUM, seller * COUNTRIES, COUNTRIES)))
              .sorted();
      case WAREHOUSES -> Stream.of(warehouseSummary());
      case SELLER_PAGE -> page(keys[0]);
      default -> throw new IllegalArgumentException(query.kind() + " is no dashboard's query");
    };
  }

  private Stream<String> chart(int fromMinute, int firstCountry, int count) {
    return IntStream.range(Math.max(0, fromMinute - firstMinute), minutes)
        .filter(minute -> total(byMinute, COUNT, minute * COUNTRIES + firstCountry, count) > 0)
        .mapToObj(minute ->
            Model.time((firstMinute + minute) * MINUTE_MILLIS)
                + "|"
                + money(total(byMinute, SUM, minute * COUNTRIES + firstCountry, count)));
  }

  private String share(int seller, int country) {
    long cents = bySeller.get(seller * COUNTRIES + country, SUM);
    BigDecimal percent =
        BigDecimal.valueOf(100 * cents)
            .divide(BigDecimal.valueOf(countries.get(country, SUM)), 4, RoundingMode.HALF_UP);
    return row(country, cents) + "|" + percent.toPlainString();
  }

  private String warehouseSummary() {
    IntToLongFunction moves = warehouse -> warehouses.get(warehouse, COUNT);
    long[] used =
        IntStream.range(0, warehouses.keys())
            .mapToLong(moves)
            .filter(count -> count > 0)
            .sorted()
            .toArray();
    return used.length == 0
        ? "0|NULL|NULL"
        : used.length
            + "|"
            + total(warehouses, SUM, 0, warehouses.keys())
            + "|"
            + used[used.length - 1];
  }

  private Stream<String> page(long below) {
    Comparator<Integer> ranking =
        Comparator.<Integer>comparingLong(seller -> -sellers.units(seller))
            .thenComparingInt(seller -> seller);
    PriorityQueue<Integer> page = new PriorityQueue<>(ranking.reversed());
    long bar = Long.MIN_VALUE;
    for (int seller = 0; seller < sellers.slots(); seller++) {
      long units = sellers.units(seller);
      if (units > bar && units < below && !sellers.isEmpty(seller)) {
        page.add(seller);
        if (page.size() > PAGE_ROWS) {
          page.remove();
          bar = sellers.units(page.element());
        }
      }
    }
    return page.stream().sorted(ranking).map(seller -> seller + "|" + sellers.units(seller));
  }

  /** Returns the countries with most revenue, of those whose counters start at a key. */
  private static Stream<Integer> best(Counters table, int first) {
    return IntStream.range(0, COUNTRIES)
        .filter(country -> table.get(first + country, COUNT) > 0)
        .boxed()
        .sorted(Comparator.comparingLong(country -> -table.get(first + country, SUM)))
        .limit(BOARD_ROWS);
  }

  private static String row(int country, long cents) {
    return Query.COUNTRIES.get(country) + "|" + money(cents);
  }

  private static long total(Counters table, int counter, int first, int count) {
    return IntStream.range(first, first + count).mapToLong(key -> table.get(key, counter)).sum();
  }

  private static void add(Counters table, int key, long amount) {
    table.add(key, COUNT, 1);
    table.add(key, SUM, amount);
  }

  /** A view of orders by something and by country. */
  private record ByCountry(String number, String view, Counters sums) implements ExpectedTable {
    @Override
    public String name() {
      return "(SELECT %s AS n, strpos('%s', country) / 3 AS place, orders, revenue FROM %s) AS %3$s"
          .formatted(number, String.join(" ", Query.COUNTRIES), view);
    }

    @Override
    public List<Heading> headings() {
      return List.of(
          Heading.count("n"),
          Heading.count("place"),
          Heading.count("orders"),
          new Heading("revenue", Unit.CENTS));
    }

    @Override
    public int slots() {
      return sums.keys();
    }

    @Override
    public long slotOf(long[] row) {
      return row[0] * COUNTRIES + row[1];
    }

    @Override
    public long @Nullable [] row(int slot) {
      long orders = sums.get(slot, COUNT);
      return orders == 0
          ? null
          : new long[] {slot / COUNTRIES, slot % COUNTRIES, orders, sums.get(slot, SUM)};
    }
  }
}
