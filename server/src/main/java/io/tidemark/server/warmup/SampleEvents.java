package io.tidemark.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.json.Events;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.types.Column;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlType;
import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;

/** Decodes made-up JSON, which the generator behind a scratch cluster does not produce. */
final class SampleEvents {
  private static final int COUNT = 4096;
  private static final List<Column> COLUMNS =
      List.of(
          new Column("unused", SqlType.TEXT),
          new Column("id", SqlType.BIGINT),
          new Column("at", SqlType.TIMESTAMPTZ),
          new Column("label", SqlType.TEXT),
          new Column("step", SqlType.INTEGER),
          new Column("amount", SqlType.numeric(12, 2)));

  private final JsonDecoder decoder;
  private final Events events = new Events();
  private final int[] bounds = new int[COUNT + 1];

  SampleEvents() {
    BitSet wanted = new BitSet();
    wanted.set(1, COLUMNS.size());
    decoder = new JsonDecoder(COLUMNS, wanted);
    SplittableRandom random = new SplittableRandom(0);
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    for (int i = 1; i <= COUNT; i++) {
      String event =
          String.format(
              Locale.ROOT,
              "{\"unused\":\"%x\",\"id\":%d,\"at\":\"2030-01-0%dT1%d:00:%02d.%03dZ\",\"label\":\"%s\",\"step\":%d,\"amount\":%d.%02d}",
              random.nextLong(),
              random.nextLong(1L << random.nextInt(1, 40)),
              1 + i / 2000,
              i / 500,
              random.nextInt(60),
              random.nextInt(1000),
              "abcdefghijkl".substring(random.nextInt(11)),
              random.nextInt(-20, 200),
              random.nextInt(3000),
              random.nextInt(100));
      json.writeBytes(event.getBytes(UTF_8));
      bounds[i] = json.size();
    }
    events.in(json.toByteArray());
  }

  void decodeAll() {
    for (int i = 0; i < COUNT; i++) {
      events.add(bounds[i], bounds[i + 1]);
      if (events.isFull()) {
        decoder.addAll(
            events,
            (_, reason) -> {
              throw new InvariantViolation("a made-up event was rejected: " + reason);
            });
      }
    }
    decoder.flush(_ -> {});
  }
}
