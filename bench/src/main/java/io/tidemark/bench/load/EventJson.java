package io.tidemark.bench.load;

import io.tidemark.connectors.marketplace.Event;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Field;
import io.tidemark.connectors.marketplace.Marketplace;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.Stream;

/** Writes one stream's events as JSON. It belongs to one thread. */
public final class EventJson {
  private static final int MILLIS_PER_DAY = 24 * 60 * 60 * 1000;

  private final Marketplace marketplace;
  private final EventStream stream;
  private final Field[] fields;
  private final byte[][] leads;
  private final byte[][][] words;
  private final Event event = new Event();
  private final byte[] out = new byte[512];
  private int length;
  private long day = Long.MIN_VALUE;
  private byte[] dayText = new byte[0];

  public EventJson(Marketplace marketplace, EventStream stream) {
    this.marketplace = marketplace;
    this.stream = stream;
    fields = stream.fields().toArray(Field[]::new);
    leads = new byte[fields.length][];
    Arrays.setAll(leads, i -> ascii((i == 0 ? "{\"" : ",\"") + fields[i].sqlName() + "\":"));
    words = Stream.of(fields).map(Field::words).toArray(byte[][][]::new);
  }

  public byte[] at(int partition, long offset) {
    marketplace.generate(stream, partition, offset, event);
    length = 0;
    for (int i = 0; i < fields.length; i++) {
      long value = event.get(fields[i]);
      put(leads[i]);
      switch (fields[i].form()) {
        case NUMBER, LARGE_NUMBER -> putNumber(value);
        case CENTS -> putNumber(value / 100).put('.').putDigits(value % 100, 2);
        case MILLIS -> put('"').putTime(value).put('"');
        case WORD -> put('"').put(words[i][(int) value]).put('"');
        case HEX -> put('"').putHex(value).put('"');
      }
    }
    put('}');
    return Arrays.copyOf(out, length);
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
    Field.writeHex(value, out, length);
    length += Field.HEX_DIGITS;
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
