package io.tidemark.bench.backoffice;

import io.tidemark.bench.backlog.History;
import io.tidemark.bench.backlog.Rows;
import io.tidemark.bench.backoffice.Catalog.Entry;
import io.tidemark.bench.check.Counters;
import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The expected {@code shelf} and {@code best_sellers}. */
final class CatalogTables {
  private static final int PLACES = 10;
  private static final int AVAILABLE = 0;
  private static final int SOLD = 1;
  private static final int EVENTS = 2;

  private static final class Shelf {
    long items;
    long cheapest = Long.MAX_VALUE;
    long dearest;
    long value;
  }

  private record Label(String category, @Nullable String brand) {}

  private final Counters stock;
  private final Map<Label, Shelf> shelves = new HashMap<>();
  private final Map<String, NavigableSet<Entry>> leaders = new HashMap<>();
  private final Comparator<Entry> bestFirst =
      Comparator.comparingLong(this::sold).reversed().thenComparingInt(Entry::item);

  CatalogTables(History history, Catalog catalog) {
    stock = new Counters(history.marketplace().population().items() + 1, 3);
    for (EventStream stream : EventStream.values()) {
      IntStream.range(0, catalog.partitions())
          .parallel()
          .forEach(p -> history.forEach(stream, p, (event, _) -> count(stream, event)));
    }
    for (int partition = 0; partition < catalog.partitions(); partition++) {
      catalog.finalEntries(partition).forEach(this::add);
    }
  }

  Rows shelf() {
    return action ->
        shelves.forEach((label, shelf) ->
            action.accept(
                CopyText.line(
                    label.category(),
                    label.brand(),
                    shelf.items,
                    CopyText.money(shelf.cheapest),
                    CopyText.money(shelf.dearest),
                    CopyText.money(shelf.value))));
  }

  Rows bestSellers() {
    return action ->
        leaders.forEach((category, best) -> {
          int place = 1;
          for (Entry entry : best) {
            action.accept(CopyText.line(category, place++, entry.sku(), sold(entry)));
          }
        });
  }

  private void count(EventStream stream, Event event) {
    int item = (int) event.get(EventField.ITEM_ID);
    stock.raise(item, EVENTS, 1);
    if (stream == EventStream.STOCK_MOVES) {
      stock.add(item, AVAILABLE, event.get(EventField.DELTA));
    } else if (stream == EventStream.ORDERS) {
      long units = event.get(EventField.QUANTITY) * (Payments.isPlaced(event) ? 1 : -1);
      stock.add(item, SOLD, units);
      stock.add(item, AVAILABLE, -units);
    }
  }

  private void add(Entry entry) {
    if (stock.get(entry.item(), EVENTS) == 0) {
      return;
    }
    NavigableSet<Entry> best =
        leaders.computeIfAbsent(entry.categoryName(), _ -> new TreeSet<>(bestFirst));
    best.add(entry);
    if (best.size() > PLACES) {
      best.removeLast();
    }
    long available = stock.get(entry.item(), AVAILABLE);
    if (available > 0) {
      Label label = new Label(entry.categoryName(), entry.brandName());
      Shelf shelf = shelves.computeIfAbsent(label, _ -> new Shelf());
      shelf.items++;
      shelf.cheapest = Math.min(shelf.cheapest, entry.cents());
      shelf.dearest = Math.max(shelf.dearest, entry.cents());
      shelf.value += available * entry.cents();
    }
  }

  private long sold(Entry entry) {
    return stock.get(entry.item(), SOLD);
  }
}
