package io.tidemark.connectors.kafka.gaps;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.kafka.client.TopicLink.Layout;
import io.tidemark.plan.source.LeaderProof;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link LeaderProof}s of a monitor's topic. A leader's word on where an earlier one's
 * records end counts if it is asked at once, or still has the last of them. Retention and
 * compaction change that word later. Safe from any thread.
 */
public final class LeaderWatch {
  /** Whether a leader's log goes on from an offset. */
  public enum Word {
    GOES_ON,
    UNKNOWN,
    /** The leader has yet to answer. */
    AWAITED
  }

  /** Tells what leaders have said. */
  public interface Answers {
    Word of(int partition, int leaderEpoch, long offset, int mark);
  }

  /** The latest look at the topic, and the leaders at the first one after a break in the watch. */
  private record Look(Layout layout, Found found, Layout afterBreak) {}

  private final Answers answers;
  private volatile @Nullable Look last;

  public LeaderWatch(Answers answers) {
    this.answers = answers;
  }

  /** Takes what a layout's leaders have said. It belongs to the link's thread. */
  public void see(Layout layout, Found found) {
    Look before = last;
    last =
        before != null
                && Math.abs(found.askedMillis() - before.found.askedMillis())
                    <= Cleanup.LASTS.toMillis()
            ? new Look(layout, found, before.afterBreak)
            : new Look(layout, found, layout);
  }

  /** See {@link io.tidemark.connectors.topic.TopicMonitor#leaderProofs}. */
  public @Nullable SortedMap<Integer, LeaderProof> proofs(
      Places read, @Nullable SortedMap<Integer, LeaderProof> before) {
    Look look = last;
    if (look == null) {
      return before;
    }
    SortedMap<Integer, LeaderProof> proofs = new TreeMap<>();
    for (int p = 0; p < Math.min(read.marks().length, look.found.starts().length); p++) {
      int mark = read.marks()[p];
      if (!Marks.isExact(mark)) {
        continue;
      }
      long offset = read.offsets()[p];
      int readEpoch = Marks.leaderEpoch(mark);
      LeaderProof earlier =
          before == null
              ? new LeaderProof(offset, look.layout.leaderEpoch(p), false, false)
              : requireNonNullElse(before.get(p), new LeaderProof(offset, readEpoch, false, false));
      LeaderProof proof = next(look, p, offset, mark, earlier);
      if (proof.leaderEpoch() > readEpoch || proof.isRecordGone() || proof.isOutdated()) {
        proofs.put(p, proof);
      }
    }
    return proofs;
  }

  private LeaderProof next(Look look, int partition, long offset, int mark, LeaderProof earlier) {
    int leader = look.layout.leaderEpoch(partition);
    int proven = Math.max(earlier.leaderEpoch(), Marks.leaderEpoch(mark));
    boolean hasExpired = look.found.starts()[partition] >= offset;
    boolean wasWatched = proven >= look.afterBreak.leaderEpoch(partition);
    boolean hasRecord = !hasExpired && !look.found.cleanup().compacts();
    Word word =
        leader > proven && (wasWatched || hasRecord)
            ? answers.of(partition, leader, offset, mark)
            : Word.UNKNOWN;
    if (word == Word.GOES_ON) {
      proven = leader;
    }
    boolean isGone =
        (earlier.isRecordGone() && earlier.offset() == offset) || (hasExpired && leader <= proven);
    return new LeaderProof(
        offset, proven, isGone, leader > proven && !isGone && word != Word.AWAITED);
  }
}
