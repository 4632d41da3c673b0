package io.tidemark.query.planning;

import io.tidemark.query.operator.RowSource;
import io.tidemark.query.read.KeySpan;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/** What the planning of one query has chosen: for running it, and in words for EXPLAIN. */
final class Trace {
  private final List<String> lines = new ArrayList<>();
  private final SortedSet<RelationId> indexes = new TreeSet<>();
  private int depth;
  private boolean scans;

  /** Notes an operator, under which go those that are noted while it is planned. */
  RowSource.Factory operator(String label, Supplier<RowSource.Factory> planner) {
    note(label);
    depth++;
    RowSource.Factory planned = planner.get();
    depth--;
    return planned;
  }

  void note(String label) {
    lines.add("  ".repeat(depth) + label);
  }

  void lookUp(Chain chain, int keyColumns, KeySpan span, boolean filtered) {
    List<String> key =
        chain.layout().keyColumns().stream().limit(keyColumns).map(chain::columnName).toList();
    String by = key.isEmpty() ? "" : " by " + String.join(", ", key);
    read("Look up %s%s".formatted(nameOf(chain), by), chain, span, filtered);
  }

  void scan(Chain chain, KeySpan span) {
    scans = true;
    read(
        "Scan %s in %s"
            .formatted(nameOf(chain), chain.layout().isSingleton() ? "one shard" : "all shards"),
        chain,
        span,
        !chain.storedConditions().isEmpty());
  }

  List<String> lines() {
    return List.copyOf(lines);
  }

  /** Returns the indexes that are read. */
  SortedSet<RelationId> indexes() {
    return indexes;
  }

  boolean scans() {
    return scans;
  }

  private void read(String what, Chain chain, KeySpan span, boolean filtered) {
    if (chain.readsIndex()) {
      indexes.add(chain.scan().relation());
    }
    KeySpan.Bounds bounds = span.bounds();
    note(
        what
            + (bounds == null ? "" : "; range of " + chain.columnName(bounds.column().column()))
            + (span.cut() == null ? "" : "; in key order")
            + (filtered ? "; filter" : ""));
  }

  private static String nameOf(Chain chain) {
    return (chain.readsIndex() ? "index " : "") + chain.layout().relation().name();
  }
}
