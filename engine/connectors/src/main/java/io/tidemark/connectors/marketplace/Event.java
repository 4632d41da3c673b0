package io.tidemark.connectors.marketplace;

/** Holds one generated event at a time. Only the fields of that event's stream mean anything. */
public final class Event {
  private static final int FIELD_COUNT = EventField.values().length;

  private final long[] values = new long[FIELD_COUNT];

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box each value.
  public long get(EventField field) {
    return values[field.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal")
  void set(EventField field, long value) {
    values[field.ordinal()] = value;
  }
}
