package io.tidemark.connectors.kafka.gaps;

import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.plan.source.GapReport;
import io.tidemark.plan.source.LogHoles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a partition of an upsert source past the gaps that lie ahead of it. A survey first notes
 * the deletes up to the log's end. The leader then looks for the keys of the stored rows in the
 * log. A delete that went before the survey has taken its key along, and one that goes later is
 * missed in a fetch. Only the link's thread changes it, and its phase only under the lock of the
 * {@link io.tidemark.connectors.kafka.Partitions}.
 */
public final class Clearance {
  /**
   * A reader that keeps falling behind waits for no more than one in this many parts of its time.
   */
  private static final int REST_FACTOR = 20;

  /**
   * What the {@link GapRule} asks for.
   *
   * @param patienceMillis after this the reader goes on by the topic's settings alone
   * @param unwatchedMillis the end of the last time in which nobody saw those settings
   */
  public record Request(GapReport.Question question, long patienceMillis, long unwatchedMillis)
      implements GapRule.Verdict {}

  private enum Phase {
    SURVEYING,
    ASKING,
    CLEARED,
    GIVEN_UP
  }

  private final int broker;
  private final Request request;
  private final Moment began;
  private final long end;
  private final GapSurvey whole;
  private @Nullable GapSurvey ofPart;
  private Phase phase = Phase.SURVEYING;
  private long restsUntilNanos;

  public Clearance(Request request, int broker, long logEnd, Moment began) {
    this.request = request;
    this.broker = broker;
    this.began = began;
    end = logEnd;
    whole = surveyOf(new LogHoles.Deletes(offset(), end, 0));
  }

  public long offset() {
    return request.question.offset();
  }

  private GapSurvey surveyOf(LogHoles.Deletes range) {
    return GapSurvey.ofPart(broker, request.question.partition(), range);
  }

  /** Returns the survey to make before a fetch from an offset can be judged, or null. */
  public @Nullable GapSurvey surveyFor(long offset) {
    if (phase == Phase.SURVEYING) {
      return whole;
    }
    LogHoles.Deletes part = isCleared(offset) ? whole.deletes.unlistedAt(offset) : null;
    ofPart = part == null ? null : surveyOf(part);
    return ofPart;
  }

  /** Takes a survey that is over, and returns whether it is one of its own. */
  public boolean note(GapSurvey survey) {
    LogHoles.Deletes part = survey.part();
    if (survey.equals(whole)) {
      phase = survey.hasGivenUp() ? Phase.GIVEN_UP : Phase.ASKING;
      restsUntilNanos = began.nanos();
    } else if (survey.equals(ofPart) && part != null) {
      whole.deletes.list(part, survey.deletes);
    }
    return survey.equals(whole) || survey.equals(ofPart);
  }

  /** Returns the question that the partition waits with, or null. */
  public GapReport.@Nullable Question question() {
    return phase == Phase.ASKING ? request.question : null;
  }

  /** Ends the wait if the leader has answered, or the time is up. Returns whether it has. */
  public boolean endWait(List<GapReport.Question> cleared, long nowNanos) {
    long waitedNanos = nowNanos - began.nanos();
    if (isOver()) {
      return false;
    } else if (cleared.contains(request.question)) {
      phase = Phase.CLEARED;
    } else if (waitedNanos / 1_000_000 >= request.patienceMillis) {
      phase = Phase.GIVEN_UP;
    } else {
      return false;
    }
    restsUntilNanos = nowNanos + REST_FACTOR * waitedNanos;
    return true;
  }

  /** Returns whether the wait is so long past that the next gap may have another. */
  public boolean isSpent(long nowNanos) {
    return isOver() && nowNanos - restsUntilNanos >= 0;
  }

  public boolean isOver() {
    return phase == Phase.CLEARED || phase == Phase.GIVEN_UP;
  }

  private boolean isCleared(long offset) {
    return phase == Phase.CLEARED && offset < end;
  }

  /** Ends a fetch where the listed deletes end. */
  public FetchedBatches cut(long offset, FetchedBatches fetched) {
    long limit = Math.min(end, whole.deletes.endOfPartAt(offset));
    return isCleared(offset)
            && !fetched.all().isEmpty()
            && fetched.all().getFirst().baseOffset() < limit
        ? fetched.before(limit)
        : fetched;
  }

  /** Returns whether the gaps of a fetch are proven to hide no delete. */
  public boolean covers(long offset, FetchedBatches fetched) {
    return isCleared(offset)
        && !fetched.all().isEmpty()
        && !fetched.hasGapFrom(end)
        && whole.deletes.areAllIn(offset, fetched);
  }

  /** Returns a moment before which no delete after an offset was written, or null. */
  @Nullable Moment deletesKnown(long offset) {
    return phase == Phase.CLEARED && offset >= whole.deletes.end() ? began : null;
  }

  /** Its survey tells nothing of other replicas or earlier offsets, and may have met an outage. */
  public boolean appliesTo(int leader, long offset, long unwatchedMillis) {
    return leader == broker && offset >= offset() && unwatchedMillis <= request.unwatchedMillis;
  }
}
