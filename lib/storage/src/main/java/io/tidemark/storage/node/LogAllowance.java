package io.tidemark.storage.node;

import io.tidemark.runtime.Clock;
import io.tidemark.storage.shard.Size;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * How large the log may grow before replicas get checkpoints. It belongs to the compactor's loop.
 */
final class LogAllowance {
  /** Each step up saves much rewriting: the log gets all the room that the segments leave. */
  private static final int FILE_BYTES_PER_LIVE_BYTE = 2;

  /** The segments of a spilled replica grow and shrink, and this is what they always leave. */
  private static final double LEAST_SHARE_OF_LIVE = 0.4;

  /** A load that has just begun is taken to go on, or its first seconds would see many rounds. */
  private static final int ONSETS_PER_BURST = 8;

  /** The log outlasts its allowance by the time that the horizon and the compactor trail. */
  private static final double LAG_NANOS = 3e9;

  private static final int SAMPLES_PER_BURST = 32 * ONSETS_PER_BURST;
  private static final int FREE_BYTES_PER_BURST_BYTE = 4;

  private record Sample(long nanos, long loggedBytes) {}

  private final StoreLimits limits;
  private final Clock clock;
  private final Deque<Sample> samples = new ArrayDeque<>();

  private final long burstNanos;
  private final long openedNanos;
  private final long foundBytes;
  private long burstBytes;

  /** Takes the size of the log that the store was opened with. */
  LogAllowance(StoreLimits limits, Clock clock, long foundBytes) {
    this.limits = limits;
    this.clock = clock;
    this.foundBytes = foundBytes;
    burstNanos = limits.burst().toNanos();
    openedNanos = clock.nanos();
  }

  long least() {
    return limits.minLogBytes();
  }

  /** Returns how much of the last allowance was granted for the load, and will go with it. */
  long burstBytes() {
    return burstBytes;
  }

  long bytes(List<StoredReplica> replicas, long loggedBytes, long freeDiskBytes, long logBytes) {
    long recent = recentBytes(loggedBytes);
    long lag = 2 * least() + (long) (recent * LAG_NANOS / burstNanos);
    long expected = Math.max(recent, (ONSETS_PER_BURST - 1) * latestBytes(loggedBytes));
    burstBytes =
        Math.min(
            expected, Math.min(limits.burstLogBytes(), freeDiskBytes / FREE_BYTES_PER_BURST_BYTE));
    // A restart replays the log, and with more of it than memory would spill all over again.
    long beside = Math.min(roomBeside(replicas, lag), limits.memoryBytes());
    // The checkpoints that trim the log need room too.
    long affordable = (freeDiskBytes + logBytes) / FREE_BYTES_PER_BURST_BYTE;
    return Math.max(Math.max(least(), burstBytes), Math.min(beside, affordable));
  }

  private static long roomBeside(List<StoredReplica> replicas, long lag) {
    long live = 0;
    long room = 0;
    for (StoredReplica replica : replicas) {
      Size size = replica.state.size();
      live += size.liveBytes();
      if (!replica.state.isSpilled()) {
        long data = size.liveBytes() + size.pinnedBytes();
        long limit = FILE_BYTES_PER_LIVE_BYTE * size.liveBytes() + size.pinnedBytes();
        room += limit - Math.max(data, replica.state.stack().fileBytes());
      }
    }
    // An eighth is left for the files that are waiting to be deleted.
    return Math.max((long) (LEAST_SHARE_OF_LIVE * live), room - room / 8 - Math.min(lag, room / 3));
  }

  private long latestBytes(long loggedBytes) {
    long since = samples.getLast().nanos() - burstNanos / ONSETS_PER_BURST;
    Sample first =
        samples.stream().filter(sample -> sample.nanos() - since >= 0).findFirst().orElseThrow();
    return loggedBytes - first.loggedBytes();
  }

  private long recentBytes(long loggedBytes) {
    long now = clock.nanos();
    if (samples.isEmpty() || now - samples.getLast().nanos() >= burstNanos / SAMPLES_PER_BURST) {
      samples.addLast(new Sample(now, loggedBytes));
    }
    while (now - samples.getFirst().nanos() > burstNanos) {
      samples.removeFirst();
    }
    // What a restart has found counts too, or every replica would be written while the node is
    // cold.
    double foundShare = Math.max(0, 1 - (double) (now - openedNanos) / burstNanos);
    return loggedBytes - samples.getFirst().loggedBytes() + (long) (foundShare * foundBytes);
  }
}
