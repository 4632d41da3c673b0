package io.tidemark.connectors.marketplace;

import static io.tidemark.connectors.marketplace.Field.ACTION;
import static io.tidemark.connectors.marketplace.Field.BUYER_ID;
import static io.tidemark.connectors.marketplace.Field.COUNTRY;
import static io.tidemark.connectors.marketplace.Field.DELTA;
import static io.tidemark.connectors.marketplace.Field.ITEM_ID;
import static io.tidemark.connectors.marketplace.Field.KIND;
import static io.tidemark.connectors.marketplace.Field.ORDER_ID;
import static io.tidemark.connectors.marketplace.Field.QUANTITY;
import static io.tidemark.connectors.marketplace.Field.SELLER_ID;
import static io.tidemark.connectors.marketplace.Field.SESSION_ID;
import static io.tidemark.connectors.marketplace.Field.TS;
import static io.tidemark.connectors.marketplace.Field.UNIT_PRICE;
import static io.tidemark.connectors.marketplace.Field.WAREHOUSE_ID;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The marketplace's streams. */
public enum EventStream {
  ORDERS(3),
  CARTS(5),
  STOCK_MOVES(2);

  /** The stream's share of all events. */
  final int tenths;

  EventStream(int tenths) {
    this.tenths = tenths;
  }

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public static Optional<EventStream> named(String sqlName) {
    return Arrays.stream(values()).filter(stream -> stream.sqlName().equals(sqlName)).findFirst();
  }

  public List<Field> fields() {
    return switch (this) {
      case ORDERS ->
          List.of(ORDER_ID, TS, BUYER_ID, SELLER_ID, ITEM_ID, KIND, QUANTITY, UNIT_PRICE, COUNTRY);
      case CARTS -> List.of(TS, SESSION_ID, BUYER_ID, ITEM_ID, ACTION, QUANTITY);
      case STOCK_MOVES -> List.of(TS, ITEM_ID, SELLER_ID, WAREHOUSE_ID, DELTA);
    };
  }
}
