package io.tidemark.bench.check;

import io.tidemark.connectors.marketplace.EventStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The expected {@code item_stock}. */
final class ItemStock implements ExpectedTable {
  static final int IN_CARTS_COLUMN = 3;
  static final int AVAILABLE_COLUMN = 4;

  private static final int RECEIVED = 0;
  private static final int SOLD = 1;
  private static final int IN_CARTS = 2;
  private static final int UPDATED_AT = 3;

  private final Counters items;

  ItemStock(int itemCount) {
    items = new Counters(itemCount + 1, 4);
  }

  void add(EventStream stream, int item, long millis, long units) {
    int counter =
        switch (stream) {
          case STOCK_MOVES -> RECEIVED;
          case ORDERS -> SOLD;
          case CARTS -> IN_CARTS;
        };
    items.add(item, counter, units);
    items.raise(item, UPDATED_AT, millis);
  }

  long touch(int item) {
    return items.touch(item);
  }

  @Override
  public String name() {
    return "item_stock";
  }

  @Override
  public List<Heading> headings() {
    return List.of(
        Heading.count("item_id"),
        Heading.count("received"),
        Heading.count("sold"),
        Heading.count("in_carts"),
        Heading.count("available"),
        new Heading("updated_at", Unit.MILLIS));
  }

  @Override
  public int slots() {
    return items.keys();
  }

  @Override
  public long @Nullable [] row(int item) {
    long received = items.get(item, RECEIVED);
    long sold = items.get(item, SOLD);
    long updatedAt = items.get(item, UPDATED_AT);
    return updatedAt == 0
        ? null
        : new long[] {item, received, sold, items.get(item, IN_CARTS), received - sold, updatedAt};
  }
}
