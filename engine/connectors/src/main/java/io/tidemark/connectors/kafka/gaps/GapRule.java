package io.tidemark.connectors.kafka.gaps;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.kafka.batch.FetchedBatches;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.connectors.kafka.client.TopicLink;
import io.tidemark.connectors.kafka.client.TopicQuestions;
import io.tidemark.plan.source.GapReport;
import io.tidemark.plan.source.LeaderProof;
import io.tidemark.plan.source.NeededRecords;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.WayOn;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;

/**
 * Judges the offsets that a fetch has passed without a record. Such a gap stops the reader, unless
 * it is known to have held nothing that is needed.
 *
 * <p>That is known of transactions' markers and aborted batches. An upsert source needs only
 * deletes, since a record that compaction removed has a successor. Kafka keeps a delete for at
 * least {@code delete.retention.ms}, so only a reader that trails by more can miss one. But that
 * setting may change unseen, so a gap also needs a {@link Clearance}.
 */
public final class GapRule {
  /**
   * What a source's definition says of gaps.
   *
   * @param skipsMissingOffsets see {@link SourceGaps#MISSING_OFFSETS}
   */
  public record Options(boolean skipsMissingOffsets) {}

  /** What was asked of one partition. */
  public interface Fetch {
    /** Returns the partition's number. */
    int index();

    long offset();

    /** See {@link Continuity#firstUnread}. */
    long firstUnread();

    @Nullable Moment deletesKnown();
  }

  private static final long SETTING_LASTS_NANOS = Cleanup.LASTS.toNanos();
  private static final String NEVER_COMPACTED =
      "the topic was never seen compacted, so the broker may also have lost them";

  /** For how long a gap that the settings excuse may hold its partition up. */
  private static final long LONGEST_WAIT_MILLIS = Duration.ofMinutes(1).toMillis();

  /** What becomes of a fetch. */
  public sealed interface Verdict permits Plain, Clearance.Request {}

  public enum Plain implements Verdict {
    PASS,
    /** The topic's settings have to be asked for first. */
    FETCH_AGAIN
  }

  /** What the leader has said, and when that was heard. */
  private record Needed(NeededRecords deletes, Moment heard) {
    long leaderMillis(Clock clock) {
      return deletes.nowMillis() + heard.ageMillis(clock);
    }
  }

  private final TopicLink link;
  private final Options options;
  private final Clock clock;
  private volatile Needed needed;

  private @Nullable Cleanup cleanup;
  private boolean wanted;

  /** Whether a fetch waits for the setting, and whether that has been asked for since. */
  private boolean awaited;

  private boolean rechecked;

  private long outdatedNanos;
  private boolean asking;

  public GapRule(TopicLink link, Options options, Clock clock) {
    this.options = options;
    this.link = link;
    this.clock = clock;
    needed = new Needed(NeededRecords.NONE, Moment.now(clock));
    outdatedNanos = clock.nanos();
  }

  /** See {@link io.tidemark.connectors.topic.TopicReader#needs}. */
  public void needs(NeededRecords deletes) {
    if (!deletes.equals(needed.deletes)) {
      needed = new Needed(deletes, Moment.now(clock));
    }
  }

  /** Returns whether nothing was read from the partition before this fetch. */
  public boolean isFirst(Fetch asked) {
    return needed.deletes.beginsAt(asked.index(), asked.offset());
  }

  /** Returns whether the topic's setting is to be asked for before the next fetch. */
  public boolean wantsSetting() {
    return wanted && !asking;
  }

  /**
   * Returns the batches, without their gaps if the source's option skips those. It skips none that
   * compaction may have made, so it returns null if the topic's settings are not known yet, and the
   * batches have to be fetched again.
   */
  public @Nullable FetchedBatches withoutSkippedGaps(long offset, FetchedBatches fetched) {
    if (!options.skipsMissingOffsets
        || needed.deletes.wasEverCompacted()
        || !fetched.hasGapFrom(offset)
        || fetched.hasThinnedBatch()) {
      return fetched;
    }
    Cleanup settings = settings();
    if (settings == null) {
      return null;
    }
    return settings.known() && settings.compacts() ? fetched : fetched.asGapless();
  }

  /**
   * Throws if a new leader lacks the last record read, unless there is a {@link LeaderProof}: its
   * log may have been truncated, and have grown back. Whatever compaction has taken from such a log
   * has a successor, so an upsert source needs only the deletes to have been kept. It returns false
   * if the topic's settings have to be asked for first, or a proof may still come.
   *
   * @param leaderEpoch see {@link Continuity#tracelessEpoch}
   */
  public boolean followsLastRecord(Fetch asked, int leaderEpoch, long logStart)
      throws UnreadableLog {
    Needed latest = needed;
    NeededRecords needs = latest.deletes;
    long offset = asked.offset();
    if (leaderEpoch < 0 || !needs.needsProofAt(asked.index(), offset, leaderEpoch)) {
      return true;
    }
    if (!needs.allEvents() && logStart < offset) {
      Cleanup settings = settings();
      if (settings == null) {
        return false;
      }
      long nowMillis = Math.max(latest.leaderMillis(clock), clock.wallMillis());
      if (settings.compacts()
          && nowMillis - needs.sinceMillis() < settings.deleteRetentionMillis()) {
        return true;
      }
    }
    if (needs.mayGetProofOf(asked.index())) {
      return false;
    }
    throw new UnreadableLog(
        SourceFailure.Kind.RECORDS_GONE,
        "the last record read, at offset %d, has gone and a new leader has come while nobody watched, so the log may have been truncated and have had other events there; %s"
            .formatted(offset - 1, WayOn.pastGap()));
  }

  /** Returns the topic's settings as last seen, and has them asked for if that is due. */
  private @Nullable Cleanup settings() {
    wanted = clock.nanos() - outdatedNanos >= 0;
    awaited |= cleanup == null;
    return cleanup;
  }

  /** Returns the questions that the leader has answered. */
  public List<GapReport.Question> cleared() {
    return requireNonNullElse(needed.deletes.cleared(), List.of());
  }

  /** See {@link NeededRecords#unwatchedMillis}. */
  public long unwatchedMillis() {
    return needed.deletes.unwatchedMillis();
  }

  /** Returns whether the batches lack a record that may be needed. */
  public boolean hasGap(Fetch asked, FetchedBatches fetched) {
    NeededRecords deletes = needed.deletes;
    return deletes.isAnyNeeded()
        && !isFirst(asked)
        && fetched.hasGapFrom(deletes.firstNeeded(asked.index(), asked.firstUnread()));
  }

  /** Judges the batches by the topic's settings, and throws unless those excuse their gaps. */
  public Verdict judge(Fetch asked, FetchedBatches fetched, @Nullable Clearance clearance)
      throws UnreadableLog {
    Needed latest = needed;
    NeededRecords deletes = latest.deletes;
    if (!hasGap(asked, fetched)) {
      return Plain.PASS;
    }
    if (deletes.allEvents()) {
      throw deletes.wasEverCompacted()
          ? loss(asked, "events that views count")
          : unserved(asked, "events that views count: " + NEVER_COMPACTED);
    }
    Cleanup settings = settings();
    if (settings == null) {
      return Plain.FETCH_AGAIN;
    }
    long leaderMillis = latest.leaderMillis(clock);
    long sinceMillis = deletes.sinceMillis();
    // The leader's word may have been long on its way, which only this node's clock can show.
    long nowMillis = Math.max(leaderMillis, clock.wallMillis());
    long behindMillis = nowMillis - sinceMillis;
    Moment surveyed = clearance == null ? null : clearance.deletesKnown(asked.offset());
    for (Moment known : Arrays.asList(asked.deletesKnown(), surveyed)) {
      if (known != null) {
        long ageMillis = known.ageMillis(clock);
        behindMillis = Math.min(behindMillis, ageMillis);
        sinceMillis = Math.max(sinceMillis, leaderMillis - ageMillis);
      }
    }
    boolean trails = behindMillis >= settings.deleteRetentionMillis();
    boolean compacted = settings.compacts() || deletes.wasEverCompacted();
    boolean isExcused =
        compacted
            && !trails
            && sinceMillis > deletes.goneBeforeMillis()
            && sinceMillis >= deletes.unwatchedMillis();
    if (!isExcused && wanted && !rechecked) {
      // A setting that is outdated may let a fetch pass, but may not stop the source.
      awaited = true;
      return Plain.FETCH_AGAIN;
    }
    awaited = false;
    rechecked = false;
    if (!isExcused) {
      String what = "deletes: " + doubt(settings, compacted, trails);
      throw compacted && settings.known() ? loss(asked, what) : unserved(asked, what);
    }
    long leftMillis = settings.deleteRetentionMillis() - Math.max(0, behindMillis);
    return deletes.cleared() == null
        ? Plain.PASS
        : new Clearance.Request(
            new GapReport.Question(clock.nanos(), asked.index(), asked.offset()),
            Math.min(LONGEST_WAIT_MILLIS, leftMillis / 2),
            deletes.unwatchedMillis());
  }

  private static String doubt(Cleanup settings, boolean compacted, boolean trails) {
    if (!settings.known()) {
      return "the login lacks the right DESCRIBE_CONFIGS to see delete.retention.ms";
    } else if (!compacted) {
      return NEVER_COMPACTED;
    }
    return trails
        ? "reading trails by more than the topic's delete.retention.ms of "
            + settings.deleteRetentionMillis()
        : "reading trailed by more than the topic's delete.retention.ms before that was raised, or while nobody could watch that setting";
  }

  private UnreadableLog loss(Fetch asked, String what) {
    return new UnreadableLog(
        SourceFailure.Kind.RECORDS_GONE,
        "compaction has removed records after offset %d, and may have removed %s; %s"
            .formatted(asked.offset(), what, WayOn.pastGap()));
  }

  private UnreadableLog unserved(Fetch asked, String what) {
    return new UnreadableLog(
        SourceFailure.Kind.RECORDS_GONE,
        "%s. %s".formatted(loss(asked, what).getMessage(), adviceForRedpanda()));
  }

  /** Returns the sentence that ends the report of a gap which compaction may not have made. */
  public String adviceForRedpanda() {
    return "If the broker is Redpanda, which hides an offset for each transaction, "
        + WayOn.bySetting(SourceGaps.MISSING_OFFSETS, SourceGaps.SKIP);
  }

  /** Asks a broker that is ready. */
  public void ask(Node broker) {
    link.brokers()
        .send(broker, TopicQuestions.CLEANUP.request(List.of(link.topic())), asked()::accept);
  }

  /** Notes that the setting is being asked for, and returns what takes the answer. */
  public Consumer<ClientResponse> asked() {
    asking = true;
    boolean forWaitingFetch = awaited;
    long askedNanos = clock.nanos();
    return response -> onAnswer(response, forWaitingFetch, askedNanos);
  }

  private void onAnswer(ClientResponse response, boolean forWaitingFetch, long askedNanos) {
    asking = false;
    if (response.responseBody() instanceof DescribeConfigsResponse answer) {
      for (var result : answer.data().results()) {
        if (!(Errors.forCode(result.errorCode()).exception() instanceof RetriableException)) {
          cleanup = TopicQuestions.cleanupIn(result);
          rechecked = forWaitingFetch;
          wanted = false;
          outdatedNanos = askedNanos + SETTING_LASTS_NANOS;
        }
      }
    }
  }
}
