package io.tidemark.dataflow.runner;

import static io.tidemark.dataflow.layout.RowReader.FailedRow.shortened;

import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.state.EventNotes;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows whose errors cannot be kept under a key of their view, or sets them aside if the
 * view asks for that.
 */
public final class ErrorLog {

  /** Beyond this many causes, a lane counts further rows of one kind together. */
  private static final int MAX_CAUSES = 64;

  private static final Pattern QUOTED = Pattern.compile("(?s)\".*\"");

  private record Cause(
      RelationId view, SqlState state, String message, int operator, boolean confined) {}

  private final Map<Cause, ViewError> errors;

  private final List<RelationStatus.Counted> conditions;
  private final Predicate<RelationId> skipping;
  private final BiConsumer<RelationId, Batch> skipped;
  private final ErrorLog lane;
  private final StageSchedule.@Nullable Task task;
  private @Nullable IntFunction<String> eventNames;

  public ErrorLog(Predicate<RelationId> skipping, BiConsumer<RelationId, Batch> skipped) {
    this.skipping = skipping;
    this.skipped = skipped;
    errors = new LinkedHashMap<>();
    conditions = new ArrayList<>();
    lane = this;
    task = null;
  }

  private ErrorLog(ErrorLog lane, StageSchedule.Task task) {
    this.lane = lane;
    this.task = task;
    skipping = lane.skipping;
    skipped = lane.skipped;
    errors = lane.errors;
    conditions = lane.conditions;
  }

  /** Returns the same log for what happens in one task, or on the way to it. */
  public ErrorLog at(StageSchedule.Task where) {
    return new ErrorLog(this, where);
  }

  /** Says how to name each row's event, while the lane passes on a batch of events. */
  public void nameEventsBy(@Nullable IntFunction<String> names) {
    eventNames = names;
  }

  /** Returns the name of a row's event, or nothing. */
  public String nameOfEvent(int row) {
    IntFunction<String> names = lane.eventNames;
    return names == null ? "" : names.apply(row);
  }

  /** Runs work on a batch that has only these of the events. */
  public void amongEvents(int[] rows, Runnable work) {
    IntFunction<String> names = lane.eventNames;
    lane.eventNames = names == null ? null : row -> names.apply(rows[row]);
    try {
      work.run();
    } finally {
      lane.eventNames = names;
    }
  }

  /** Returns a row's error with the name of its event, if the row is one. */
  public SqlException blamingEvent(SqlException error, int row) {
    String name = nameOfEvent(row);
    return name.isEmpty()
        ? error
        : new SqlException(error.state(), EventNotes.add(error.getMessage(), name));
  }

  public boolean skips(RelationId view) {
    return skipping.test(view);
  }

  /** Counts a state of the view that no row causes, and that cannot be skipped. */
  public void addCondition(RelationStatus.Counted change) {
    if (!change.isOver()) {
      // A kept table goes by the id of the version that made it.
      conditions.add(task == null ? change : change.at(task.view(), operator()));
    }
  }

  /** Takes a row that the view cannot be right without, unless it skips such rows. */
  public void add(RelationId view, SqlException error, Supplier<String> row, long weight) {
    if (skips(view)) {
      String reason = shortened(EventNotes.textOf(error.getMessage()));
      Vector[] columns =
          Stream.of(error.state().code(), reason, example(error, row))
              .map(text -> TextFormat.parse(SqlType.TEXT, text))
              .toArray(Vector[]::new);
      skipped.accept(view, new Batch(columns, 1, new long[] {weight}));
    }
    count(view, error, row, weight, skips(view));
  }

  /** Counts an event that a source has rejected. */
  public void countRejection(RelationId source) {
    errors.merge(
        new Cause(source, SqlState.INVALID_TEXT_REPRESENTATION, "", 0, true),
        new ViewError(source, SqlState.INVALID_TEXT_REPRESENTATION, "", "", 1, 0, true),
        ViewError::plus);
  }

  /** Counts a row whose error is stored under its key. */
  public void addConfined(RelationId view, SqlException error, Supplier<String> row, long weight) {
    count(view, error, row, weight, true);
  }

  private void count(
      RelationId view, SqlException error, Supplier<String> row, long weight, boolean confined) {
    // What follows a colon quotes the value, which would make a cause of each bad row.
    String whole = EventNotes.textOf(error.getMessage()).split(": ", 2)[0];
    // So do values in quotes, and a view may go on for ever with rows that are confined.
    String message =
        confined ? QUOTED.matcher(shortened(whole)).replaceAll("...") : shortened(whole);
    Cause own = new Cause(view, error.state(), message, operator(), confined);
    errors.compute(
        errors.size() < MAX_CAUSES || errors.containsKey(own)
            ? own
            : new Cause(view, error.state(), "", operator(), confined),
        (_, old) -> {
          long rows = weight + (old == null ? 0 : old.rows());
          // A row that is being retracted is no example of what is still wrong.
          boolean keepsExample = old != null && (old.rows() > 0 || weight < 0);
          String example = old != null && keepsExample ? old.example() : example(error, row);
          return rows == 0
              ? null
              : new ViewError(view, error.state(), message, example, rows, operator(), confined);
        });
  }

  private int operator() {
    return task == null ? 0 : task.index() + 1;
  }

  private static String example(SqlException error, Supplier<String> row) {
    return EventNotes.add(shortened(row.get()), EventNotes.eventOf(error.getMessage()));
  }

  /** Returns a row as text, without the columns that nothing needed and so were left empty. */
  public static String describe(List<SqlType> types, Batch rows, int row) {
    return describe(
        types,
        rows,
        row,
        IntStream.range(0, types.size())
            .filter(column -> rows.column(column).size > row)
            .toArray());
  }

  public static String describe(List<SqlType> types, Batch rows, int row, int[] columns) {
    return TextFormat.formatRow(
        Arrays.stream(columns).mapToObj(types::get).toList(),
        Arrays.stream(columns).mapToObj(rows::column).toArray(Vector[]::new),
        row);
  }

  public List<RelationStatus> drain() {
    List<RelationStatus> drained =
        Stream.<RelationStatus>concat(errors.values().stream(), conditions.stream()).toList();
    conditions.clear();
    errors.clear();
    return drained;
  }
}
