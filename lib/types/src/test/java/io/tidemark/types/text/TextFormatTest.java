package io.tidemark.types.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TextFormatTest {
  @Test
  void isoTimestampsAgreeWithJavaTimeAndSurviveFormatting() {
    Random random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      long seconds = random.nextLong(-62_000_000_000L, 253_000_000_000L);
      int micros = random.nextBoolean() ? 0 : random.nextInt(1_000_000);
      ZoneOffset offset = ZoneOffset.ofTotalSeconds(900 * random.nextInt(-48, 48));
      String text =
          OffsetDateTime.ofInstant(Instant.ofEpochSecond(seconds, micros * 1000L), offset)
              .format(DateTimeFormatter.ISO_OFFSET_DATE_TIME);
      LongVector values = (LongVector) TextFormat.parse(SqlType.TIMESTAMPTZ, text);
      TextFormat.parse(
          SqlType.TIMESTAMPTZ, TextFormat.format(SqlType.TIMESTAMPTZ, values, 0), values);

      assertThat(values.values[0])
          .as(text)
          .isEqualTo(seconds * 1_000_000 + micros)
          .isEqualTo(values.values[1]);
    }
  }

  @Test
  void aSliceIsReadWithoutItsNeighbours() {
    Vector price = Vector.of(SqlType.NUMERIC);
    TextFormat.parse(
        SqlType.numeric(12, 2), "7719.99577".getBytes(StandardCharsets.UTF_8), 2, 6, price);

    assertThat(TextFormat.format(SqlType.NUMERIC, price, 0)).isEqualTo("20.00");
  }

  @Test
  void aRefusedValueAppendsNothing() {
    assertRefused(SqlType.numeric(4, 2), "99.995", SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    assertRefused(SqlType.NUMERIC, "1e999999999999", SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    assertRefused(SqlType.numeric(4, 2), "Infinity", SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    assertRefused(SqlType.INTEGER, "2147483648", SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
    assertRefused(SqlType.TEXT, "a\0b", SqlState.CHARACTER_NOT_IN_REPERTOIRE);
    assertRefused(
        new SqlType(SqlType.Kind.VARCHAR, 2, SqlType.ANY, null),
        "ééé",
        SqlState.STRING_DATA_RIGHT_TRUNCATION);
    assertRefused(SqlType.TIMESTAMPTZ, "2023-02-29T00:00:00Z", SqlState.DATETIME_FIELD_OVERFLOW);
    assertRefused(SqlType.INTERVAL, "2024-01-01", SqlState.INVALID_DATETIME_FORMAT);
  }

  @Test
  void damagedTextGivesAValueOrASqlError() {
    Map<SqlType, String> samples = new LinkedHashMap<>();
    samples.put(SqlType.BIGINT, "-922337203685477580");
    samples.put(SqlType.numeric(12, 2), "-1234.5678e2");
    samples.put(SqlType.DOUBLE, "1.5e300");
    samples.put(SqlType.TIMESTAMPTZ, "2024-02-29T12:34:56.789+05:30");
    samples.put(SqlType.DATE, "2024-02-29 BC");
    samples.put(SqlType.INTERVAL, "1 year 2 days -03:04:05.6");
    samples.put(SqlType.UUID, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
    samples.put(SqlType.BYTEA, "a\\001\\\\");
    samples.put(SqlType.arrayOf(SqlType.TEXT), "{a,\"b\\\"\",NULL}");
    Random random = new Random(1);
    samples.forEach((type, sample) -> {
      for (int i = 0; i < 5000; i++) {
        byte[] text = sample.getBytes(StandardCharsets.UTF_8);
        text[random.nextInt(text.length)] =
            random.nextBoolean() ? (byte) random.nextInt() : text[random.nextInt(text.length)];
        byte[] cut =
            Arrays.copyOf(text, random.nextBoolean() ? text.length : random.nextInt(text.length));
        Vector into = Vector.of(type);
        SqlException error =
            catchThrowableOfType(
                SqlException.class, () -> TextFormat.parse(type, cut, 0, cut.length, into));
        assertThat(into.size).isEqualTo(error == null ? 1 : 0);
      }
    });
  }

  private static void assertRefused(SqlType type, String text, SqlState state) {
    Vector into = Vector.of(type);
    assertThat(
            catchThrowableOfType(SqlException.class, () -> TextFormat.parse(type, text, into))
                .state())
        .isEqualTo(state);
    assertThat(into.size).isZero();
  }

  @Test
  void textIsValidExactlyIfTheJdkDecodesIt() {
    byte[] edges = HexFormat.of().parseHex("417f808f909fa0bfc0c1c2dfe0e1edeff0f4f5f8ff");
    Random random = new Random(1);
    for (int round = 0; round < 200_000; round++) {
      byte[] text = new byte[1 + random.nextInt(4)];
      for (int i = 0; i < text.length; i++) {
        text[i] = edges[random.nextInt(edges.length)];
      }
      byte[] again = new String(text, StandardCharsets.UTF_8).getBytes(StandardCharsets.UTF_8);
      assertThat(Utf8.isValid(text, 0, text.length)).isEqualTo(Arrays.equals(text, again));
    }
  }

  @Test
  void aShortArrayCannotFillTheHeap() {
    SqlType type = SqlType.arrayOf(SqlType.NUMERIC);
    for (String elements : List.of("1e20000,".repeat(3000), "1,".repeat(1_000_000))) {
      assertThatThrownBy(() -> TextFormat.parse(type, "{" + elements + "1}"))
          .hasMessageContaining("can be read at once");
    }
  }

  /** With backtracking this takes hours, and one such event would hold up its lane for as long. */
  @Test
  void anIntervalOfManySpacesIsRefused() {
    assertThatThrownBy(() -> TextFormat.parse(SqlType.INTERVAL, "@" + " ".repeat(1 << 20) + "?"))
        .hasMessageStartingWith("invalid input syntax");
  }
}
