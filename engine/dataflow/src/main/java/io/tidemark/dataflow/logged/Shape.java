package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.SortKey;
import io.tidemark.plan.WindowCall;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.KeyCodec;
import io.tidemark.types.codec.Varints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts that one window's calls need, for one lane. Calls share those that they can. */
final class Shape {
  private static final int NO_COLUMN = -1;

  // What a running sum may reach. One of integers is a bigint.
  private static final int BIGINT_BITS = 62;
  private static final int NUMERIC_BITS = 93;

  final Rel.Window window;
  final KeyCodec partition;
  final Measures measures = new Measures();
  final Reach reach;
  final List<Finding> findings = new ArrayList<>();

  /** For each call, the number of its finding. */
  final int[] findingOf;

  /** Whether any result depends on the order of rows with one time. */
  final boolean seesTies;

  /** In an as-of join, the byte that follows the time of a marked row. */
  final @Nullable Byte mark;

  /** Whether any call adds up all earlier rows. */
  final boolean isRunning;

  private final @Nullable Peers peers;
  private final List<SortKey> key;
  private final Map<List<Object>, Integer> findingsByMeaning = new HashMap<>();

  Shape(Rel.Window window, List<SortKey> key, LoggedPlan plan) {
    this.window = window;
    this.key = key;
    partition = KeyCodec.of(types(), window.partition());
    List<WindowCall> calls = window.calls();
    findingOf = new int[calls.size()];
    seesTies = window.peerKeys() > 1 || calls.stream().anyMatch(WindowCall::seesTies);
    isRunning = plan.limits().stream().anyMatch(LoggedPlan.Limits::isRunning);
    List<SortKey> peerKey = key.subList(0, window.partition().size() + window.peerKeys());
    peers =
        window.peerKeys() > 1 ? new Peers(new KeyCodec(SortKey.fields(peerKey, types()))) : null;
    if (calls.getFirst().mark().isPresent()) {
      SortKey marks = window.order().get(1);
      Reach.Matched matched =
          new Reach.Matched(
              measures.add(Measures.Kind.MARKS, marks.column()),
              calls.getFirst().function() == WindowCall.Function.PREVIOUS_MARKED);
      reach = matched;
      findings.add(new Finding.Match(matched));
      mark = Varints.small(marks.descending() ? ~1 : 1);
      return;
    }
    mark = null;
    reach = Reach.Framed.of(plan.limits());
    if (isRunning) {
      measures.addRunning(Measures.Kind.ROWS, NO_COLUMN, 0);
    }
    for (int call = 0; call < calls.size(); call++) {
      findingOf[call] = findingFor(calls.get(call), plan.limits().get(call));
    }
  }

  List<SqlType> types() {
    return window.input().types();
  }

  RowFormat newFormat() {
    return RowFormat.ordered(types(), key);
  }

  RowList newList() {
    return new RowList(Long.BYTES * measures.words());
  }

  static int columnOf(WindowCall call) {
    return ((Expr.ColumnRef) call.arguments().getFirst()).index();
  }

  private int findingFor(WindowCall call, LoggedPlan.Limits limits) {
    return switch (call.function()) {
      case LAG, LEAD, FIRST_VALUE -> numbered(limits, 1);
      case LAST_VALUE -> numbered(limits, 0);
      case NTH_VALUE ->
          numbered(limits, LoggedPlan.countOf(call.arguments().getLast()).orElseThrow());
      case ROW_NUMBER -> allRows(limits);
      case COUNT ->
          call.arguments().getFirst() instanceof Expr.ColumnRef
              ? measured(call, limits, Measures.Kind.COUNT)
              : allRows(limits);
      case SUM -> measured(call, limits, Measures.Kind.SUM);
      case MIN -> measured(call, limits, Measures.Kind.MIN);
      case MAX -> measured(call, limits, Measures.Kind.MAX);
      default -> throw new IllegalArgumentException("no log can have " + call.function());
    };
  }

  private int allRows(LoggedPlan.Limits limits) {
    Span span = new Span(limits, peers);
    return shared(
        List.of(limits),
        () ->
            limits.isRunning()
                ? new Finding.Totals(span, measures.add(Measures.Kind.ROWS, NO_COLUMN), 1)
                : new Finding.Size(span));
  }

  private int numbered(LoggedPlan.Limits limits, long number) {
    return shared(
        List.of(limits, number), () -> new Finding.Numbered(new Span(limits, peers), number));
  }

  private int measured(WindowCall call, LoggedPlan.Limits limits, Measures.Kind kind) {
    int bits = call.type().kind() == SqlType.Kind.BIGINT ? BIGINT_BITS : NUMERIC_BITS;
    int measure =
        limits.isRunning()
            ? measures.addRunning(kind, columnOf(call), bits)
            : measures.add(kind, columnOf(call));
    return shared(
        List.of(limits, kind, measure),
        () ->
            switch (kind) {
              case MIN, MAX -> new Finding.Best(new Span(limits, peers), measure);
              case SUM -> new Finding.Totals(new Span(limits, peers), measure, 3);
              case ROWS, COUNT, MARKS -> new Finding.Totals(new Span(limits, peers), measure, 1);
            });
  }

  private int shared(List<Object> meaning, Supplier<Finding> finding) {
    return findingsByMeaning.computeIfAbsent(
        meaning,
        _ -> {
          findings.add(finding.get());
          return findings.size() - 1;
        });
  }
}
