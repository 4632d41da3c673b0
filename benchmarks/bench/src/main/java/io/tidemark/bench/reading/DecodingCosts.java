package io.tidemark.bench.reading;

import io.tidemark.bench.load.EventJson;
import io.tidemark.connectors.json.Events;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Decodes the main job's mix of events from memory, tidy and untidy. */
final class DecodingCosts {
  private static final int BATCH_EVENTS = 4000;
  private static final int RUN_EVENTS = 2 * Events.CAPACITY;
  private static final int PASSES = 60;

  /** One stream's events, end to end. Event i lies between bounds i and i + 1. */
  private record Sample(List<Column> columns, BitSet wanted, byte[] bytes, int[] bounds) {}

  private final Marketplace marketplace;
  private final Random random = new Random(1);
  private int written;

  DecodingCosts(Marketplace marketplace) {
    this.marketplace = marketplace;
  }

  void print() {
    print("decode, as produced", event -> event);
    print("decode, with spaces", event -> event.replace(",\"", ", \"").replace("\":", "\": "));
    print("decode, fields in random order", this::shuffled);
    print(
        "decode, a field missing from half",
        e -> random.nextBoolean() ? e : e.replaceFirst(",\"item_id\":\\d+", ""));
    print(
        "decode, two producers taking turns",
        e -> written++ / RUN_EVENTS % 2 == 0 ? e : e.replace("\":", "\": "));
    print("decode, with non-ASCII text", event -> event.replace("}", ",\"city\":\"Köln\"}"));
    print("decode, with an escape elsewhere", event -> event.replace("}", ",\"url\":\"a\\/b\"}"));
    print(
        "decode, with a nested field", event -> event.replace("}", ",\"tags\":[\"a\",{\"b\":1}]}"));
    print("decode, with escaped text in a column", e -> e.replace("Z\"", "\\u005a\""));
    print(SqlType.BIGINT, () -> random.nextLong(1L << 41));
    print(SqlType.DOUBLE, random::nextGaussian);
    print(SqlType.BOOLEAN, random::nextBoolean);
    print(SqlType.DATE, () -> "\"" + LocalDate.ofEpochDay(random.nextInt(30_000)) + "\"");
    print(SqlType.TIMESTAMPTZ, () -> "\"" + Instant.ofEpochMilli(random.nextLong(1L << 41)) + "\"");
    print(SqlType.UUID, () -> "\"" + new UUID(random.nextLong(), random.nextLong()) + "\"");
    print(
        new SqlType(SqlType.Kind.VARCHAR, 100, SqlType.ANY, null),
        () -> "\"" + "x".repeat(random.nextInt(100)) + "\"");
  }

  private void print(SqlType type, Supplier<Object> values) {
    Sample sample =
        sample(
            List.of(new Column("v", type)),
            BitSet.valueOf(new long[] {1}),
            Stream.generate(() -> "{\"v\":" + values.get() + "}").limit(20_000).toList());
    Cost.print(
        "decode, one random " + type.kind().name().toLowerCase(Locale.ROOT), () -> decode(sample));
  }

  private void print(String label, UnaryOperator<String> rewrite) {
    List<Sample> samples = samples(rewrite);
    Cost.print(label, () -> samples.stream().mapToLong(DecodingCosts::decode).sum());
  }

  private List<Sample> samples(UnaryOperator<String> rewrite) {
    List<Sample> samples = new ArrayList<>();
    Schedule schedule = marketplace.schedule();
    for (EventStream stream : EventStream.values()) {
      written = 0;
      EventJson json = new EventJson(marketplace, stream);
      List<String> events =
          LongStream.range(0, schedule.endOffset(stream, 0, schedule.startMillis() + 2000))
              .mapToObj(offset -> new String(json.at(0, offset), StandardCharsets.UTF_8))
              .map(rewrite)
              .toList();
      samples.add(sample(Definitions.columns(stream), Definitions.wanted(stream), events));
    }
    return samples;
  }

  private static Sample sample(List<Column> columns, BitSet wanted, List<String> events) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int[] bounds = new int[events.size() + 1];
    for (int i = 0; i < events.size(); i++) {
      bytes.writeBytes(events.get(i).getBytes(StandardCharsets.UTF_8));
      bounds[i + 1] = bytes.size();
    }
    return new Sample(columns, wanted, bytes.toByteArray(), bounds);
  }

  private String shuffled(String event) {
    List<String> fields = Arrays.asList(event.substring(1, event.length() - 1).split(",", -1));
    Collections.shuffle(fields, random);
    return "{" + String.join(",", fields) + "}";
  }

  private static long decode(Sample sample) {
    JsonDecoder decoder = new JsonDecoder(sample.columns(), sample.wanted());
    int[] bounds = sample.bounds();
    Events events = new Events().in(sample.bytes());
    for (int pass = 0; pass < PASSES; pass++) {
      for (int i = 1; i < bounds.length; i++) {
        var _ = events.add(bounds[i - 1], bounds[i]);
        if (events.isFull() || i == bounds.length - 1) {
          decoder.addAll(
              events,
              (_, reason) -> {
                throw new IllegalStateException(reason);
              });
        }
        if (i % BATCH_EVENTS == 0) {
          decoder.flush(_ -> {});
        }
      }
    }
    return (long) PASSES * (bounds.length - 1);
  }
}
