package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.operator.Profile;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.read.KeyPart;
import io.tidemark.query.read.KeySpan;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What the planning of one query has chosen: for running it, and in words for EXPLAIN. */
final class Trace {
  private final List<Profile.Line> lines = new ArrayList<>();
  private final SortedSet<RelationId> indexes = new TreeSet<>();
  private final List<StoredLayout> layouts = new ArrayList<>();
  private boolean readsSystemTable;
  private boolean readsPrefix;
  private int depth;
  private int measuredLine = -1;
  private boolean scans;
  private final @Nullable LongSupplier nanos;

  /** Takes a clock if the operators are to be measured. */
  Trace(@Nullable LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Returns what makes operators count for the line that is noted next. */
  UnaryOperator<RowSource.Factory> meter() {
    LongSupplier clock = nanos;
    int line = lines.size();
    measuredLine = line;
    return clock == null
        ? UnaryOperator.identity()
        : operator -> Profile.measuring(operator, lines, line, clock);
  }

  /** Notes an operator, under which go those that are noted while it is planned. */
  RowSource.Factory operator(String label, Supplier<RowSource.Factory> planner) {
    return meter().apply(part(label, planner));
  }

  /** Does the same for one that runs as a part of another, and so is not measured. */
  RowSource.Factory part(String label, Supplier<RowSource.Factory> planner) {
    note(label);
    depth++;
    RowSource.Factory planned = planner.get();
    depth--;
    return planned;
  }

  void note(String label) {
    lines.add(new Profile.Line("  ".repeat(depth) + label, measuredLine == lines.size()));
  }

  void lookUp(ScanChain chain, List<KeyPart> parts, boolean whole, KeySpan span, boolean filtered) {
    readsPrefix |= !whole || parts.isEmpty();
    List<String> key =
        chain.layout().keyColumns().stream().limit(parts.size()).map(chain::columnName).toList();
    String by = key.isEmpty() ? "" : " by " + String.join(", ", key);
    read("Look up %s%s".formatted(nameOf(chain), by), chain, span, filtered);
  }

  void scan(ScanChain chain, KeySpan span) {
    scans = true;
    read(
        "Scan %s in %s".formatted(nameOf(chain), shardsOf(chain.layout())),
        chain,
        span,
        !chain.storedConditions().isEmpty());
  }

  void systemTable(Relation.Virtual table) {
    readsSystemTable = true;
    note("Read " + table.name());
  }

  /** Returns the layouts of all that is read from shards. */
  List<StoredLayout> layouts() {
    return layouts;
  }

  /**
   * Returns whether a result depends on stored rows alone, and costs more than finding it again.
   */
  boolean isWorthSharing() {
    return !readsSystemTable && (scans || readsPrefix);
  }

  List<String> lines() {
    return lines.stream().map(Profile.Line::text).toList();
  }

  /** Returns the indexes that are read. */
  SortedSet<RelationId> indexes() {
    return indexes;
  }

  boolean scans() {
    return scans;
  }

  private void read(String what, ScanChain chain, KeySpan span, boolean filtered) {
    layouts.add(chain.layout());
    if (chain.readsIndex()) {
      indexes.add(chain.scan().relation());
    }
    KeySpan.Bounds bounds = span.bounds();
    note(
        what
            + (bounds == null ? "" : "; range of " + chain.columnName(bounds.column().column()))
            + (span.cut() == null
                ? ""
                : span.backward() ? "; in reverse key order" : "; in key order")
            + (filtered ? "; filter" : ""));
  }

  private static String shardsOf(StoredLayout layout) {
    if (layout.bandKeyLength() > 0) {
      return "all shards";
    }
    return layout.isSingleton() ? "one shard" : "one band";
  }

  private static String nameOf(ScanChain chain) {
    return (chain.readsIndex() ? "index " : "") + chain.layout().relation().name();
  }
}
