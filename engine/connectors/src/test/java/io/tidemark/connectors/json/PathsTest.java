package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.source.WantedColumns;
import io.tidemark.plan.source.WantedColumns.Path;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.Json;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.TextFormat;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A path that the decoder fills has the value that its document would have given. */
class PathsTest {
  private static final int SHAPES = 100;
  private static final int RUNS = 10;
  private static final BitSet WANTED = BitSet.valueOf(new long[] {0b011});
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("doc", SqlType.JSONB),
          new Column("unread", SqlType.JSONB));
  private static final List<Path> PATHS =
      List.of(
          new Path(1, List.of("id"), SqlType.INTEGER),
          new Path(1, List.of("a", "id"), SqlType.numeric(6, 2)),
          new Path(1, List.of("a", "b", "id"), SqlType.TEXT),
          new Path(1, List.of("a", "list"), SqlType.JSONB),
          new Path(1, List.of("ts"), SqlType.TIMESTAMPTZ));
  private static final List<String> ODD_VALUES =
      List.of(
          "null;-0;-7;2.0;1e2;1e99999;1e1500;'12';'é\\n';'\\u0000';'\\ud83d';true;{};[];{'id':1,'id':2};[1.50,{'z':1,'a':2}];20270104;01; 5"
              .split(";", -1));

  private final Random random = new Random(1);
  private final JsonDecoder documents = new JsonDecoder(COLUMNS, WANTED);
  private int total;
  private int filled;
  private boolean damages;

  @Test
  void pathsAgreeWithDocumentsAndTheSameEventsAreRejected() {
    for (int shape = 0; shape < SHAPES; shape++) {
      JsonDecoder paths = decoderOfPaths();
      for (int run = 0; run < RUNS; run++) {
        damages = run > 0;
        assertAgreesOnSomeEvents(paths, shape);
      }
    }
    assertThat(filled).as("events whose documents were not built").isGreaterThan(total / 4);
  }

  /** The model for a shape is then mostly a damaged event, so few events take the fast path. */
  @Test
  void soDoTheyWhenOneDecoderLearnsShapeAfterShapeFromDamagedEvents() {
    damages = true;
    JsonDecoder paths = decoderOfPaths();
    for (int shape = 0; shape < SHAPES; shape++) {
      for (int run = 0; run < RUNS; run++) {
        assertAgreesOnSomeEvents(paths, shape);
      }
    }
    assertThat(filled).as("events whose documents were not built").isPositive();
  }

  @Test
  void aTimeThatNamesItsZoneGoesByTodaysRules() {
    assertThat(pathsFilledIn("Europe/Berlin", "2027-01-05 11:00:00+00")).isPositive();
    assertThat(pathsFilledIn("America/Vancouver", "2027-01-05 19:00:00+00")).isPositive();
  }

  private int pathsFilledIn(String zone, String instant) {
    byte[] event = "{\"doc\":{\"ts\":\"2027-01-05 12:00 %s\"}}".formatted(zone).getBytes(UTF_8);
    JsonDecoder paths = decoderOfPaths();
    filled = 0;
    for (int run = 0; run < RUNS; run++) {
      Events events = new Events();
      while (!events.isFull()) {
        events.add(0, event.length);
      }
      paths.addAll(events.in(Arrays.copyOf(event, 1024)), (_, why) -> assertThat(why).isNull());
      assertThat(valuesOf(paths)).containsOnly(null, instant);
    }
    return filled;
  }

  private static JsonDecoder decoderOfPaths() {
    return new JsonDecoder(
        COLUMNS, new WantedColumns(WANTED, PATHS), List.of(), ValueParser.DEFAULT);
  }

  private void assertAgreesOnSomeEvents(JsonDecoder paths, int shape) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Events events = new Events();
    List<String> expected = new ArrayList<>();
    while (!events.isFull()) {
      String text = object(new Random(shape), "id doc unread other");
      byte[] event = text.replace('\'', '"').getBytes(UTF_8);
      int number = events.add(bytes.size(), bytes.size() + event.length);
      bytes.writeBytes(event);
      String reason = documents.add(event, 0, event.length);
      if (reason != null) {
        expected.add(number + reason);
      }
      total++;
    }
    List<String> rejected = new ArrayList<>();
    paths.addAll(events.in(bytes.toByteArray()), (event, why) -> rejected.add(event + why));
    assertThat(rejected).isEqualTo(expected);
    assertThat(valuesOf(paths)).isEqualTo(valuesOf(documents));
  }

  /** The order depends on the shape alone. Now and then a field is missing, doubled or odd. */
  private String object(Random shape, String fields) {
    List<String> names = new ArrayList<>(List.of(fields.split(" ", -1)));
    Collections.shuffle(names, shape);
    String colon = shape.nextBoolean() ? ":" : ": ";
    return names.stream()
        .map(name -> "'" + name + "'" + colon + value(shape, name))
        .flatMap(field -> Collections.nCopies(copies(), field).stream())
        .collect(Collectors.joining(",", "{", "}"));
  }

  private int copies() {
    return (!damages || random.nextInt(150) > 0) ? 1 : 2 * random.nextInt(2);
  }

  private String value(Random shape, String name) {
    String usual =
        switch (name) {
          case "doc" -> object(shape, "id a ts other");
          case "a" -> object(shape, "id b list");
          case "b", "unread" -> object(shape, "id other");
          case "ts" -> "'2027-01-04T22:00:0" + random.nextInt(10) + "Z'";
          default -> Integer.toString(random.nextInt(1000));
        };
    return (!damages || random.nextInt(100) > 0)
        ? usual
        : ODD_VALUES.get(random.nextInt(ODD_VALUES.size()));
  }

  private List<String> valuesOf(JsonDecoder decoder) {
    List<String> values = new ArrayList<>();
    decoder.flush(rows -> {
      for (int row = 0; row < rows.size(); row++) {
        values.add(TextFormat.format(SqlType.BIGINT, rows.column(0), row));
        boolean decoded = rows.columns().length > COLUMNS.size() && rows.column(1).isNull(row);
        filled += decoded ? 1 : 0;
        for (int path = 0; path < PATHS.size(); path++) {
          values.add(
              decoded
                  ? TextFormat.format(
                      PATHS.get(path).type(), rows.column(COLUMNS.size() + path), row)
                  : follow(rows, row, PATHS.get(path)));
        }
      }
    });
    return values;
  }

  private static String follow(Batch rows, int row, Path path) {
    Json json =
        rows.column(1).isNull(row) ? null : (Json) ((ObjectVector) rows.column(1)).values[row];
    for (String name : path.names()) {
      json = json == null ? null : json.field(name.getBytes(UTF_8));
    }
    if (json == null || path.type().equals(SqlType.JSONB)) {
      return json == null ? null : json.toString();
    }
    try {
      String text = json.type() == Json.Type.NULL ? null : new String(json.text(), UTF_8);
      return TextFormat.format(path.type(), TextFormat.parse(path.type(), text), 0);
    } catch (SqlException e) {
      return e.getMessage();
    }
  }
}
