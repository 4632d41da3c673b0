package io.tidemark.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.json.KeyDecoder;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** An event of millions of small values must not be taken apart into as many objects at once. */
class LargeEventsTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("id", SqlType.TEXT), new Column("type", SqlType.TEXT));
  private static final String ARRAY = "[" + "{},".repeat(1_000_000) + "{}]";

  private static JsonDecoder decoder() {
    BitSet all = new BitSet();
    all.set(0, COLUMNS.size());
    return new JsonDecoder(COLUMNS, all);
  }

  /** Returns the outcome, if it was reached with a few times the event's bytes. */
  private static String cheaply(byte[] event, Supplier<String> reading) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    String problem = reading.get();
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(8L * event.length);
    return problem;
  }

  private static String read(String text) {
    byte[] event = text.getBytes(UTF_8);
    JsonDecoder decoder = decoder();
    return cheaply(event, () -> decoder.add(event, 0, event.length));
  }

  @Test
  void anEnvelopeIsSearchedWithoutATree() {
    assertThat(read("{\"specversion\":1,\"id\":\"a\",\"data\":" + ARRAY + "}")).isNull();
    assertThat(read("{\"specversion\":1,\"id\":\"a\",\"data\":[" + ARRAY + ",{\"type\":1}]}"))
        .contains("\"type\" only inside");
  }

  @Test
  void aHugeSchemaIsRefused() {
    assertThat(read("{\"schema\":" + ARRAY + ",\"payload\":{\"id\":\"a\"}}")).contains("1 MiB");
  }

  @Test
  void aKeyAfterAHeaderIsNotBuilt() {
    byte[] key = ("\0\0\0\0\1" + ARRAY).getBytes(UTF_8);
    KeyDecoder keys =
        new KeyDecoder(COLUMNS.subList(0, 1), true, KeyDecoder.Style.ANY, ValueParser.DEFAULT);
    assertThat(cheaply(key, () -> keys.add(key, 0, key.length, false))).contains("binary");
  }
}
