package io.tidemark.bench.nexmark;

import io.tidemark.bench.backlog.Topic;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * One of Nexmark's inputs, as JSON for Kafka and as text for PostgreSQL. Its rows are dealt to the
 * partitions in turn.
 *
 * @param columns their names, with spaces between them
 */
record Table(String name, String columns, long rowCount, LongFunction<Row> rows) implements Topic {
  private static final int PARTITIONS = 16;

  /** Its values are numbers, and texts in which nothing needs escaping. */
  record Row(long millis, List<Object> values) {}

  @Override
  public int partitions() {
    return PARTITIONS;
  }

  @Override
  public void generate(int partition, Sink sink) {
    String[] names = columns.split(" ", -1);
    for (long index = partition; index < rowCount; index += PARTITIONS) {
      Row row = rows.apply(index);
      StringBuilder json = new StringBuilder();
      for (int i = 0; i < names.length; i++) {
        Object value = row.values().get(i);
        String quote = value instanceof String ? "\"" : "";
        json.append(i == 0 ? "{\"" : ",\"").append(names[i]).append("\":");
        json.append(quote).append(value).append(quote);
      }
      sink.accept(row.millis(), null, json.append('}').toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Returns a row in COPY's text format. */
  String line(long index) {
    return rows.apply(index).values().stream()
        .map(Object::toString)
        .collect(Collectors.joining("\t", "", "\n"));
  }
}
