package io.tidemark.connectors.postgres;

import io.tidemark.plan.catalog.Relation;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads the lines of COPY's text format. */
final class CopyLines {
  private CopyLines() {}

  /** Returns the names of some columns, as a query lists them. */
  static String namesOf(Relation table, int[] columns) {
    return IntStream.of(columns)
        .mapToObj(column -> Queries.identifier(table.columns().get(column).name()))
        .collect(Collectors.joining(", "));
  }

  /** Adds the first fields of a line to these columns of the next row. It overwrites the line. */
  static void addValues(byte[] line, int from, int[] columns, ChangeRows rows) {
    int at = from;
    for (int column : columns) {
      if (line[at] == '\\' && line[at + 1] == 'N') {
        at += 3;
        continue;
      }
      int start = at;
      while (line[at] != '\t' && line[at] != '\n' && line[at] != '\\') {
        at++;
      }
      int end = at;
      for (; line[at] != '\t' && line[at] != '\n'; at++) {
        line[end++] = line[at] == '\\' ? unescaped(line[++at]) : line[at];
      }
      rows.addValue(column, line, start, end - start);
      at++;
    }
  }

  private static byte unescaped(byte letter) {
    return switch (letter) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      default -> letter;
    };
  }
}
