package io.tidemark.connectors.marketplace;

import static io.tidemark.connectors.marketplace.EventField.ACTION;
import static io.tidemark.connectors.marketplace.EventField.BUYER_ID;
import static io.tidemark.connectors.marketplace.EventField.COUNTRY;
import static io.tidemark.connectors.marketplace.EventField.DELTA;
import static io.tidemark.connectors.marketplace.EventField.ITEM_ID;
import static io.tidemark.connectors.marketplace.EventField.KIND;
import static io.tidemark.connectors.marketplace.EventField.ORDER_ID;
import static io.tidemark.connectors.marketplace.EventField.QUANTITY;
import static io.tidemark.connectors.marketplace.EventField.SELLER_ID;
import static io.tidemark.connectors.marketplace.EventField.SESSION_ID;
import static io.tidemark.connectors.marketplace.EventField.TS;
import static io.tidemark.connectors.marketplace.EventField.UNIT_PRICE;
import static io.tidemark.connectors.marketplace.EventField.WAREHOUSE_ID;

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

  public List<EventField> fields() {
    return switch (this) {
      case ORDERS ->
          List.of(ORDER_ID, TS, BUYER_ID, SELLER_ID, ITEM_ID, KIND, QUANTITY, UNIT_PRICE, COUNTRY);
      case CARTS -> List.of(TS, SESSION_ID, BUYER_ID, ITEM_ID, ACTION, QUANTITY);
      case STOCK_MOVES -> List.of(TS, ITEM_ID, SELLER_ID, WAREHOUSE_ID, DELTA);
    };
  }
}
