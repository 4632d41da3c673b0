package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;
import io.tidemark.plan.NeededDeletes;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/**
 * Judges whether a gap in a compacted log may once have held a delete that the reader needs. Kafka
 * keeps a tombstone for at least {@code delete.retention.ms} after it was written, so only a reader
 * that trails by more than that can miss one.
 */
final class Tombstones {
  private static final long SETTING_LASTS_NANOS = Duration.ofSeconds(5).toNanos();

  /** What the leader has said, and when that was heard. */
  private record Needed(NeededDeletes deletes, Moment heard) {}

  private final TopicLink link;
  private final Clock clock;
  private volatile Needed needed;

  /** It is taken to be 0 if the login may not see it. */
  private long retentionMillis;

  private boolean known;
  private boolean wanted;

  /** Whether a fetch waits for the setting, and whether that has been asked for since. */
  private boolean awaited;

  private boolean rechecked;

  private boolean hidden;
  private long outdatedNanos;
  private boolean asking;

  Tombstones(TopicLink link, Clock clock) {
    this.link = link;
    this.clock = clock;
    needed = new Needed(NeededDeletes.NONE, Moment.now(clock));
    outdatedNanos = clock.nanos();
  }

  /** See {@link SourceReader#needs}. */
  void needs(NeededDeletes deletes) {
    if (!deletes.equals(needed.deletes)) {
      needed = new Needed(deletes, Moment.now(clock));
    }
  }

  /** Returns whether nothing was read from the partition before this fetch. */
  boolean isFirst(FetchAnswers.Asked asked) {
    return needed.deletes.beginsAt(asked.partition().index, asked.offset());
  }

  /** Returns whether the topic's setting is to be asked for before the next fetch. */
  boolean wantsSetting() {
    return wanted && !asking;
  }

  /**
   * Returns whether the batches may be read. If not, the topic's setting is not known yet, and they
   * have to be fetched again.
   */
  boolean allow(FetchAnswers.Asked asked, FetchedBatches fetched) throws UnreadableLog {
    Needed latest = needed;
    NeededDeletes deletes = latest.deletes;
    if (deletes.sinceMillis() == NeededDeletes.NONE.sinceMillis()
        || isFirst(asked)
        || !fetched.hasGapFrom(deletes.firstNeeded(asked.partition().index, asked.offset()))) {
      return true;
    }
    wanted = clock.nanos() - outdatedNanos >= 0;
    if (!known) {
      awaited = true;
      return false;
    }
    long leaderMillis = deletes.nowMillis() + latest.heard.ageMillis(clock);
    long sinceMillis = deletes.sinceMillis();
    // The leader's word may have been long on its way, which only this node's clock can show.
    long behindMillis = Math.max(leaderMillis, clock.wallMillis()) - sinceMillis;
    if (asked.deletesKnown() != null) {
      long ageMillis = asked.deletesKnown().ageMillis(clock);
      behindMillis = Math.min(behindMillis, ageMillis);
      sinceMillis = Math.max(sinceMillis, leaderMillis - ageMillis);
    }
    boolean trails = behindMillis >= retentionMillis;
    if (!trails && sinceMillis > deletes.goneBeforeMillis()) {
      awaited = false;
      rechecked = false;
      return true;
    }
    if (wanted && !rechecked) {
      // A setting that is outdated may let a fetch pass, but may not stop the source.
      awaited = true;
      return false;
    }

    throw new UnreadableLog(
        "compaction has removed records after offset %d, and %s: %s"
            .formatted(
                asked.offset(),
                NeededDeletes.MAY_BE_GONE,
                hidden
                    ? "the login lacks the right DESCRIBE_CONFIGS to see delete.retention.ms"
                    : trails
                        ? "reading trails by more than the topic's delete.retention.ms of "
                            + retentionMillis
                        : "reading trailed by more than the topic's delete.retention.ms before that was raised"));
  }

  /** Asks a broker that is ready. */
  void ask(Node broker) {
    link.brokers()
        .send(
            broker, link.settingQuestion(TopicConfig.DELETE_RETENTION_MS_CONFIG), asked()::accept);
  }

  /** Notes that the setting is being asked for, and returns what takes the answer. */
  Consumer<ClientResponse> asked() {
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
          hidden = result.configs().isEmpty();
          retentionMillis = hidden ? 0 : Long.parseLong(result.configs().getFirst().value());
          known = true;
          rechecked = forWaitingFetch;
          wanted = false;
          outdatedNanos = askedNanos + SETTING_LASTS_NANOS;
        }
      }
    }
  }
}
