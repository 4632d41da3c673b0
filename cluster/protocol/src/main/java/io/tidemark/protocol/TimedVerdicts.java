package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The verdicts on a source's events that depended on when they were first read. With these, a
 * replay finds the same events late from the log alone.
 *
 * @param packed four numbers for each verdict, oldest first, since every commit record has them all
 * @param forgottenBefore by partition, the offset before which some have made room for newer ones
 */
public record TimedVerdicts(long[] packed, long[] forgottenBefore) {
  public static final TimedVerdicts NONE = new TimedVerdicts(new long[0], new long[0]);
  public static final int MOST = 1024;
  private static final int WIDTH = 4;

  /** What became of some of a partition's events. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  public sealed interface Verdict {
    int partition();

    long lastOffset();
  }

  /**
   * A watermark that holds from a late event on, and that the log does not show. The source's had
   * passed the partition's, or the event that set it was gone.
   */
  public record Overtaken(int partition, long lastOffset, long watermarkMicros)
      implements Verdict {}

  /** Among some events, those from a time on lay too far after the cluster's. */
  public record Ahead(int partition, long firstOffset, long lastOffset, long leastMicros)
      implements Verdict {
    /** Returns one verdict for these events, those of a later one, and all between. */
    public Ahead through(Ahead later) {
      return new Ahead(
          partition, firstOffset, later.lastOffset, Math.min(leastMicros, later.leastMicros));
    }
  }

  public List<Verdict> all() {
    List<Verdict> all = new ArrayList<>();
    for (int at = 0; at < packed.length; at += WIDTH) {
      all.add(
          packed[at + 1] < 0
              ? new Overtaken((int) packed[at], packed[at + 2], packed[at + 3])
              : new Ahead((int) packed[at], packed[at + 1], packed[at + 2], packed[at + 3]));
    }
    return all;
  }

  private static LongStream pack(Verdict verdict) {
    return switch (verdict) {
      case Overtaken(int partition, long offset, long micros) ->
          LongStream.of(partition, -1, offset, micros);
      case Ahead(int partition, long first, long last, long micros) ->
          LongStream.of(partition, first, last, micros);
    };
  }

  /**
   * Adds an epoch's verdicts. A producer whose clock is fast needs a new one only when the others'
   * events have reached the times of its last.
   *
   * @param greatestMicros gives the greatest time that has raised a partition's watermark
   * @param logStarts the offsets before which no replay can read any more
   */
  public TimedVerdicts plus(
      List<Verdict> fresh, IntToLongFunction greatestMicros, long[] logStarts) {
    List<Verdict> all = all();
    for (Verdict verdict : fresh) {
      int last = all.size() - 1;
      while (last >= 0 && all.get(last).partition() != verdict.partition()) {
        last--;
      }
      if (last >= 0
          && all.get(last) instanceof Ahead earlier
          && verdict instanceof Ahead later
          && greatestMicros.applyAsLong(later.partition) < earlier.through(later).leastMicros) {
        all.set(last, earlier.through(later));
      } else {
        all.add(verdict);
      }
    }
    all.removeIf(each ->
        each.partition() < logStarts.length && each.lastOffset() < logStarts[each.partition()]);
    long[] forgotten = forgottenBefore;
    while (all.size() > MOST) {
      Verdict oldest = all.removeFirst();
      forgotten = Arrays.copyOf(forgotten, Math.max(forgotten.length, oldest.partition() + 1));
      forgotten[oldest.partition()] =
          Math.max(forgotten[oldest.partition()], oldest.lastOffset() + 1);
    }
    return new TimedVerdicts(all.stream().flatMapToLong(TimedVerdicts::pack).toArray(), forgotten);
  }

  /** Returns whether a replay from some offsets finds all the verdicts that it needs. */
  public boolean areWholeFrom(long[] offsets) {
    return IntStream.range(0, forgottenBefore.length)
        .allMatch(p -> forgottenBefore[p] <= (p < offsets.length ? offsets[p] : 0));
  }
}
