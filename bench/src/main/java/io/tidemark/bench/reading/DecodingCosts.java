package io.tidemark.bench.reading;

import io.tidemark.bench.load.EventJson;
import io.tidemark.connectors.json.Events;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;

/** Decodes the main job's mix of events from memory, tidy and untidy. */
final class DecodingCosts {
  private static final int BATCH_EVENTS = 4000;
  private static final int PASSES = 60;

  /** One stream's events, end to end. Event i lies between bounds i and i + 1. */
  private record Sample(EventStream stream, byte[] bytes, int[] bounds) {}

  private final Marketplace marketplace;
  private final Random random = new Random(1);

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
    print("decode, with non-ASCII text", event -> event.replace("}", ",\"city\":\"Köln\"}"));
    print("decode, with an escape elsewhere", event -> event.replace("}", ",\"url\":\"a\\/b\"}"));
    print(
        "decode, with a nested field", event -> event.replace("}", ",\"tags\":[\"a\",{\"b\":1}]}"));
    print("decode, with escaped text in a column", e -> e.replace("Z\"", "\\u005a\""));
  }

  private void print(String label, UnaryOperator<String> rewrite) {
    List<Sample> samples = samples(rewrite);
    Cost.print(label, () -> samples.stream().mapToLong(DecodingCosts::decode).sum());
  }

  private List<Sample> samples(UnaryOperator<String> rewrite) {
    List<Sample> samples = new ArrayList<>();
    Schedule schedule = marketplace.schedule();
    for (EventStream stream : EventStream.values()) {
      EventJson json = new EventJson(marketplace, stream);
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      int[] bounds = new int[(int) schedule.endOffset(stream, 0, schedule.startMillis() + 2000)];
      for (int i = 1; i < bounds.length; i++) {
        String event = rewrite.apply(new String(json.at(0, i), StandardCharsets.UTF_8));
        bytes.writeBytes(event.getBytes(StandardCharsets.UTF_8));
        bounds[i] = bytes.size();
      }
      samples.add(new Sample(stream, bytes.toByteArray(), bounds));
    }
    return samples;
  }

  private String shuffled(String event) {
    List<String> fields = Arrays.asList(event.substring(1, event.length() - 1).split(",", -1));
    Collections.shuffle(fields, random);
    return "{" + String.join(",", fields) + "}";
  }

  private static long decode(Sample sample) {
    JsonDecoder decoder =
        new JsonDecoder(Definitions.columns(sample.stream()), Definitions.wanted(sample.stream()));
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
