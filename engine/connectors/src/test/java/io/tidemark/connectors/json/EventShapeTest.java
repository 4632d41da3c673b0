package io.tidemark.connectors.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Received;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class EventShapeTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("n", SqlType.INTEGER),
          new Column("name", SqlType.TEXT),
          new Column("price", SqlType.numeric(6, 2)),
          new Column("ratio", SqlType.NUMERIC),
          new Column("a_rather_long_name_for_a_time", SqlType.TIMESTAMPTZ),
          new Column("local", SqlType.TIMESTAMP),
          new Column("ok", SqlType.BOOLEAN),
          new Column("code", new SqlType(SqlType.Kind.VARCHAR, 15, SqlType.ANY, null)),
          new Column("unread", SqlType.TEXT));
  private static final List<SqlType> TYPES = COLUMNS.stream().map(Column::type).toList();
  private static final BitSet WANTED = BitSet.valueOf(new long[] {0x1FF});
  private static final List<String> ODD_VALUES =
      List.of(
          "null",
          "0",
          "00",
          "01",
          "-0",
          "-7",
          "1.",
          "1.5",
          "1.005",
          "1e2",
          "0.10",
          "9999.99",
          "10000",
          "2147483648",
          "1234567890123456",
          "12345678901234567890",
          "'12'",
          "''",
          "true",
          "nul",
          "'größe'",
          "'a\\nb\\/'",
          "'\\u00e9\\ud83d\\ude00'",
          "'\\ud83d'",
          "'\\u0000'",
          "'\\x'",
          "[1,{'a':'é\\t'}]",
          "'2027-01-04T22:00:60Z'",
          "'2027-01-04T22:00:01.Z'",
          "'2027-01-04T22:00:01.1234567Z'",
          "'2027-01-04T24:00:00Z'",
          "'2027-02-30T22:00:01Z'",
          "'2027-01-04'",
          " 5",
          "5 ");

  private final Random random = new Random(1);

  @Test
  void eventsReadTogetherGiveWhatEachGivesAlone() {
    JsonDecoder together = new JsonDecoder(COLUMNS, WANTED);
    JsonDecoder alone = new JsonDecoder(COLUMNS, WANTED);
    for (int shape = 0; shape < 100; shape++) {
      List<String> names = new ArrayList<>(COLUMNS.stream().map(Column::name).toList());
      names.addAll(List.of("other", "ID"));
      Collections.shuffle(names, random);
      names = names.subList(0, 1 + random.nextInt(names.size()));
      String space = random.nextBoolean() ? "" : " ";

      for (int run = 0; run < 20; run++) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Events events = new Events();
        List<String> expected = new ArrayList<>();
        for (int left = 1 + random.nextInt(Events.CAPACITY); left > 0; left--) {
          byte[] event = damaged(event(names, space));
          int number = events.add(bytes.size(), bytes.size() + event.length);
          bytes.writeBytes(event);
          String reason = alone.add(event, 0, event.length);
          if (reason != null) {
            expected.add(number + reason);
          }
        }
        List<String> rejected = new ArrayList<>();
        together.addAll(events.in(bytes.toByteArray()), (event, why) -> rejected.add(event + why));
        assertThat(rejected).isEqualTo(expected);
      }
      assertThat(rowsOf(together)).isEqualTo(rowsOf(alone));
    }
  }

  @Test
  void aShapeIsLearnedWithItsOptionalFieldsAndReadsEscapes() {
    ShapeLearner learner =
        new ShapeLearner(
            new ShapeDraft.Target(
                new ColumnNames(COLUMNS),
                TYPES.toArray(SqlType[]::new),
                Batch.vectorsOf(TYPES),
                new BitSet(),
                Map.of(),
                Collections.nCopies(COLUMNS.size(), ValueParser.DEFAULT)));
    byte[] full = bytes("{'id': 1, 'name': '\\u00e9', 'n': 2}");
    byte[] partial = bytes("{'id': 1, 'n': 2}");
    Events first = new Events().in(full);
    while (!first.isFull()) {
      var _ = first.add(0, full.length);
    }
    assertThat(learner.next(first)).isNull();
    for (int event = 0; event < Events.CAPACITY; event++) {
      byte[] missed = event % 2 == 0 ? full : partial;
      learner.missed(missed, 0, missed.length);
    }

    EventShape shape = learner.next(first);
    int row = 0;
    for (byte[] event : List.of(full, partial, bytes("{'n': 2, 'id': 1}"))) {
      Events events = new Events().in(event);
      int number = events.add(0, event.length);
      shape.read(events, row);
      assertThat(shape.hasRead(events, number)).isEqualTo(row++ < 2);
    }
  }

  @Test
  void aLearnedShapeStillRejectsAnEventWithNoColumnAndKeepsToTheTimestampUnit() {
    JsonDecoder decoder =
        new JsonDecoder(COLUMNS, WANTED, List.of(), new ValueParser(TimeUnit.SECONDS));
    byte[] both = bytes("{'other':1,'local':20270104}{'other':1}");
    int split = both.length - "{'other':1}".length();
    List<String> reasons = new ArrayList<>();
    for (int run = 0; run < 4; run++) {
      Events events = new Events().in(both);
      while (!events.isFull()) {
        var _ = events.add(0, split);
        var _ = events.add(split, both.length);
      }
      decoder.addAll(events, (_, reason) -> reasons.add(reason));
    }
    assertThat(reasons).hasSize(2 * Events.CAPACITY).allMatch(why -> why.startsWith("none of"));
    assertThat(rowsOf(decoder))
        .hasSize(2 * Events.CAPACITY)
        .allMatch(row -> row.contains("1970-08-23 14:35:04"));
  }

  private String event(List<String> names, String space) {
    return names.stream()
        .filter(_ -> random.nextInt(40) > 0)
        .map(name -> "'" + name + "':" + space + valueFor(name))
        .collect(Collectors.joining("," + space, "{", "}" + space));
  }

  private String valueFor(String name) {
    if (random.nextInt(40) == 0) {
      return ODD_VALUES.get(random.nextInt(ODD_VALUES.size()));
    }
    return switch (name) {
      case "id", "ID" -> Long.toString(random.nextLong() >>> (1 + random.nextInt(63)));
      case "n" -> Integer.toString(random.nextInt() >>> (1 + random.nextInt(31)));
      case "price", "ratio" -> random.nextInt(10_000) + pick("", ".5", ".07", ".00", ".12345678");
      case "ok" -> pick("true", "false");
      case "name", "code", "unread", "other" ->
          "'" + "abcdefghijklmnopqrst".substring(random.nextInt(21)) + "'";
      default ->
          "'2027-01-04T22:0%d:%02d%s%s'"
              .formatted(
                  random.nextInt(9) / 8,
                  random.nextInt(60),
                  pick("", ".5", ".123", ".000001"),
                  pick("Z", "Z", "Z", "", "+01", "+01:30", "-0130"));
    };
  }

  private byte[] damaged(String text) {
    byte[] event = bytes(text);
    byte[] alphabet = bytes("{}[]':, \n\0\\.-+eE019nÿ");
    if (random.nextInt(10) == 0) {
      event[random.nextInt(event.length)] = alphabet[random.nextInt(alphabet.length)];
    }
    return random.nextInt(40) == 0 ? Arrays.copyOf(event, random.nextInt(event.length)) : event;
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static byte[] bytes(String event) {
    return event.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  private static List<String> rowsOf(JsonDecoder decoder) {
    int wanted = WANTED.cardinality();
    Received received = new Received(TYPES.subList(0, wanted));
    decoder.flush(
        batch -> received.events(new Batch(Arrays.copyOf(batch.columns(), wanted), batch.size())));
    return received.rows;
  }
}
