package io.tidemark.connectors.marketplace;

/** A pure function from a stream, a partition and an offset to an event. Safe from any thread. */
public final class Marketplace {
  /** How far an event's {@code ts} may lie before the time at which it is due. */
  public static final int MAX_LATENESS_MILLIS = 2 * 60 * 60 * 1000;

  private static final int COUNTRIES = EventField.COUNTRY.words().length;
  private static final int WAREHOUSES = 50;
  private static final int MIN_PRICE_CENTS = 100;
  private static final int MAX_PRICE_CENTS = 250_000;
  private static final long MINUTE_MILLIS = 60_000;
  private static final long SALE_START_MILLIS = 20_000;
  private static final long SALE_END_MILLIS = 30_000;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** How many keys there are of each kind. Ids run from 1 to the count. */
  public record Population(int items, int sellers, int buyers) {
    public static final Population FULL = new Population(20_000_000, 500_000, 20_000_000);
    public static final int MAX_KEYS = 1_000_000_000;
  }

  private final long seed;
  private final long crazeMillis;
  private final int[] crazeItems;
  private final Schedule schedule;
  private final Population population;
  private final long eventSalt;
  private final long itemSalt;
  private final long buyerSalt;
  private final long saleSalt;
  private final SkewedIds items;
  private final SkewedIds buyers;

  public Marketplace(long seed, Schedule schedule, Population population) {
    this(seed, schedule, population, Long.MAX_VALUE, new int[0]);
  }

  private Marketplace(
      long seed, Schedule schedule, Population population, long crazeMillis, int[] crazeItems) {
    this.seed = seed;
    this.crazeMillis = crazeMillis;
    this.crazeItems = crazeItems;
    this.schedule = schedule;
    this.population = population;
    eventSalt = mix(seed, 1);
    itemSalt = mix(seed, 2);
    buyerSalt = mix(seed, 3);
    saleSalt = mix(seed, 4);
    items = new SkewedIds(population.items(), 0.99, itemSalt);
    buyers = new SkewedIds(population.buyers(), 0.6, buyerSalt);
  }

  /** Returns a marketplace in which these items get half of all events from an instant on. */
  public Marketplace withCraze(long fromMillis, int[] hotItems) {
    return new Marketplace(seed, schedule, population, fromMillis, hotItems.clone());
  }

  public Schedule schedule() {
    return schedule;
  }

  public Population population() {
    return population;
  }

  /** Overwrites the event with the one at this place. */
  public void generate(EventStream stream, int partition, long offset, Event event) {
    long sequence = schedule.sequence(partition, offset);
    long dueMillis = schedule.dueMillis(stream, partition, offset);
    long key = mix(eventSalt, sequence * 10 + stream.tenths);
    long timing = mix(key, 1);
    boolean late = low(timing, 100) == 0;
    event.set(EventField.TS, late ? dueMillis - high(timing, MAX_LATENESS_MILLIS) : dueMillis);
    switch (stream) {
      case ORDERS -> order(key, sequence, dueMillis, event);
      case CARTS -> cart(key, dueMillis, event);
      case STOCK_MOVES -> stockMove(key, dueMillis, event);
    }
  }

  /** Turns 64 random bits into an item, as orders and carts choose one at that instant. */
  public int wantedItem(long bits, long millis) {
    long elapsed = millis - schedule.startMillis();
    long inMinute = elapsed % MINUTE_MILLIS;
    if (inMinute >= SALE_START_MILLIS && inMinute < SALE_END_MILLIS && low(mix(bits, 1), 5) == 0) {
      return 1 + low(mix(saleSalt, elapsed / MINUTE_MILLIS), population.items());
    }
    return item(bits, millis);
  }

  /** Turns 64 random bits into a buyer, as orders and carts choose one. */
  public int buyer(long bits) {
    return buyers.draw(bits);
  }

  public int sellerOf(int item) {
    return 1 + low(mix(itemSalt, item), population.sellers());
  }

  private int item(long bits, long millis) {
    if (millis >= crazeMillis && low(mix(bits, 2), 2) == 0) {
      return crazeItems[high(mix(bits, 2), crazeItems.length)];
    }
    return items.draw(bits);
  }

  private int priceCentsOf(int item) {
    return MIN_PRICE_CENTS + high(mix(itemSalt, item), MAX_PRICE_CENTS - MIN_PRICE_CENTS + 1);
  }

  private void order(long key, long sequence, long dueMillis, Event event) {
    int item = wantedItem(mix(key, 2), dueMillis);
    int buyer = buyer(mix(key, 3));
    long details = mix(key, 4);
    long travel = mix(key, 5);
    int country = low(mix(buyerSalt, buyer), COUNTRIES);
    if (low(travel, 100) < 3) {
      country = (country + 1 + high(travel, COUNTRIES - 1)) % COUNTRIES;
    }
    event.set(EventField.ORDER_ID, sequence + 1);
    event.set(EventField.BUYER_ID, buyer);
    event.set(EventField.SELLER_ID, sellerOf(item));
    event.set(EventField.ITEM_ID, item);
    event.set(EventField.KIND, low(details, 100) < 4 ? 1 : 0);
    event.set(EventField.QUANTITY, 1 + high(details, 3));
    event.set(EventField.UNIT_PRICE, priceCentsOf(item));
    event.set(EventField.COUNTRY, country);
  }

  private void cart(long key, long dueMillis, Event event) {
    long details = mix(key, 4);
    event.set(EventField.SESSION_ID, mix(key, 5));
    event.set(EventField.BUYER_ID, buyer(mix(key, 3)));
    event.set(EventField.ITEM_ID, wantedItem(mix(key, 2), dueMillis));
    event.set(EventField.ACTION, low(details, 100) < 20 ? 1 : 0);
    event.set(EventField.QUANTITY, 1 + high(details, 3));
  }

  private void stockMove(long key, long dueMillis, Event event) {
    int item = item(mix(key, 2), dueMillis);
    long details = mix(key, 4);
    boolean writtenOff = low(details, 100) < 5;
    event.set(EventField.ITEM_ID, item);
    event.set(EventField.SELLER_ID, sellerOf(item));
    event.set(EventField.WAREHOUSE_ID, 1 + low(mix(key, 5), WAREHOUSES));
    event.set(EventField.DELTA, writtenOff ? -1 - high(details, 5) : 1 + high(details, 50));
  }

  /** Returns the value at an index of the SplitMix64 sequence that starts from a state. */
  private static long mix(long state, long index) {
    long bits = state + index * GOLDEN_RATIO;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  private static int low(long bits, int bound) {
    return high(bits << Integer.SIZE, bound);
  }

  private static int high(long bits, int bound) {
    return (int) (((bits >>> Integer.SIZE) * bound) >>> Integer.SIZE);
  }
}
