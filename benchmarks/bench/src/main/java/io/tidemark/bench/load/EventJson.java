package io.tidemark.bench.load;

import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventField;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Writes one stream's events as JSON. It belongs to one thread. */
public final class EventJson {
  private static final int MILLIS_PER_DAY = 24 * 60 * 60 * 1000;
  private static final byte[] UNKNOWN_FIELDS =
      ascii("\"client\":{\"app\":\"shop \\\"beta\\\"\",\"flags\":[1,true,null]},");
  private static final Set<EventField.Form> NUMBERS =
      Set.of(EventField.Form.NUMBER, EventField.Form.LARGE_NUMBER, EventField.Form.CENTS);

  private static final Pattern SLOT = Pattern.compile("\\$(\\w+)");

  /** The ways to write an event. */
  public enum Style {
    FLAT,
    UNTIDY,
    NESTED
  }

  private final Marketplace marketplace;
  private final EventStream stream;
  private final EventField[] fields;
  private final byte[][] leads;
  private final byte[][] names;
  private final byte[][] capitalNames;
  private final byte[][][] words;

  /** The texts around the values of a nested event, and the field of each value. */
  private final byte[][] nestedTexts;

  private final int[] nestedFields;
  private final Event event = new Event();
  private final byte[] out = new byte[512];
  private int length;
  private long day = Long.MIN_VALUE;
  private byte[] dayText = new byte[0];

  public EventJson(Marketplace marketplace, EventStream stream) {
    this.marketplace = marketplace;
    this.stream = stream;
    fields = stream.fields().toArray(EventField[]::new);
    leads = new byte[fields.length][];
    Arrays.setAll(leads, i -> ascii((i == 0 ? "{\"" : ",\"") + fields[i].sqlName() + "\":"));
    names = Stream.of(fields).map(field -> ascii(field.sqlName())).toArray(byte[][]::new);
    capitalNames = Stream.of(fields).map(field -> ascii(field.name())).toArray(byte[][]::new);
    words = Stream.of(fields).map(EventField::words).toArray(byte[][][]::new);
    String template = nestedTemplate(stream).replace('\'', '"');
    nestedTexts = Stream.of(SLOT.split(template, -1)).map(EventJson::ascii).toArray(byte[][]::new);
    List<String> sqlNames = Stream.of(fields).map(EventField::sqlName).toList();
    nestedFields =
        SLOT.matcher(template)
            .results()
            .mapToInt(slot -> sqlNames.indexOf(slot.group(1)))
            .toArray();
  }

  /** Returns the form that nested-sources.sql reads. */
  private static String nestedTemplate(EventStream stream) {
    return switch (stream) {
      case ORDERS ->
          "{'order_id':$order_id,'ts':$ts,'kind':$kind,"
              + "'buyer':{'id':$buyer_id,'address':{'country':$country}},"
              + "'line':{'item':{'id':$item_id,'seller_id':$seller_id},"
              + "'quantity':$quantity,'unit_price':$unit_price}}";
      case CARTS ->
          "{'ts':$ts,'session':{'id':$session_id,'buyer_id':$buyer_id},"
              + "'change':{'action':$action,'item':{'id':$item_id},'quantity':$quantity}}";
      case STOCK_MOVES ->
          "{'move':{'ts':$ts,'item':{'id':$item_id,'seller_id':$seller_id},"
              + "'warehouse_id':$warehouse_id,'delta':$delta}}";
    };
  }

  public byte[] at(int partition, long offset, Style style) {
    return switch (style) {
      case FLAT -> at(partition, offset);
      case UNTIDY -> untidyAt(partition, offset);
      case NESTED -> nestedAt(partition, offset);
    };
  }

  public byte[] at(int partition, long offset) {
    marketplace.generate(stream, partition, offset, event);
    length = 0;
    for (int i = 0; i < fields.length; i++) {
      put(leads[i]).putValue(i);
    }
    put('}');
    return Arrays.copyOf(out, length);
  }

  /**
   * Writes the same event as a mix of careless producers would. From one event to the next they
   * differ in the order of fields, white space, quotes around numbers, case and unknown fields.
   */
  public byte[] untidyAt(int partition, long offset) {
    marketplace.generate(stream, partition, offset, event);
    int style = new SplittableRandom(offset << 16 | partition).nextInt();
    int first = (style & 3) * fields.length / 4;
    boolean spaced = (style >> 2 & 1) == 0;
    boolean quoted = (style >> 3 & 7) == 0;
    boolean capitals = (style >> 6 & 15) == 0;
    length = 0;
    put('{');
    if ((style >> 10 & 3) == 0) {
      put(UNKNOWN_FIELDS);
    }
    for (int n = 0; n < fields.length; n++) {
      int i = (first + n) % fields.length;
      put('"').put(capitals ? capitalNames[i] : names[i]).put('"').put(':');
      if (spaced) {
        put(' ');
      }
      if (quoted && NUMBERS.contains(fields[i].form())) {
        put('"').putValue(i).put('"');
      } else {
        putValue(i);
      }
      put(n == fields.length - 1 ? '}' : ',');
      if (spaced) {
        put(' ');
      }
    }
    return Arrays.copyOf(out, length);
  }

  private byte[] nestedAt(int partition, long offset) {
    marketplace.generate(stream, partition, offset, event);
    length = 0;
    for (int i = 0; i < nestedFields.length; i++) {
      put(nestedTexts[i]).putValue(nestedFields[i]);
    }
    put(nestedTexts[nestedFields.length]);
    return Arrays.copyOf(out, length);
  }

  private EventJson putValue(int field) {
    long value = event.get(fields[field]);
    return switch (fields[field].form()) {
      case NUMBER, LARGE_NUMBER -> putNumber(value);
      case CENTS -> putNumber(value / 100).put('.').putDigits(value % 100, 2);
      case MILLIS -> put('"').putTime(value).put('"');
      case WORD -> put('"').put(words[field][(int) value]).put('"');
      case HEX -> put('"').putHex(value).put('"');
    };
  }

  private EventJson putTime(long millis) {
    if (Math.floorDiv(millis, MILLIS_PER_DAY) != day) {
      day = Math.floorDiv(millis, MILLIS_PER_DAY);
      dayText = ascii(LocalDate.ofEpochDay(day) + "T");
    }
    int inDay = Math.floorMod(millis, MILLIS_PER_DAY);
    put(dayText).putDigits(inDay / 3_600_000, 2).put(':').putDigits(inDay / 60_000 % 60, 2);
    return put(':').putDigits(inDay / 1000 % 60, 2).put('.').putDigits(inDay % 1000, 3).put('Z');
  }

  private EventJson putHex(long value) {
    EventField.writeHex(value, out, length);
    length += EventField.HEX_DIGITS;
    return this;
  }

  private EventJson putNumber(long value) {
    if (value < 0) {
      put('-');
    }
    int digits = 1;
    for (long bound = 10; bound <= Math.abs(value); bound *= 10) {
      digits++;
    }
    return putDigits(Math.abs(value), digits);
  }

  private EventJson putDigits(long value, int digits) {
    long rest = value;
    for (int at = length + digits - 1; at >= length; at--, rest /= 10) {
      out[at] = (byte) ('0' + rest % 10);
    }
    length += digits;
    return this;
  }

  private EventJson put(byte[] bytes) {
    System.arraycopy(bytes, 0, out, length, bytes.length);
    length += bytes.length;
    return this;
  }

  private EventJson put(char character) {
    out[length++] = (byte) character;
    return this;
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
