package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.kafka.FetchAnswers.Asked;
import io.tidemark.connectors.kafka.TopicLink.Layout;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Keeps partitions' buffers filled within the reader's quota, with one fetch in flight to each
 * leader.
 *
 * <p>Fetches name the topic by its id, so a broker cannot answer from a recreated topic, and name
 * the last leader epoch seen, so a broker tells us if it has replaced records that we have read.
 * They name the leader's own epoch too, or a broker that no longer leads would go on answering.
 */
final class Fetcher implements AutoCloseable {
  private static final short FIRST_VERSION_WITH_TOPIC_IDS = 13;

  private static final int LEAST_CHUNK_BYTES = 16 << 10;
  private static final int LEAST_FETCH_BYTES = 64 << 10;
  private static final int MOST_FETCH_BYTES = 8 << 20;

  /** After a recovery all readers fetch at once, and the first epoch needs something from each. */
  private static final int FIRST_FETCH_BYTES = 512 << 10;

  /** Fetches are sized to take about this long, so that events flow evenly over a slow link. */
  private static final long FETCH_NANOS = Duration.ofMillis(250).toNanos();

  // The broker waits for this much or this long, so that one fetch carries many batches.
  private static final int MIN_FETCH_BYTES = 256 << 10;
  private static final int MAX_WAIT_MILLIS = 50;

  /** While the broker has nothing more to give, a look at the sockets is not worth its cost. */
  private static final long QUIET_NANOS = Duration.ofMillis(5).toNanos();

  private static final long ERROR_PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  /** A broker's metadata may trail the others' for a moment after a topic is created anew. */
  private static final long RECREATION_DOUBT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A leader that is cut off from its cluster gives no error, and no new records either. */
  private static final long SECOND_OPINION_NANOS = Duration.ofSeconds(1).toNanos();

  /** The fetches to one leader. */
  private static final class Line {
    int mostBytes = FIRST_FETCH_BYTES;
    long nextNanos;
    boolean inFlight;
  }

  /** One fetch. */
  private record Fetch(
      Layout layout, Node leader, long nanos, long wallMillis, Map<Integer, Asked> partitions) {}

  private final TopicLink link;
  private final Partitions partitions;
  private final ReadBudget budget;
  private final Clock clock;
  private final Tombstones tombstones;
  private final FetchAnswers answers;
  private final Map<Node, Line> lines = new HashMap<>();
  private long secondOpinionNanos;
  private long lastPollNanos;
  private long aimNanos;
  private OptionalLong otherIdSinceNanos = OptionalLong.empty();
  private @Nullable UnreadableLog failure;

  Fetcher(TopicLink link, Partitions partitions, ReadBudget budget, Clock clock) {
    this.link = link;
    this.partitions = partitions;
    this.budget = budget;
    this.clock = clock;
    tombstones = new Tombstones(link, clock);
    answers = new FetchAnswers(link, partitions, budget, tombstones);
    lastPollNanos = clock.nanos() - QUIET_NANOS;
    aimNanos = clock.nanos();
    secondOpinionNanos = clock.nanos();
    budget.countReaders(1);
  }

  void needsDeletesSince(long wallMillis) {
    tombstones.neededSince(wallMillis);
  }

  /** Lets no fetch wait past an instant. */
  void aimAt(long nanos) {
    aimNanos = nanos;
  }

  /** Takes in the answers that have come, and asks for more. */
  void poll() throws UnreadableLog {
    if (clock.nanos() - lastPollNanos < QUIET_NANOS
        && partitions.all().stream().allMatch(PartitionBuffer::isCaughtUp)) {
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
    if (layout == null) {
      noteTrouble(link.problem());
    } else if (isSameTopic(layout) && sendFetches(layout)) {
      link.poll();
    }
  }

  @Override
  public void close() {
    link.close();
    budget.countReaders(-1);
  }

  private void noteTrouble(@Nullable String problem) {
    synchronized (partitions) {
      if (problem != null) {
        partitions.all().forEach(partition -> partitions.trouble(partition, problem));
      }
    }
  }

  private boolean isSameTopic(Layout layout) throws UnreadableLog {
    String identity = layout.identity();
    synchronized (partitions) {
      if (partitions.all().stream().allMatch(partition -> partition.identity.equals(identity))) {
        otherIdSinceNanos = OptionalLong.empty();
        return true;
      }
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

  private boolean sendFetches(Layout layout) {
    Map<Node, List<PartitionBuffer>> byLeader = byLeader(layout);
    boolean sent = false;
    for (Map.Entry<Node, List<PartitionBuffer>> led : byLeader.entrySet()) {
      Node leader = led.getKey();
      Line line = lines.computeIfAbsent(leader, _ -> newLine());
      String trouble = link.brokers().lastingTrouble(leader);
      if (trouble != null) {
        led.getValue().forEach(partition -> partitions.trouble(partition, trouble));
        link.refresh();
      }
      if (!line.inFlight && clock.nanos() - line.nextNanos >= 0 && link.brokers().ready(leader)) {
        sent |= send(layout, leader, line, led.getValue(), byLeader.size());
      }
    }
    return sent;
  }

  private Line newLine() {
    Line line = new Line();
    line.nextNanos = clock.nanos();
    return line;
  }

  private Map<Node, List<PartitionBuffer>> byLeader(Layout layout) {
    Map<Node, List<PartitionBuffer>> byLeader = new LinkedHashMap<>();
    synchronized (partitions) {
      for (PartitionBuffer partition : partitions.all()) {
        Node leader = layout.leaders().get(partition.index);
        if (leader == null) {
          partitions.trouble(partition, "partition " + partition.index + " has no leader");
          link.refresh();
        } else {
          byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(partition);
        }
      }
    }
    return byLeader;
  }

  /** Returns whether there was anything to ask for, and room for it. */
  private boolean send(Layout layout, Node leader, Line line, List<PartitionBuffer> led, int leaders) {
    long room = budget.quota() / 2;
    int fetchBytes = Math.clamp(room / leaders, LEAST_FETCH_BYTES, line.mostBytes);
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
    Map<Integer, Asked> asked = new HashMap<>();
    boolean caughtUp = true;
    synchronized (partitions) {
      if (!makeRoom(room)) {
        return false;
      }
      // Those that are behind share the room, so one hot partition gets all of it.
      long behind = led.stream().filter(partition -> !partition.isCaughtUp()).count();
      int chunkBytes = (int) Math.max(LEAST_CHUNK_BYTES, fetchBytes / Math.max(1, behind));
      led.sort(Comparator.comparingLong(partition -> partition.servedAt));
      for (PartitionBuffer partition : led) {
        int bytes = Math.max(chunkBytes, Math.min(fetchBytes, 2 * partition.batchBytes));
        if (partition.wantsMore(bytes, partitions.horizonMillis())) {
          caughtUp &= partition.isCaughtUp();
          Optional<Integer> lastEpoch = partition.lastFetchedEpoch();
          asked.put(
              partition.index,
              new Asked(
                  partition,
                  partition.fetchOffset(),
                  lastEpoch.orElse(SourceReader.NO_MARK),
                  partition.caughtUpMillis()));
          wanted.put(
              new TopicPartition(link.topic(), partition.index),
              new FetchRequest.PartitionData(
                  layout.id(),
                  partition.fetchOffset(),
                  FetchRequest.INVALID_LOG_START_OFFSET,
                  bytes,
                  Optional.ofNullable(layout.leaderEpochs().get(partition.index)),
                  lastEpoch));
        }
      }
    }
    if (asked.isEmpty()) {
      return false;
    }
    int waitMillis = caughtUp ? waitMillis() : 0;
    FetchRequest.Builder request =
        new FetchRequest.Builder(
                FIRST_VERSION_WITH_TOPIC_IDS,
                ApiKeys.FETCH.latestVersion(),
                FetchRequest.CONSUMER_REPLICA_ID,
                /* replicaEpoch= */ -1,
                waitMillis,
                MIN_FETCH_BYTES,
                wanted)
            .isolationLevel(IsolationLevel.READ_COMMITTED)
            .setMaxBytes(fetchBytes);
    Fetch fetch = new Fetch(layout, leader, clock.nanos(), clock.wallMillis(), asked);
    line.inFlight = true;
    link.brokers().send(leader, request, waitMillis, response -> onAnswer(line, fetch, response));
    return true;
  }

  /**
   * Returns whether the buffers hold no more than the room. Partitions that are held back give
   * theirs up for one that is starved, which they may be waiting for.
   */
  private boolean makeRoom(long room) {
    long horizonMillis = partitions.horizonMillis();
    long held = 0;
    long heldBack = 0;
    boolean starved = false;
    for (PartitionBuffer partition : partitions.all()) {
      held += partition.heldBytes();
      heldBack += partition.isHeldBack(horizonMillis) ? partition.heldBytes() : 0;
      starved |= partition.isStarved(horizonMillis);
    }
    if (held <= room || !starved || heldBack < held) {
      return held <= room;
    }
    List<PartitionBuffer> latestFirst = new ArrayList<>(partitions.all());
    latestFirst.sort(Comparator.comparingLong(PartitionBuffer::oldestMillis).reversed());
    for (PartitionBuffer partition : latestFirst) {
      if (held > room / 2 && !partition.busy && partition.heldBytes() > 0) {
        held -= partition.heldBytes();
        partition.park();
      }
    }
    return held <= room;
  }

  private int waitMillis() {
    long left = Duration.ofNanos(aimNanos - clock.nanos()).toMillis();
    return left > 0 ? (int) Math.min(left, MAX_WAIT_MILLIS) : MAX_WAIT_MILLIS;
  }

  private void onAnswer(Line line, Fetch fetch, ClientResponse response) {
    line.inFlight = false;
    if (response.versionMismatch() != null) {
      failure = new UnreadableLog("Kafka 3.1 or later is needed");
    } else if (response.responseBody() instanceof FetchResponse fetched
        && fetched.error() == Errors.NONE) {
      long bytes = 0;
      for (var topic : fetched.data().responses()) {
        for (PartitionData data : topic.partitions()) {
          bytes += FetchResponse.recordsSize(data);
          take(line, fetch, data);
        }
      }
      resize(line, bytes, clock.nanos() - fetch.nanos());
    } else {
      String trouble = link.brokers().trouble(fetch.leader());
      fetch.partitions().values().forEach(asked -> partitions.trouble(asked.partition(), trouble));
      line.mostBytes = LEAST_FETCH_BYTES;
      retryLater(line);
    }
  }

  private void take(Line line, Fetch fetch, PartitionData data) {
    Asked asked = fetch.partitions().get(data.partitionIndex());
    if (asked == null) {
      return;
    }
    try {
      switch (answers.take(fetch.layout(), fetch.leader(), fetch.wallMillis(), asked, data)) {
        case GO_ON -> {}
        case RETRY -> retryLater(line);
        case MAKE_ROOM -> {
          synchronized (partitions) {
            var _ = makeRoom(0);
          }
          line.nextNanos = clock.nanos() + ERROR_PAUSE_NANOS;
        }
      }
    } catch (UnreadableLog e) {
      failure = e.inPartition(data.partitionIndex());
    }
  }

  /** Only a fetch that was half full says anything about the link. */
  private static void resize(Line line, long bytes, long tookNanos) {
    if (bytes >= line.mostBytes / 2) {
      long fitting = bytes * FETCH_NANOS / Math.max(1, tookNanos);
      line.mostBytes =
          Math.clamp(Math.min(fitting, 4L * line.mostBytes), LEAST_FETCH_BYTES, MOST_FETCH_BYTES);
    }
  }

  private void retryLater(Line line) {
    link.refresh();
    line.nextNanos = clock.nanos() + ERROR_PAUSE_NANOS;
  }
}
