package io.tidemark.bench.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The expected {@code fraud_score}. */
final class FraudScore implements ExpectedTable {
  static final int UNITS_COLUMN = 3;
  static final int SCORE_COLUMN = 7;

  private static final int ORDERS = 0;
  private static final int REFUNDS = 1;
  private static final int UNITS = 2;
  private static final int COUNTRY_BITS = 3;
  private static final int TOP_CENTS = 4;
  private static final int CART_ADDS = 5;

  private final Counters buyers;

  FraudScore(int buyerCount) {
    buyers = new Counters(buyerCount + 1, 6);
  }

  /** Adds an order, or a refund if the units are negative. */
  void addOrder(int buyer, long units, long priceCents, long country) {
    buyers.add(buyer, units > 0 ? ORDERS : REFUNDS, 1);
    buyers.add(buyer, UNITS, units);
    buyers.setBit(buyer, COUNTRY_BITS, country);
    buyers.raise(buyer, TOP_CENTS, priceCents);
  }

  void addToCart(int buyer) {
    buyers.add(buyer, CART_ADDS, 1);
  }

  long touch(int buyer) {
    return buyers.touch(buyer);
  }

  @Override
  public String name() {
    return "fraud_score";
  }

  @Override
  public List<Heading> headings() {
    return List.of(
        Heading.count("buyer_id"),
        Heading.count("orders"),
        Heading.count("refunds"),
        Heading.count("units"),
        Heading.count("countries"),
        new Heading("top_price", Unit.CENTS),
        Heading.count("cart_adds"),
        Heading.count("score"));
  }

  @Override
  public int slots() {
    return buyers.keys();
  }

  @Override
  public long @Nullable [] row(int buyer) {
    long orders = buyers.get(buyer, ORDERS);
    long refunds = buyers.get(buyer, REFUNDS);
    if (orders + refunds == 0) {
      return null;
    }
    long countries = Long.bitCount(buyers.get(buyer, COUNTRY_BITS));
    long topCents = buyers.get(buyer, TOP_CENTS);
    long adds = buyers.get(buyer, CART_ADDS);
    long score =
        15 * (countries - 1)
            + 60 * refunds / (orders + 1)
            + (orders > 2 * adds + 3 ? 25 : 0)
            + (topCents > 2000 * 100 ? 10 : 0);
    long units = buyers.get(buyer, UNITS);
    return new long[] {
      buyer, orders, refunds, units, countries, topCents, adds, Math.min(100, score)
    };
  }
}
