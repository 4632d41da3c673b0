package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Reads and writes rows as text. */
public final class Rows {
  public static final TableId STOCK = new TableId(new RelationId(1), 0, false);
  public static final TableId PRICES = new TableId(new RelationId(2), 0, true);

  private Rows() {}

  public static void put(Shard shard, TableId table, String key, String value) {
    putAll(shard, table, List.of(key), _ -> value);
  }

  /** A null value deletes its key. */
  static void putAll(Shard shard, TableId table, List<String> keys, UnaryOperator<String> valueOf) {
    BytesVector values = new BytesVector();
    for (String key : keys) {
      String value = valueOf.apply(key);
      if (value == null) {
        values.addNull();
      } else {
        values.add(value);
      }
    }
    shard.writer().put(table, vector(keys), values);
  }

  public static String get(ShardReader reader, TableId table, String key) {
    BytesVector values = new BytesVector();
    reader.get(table, vector(List.of(key)), values);
    return values.isNull(0) ? null : values.text(0);
  }

  public static Map<String, String> scan(ShardReader reader, TableId table) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    reader.scan(table, KeyRange.ALL, null, Integer.MAX_VALUE, keys, values);
    Map<String, String> rows = new LinkedHashMap<>();
    for (int i = 0; i < keys.size; i++) {
      assertThat(rows.put(keys.text(i), values.text(i))).isNull();
    }
    return rows;
  }

  public static List<String> keys(int count) {
    return IntStream.range(0, count).mapToObj(i -> "item " + i).toList();
  }

  public static BytesVector vector(List<String> texts) {
    BytesVector vector = new BytesVector();
    texts.forEach(vector::add);
    return vector;
  }
}
