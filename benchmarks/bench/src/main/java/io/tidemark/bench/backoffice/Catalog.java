package io.tidemark.bench.backoffice;

import io.tidemark.bench.backlog.History;
import io.tidemark.bench.backlog.Topic;
import io.tidemark.connectors.marketplace.Schedule;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The upsert topic {@code catalog}: a row for each item, then updates at 2% of the main job's rate
 * and deletes at 0.1%. Items are dealt to the partitions in turn.
 */
final class Catalog implements Topic {
  static final int CATEGORIES = 2000;
  static final int NO_BRAND = 0;
  static final int BRANDS_PER_CATEGORY = 50;

  private static final double CATEGORY_SKEW = 1.2;
  private static final int UPDATES_PER_THOUSAND = 20;
  private static final int DELETES_PER_THOUSAND = 1;
  private static final int MIN_CENTS = 100;
  private static final int MAX_CENTS = 250_000;

  /** One row of the catalog. */
  record Entry(int item, int category, int brand, int cents) {
    /** Has a fixed width, so that it sorts as the item does. */
    String sku() {
      return "SKU-" + Long.toString(10_000_000_000L + item).substring(1);
    }

    String categoryName() {
      return "category-" + category;
    }

    @Nullable String brandName() {
      return brand == NO_BRAND ? null : "brand-" + category + "-" + brand;
    }
  }

  private interface Listener {
    void changed(long millis, Entry entry, boolean deleted);
  }

  private final History history;
  private final Schedule schedule;
  private final long seed;
  private final double[] cumulativeWeights = new double[CATEGORIES];

  Catalog(History history, long seed) {
    this.history = history;
    this.seed = seed;
    schedule = history.marketplace().schedule();
    Arrays.setAll(cumulativeWeights, rank -> StrictMath.pow(rank + 1, -CATEGORY_SKEW));
    for (int rank = 1; rank < CATEGORIES; rank++) {
      cumulativeWeights[rank] += cumulativeWeights[rank - 1];
    }
  }

  @Override
  public String name() {
    return "catalog";
  }

  @Override
  public int partitions() {
    return schedule.partitions();
  }

  @Override
  public void generate(int partition, Sink sink) {
    var _ =
        replay(
            partition,
            (millis, entry, deleted) ->
                sink.accept(
                    millis,
                    ("{\"sku\":\"" + entry.sku() + "\"}").getBytes(StandardCharsets.UTF_8),
                    deleted ? null : json(entry).getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns the rows that are left after a partition's last record. */
  List<Entry> finalEntries(int partition) {
    return replay(partition, (_, _, _) -> {});
  }

  private List<Entry> replay(int partition, Listener listener) {
    RandomGenerator random =
        new SplittableRandom(new SplittableRandom(~seed).nextLong() + partition);
    List<Entry> entries = new ArrayList<>();
    int items = history.marketplace().population().items();
    for (int item = partition + 1; item <= items; item += partitions()) {
      int brand = random.nextInt(10) == 0 ? NO_BRAND : 1 + random.nextInt(BRANDS_PER_CATEGORY);
      entries.add(new Entry(item, category(random), brand, price(random)));
      listener.changed(schedule.startMillis() - 1, entries.getLast(), false);
    }
    long spanMillis = history.endMillis() - schedule.startMillis();
    int perThousand = UPDATES_PER_THOUSAND + DELETES_PER_THOUSAND;
    long changes = spanMillis * schedule.rate() / 1000 * perThousand / 1000 / partitions();
    BitSet deleted = new BitSet();
    for (long change = 0; change < changes && !entries.isEmpty(); change++) {
      int index = random.nextInt(entries.size());
      Entry old = entries.get(index);
      int category = random.nextInt(10) == 0 ? category(random) : old.category();
      entries.set(index, new Entry(old.item(), category, old.brand(), price(random)));
      deleted.set(index, random.nextInt(perThousand) < DELETES_PER_THOUSAND);
      long millis = schedule.startMillis() + spanMillis * change / changes;
      listener.changed(millis, entries.get(index), deleted.get(index));
    }
    return IntStream.range(0, entries.size())
        .filter(index -> !deleted.get(index))
        .mapToObj(entries::get)
        .toList();
  }

  private int category(RandomGenerator random) {
    double weight = random.nextDouble(cumulativeWeights[CATEGORIES - 1]);
    int found = Arrays.binarySearch(cumulativeWeights, weight);
    return found < 0 ? ~found : found;
  }

  private static int price(RandomGenerator random) {
    return random.nextInt(MIN_CENTS, MAX_CENTS + 1);
  }

  private static String json(Entry entry) {
    String brand = entry.brandName();
    return "{\"sku\":\""
        + entry.sku()
        + "\",\"item_id\":"
        + entry.item()
        + ",\"category\":\""
        + entry.categoryName()
        + "\",\"brand\":"
        + (brand == null ? "null" : '"' + brand + '"')
        + ",\"list_price\":"
        + BigDecimal.valueOf(entry.cents(), 2)
        + "}";
  }
}
