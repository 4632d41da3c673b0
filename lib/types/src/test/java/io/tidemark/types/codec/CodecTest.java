package io.tidemark.types.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CodecTest {
  private static final Map<SqlType, List<String>> RISING = new LinkedHashMap<>();

  static {
    rising(
        SqlType.BIGINT,
        "-9223372036854775808|-65537|-257|-256|-33|-32|-1|0|203|204|255|256|9223372036854775807");
    rising(
        SqlType.NUMERIC,
        "-1e40|-9223372036854775809|-9223372036854775808|-1.5|-1|-0.0000000000000000000001|0.00|0.000000000000000001|0.1|0.1000000000000000000001|0.101|1.00|9223372036854775807|9223372036854775807.5|1e19|1e90");
    rising(SqlType.numeric(12, 2), "-0.01|0.00|0.10|19.99|20.00");
    rising(
        SqlType.numeric(30, 6),
        "-1e20|-2147483648.5|-2147483648|-0.000001|0|0.1|0.1234|0.123456|2147483647.999999|1e20|NaN");
    rising(SqlType.numeric(9, 3), "-1.010|-1.001|0|0.120|0.123");
    rising(SqlType.DOUBLE, "-Infinity|-1e300|-5e-324|-0|0.1|1|Infinity|NaN");
    rising(
        SqlType.TEXT,
        "|\001|\002|\003|a|a\001|ab|abcdef\001|abcdefg|abcdefgh|" + "b".repeat(200) + "|é|𝄞");
    rising(SqlType.BYTEA, "\\x|\\x00|\\x0000|\\x01|\\xfd|\\xfe|\\xfeff|\\xff");
    rising(
        SqlType.INTERVAL,
        "-1 year|-5 minutes|0|23:00|1 day 00:00:01|29 days|1 mon|100000000 years");
    rising(SqlType.arrayOf(SqlType.INTEGER), "{}|{-1}|{-1,5}|{-1,NULL}|{300}|{NULL}");
  }

  private static final List<SqlType> TYPES = List.copyOf(RISING.keySet());

  private static void rising(SqlType type, String values) {
    RISING.put(type, List.of(values.split("\\|", -1)));
  }

  @Test
  void valuesRiseInTheOrderOfTheirType() {
    RISING.forEach((type, values) -> {
      for (int i = 1; i < values.size(); i++) {
        assertThat(
                RowOrder.compareValues(
                    TextFormat.parse(type, values.get(i - 1)),
                    0,
                    TextFormat.parse(type, values.get(i)),
                    0))
            .as(values.get(i))
            .isNegative();
      }
    });
  }

  @Test
  void keysSortAsRowsAndDecodeToEqualRows() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      Batch batch = randomBatch(random, 40);
      List<Field> fields =
          random.ints(0, TYPES.size()).distinct().limit(3).boxed().toList().stream()
              .map(column ->
                  new Field(column, TYPES.get(column), random.nextBoolean(), random.nextBoolean()))
              .toList();
      KeyCodec codec = new KeyCodec(fields);
      BytesVector keys = new BytesVector();
      codec.encode(batch, keys);
      Vector[] decoded = Batch.vectorsOf(codec.types());
      codec.decode(keys, decoded);
      int[] lengths = new int[keys.size];
      codec.measure(keys, lengths);
      assertThat(lengths).isEqualTo(Arrays.copyOf(keys.lengths, keys.size));
      for (int a = 0; a < batch.size(); a++) {
        for (int b = 0; b < batch.size(); b++) {
          assertThat(Integer.signum(RowOrder.compareBytes(keys, a, keys, b)))
              .isEqualTo(
                  Integer.signum(
                      new RowOrder(fields).compare(batch.columns(), a, batch.columns(), b)));
        }
        for (int f = 0; f < fields.size(); f++) {
          SqlType type = fields.get(f).type();
          Vector original = batch.column(fields.get(f).column());
          assertThat(RowOrder.compareNullsLast(decoded[f], a, original, a)).isZero();
          if (KeyCodec.isLossless(type)) {
            assertThat(TextFormat.format(type, decoded[f], a))
                .isEqualTo(TextFormat.format(type, original, a));
          }
        }
      }
    }
  }

  @Test
  void theRowsUpToABoundAreThoseThatCompareSo() {
    for (int seed = 0; seed < 5000; seed++) {
      Random random = new Random(seed);
      Vector[] rows = randomBatch(random, 4).columns();
      Vector[] bound = randomBatch(random, 1).columns();
      RowOrder order =
          new RowOrder(
              random
                  .ints(2, 0, TYPES.size())
                  .mapToObj(column ->
                      new Field(
                          column, TYPES.get(column), random.nextBoolean(), random.nextBoolean()))
                  .toList());
      int[] selected = new int[4];
      assertThat(Arrays.copyOf(selected, order.selectUpTo(rows, 4, bound, selected)))
          .containsExactly(
              IntStream.range(0, 4)
                  .filter(row -> order.compare(rows, row, bound, 0) <= 0)
                  .toArray());
    }
  }

  @Test
  void equalValuesHaveEqualKeys() {
    assertThat(key(SqlType.NUMERIC, "1.0")).isEqualTo(key(SqlType.NUMERIC, "1." + "0".repeat(30)));
    assertThat(key(SqlType.NUMERIC, "-2.5")).isEqualTo(key(SqlType.numeric(12, 2), "-2.50"));
    assertThat(key(SqlType.DOUBLE, "-0")).isEqualTo(key(SqlType.DOUBLE, "0"));
    assertThat(key(SqlType.INTEGER, "70000")).isEqualTo(key(SqlType.BIGINT, "70000"));
    assertThat(key(SqlType.INTERVAL, "1 mon")).isEqualTo(key(SqlType.INTERVAL, "720 hours"));
  }

  @Test
  void storedKeysKeepTheirBytes() {
    assertThat(key(SqlType.BIGINT, "70000")).asHexString().isEqualTo("F8011170");
    assertThat(key(SqlType.NUMERIC, "19.99")).asHexString().isEqualTo("3DC6");
    assertThat(key(SqlType.TEXT, "ab")).asHexString().isEqualTo("616201");
  }

  @Test
  void rowsAndBatchesComeBackExactly() {
    Batch batch = randomBatch(new Random(1), 300);
    RowCodec codec = RowCodec.of(TYPES);
    BytesVector rows = new BytesVector();
    codec.encode(batch, rows);
    Vector[] decoded = Batch.vectorsOf(TYPES);
    codec.decode(rows, decoded);
    Batch copy = codec.decodeBatch(codec.encodeBatch(batch));

    assertThat(copy.weights()).isEqualTo(batch.weights());
    for (int row = 0; row < batch.size(); row++) {
      assertThat(TextFormat.formatRow(TYPES, batch.columns(), row))
          .isEqualTo(TextFormat.formatRow(TYPES, decoded, row))
          .isEqualTo(TextFormat.formatRow(TYPES, copy.columns(), row));
    }
  }

  @Test
  void anyColumnDecodesAloneAndAMissingRowGivesNull() {
    Batch batch = randomBatch(new Random(2), 100);
    BytesVector rows = new BytesVector();
    RowCodec.of(TYPES).encode(batch, rows);
    rows.addNull();
    for (int column = 0; column < TYPES.size(); column++) {
      Vector[] into = new Vector[column + 1];
      into[column] = Vector.of(TYPES.get(column));
      RowCodec.of(TYPES).decode(rows, into);
      for (int row = 0; row < batch.size(); row++) {
        assertThat(RowOrder.compareNullsLast(into[column], row, batch.column(column), row))
            .isZero();
      }
      assertThat(into[column].isNull(batch.size())).isTrue();
    }
  }

  @Test
  void hashesSpreadSerialKeysAndIgnoreTheBytesAround() {
    int[] byLowBits = new int[256];
    int[] byHighBits = new int[256];
    byte[] buffer = new byte[32];
    for (int id = 0; id < 256_000; id++) {
      Arrays.fill(buffer, (byte) id);
      int end = Varints.write(buffer, 3, id);
      long hash = Hashing.hash(buffer, 3, end - 3);
      assertThat(hash).isEqualTo(Hashing.hash(Arrays.copyOfRange(buffer, 3, end), 0, end - 3));
      assertThat(Hashing.hashShort(buffer, 3, id % Hashing.SHORT_BYTES))
          .isEqualTo(Hashing.hash(buffer, 3, id % Hashing.SHORT_BYTES));
      byLowBits[(int) hash & 0xff]++;
      byHighBits[(int) (hash >>> 56)]++;
    }
    assertThat(IntStream.concat(Arrays.stream(byLowBits), Arrays.stream(byHighBits)))
        .allMatch(count -> count > 850 && count < 1150);
  }

  private static byte[] key(SqlType type, String text) {
    BytesVector keys = new BytesVector();
    KeyCodec.of(List.of(type))
        .encode(new Batch(new Vector[] {TextFormat.parse(type, text)}, 1), keys);
    return keys.bytes(0);
  }

  private static Batch randomBatch(Random random, int size) {
    Vector[] columns = Batch.vectorsOf(TYPES);
    for (int column = 0; column < columns.length; column++) {
      List<String> values = RISING.get(TYPES.get(column));
      for (int row = 0; row < size; row++) {
        TextFormat.parse(
            TYPES.get(column),
            random.nextInt(8) == 0 ? null : values.get(random.nextInt(values.size())),
            columns[column]);
      }
    }
    return new Batch(columns, size, random.longs(size, -300, 300).toArray());
  }
}
