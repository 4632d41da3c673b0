package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader.Backlog;
import io.tidemark.connectors.kafka.TopicLink.Layout;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps partitions' buffers filled, with one fetch in flight to each leader.
 *
 * <p>Fetches name the topic by its id, so a broker cannot answer from a recreated topic, and name
 * the last leader epoch seen, so a broker tells us if it has replaced records that we have read.
 * They name the leader's own epoch too, or a broker that no longer leads would go on answering.
 */
final class Fetcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);
  private static final short FIRST_VERSION_WITH_TOPIC_IDS = 13;

  /** Shared by all partitions. One is fetched while it holds less than its share. */
  private static final int BUDGET_BYTES = 8 << 20;

  private static final int MIN_SHARE_BYTES = 32 << 10;
  private static final int MAX_SHARE_BYTES = 1 << 20;

  /** After a recovery all readers fetch at once, and the first epoch needs something from each. */
  private static final int FIRST_SHARE_BYTES = 128 << 10;

  // The broker waits for this much or this long, so that one fetch carries many batches.
  private static final int MIN_FETCH_BYTES = 256 << 10;
  private static final int MAX_WAIT_MILLIS = 50;

  /** While the broker has nothing more to give, a look at the sockets is not worth its cost. */
  private static final long QUIET_NANOS = Duration.ofMillis(5).toNanos();

  private static final long ERROR_PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  /** A broker's metadata may trail the others' for a moment after a topic is created anew. */
  private static final long RECREATION_DOUBT_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int MAX_DAMAGED_FETCHES = 3;

  /** How often to ask again a broker that knows of fewer leaders than the records read show. */
  private static final int MAX_OUTDATED_FETCHES = 200;

  /** A leader that is cut off from its cluster gives no error, and no new records either. */
  private static final long SECOND_OPINION_NANOS = Duration.ofSeconds(1).toNanos();

  /** One fetch. */
  private record Asked(
      Layout layout, Node leader, long wallMillis, Map<Integer, PartitionBuffer> partitions) {}

  private final TopicLink link;
  private final Clock clock;
  private final Tombstones tombstones;
  private final Set<PartitionBuffer> inFlight = new HashSet<>();
  private final Map<Integer, Integer> damagedFetches = new HashMap<>();
  private final Map<Integer, Integer> outdatedFetches = new HashMap<>();
  private Errors lastRefusal = Errors.NONE;
  private long secondOpinionNanos;
  private long lastPollNanos;
  private long nextFetchNanos;
  private long aimNanos;
  private OptionalLong otherIdSinceNanos = OptionalLong.empty();
  private int rotation;
  private @Nullable UnreadableLog failure;

  Fetcher(TopicLink link, Clock clock) {
    this.link = link;
    this.clock = clock;
    tombstones = new Tombstones(link, clock);
    lastPollNanos = clock.nanos() - QUIET_NANOS;
    nextFetchNanos = clock.nanos();
    aimNanos = clock.nanos();
    secondOpinionNanos = clock.nanos();
  }

  void needsDeletesSince(long wallMillis) {
    tombstones.neededSince(wallMillis);
  }

  /** Lets no fetch wait past an instant. */
  void aimAt(long nanos) {
    aimNanos = nanos;
  }

  /** Takes in the answers that have come, and asks for more. */
  void poll(List<PartitionBuffer> partitions) throws UnreadableLog {
    if (clock.nanos() - lastPollNanos < QUIET_NANOS && areCaughtUp(partitions)) {
      return;
    }
    lastPollNanos = clock.nanos();
    if (lastPollNanos - secondOpinionNanos > SECOND_OPINION_NANOS) {
      secondOpinionNanos = lastPollNanos;
      link.refreshElsewhere();
    }
    link.poll();
    if (failure != null) {
      throw failure;
    }
    Layout layout = link.layout();
    if (layout != null
        && inFlight.size() < partitions.size()
        && clock.nanos() - nextFetchNanos >= 0
        && isSameTopic(layout, partitions)
        && sendFetches(layout, partitions)) {
      link.poll();
    }
  }

  /** Drops the answer to a fetch that is under way for a buffer that is no longer in use. */
  void forget(PartitionBuffer partition) {
    inFlight.remove(partition);
  }

  @Override
  public void close() {
    link.close();
  }

  private static boolean areCaughtUp(List<PartitionBuffer> partitions) {
    return partitions.stream().allMatch(PartitionBuffer::isCaughtUp);
  }

  private boolean isSameTopic(Layout layout, List<PartitionBuffer> partitions)
      throws UnreadableLog {
    String identity = layout.identity();
    if (partitions.stream().allMatch(partition -> partition.identity.equals(identity))) {
      otherIdSinceNanos = OptionalLong.empty();
      return true;
    }
    if (otherIdSinceNanos.isEmpty()) {
      otherIdSinceNanos = OptionalLong.of(clock.nanos());
    } else if (!link.refreshing()
        && clock.nanos() - otherIdSinceNanos.getAsLong() > RECREATION_DOUBT_NANOS) {
      throw new UnreadableLog("it was deleted and created again");
    }
    if (!link.refreshing()) {
      link.refresh();
    }
    return false;
  }

  private boolean sendFetches(Layout layout, List<PartitionBuffer> partitions) {
    int share = Math.clamp(BUDGET_BYTES / partitions.size(), MIN_SHARE_BYTES, MAX_SHARE_BYTES);
    Map<Node, List<PartitionBuffer>> byLeader = new LinkedHashMap<>();
    for (PartitionBuffer partition : partitions) {
      Node leader = layout.leaders().get(partition.index);
      if (leader == null) {
        link.refresh();
      } else if (partition.wantsMore(share) && !inFlight.contains(partition)) {
        byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(partition);
      }
    }
    boolean sent = false;
    for (Map.Entry<Node, List<PartitionBuffer>> entry : byLeader.entrySet()) {
      if (link.brokers().ready(entry.getKey())) {
        send(layout, entry.getKey(), entry.getValue(), share);
        sent = true;
      } else if (link.brokers().failed(entry.getKey())) {
        link.refresh();
      }
    }
    return sent;
  }

  private void send(Layout layout, Node leader, List<PartitionBuffer> partitions, int share) {
    // Only the first partition with records may get a batch larger than its share.
    Collections.rotate(partitions, rotation++);
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
    Map<Integer, PartitionBuffer> asked = new HashMap<>();
    for (PartitionBuffer partition : partitions) {
      asked.put(partition.index, partition);
      wanted.put(
          new TopicPartition(link.topic(), partition.index),
          new FetchRequest.PartitionData(
              layout.id(),
              partition.fetchOffset(),
              FetchRequest.INVALID_LOG_START_OFFSET,
              partition.backlog().oldestMillis() == Backlog.UNKNOWN
                  ? Math.min(share, FIRST_SHARE_BYTES)
                  : share,
              Optional.ofNullable(layout.leaderEpochs().get(partition.index)),
              partition.lastFetchedEpoch()));
    }
    inFlight.addAll(partitions);
    FetchRequest.Builder request =
        new FetchRequest.Builder(
                FIRST_VERSION_WITH_TOPIC_IDS,
                ApiKeys.FETCH.latestVersion(),
                FetchRequest.CONSUMER_REPLICA_ID,
                /* replicaEpoch= */ -1,
                areCaughtUp(partitions) ? waitMillis() : 0,
                MIN_FETCH_BYTES,
                wanted)
            .isolationLevel(IsolationLevel.READ_COMMITTED)
            .setMaxBytes(BUDGET_BYTES);
    Asked fetch = new Asked(layout, leader, clock.wallMillis(), asked);
    link.brokers().send(leader, request, response -> onAnswer(fetch, response));
  }

  private int waitMillis() {
    long left = Duration.ofNanos(aimNanos - clock.nanos()).toMillis();
    return left > 0 ? (int) Math.min(left, MAX_WAIT_MILLIS) : MAX_WAIT_MILLIS;
  }

  private void onAnswer(Asked fetch, ClientResponse response) {
    Map<Integer, PartitionBuffer> asked = fetch.partitions();
    asked.values().removeIf(partition -> !inFlight.remove(partition));
    if (response.versionMismatch() != null) {
      failure = new UnreadableLog("Kafka 3.1 or later is needed");
    } else if (response.responseBody() instanceof FetchResponse fetched
        && fetched.error() == Errors.NONE) {
      for (var topic : fetched.data().responses()) {
        for (PartitionData data : topic.partitions()) {
          PartitionBuffer partition = asked.get(data.partitionIndex());
          try {
            if (partition != null) {
              take(fetch, partition, data);
            }
          } catch (UnreadableLog e) {
            failure = e.inPartition(data.partitionIndex());
          }
        }
      }
    } else {
      retryLater();
    }
  }

  private void take(Asked fetch, PartitionBuffer partition, PartitionData data)
      throws UnreadableLog {
    Errors error = Errors.forCode(data.errorCode());
    long offset = partition.fetchOffset();
    if (error == Errors.OFFSET_OUT_OF_RANGE
        && isOutdated(fetch.layout(), partition)
        && outdatedFetches.merge(partition.index, 1, Integer::sum) < MAX_OUTDATED_FETCHES) {
      link.refreshElsewhere();
      retryLater();
      return;
    } else if (error == Errors.OFFSET_OUT_OF_RANGE) {
      throw new UnreadableLog(
          "offset "
              + offset
              + " is not in the log: retention removed unread events, or the log was truncated");
    } else if (FetchResponse.isDivergingEpoch(data)) {
      throw new UnreadableLog(
          "the log was truncated to offset %d after it had been read up to %d"
              .formatted(data.divergingEpoch().endOffset(), offset));
    } else if (error != Errors.NONE) {
      if (error != lastRefusal && !(error.exception() instanceof RetriableException)) {
        lastRefusal = error;
        LOG.warn("A broker refuses to serve topic {}: {}", link.topic(), error.message());
      }
      retryLater();
      return;
    }
    try {
      FetchedBatches fetched = FetchedBatches.of(data);
      if (tombstones.allow(fetch.leader(), partition, fetched)) {
        partition.append(fetched, data.lastStableOffset(), fetch.wallMillis());
      }
      damagedFetches.remove(partition.index);
      outdatedFetches.remove(partition.index);
    } catch (KafkaException e) {
      if (damagedFetches.merge(partition.index, 1, Integer::sum) >= MAX_DAMAGED_FETCHES) {
        throw new UnreadableLog("a batch from offset " + offset + " on is damaged", e);
      }
    }
  }

  private static boolean isOutdated(Layout layout, PartitionBuffer partition) {
    return partition.lastFetchedEpoch().orElse(0)
        > layout.leaderEpochs().getOrDefault(partition.index, Integer.MAX_VALUE);
  }

  private void retryLater() {
    link.refresh();
    nextFetchNanos = clock.nanos() + ERROR_PAUSE_NANOS;
  }
}
