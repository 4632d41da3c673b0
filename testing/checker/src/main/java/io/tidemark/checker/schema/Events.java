package io.tidemark.checker.schema;

/** An event is a function of its serial number, so a history need not hold its fields. */
public final class Events {
  private Events() {}

  /** A quarter of the events go to the few keys that are also accounts. */
  public static int key(long serial, int keys) {
    long bits = mix(serial) >>> 1;
    return (int) ((bits >>> 2) % ((bits & 3) == 0 ? Schema.ACCOUNTS : keys));
  }

  /** Amounts are positive, so all of a key's figures only rise. */
  public static long amount(long serial) {
    return 1 + (mix(~serial) >>> 1) % 1000;
  }

  /** Each key of the upserts stays in one partition. */
  public static int upsertKey(long serial, int keys) {
    return key(serial, keys) / Schema.PARTITIONS * Schema.PARTITIONS
        + (int) (serial % Schema.PARTITIONS);
  }

  /** Among the upserts, such an event is sent without a value. */
  public static boolean deletes(long serial) {
    return amount(serial) % 4 == 0;
  }

  public static String json(long serial, int key) {
    return "{\"serial\":" + serial + ",\"k\":" + key + ",\"amount\":" + amount(serial) + "}";
  }

  static long mix(long value) {
    long bits = (value ^ (value >>> 31)) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 29)) * 0xBF58476D1CE4E5B9L;
    return bits ^ (bits >>> 32);
  }
}
