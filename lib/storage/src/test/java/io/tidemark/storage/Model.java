package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a shard should hold at one epoch, and the check that a reader agrees. */
final class Model {
  static final List<TableId> TABLES =
      List.of(
          new TableId(new RelationId(1), 0, false),
          new TableId(new RelationId(1), 1, true),
          new TableId(new RelationId(2), 0, false));

  private final Map<TableId, TreeMap<byte[], byte[]>> tables = new HashMap<>();

  Model() {
    TABLES.forEach(table -> tables.put(table, new TreeMap<>(Arrays::compareUnsigned)));
  }

  Model copy() {
    Model copy = new Model();
    tables.forEach((table, rows) -> copy.tables.get(table).putAll(rows));
    return copy;
  }

  /** Returns the rows that another model lacks or has another value for. */
  Model without(Model other) {
    Model rest = copy();
    rest.tables.forEach((table, rows) ->
        rows.entrySet()
            .removeIf(
                row -> Arrays.equals(row.getValue(), other.tables.get(table).get(row.getKey()))));
    return rest;
  }

  long liveBytes() {
    return tables.values().stream()
        .flatMap(rows -> rows.entrySet().stream())
        .mapToLong(row -> row.getKey().length + row.getValue().length)
        .sum();
  }

  /** Makes the same random changes here and in the writer. */
  void change(ShardWriter writer, RandomGenerator random, int keyCount) {
    TableId table = TABLES.get(random.nextInt(TABLES.size()));
    TreeMap<byte[], byte[]> rows = tables.get(table);
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    double deletions = random.nextInt(8) == 0 ? 0.95 : 0.2;
    for (int left = random.nextInt(random.nextInt(6) == 0 ? 3 * keyCount : 12); left > 0; left--) {
      byte[] key = key(random.nextInt(keyCount));
      keys.add(key);
      if (random.nextDouble() < deletions) {
        values.addNull();
        rows.remove(key);
      } else {
        rows.put(key, nextValue(rows.get(key), random));
        values.add(rows.get(key));
      }
    }
    if (keys.size % 2 == 0) {
      writer.get(table, keys, new BytesVector());
    }
    writer.put(table, keys, values);
  }

  /** Makes the same random changes in place, if the writer can. */
  void edit(ShardWriter writer, RandomGenerator random, int keyCount) {
    TableId table = TABLES.get(random.nextInt(TABLES.size()));
    TreeMap<byte[], byte[]> rows = tables.get(table);
    ValueEditor.Format format = new ValueEditor.Format(1, 1, random.nextInt(1, 8));
    writer.edit(
        table,
        format,
        editor -> {
          Map<byte[], byte[]> opened = new TreeMap<>(Arrays::compareUnsigned);
          for (int batches = random.nextInt(3); batches > 0; batches--) {
            BytesVector keys = new BytesVector();
            random.ints(random.nextInt(keyCount), 0, keyCount).forEach(n -> keys.add(key(n)));
            long[] cells = editor.open(keys);
            for (int i = 0; i < keys.size; i++) {
              byte[] old = rows.get(keys.bytes(i));
              if (cells[i] != ValueEditor.NO_CELL && !opened.containsKey(keys.bytes(i))) {
                opened.put(keys.bytes(i), old);
              }
              rows.put(keys.bytes(i), edited(old, cells[i], format, random));
            }
          }
          checkOpened(editor, opened, rows);
        });
  }

  private static byte[] edited(
      byte[] old, long cell, ValueEditor.Format format, RandomGenerator random) {
    byte[] value = old == null ? Arrays.copyOf(new byte[] {1}, 8 * format.newWords()) : old.clone();
    int words = value.length / 8;
    if (value.length % 8 != 0 || words == 0 || words > 7 || value[0] % 2 == 0) {
      assertThat(cell).isEqualTo(ValueEditor.NO_CELL);
      return value;
    }
    assertThat(cell % 8).isEqualTo(words);
    int at = 8 * random.nextInt(words);
    long change = (2L * random.nextInt(3)) << random.nextInt(Long.SIZE);
    NativeWords.write(value, at, NativeWords.read(value, at) + change);
    Native.putLong(cell - words + at, Native.getLong(cell - words + at) + change);
    return value;
  }

  private static void checkOpened(
      ValueEditor editor, Map<byte[], byte[]> opened, Map<byte[], byte[]> rows) {
    BytesVector keys = new BytesVector();
    BytesVector before = new BytesVector();
    BytesVector after = new BytesVector();
    editor.listOpened(keys, before, after);
    assertThat(keys.size).isEqualTo(opened.size());
    for (int i = 0; i < keys.size; i++) {
      assertThat(before.isNull(i) ? null : before.bytes(i)).isEqualTo(opened.get(keys.bytes(i)));
      assertThat(after.bytes(i)).isEqualTo(rows.get(keys.bytes(i)));
    }
  }

  void check(ShardReader reader, RandomGenerator random, int keyCount) {
    for (TableId table : TABLES) {
      checkGet(reader, table, random, keyCount);
      checkScan(reader, table, KeyRange.ALL, random);
      if (table.ordered()) {
        byte[] from = key(random.nextInt(keyCount));
        checkScan(reader, table, new KeyRange(from, key(random.nextInt(keyCount))), random);
        checkScan(reader, table, KeyRange.prefixed(Arrays.copyOf(from, from.length / 2)), random);
      }
    }
  }

  private void checkGet(ShardReader reader, TableId table, RandomGenerator random, int keyCount) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    random.ints(random.nextInt(keyCount), 0, keyCount).forEach(n -> keys.add(key(n)));
    reader.get(table, keys, values);
    List<String> found = new ArrayList<>();
    List<String> expected = new ArrayList<>();
    for (int i = 0; i < keys.size; i++) {
      found.add(text(keys.bytes(i), values.isNull(i) ? null : values.bytes(i)));
      expected.add(text(keys.bytes(i), tables.get(table).get(keys.bytes(i))));
    }
    assertThat(found).isEqualTo(expected);
  }

  private void checkScan(
      ShardReader reader, TableId table, KeyRange range, RandomGenerator random) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    int limit = 1 + random.nextInt(random.nextBoolean() ? 20 : 600);
    byte[] after = null;
    while (reader.scan(table, range, after, limit, keys, values) == limit) {
      after = keys.bytes(keys.size - 1);
    }
    Stream<Integer> order = IntStream.range(0, keys.size).boxed();
    if (!table.ordered()) {
      order = order.sorted(Comparator.comparing(keys::bytes, Arrays::compareUnsigned));
    }
    assertThat(order.map(i -> text(keys.bytes(i), values.bytes(i))).toList())
        .isEqualTo(
            tables.get(table).tailMap(range.from()).entrySet().stream()
                .filter(row ->
                    range.to() == null || Arrays.compareUnsigned(row.getKey(), range.to()) < 0)
                .map(row -> text(row.getKey(), row.getValue()))
                .toList());
  }

  /** Keys of many lengths, which share long prefixes and differ in trailing zeros. */
  private static byte[] key(int number) {
    byte[] key = new byte[number == 0 ? 0 : 2 + number % 5 * 6 + number / 5 % 2];
    if (number > 0) {
      Arrays.fill(key, 0, number % 5 * 6, (byte) 0xf0);
      key[number % 5 * 6] = (byte) (number / 10 * 37);
      key[number % 5 * 6 + 1] = (byte) (number / 2560);
    }
    return key;
  }

  private static byte[] nextValue(byte[] old, RandomGenerator random) {
    if (old == null || old.length == 0 || old.length > 1000 || random.nextInt(3) == 0) {
      byte[] value =
          new byte
              [random.nextInt(
                  random.nextInt(3000) == 0 ? 150_000 : random.nextInt(20) == 0 ? 400 : 40)];
      random.nextBytes(value);
      return value;
    }
    byte[] value = old.clone();
    value[random.nextInt(value.length)] = (byte) random.nextInt(3);
    return value;
  }

  private static String text(byte[] key, byte[] value) {
    return Arrays.toString(key)
        + (value == null ? " absent" : " " + value.length + "#" + Arrays.hashCode(value));
  }
}
