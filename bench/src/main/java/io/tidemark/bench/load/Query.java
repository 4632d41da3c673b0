package io.tidemark.bench.load;

import io.tidemark.connectors.marketplace.Marketplace;
import java.util.Arrays;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One of the mix's queries, with its keys. */
public record Query(Kind kind, int[] keys, boolean prepared) {
  private static final int BASKET_ITEMS = 8;

  /** The short queries of queries.sql. */
  public enum Kind {
    PRICE_CHECK,
    BASKET_CHECK,
    FRAUD_CHECK,
    SELLER_DASHBOARD,
    LEADERBOARD;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Draws a query by its share of the traffic, with keys that follow the events' skew. */
  public static Query draw(Marketplace marketplace, RandomGenerator random, long millis) {
    int percentile = random.nextInt(100);
    int item = marketplace.wantedItem(random.nextLong(), millis);
    if (percentile < 70) {
      return new Query(Kind.PRICE_CHECK, new int[] {item}, true);
    } else if (percentile < 80) {
      int[] items = new int[BASKET_ITEMS];
      Arrays.setAll(items, _ -> marketplace.wantedItem(random.nextLong(), millis));
      return new Query(Kind.BASKET_CHECK, items, true);
    } else if (percentile < 88) {
      return new Query(Kind.FRAUD_CHECK, new int[] {marketplace.buyer(random.nextLong())}, true);
    } else if (percentile < 98) {
      int[] seller = {marketplace.sellerOf(item)};
      return new Query(Kind.SELLER_DASHBOARD, seller, percentile < 93);
    }
    return new Query(Kind.LEADERBOARD, new int[0], false);
  }

  /** Returns the text of {@code $1}. */
  String parameter() {
    return switch (kind) {
      case BASKET_CHECK ->
          IntStream.of(keys).mapToObj(Integer::toString).collect(Collectors.joining(",", "{", "}"));
      case LEADERBOARD -> "";
      case PRICE_CHECK, FRAUD_CHECK, SELLER_DASHBOARD -> Integer.toString(keys[0]);
    };
  }
}
