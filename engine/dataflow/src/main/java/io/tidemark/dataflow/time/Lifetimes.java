package io.tidemark.dataflow.time;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Batch;
import io.tidemark.types.LongVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The timetable of conditions that must all hold, which they do for one stretch of time. */
final class Lifetimes implements Timetable {
  static final long NEVER = Long.MAX_VALUE;

  private final List<Limit> limits = new ArrayList<>();

  /** The rows that a change of the clocks takes across a limit more than once. */
  private final BitSet wavering = new BitSet();

  private long[] starts = {};
  private long[] ends = {};

  /** A row begins, or else ends, when the clock reaches its value in a column plus a margin. */
  private record Limit(ClockInverse clock, int column, int margin, boolean begins) {
    long valueOf(Batch batch, int row) {
      return ((LongVector) batch.column(column)).values[row] + margin;
    }
  }

  /** Makes one for batches that have the conditions' values from a column on. */
  Lifetimes(List<TimeCondition> conditions, int firstValueColumn) {
    for (int i = 0; i < conditions.size(); i++) {
      String comparison = conditions.get(i).comparison();
      ClockInverse clock = new ClockInverse(conditions.get(i).clock());
      int equalHolds = comparison.endsWith("=") ? 1 : 0;
      if (!comparison.startsWith("<")) {
        limits.add(new Limit(clock, firstValueColumn + i, 1 - equalHolds, true));
      }
      if (!comparison.startsWith(">")) {
        limits.add(new Limit(clock, firstValueColumn + i, equalHolds, false));
      }
    }
  }

  @Override
  public void measure(Batch batch) {
    starts = Scratch.atLeast(starts, batch.size());
    ends = Scratch.atLeast(ends, batch.size());
    Arrays.fill(starts, 0, batch.size(), 0);
    Arrays.fill(ends, 0, batch.size(), NEVER);
    wavering.clear();
    limits.forEach(limit -> narrow(limit, batch));
  }

  @Override
  public boolean schedule(Batch batch, int row, long nowMicros, TimedChanges later) {
    long start = starts[row];
    long end = ends[row];
    if (start != NEVER && wavering.get(row)) {
      return scheduleWavering(batch, row, nowMicros, later);
    }
    boolean ahead = end > Math.max(start, nowMicros);
    if (ahead && start > nowMicros) {
      later.add(start, row, batch.weight(row));
    }
    if (ahead && end != NEVER) {
      later.add(end, row, -batch.weight(row));
    }
    return ahead && start <= nowMicros;
  }

  private boolean scheduleWavering(Batch batch, int row, long nowMicros, TimedChanges later) {
    List<List<Long>> crossings =
        limits.stream().map(limit -> limit.clock.crossings(limit.valueOf(batch, row))).toList();
    SortedSet<Long> times = new TreeSet<>();
    crossings.forEach(times::addAll);
    boolean isThereNow = isThere(crossings, nowMicros);
    boolean wasThere = isThereNow;
    for (long time : times.subSet(nowMicros + 1, NEVER)) {
      if (isThere(crossings, time) != wasThere) {
        wasThere = !wasThere;
        later.add(time, row, wasThere ? batch.weight(row) : -batch.weight(row));
      }
    }
    return isThereNow;
  }

  private boolean isThere(List<List<Long>> crossings, long timeMicros) {
    for (int i = 0; i < limits.size(); i++) {
      boolean isReached = crossings.get(i).stream().filter(at -> at <= timeMicros).count() % 2 == 1;
      if (isReached != limits.get(i).begins) {
        return false;
      }
    }
    return true;
  }

  private void narrow(Limit limit, Batch batch) {
    for (int row = 0; row < batch.size(); row++) {
      if (batch.column(limit.column).isNull(row)) {
        starts[row] = NEVER;
        continue;
      }
      long value = limit.valueOf(batch, row);
      long time = limit.clock.reaching(value);
      if (limit.begins) {
        starts[row] = Math.max(starts[row], time);
      } else {
        ends[row] = Math.min(ends[row], time);
      }
      if (limit.clock.reachesRepeatedly(value, time)) {
        wavering.set(row);
      }
    }
  }
}
