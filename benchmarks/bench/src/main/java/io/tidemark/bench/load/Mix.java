package io.tidemark.bench.load;

import io.tidemark.bench.load.Query.Kind;
import io.tidemark.connectors.marketplace.Marketplace;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws queries by their shares of the traffic, with keys that follow the events' skew.
 *
 * @param mainRate queries of queries.sql, a second
 * @param dashboardRate those of dashboard-queries.sql
 * @param pageEnds gives the units of the last seller on a page of the ranking, counted from 0
 */
public record Mix(
    Marketplace marketplace, long mainRate, long dashboardRate, IntUnaryOperator pageEnds) {
  /** Dashboards turn this many pages of the sellers' ranking. */
  public static final int PAGES = 50;

  private static final int BASKET_ITEMS = 8;
  private static final int GROUP_STOREFRONTS = 5;
  private static final int MINUTE_MILLIS = 60_000;
  private static final int[] NO_KEYS = {};

  /** Returns the mix without dashboards. */
  public static Mix main(Marketplace marketplace, long rate) {
    return new Mix(marketplace, rate, 0, _ -> 0);
  }

  long rate() {
    return mainRate + dashboardRate;
  }

  List<Kind> kinds() {
    return Stream.of(Kind.values())
        .filter(kind -> dashboardRate > 0 || !kind.isDashboard())
        .toList();
  }

  Query draw(RandomGenerator random, long millis) {
    return dashboardRate > 0 && random.nextLong(rate()) < dashboardRate
        ? drawDashboard(random, millis)
        : drawMain(random, millis);
  }

  private Query drawMain(RandomGenerator random, long millis) {
    int percentile = random.nextInt(100);
    int item = marketplace.wantedItem(random.nextLong(), millis);
    if (percentile < 70) {
      return new Query(Kind.PRICE_CHECK, new int[] {item}, true);
    } else if (percentile < 80) {
      return new Query(
          Kind.BASKET_CHECK,
          several(BASKET_ITEMS, () -> marketplace.wantedItem(random.nextLong(), millis)),
          true);
    } else if (percentile < 88) {
      return new Query(Kind.FRAUD_CHECK, new int[] {marketplace.buyer(random.nextLong())}, true);
    } else if (percentile < 98) {
      int[] seller = {marketplace.sellerOf(item)};
      return new Query(Kind.SELLER_DASHBOARD, seller, percentile < 93);
    }
    return new Query(Kind.LEADERBOARD, NO_KEYS, false);
  }

  private Query drawDashboard(RandomGenerator random, long millis) {
    int percentile = random.nextInt(100);
    boolean prepared = random.nextBoolean();
    int minute = (int) (millis / MINUTE_MILLIS);
    IntSupplier seller =
        () -> marketplace.sellerOf(marketplace.wantedItem(random.nextLong(), millis));
    if (percentile < 10) {
      return new Query(Kind.HEADLINE, NO_KEYS, prepared);
    } else if (percentile < 25) {
      return new Query(Kind.COUNTRY_BOARD, NO_KEYS, prepared);
    } else if (percentile < 40) {
      int micros = (int) (millis % MINUTE_MILLIS) * 1000 + random.nextInt(1000);
      int[] keys = {random.nextInt(Query.COUNTRIES.size()), minute - 60, micros};
      return new Query(Kind.COUNTRY_CHART, keys, prepared);
    } else if (percentile < 45) {
      return new Query(Kind.MARKET_CHART, new int[] {minute - 15}, prepared);
    } else if (percentile < 80) {
      return new Query(Kind.STOREFRONT, several(1, seller), prepared);
    } else if (percentile < 90) {
      return new Query(Kind.STOREFRONT_GROUP, several(GROUP_STOREFRONTS, seller), prepared);
    } else if (percentile < 95) {
      return new Query(Kind.WAREHOUSES, NO_KEYS, prepared);
    }
    return new Query(
        Kind.SELLER_PAGE, new int[] {pageEnds.applyAsInt(random.nextInt(PAGES))}, prepared);
  }

  private static int[] several(int count, IntSupplier key) {
    return IntStream.generate(key).limit(count).toArray();
  }
}
