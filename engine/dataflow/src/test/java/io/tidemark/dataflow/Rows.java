package io.tidemark.dataflow;

import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/** Rows as lists of texts, in which null is NULL. */
final class Rows {
  private Rows() {}

  /** Parses a row like {@code "1,lamp,NULL"}. */
  static List<String> parse(String row) {
    return Arrays.stream(row.split(",", -1)).map(v -> v.equals("NULL") ? null : v).toList();
  }

  static List<String> print(List<List<String>> rows) {
    return rows.stream()
        .map(row -> row.stream().map(v -> v == null ? "NULL" : v).collect(Collectors.joining(",")))
        .sorted()
        .toList();
  }

  static Batch toBatch(List<SqlType> types, List<List<String>> rows, long[] weights) {
    Vector[] columns = Batch.vectorsOf(types);
    for (List<String> row : rows) {
      for (int column = 0; column < columns.length; column++) {
        TextFormat.parse(types.get(column), row.get(column), columns[column]);
      }
    }
    return new Batch(columns, rows.size(), weights);
  }

  static List<List<String>> of(List<SqlType> types, Batch batch) {
    List<List<String>> rows = new ArrayList<>();
    for (int row = 0; row < batch.size(); row++) {
      List<String> values = new ArrayList<>();
      for (int column = 0; column < types.size(); column++) {
        values.add(TextFormat.format(types.get(column), batch.column(column), row));
      }
      rows.addAll(Collections.nCopies(Math.toIntExact(batch.weight(row)), values));
    }
    return rows;
  }
}
