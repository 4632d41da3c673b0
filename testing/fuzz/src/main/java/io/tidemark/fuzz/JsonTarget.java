package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.json.Events;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Utf8;
import io.tidemark.types.text.TextFormat;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/**
 * Decodes events, which {@code |} separates, often enough for the decoder to learn their shapes.
 * Each time it must give the rows that Jackson and the documented rules do.
 */
final class JsonTarget {
  static final List<Column> COLUMNS =
      List.of(
          new Column("i", SqlType.INTEGER),
          new Column("id", SqlType.BIGINT),
          new Column("p", SqlType.numeric(12, 2)),
          new Column("n", SqlType.NUMERIC),
          new Column("s", SqlType.TEXT),
          new Column("v", new SqlType(SqlType.Kind.VARCHAR, 3, SqlType.ANY, null)),
          new Column("a_long_name_for_a_time", SqlType.TIMESTAMPTZ),
          new Column("t", SqlType.TIMESTAMP),
          new Column("f", SqlType.DOUBLE),
          new Column("unread", SqlType.TEXT));
  private static final List<SqlType> READ =
      COLUMNS.stream().map(Column::type).limit(COLUMNS.size() - 1).toList();
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .build())
          .build();
  private static final Pattern WRAPPED =
      Pattern.compile("payload|before|after|data|\\x00.{4}\\s*\\{", Pattern.DOTALL);
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,40}(\\.\\d{1,40})?([eE][-+]?\\d{1,3})?");
  private static final int MAX_EVENTS = 8;

  /** More than the decoder needs to see before it learns a shape. */
  private static final int LESSON_EVENTS = 64;

  private JsonTarget() {}

  static void check(byte[] input) {
    // All events lie back to back in one array, so that reading past an end finds plausible bytes.
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    List<Integer> bounds = new ArrayList<>(List.of(0));
    for (byte b : input) {
      if (b == '|' && bounds.size() < MAX_EVENTS) {
        bounds.add(joined.size());
      } else {
        joined.write(b);
      }
    }
    bounds.add(joined.size());
    byte[] bytes = joined.toByteArray();
    if (WRAPPED.matcher(new String(bytes, ISO_8859_1)).find()) {
      // The reference knows only flat events, so these just must not make the decoder throw.
      var _ = new JsonDecoder(COLUMNS, new BitSet()).add(bytes, 0, bounds.get(1));
      return;
    }
    BitSet wanted = new BitSet();
    wanted.set(0, READ.size());
    JsonDecoder decoder = new JsonDecoder(COLUMNS, wanted);
    Events events = new Events().in(bytes);
    boolean teaches = reference(Arrays.copyOf(bytes, bounds.get(1))).isPresent();
    for (int i = 0; teaches && i < LESSON_EVENTS; i++) {
      events.add(0, bounds.get(1));
    }
    decoder.addAll(events, (_, _) -> {});
    decoder.flush(_ -> {});

    List<List<@Nullable String>> expected = new ArrayList<>();
    List<Integer> unreadable = new ArrayList<>();
    for (int i = 0; i + 1 < bounds.size(); i++) {
      int event = events.add(bounds.get(i), bounds.get(i + 1));
      reference(events.copyOf(event)).ifPresentOrElse(expected::add, () -> unreadable.add(event));
    }
    List<Integer> rejected = new ArrayList<>();
    List<List<@Nullable String>> rows = new ArrayList<>();
    decoder.addAll(events, (event, _) -> rejected.add(event));
    decoder.flush(batch -> rows.addAll(ValueTarget.texts(READ, batch)));
    Target.expectEqual("rejected events", unreadable, rejected);
    Target.expectEqual("rows", expected, rows);
  }

  private static Optional<List<@Nullable String>> reference(byte[] event) {
    if (!Utf8.isValid(event, 0, event.length)) {
      return Optional.empty();
    }
    String json = new String(event, UTF_8).replaceFirst("^\uFEFF", "");
    Map<String, @Nullable String> exact = new HashMap<>();
    Map<String, @Nullable String> folded = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return Optional.empty();
      }
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        String text = valueText(parser, json);
        if (text != null && isColumn(name) && !UTF_8.newEncoder().canEncode(text)) {
          return Optional.empty();
        }
        exact.put(name, text);
        folded.put(name, text);
      }
      if (!exact.isEmpty() && exact.keySet().stream().noneMatch(JsonTarget::isColumn)) {
        return Optional.empty();
      }
      List<@Nullable String> row = new ArrayList<>();
      for (Column column : COLUMNS) {
        String text = (exact.containsKey(column.name()) ? exact : folded).get(column.name());
        if (text != null && NUMBER.matcher(text).matches()) {
          SqlType.Kind kind = column.type().kind();
          BigDecimal number = new BigDecimal(text).stripTrailingZeros();
          if (kind == SqlType.Kind.INTEGER || kind == SqlType.Kind.BIGINT) {
            text = number.toPlainString();
          } else if ((kind == SqlType.Kind.TIMESTAMP || kind == SqlType.Kind.TIMESTAMPTZ)
              && !text.matches("\\d{8}")) {
            return Optional.empty();
          }
        }
        row.add(TextFormat.format(column.type(), TextFormat.parse(column.type(), text), 0));
      }
      return parser.nextToken() == null
          ? Optional.of(row.subList(0, READ.size()))
          : Optional.empty();
    } catch (JacksonException | SqlException unreadable) {
      return Optional.empty();
    }
  }

  private static boolean isColumn(String name) {
    return COLUMNS.stream().anyMatch(column -> column.name().equalsIgnoreCase(name));
  }

  private static @Nullable String valueText(JsonParser parser, String json) {
    JsonToken token = parser.nextToken();
    if (!token.isStructStart()) {
      return token == JsonToken.VALUE_NULL ? null : parser.getString();
    }
    long start = parser.currentTokenLocation().getCharOffset();
    parser.skipChildren();
    return json.substring((int) start, (int) parser.currentTokenLocation().getCharOffset() + 1);
  }
}
