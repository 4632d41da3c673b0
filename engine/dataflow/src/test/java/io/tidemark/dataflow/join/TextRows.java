package io.tidemark.dataflow.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** A multiset of rows of values as text, for comparing operators with naive models. */
public final class TextRows {
  private final List<SqlType> types;
  private final Map<List<String>, Long> counts = new LinkedHashMap<>();

  public TextRows(List<SqlType> types) {
    this.types = types;
  }

  public Map<List<String>, Long> counts() {
    return counts;
  }

  /** Returns each row as often as it is held. */
  public List<List<String>> copies() {
    List<List<String>> copies = new ArrayList<>();
    counts.forEach((row, count) -> copies.addAll(Collections.nCopies(count.intValue(), row)));
    return copies;
  }

  public void add(List<String> row, long weight) {
    if (counts.merge(row, weight, Long::sum) == 0) {
      counts.remove(row);
    }
  }

  public void add(Batch batch) {
    for (int row = 0; row < batch.size(); row++) {
      add(batch, row);
    }
  }

  public void add(Batch batch, int row) {
    assertThat(batch.columns()).hasSize(types.size());
    add(
        IntStream.range(0, types.size())
            .mapToObj(i -> TextFormat.format(types.get(i), batch.column(i), row))
            .toList(),
        batch.weight(row));
  }

  /** Returns the changes that turn these rows into the others, shuffled, with some that cancel. */
  public Batch changeTo(List<List<String>> wanted, Random random) {
    List<Map.Entry<List<String>, Long>> changes = new ArrayList<>();
    TextRows difference = new TextRows(types);
    counts.forEach((row, count) -> difference.add(row, -count));
    for (List<String> row : wanted) {
      difference.add(row, 1);
      if (random.nextInt(20) == 0) {
        changes.addAll(List.of(Map.entry(row, -1L), Map.entry(row, 1L)));
      }
    }
    changes.addAll(difference.counts.entrySet());
    Collections.shuffle(changes, random);
    changes.forEach(change -> add(change.getKey(), change.getValue()));
    return batchOf(changes);
  }

  public Batch toBatch() {
    return batchOf(List.copyOf(counts.entrySet()));
  }

  private Batch batchOf(List<Map.Entry<List<String>, Long>> rows) {
    Vector[] columns = Batch.vectorsOf(types);
    for (Map.Entry<List<String>, Long> row : rows) {
      for (int i = 0; i < columns.length; i++) {
        TextFormat.parse(types.get(i), row.getKey().get(i), columns[i]);
      }
    }
    return new Batch(columns, rows.size(), rows.stream().mapToLong(Map.Entry::getValue).toArray());
  }

  /** Returns one of the choices, or sometimes null. */
  public static String pick(Random random, String... choices) {
    return random.nextInt(8) == 0 ? null : choices[random.nextInt(choices.length)];
  }
}
