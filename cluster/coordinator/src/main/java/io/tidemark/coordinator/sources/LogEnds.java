package io.tidemark.coordinator.sources;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.Stamp;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a source's log ended at recent moments. Only this proves how fresh the tables are: a reader
 * that sees nothing unread may simply not have heard from its broker.
 */
public final class LogEnds {
  private static final int MOST_SAMPLES = 512;
  private static final int LEAST_SAMPLES = 8;
  private static final int MOST_OFFSETS = 16_384;

  private final Deque<Sample> readable = new ArrayDeque<>();
  private final Deque<Sample> written = new ArrayDeque<>();
  private long askedMillis;

  /** Offsets that were committed before the latest sample was asked for. */
  private @Nullable Sample read;

  /** Those that will take their place once a sample is later. */
  private @Nullable Sample readSince;

  /** The two moments, as {@link io.tidemark.protocol.SourceProgress} defines them. */
  public record Reached(long completeMillis, long currentMillis) {
    public static final Reached NEVER = new Reached(SourceReader.UNKNOWN, SourceReader.UNKNOWN);

    private static final long LONGEST_REST_MILLIS = PlacementLimits.LONGEST_REST_NANOS / 1_000_000;

    /**
     * Restates the moments of one commit by the clock of the next. If that has fallen, they would
     * seem recent for as long. It has also fallen by the time between the commits, which is not
     * known. After an outage, only the other coordinators' clocks can tell.
     *
     * @param agreedMillis the time that a majority of those has reached
     */
    public Reached restated(
        CommittedEpoch previous, Stamp stamp, long wallMillis, long agreedMillis) {
      long seen = previous.wallMillis() - wallMillis;
      long fall = seen > 0 ? seen + LONGEST_REST_MILLIS : 0;
      if (stamp.generation() != previous.stamp().generation()) {
        // A time that is in doubt can trail by the outage, and so proves no lead.
        long keptLead = previous.isTimeAhead() ? 0 : Math.max(0, wallMillis - agreedMillis);
        long lostLead = previous.wallMillis() - previous.timeMicros() / 1000 - keptLead;
        if (seen > Math.max(0, lostLead) + LONGEST_REST_MILLIS) {
          return NEVER;
        }
        fall = Math.max(fall, lostLead);
      }
      return new Reached(earlier(completeMillis, fall), earlier(currentMillis, fall));
    }

    private static long earlier(long moment, long byMillis) {
      return moment == SourceReader.UNKNOWN ? moment : moment - byMillis;
    }
  }

  /**
   * Offsets of a log at a moment.
   *
   * @param intact whether the log then reached as far as had been read of it. One that has lost its
   *     tail takes new events below the offsets, so that passing its end proves nothing.
   * @param heardMillis when the answer had come
   */
  private record Sample(
      String identity, long[] offsets, long millis, long heardMillis, boolean intact) {}

  void add(SourceMonitor.Found found, long nowMillis) {
    if (found.askedMillis() == askedMillis || found.wholeMillis() == 0) {
      return;
    }
    askedMillis = found.askedMillis();
    if (readSince != null && readSince.millis < askedMillis) {
      read = readSince;
      readSince = null;
    }
    boolean intact =
        !found.mayShrink() || (read != null && covers(found.writtenEnds(), read.offsets));
    add(
        readable,
        new Sample(found.identity(), found.ends(), found.punctualMillis(), nowMillis, intact));
    add(
        written,
        new Sample(found.identity(), found.writtenEnds(), found.wholeMillis(), nowMillis, intact));
  }

  /** Returns the earliest moment at which the log is known to have held all before the offsets. */
  public long heldMillis(String identity, long[] offsets, long nowMillis) {
    for (Sample sample : readable) {
      if (sample.identity.equals(identity) && covers(sample.offsets, offsets)) {
        return Math.min(sample.heardMillis, nowMillis);
      }
    }
    return nowMillis;
  }

  /**
   * Returns the latest moments at which the log held nothing past the offsets, and forgets up to
   * them.
   */
  public Reached reach(String identity, long[] offsets, long nowMillis, Reached earlier) {
    if (readSince == null || readSince.millis > nowMillis) {
      readSince = new Sample(identity, offsets, nowMillis, nowMillis, true);
    }
    // These were taken by a clock that was ahead.
    readable.removeIf(sample -> sample.millis > nowMillis);
    written.removeIf(sample -> sample.millis > nowMillis);
    return new Reached(
        reach(readable, identity, offsets).orElse(earlier.completeMillis),
        reach(written, identity, offsets).orElse(earlier.currentMillis));
  }

  private static void add(Deque<Sample> samples, Sample sample) {
    // An end that the log has lost may never be reached, and would hold back all later ones.
    while (!samples.isEmpty() && !covers(sample.offsets, samples.getLast().offsets)) {
      samples.removeLast();
    }
    if (samples.size()
        >= Math.clamp(
            MOST_OFFSETS / Math.max(1, sample.offsets.length), LEAST_SAMPLES, MOST_SAMPLES)) {
      // A long backlog is remembered ever more coarsely, which only overstates staleness.
      // The gaps stay even, since the oldest samples are the next to be reached.
      List<Sample> all = List.copyOf(samples);
      IntStream.range(1, all.size() - 1)
          .boxed()
          .min(Comparator.comparingLong(i -> all.get(i + 1).millis - all.get(i - 1).millis))
          .ifPresent(closest -> samples.remove(all.get(closest)));
    }
    samples.add(sample);
  }

  private static OptionalLong reach(Deque<Sample> samples, String identity, long[] offsets) {
    OptionalLong reached = OptionalLong.empty();
    samples.removeIf(sample -> !sample.identity.equals(identity));
    while (!samples.isEmpty() && covers(offsets, samples.getFirst().offsets)) {
      Sample sample = samples.removeFirst();
      if (sample.intact || Arrays.equals(sample.offsets, offsets)) {
        reached = OptionalLong.of(sample.millis);
      }
    }
    return reached;
  }

  private static boolean covers(long[] these, long[] those) {
    return these.length >= those.length && Offsets.behind(these, those).isEmpty();
  }
}
