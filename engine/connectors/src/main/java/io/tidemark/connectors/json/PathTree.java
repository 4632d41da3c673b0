package io.tidemark.connectors.json;

import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What is wanted of a value inside a jsonb: the value itself, some of its fields, or nothing. */
final class PathTree {
  static final PathTree NOTHING = new PathTree();

  final Map<String, PathTree> fields = new HashMap<>();

  /** The column that takes the value, or -1. */
  int column = -1;

  /** Returns the tree of each jsonb column whose documents need not be built. */
  static Map<Integer, PathTree> byColumn(List<Column> columns, WantedColumns wanted) {
    Map<Integer, PathTree> trees = new HashMap<>();
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).type().equals(SqlType.JSONB) && !wanted.columns().get(column)) {
        trees.put(column, new PathTree());
      }
    }
    int column = columns.size();
    for (WantedColumns.Path path : wanted.paths()) {
      PathTree tree = trees.computeIfAbsent(path.column(), _ -> new PathTree());
      for (String name : path.names()) {
        tree = tree.fields.computeIfAbsent(name, _ -> new PathTree());
      }
      tree.column = column++;
    }
    // Paths into a column that no field fills, such as the record's key, are left to the views.
    trees.remove(-1);
    return trees;
  }
}
