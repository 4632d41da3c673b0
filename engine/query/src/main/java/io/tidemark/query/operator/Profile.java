package io.tidemark.query.operator;

import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Vector;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;

/** What each operator has done in one run of EXPLAIN ANALYZE. */
public final class Profile {
  private final IdentityHashMap<Line, Figures> figures = new IdentityHashMap<>();

  /** That of the last operator to start, since a run may choose among several plans. */
  private List<Line> plan = List.of();

  /**
   * One operator of a plan.
   *
   * @param isMeasured false if it runs as a part of the one above it
   */
  public record Line(String text, boolean isMeasured) {}

  private static final class Figures {
    long rows;
    long nanos;
  }

  /** Plans the same rows, and counts them and their time for one line of a plan. */
  public static RowSource.Factory measuring(
      RowSource.Factory operator, List<Line> plan, int line, LongSupplier nanos) {
    return execution ->
        execution.profile().new Measured(operator.create(execution), plan, plan.get(line), nanos);
  }

  /** Plans a run that drops its rows, and yields the lines of its plan with their figures. */
  public static RowSource.Factory reporting(RowSource.Factory root, LongSupplier nanos) {
    return execution -> execution.profile().new Report(root.create(execution), nanos);
  }

  private String describe(Line line) {
    Figures found = figures.get(line);
    if (found == null) {
      return line.text + (line.isMeasured ? " (never executed)" : " (within the operator above)");
    }
    return "%s (actual time=%s, rows=%s)".formatted(line.text, millis(found.nanos), found.rows);
  }

  private static String millis(long nanos) {
    return String.format(Locale.ROOT, "%.3f ms", nanos / 1e6);
  }

  private final class Measured implements RowSource {
    private final RowSource input;
    private final List<Line> lines;
    private final Line line;
    private final LongSupplier nanos;
    private Figures own = new Figures();
    private long returnedNanos;
    private boolean waits;

    Measured(RowSource input, List<Line> lines, Line line, LongSupplier nanos) {
      this.input = input;
      this.lines = lines;
      this.line = line;
      this.nanos = nanos;
    }

    @Override
    public void open() {
      plan = lines;
      own = figures.computeIfAbsent(line, _ -> new Figures());
      waits = false;
      long start = nanos.getAsLong();
      input.open();
      own.nanos += nanos.getAsLong() - start;
    }

    @Override
    public Step next() {
      long start = waits ? returnedNanos : nanos.getAsLong();
      // A call that is interrupted goes on later, as after a wait.
      waits = true;
      try {
        Step step = input.next();
        waits = step instanceof Step.Wait;
        if (step instanceof Step.Rows(Batch rows)) {
          for (int row = 0; row < rows.size(); row++) {
            own.rows += rows.weight(row);
          }
        }
        return step;
      } finally {
        returnedNanos = nanos.getAsLong();
        own.nanos += returnedNanos - start;
      }
    }
  }

  private final class Report implements RowSource {
    private final RowSource root;
    private final LongSupplier nanos;
    private long startNanos;
    private boolean isDone;

    Report(RowSource root, LongSupplier nanos) {
      this.root = root;
      this.nanos = nanos;
    }

    @Override
    public void open() {
      figures.clear();
      isDone = false;
      startNanos = nanos.getAsLong();
      root.open();
    }

    @Override
    public Step next() {
      if (isDone) {
        return Step.DONE;
      }
      Step step = root.next();
      if (!(step instanceof Step.Done)) {
        return step instanceof Step.Rows ? OperatorContext.YIELD : step;
      }
      String total = millis(nanos.getAsLong() - startNanos);
      BytesVector lines = new BytesVector();
      plan.forEach(line -> lines.add(describe(line)));
      lines.add("Execution Time: " + total);
      isDone = true;
      return new Step.Rows(new Batch(new Vector[] {lines}, lines.size));
    }
  }
}
