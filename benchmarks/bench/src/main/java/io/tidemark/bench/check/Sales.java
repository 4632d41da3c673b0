package io.tidemark.bench.check;

/** Sums of orders for each slot: a seller, or a seller's hour. */
final class Sales {
  private static final int PLACED = 0;
  private static final int REFUNDED = 1;
  private static final int UNITS = 2;
  private static final int CENTS = 3;

  private final Counters sums;

  Sales(int slots) {
    sums = new Counters(slots, 4);
  }

  /** Adds an order, or a refund if the units are negative. */
  void add(int slot, long units, long priceCents) {
    sums.add(slot, units > 0 ? PLACED : REFUNDED, 1);
    sums.add(slot, UNITS, units);
    sums.add(slot, CENTS, units * priceCents);
  }

  long touch(int slot) {
    return sums.touch(slot);
  }

  int slots() {
    return sums.keys();
  }

  boolean isEmpty(int slot) {
    return orders(slot) + sums.get(slot, REFUNDED) == 0;
  }

  long orders(int slot) {
    return sums.get(slot, PLACED);
  }

  long units(int slot) {
    return sums.get(slot, UNITS);
  }

  long cents(int slot) {
    return sums.get(slot, CENTS);
  }
}
