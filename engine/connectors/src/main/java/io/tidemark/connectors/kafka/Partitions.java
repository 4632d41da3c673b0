package io.tidemark.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.kafka.batch.FetchBudget;
import io.tidemark.connectors.kafka.batch.UnreadableLog;
import io.tidemark.plan.source.GapReport;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A reader's partitions, and the queue of those that have something to deliver. Its monitor guards
 * them all, and is never held while bytes are unpacked, decoded or sent.
 */
final class Partitions {
  /** A trouble that lasts this long is an obstacle. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private final FetchBudget budget;
  private final Clock clock;
  private final Runnable wakeFetcher;
  private final Map<Integer, PartitionBuffer> byIndex = new TreeMap<>();
  private final Deque<PartitionBuffer> ready = new ArrayDeque<>();
  private boolean anyWaiting;
  private int busy;
  private @Nullable UnreadableLog failure;

  /** Whether the fetcher has left a partition out for lack of room. */
  private boolean fetcherWaits;

  /** Whether a lane found nothing to do while another had a partition. */
  private boolean laneWaits;

  /** Whether seeks are under way. Their marks may still be missing, so nothing may be fetched. */
  private boolean seeking;

  private volatile Runnable wakeLanes = () -> {};

  /** Why records wait for the decoder, if it has said so. */
  private @Nullable String decoderObstacle;

  Partitions(FetchBudget budget, Clock clock, Runnable wakeFetcher) {
    this.wakeFetcher = wakeFetcher;
    this.budget = budget;
    this.clock = clock;
  }

  void onArrival(Runnable listener) {
    wakeLanes = listener;
  }

  /** Tells the lanes if there is something for them. */
  void announce() {
    boolean any;
    synchronized (this) {
      any = !ready.isEmpty();
    }
    if (any) {
      wakeLanes.run();
    }
  }

  synchronized void fail(UnreadableLog cause) {
    failure = failure == null ? cause : failure;
  }

  synchronized Optional<UnreadableLog> failure() {
    return Optional.ofNullable(failure);
  }

  synchronized boolean mayFetch() {
    return !seeking && failure == null;
  }

  /**
   * Notes that a partition's leader is ready, but that there is no room to fetch it. The fetcher is
   * woken when there may be.
   */
  synchronized void leaveOut(PartitionBuffer partition) {
    partition.trouble = null;
    fetcherWaits = true;
  }

  /** Has the fetcher woken when a partition has made room. */
  synchronized void wakeFetcherOnRoom() {
    fetcherWaits = true;
  }

  /** The caller holds the lock while it uses them. */
  Collection<PartitionBuffer> all() {
    return byIndex.values();
  }

  synchronized PartitionBuffer get(int index) {
    return requireNonNull(byIndex.get(index), "the partition is not assigned");
  }

  /** Returns whether no seek has replaced the buffer. */
  synchronized boolean has(PartitionBuffer partition) {
    return partition.equals(byIndex.get(partition.index));
  }

  synchronized long heldBytes() {
    return all().stream().mapToLong(PartitionBuffer::heldBytes).sum();
  }

  synchronized void seek(String identity, int index, long offset) {
    PartitionBuffer buffer = new PartitionBuffer(budget, identity, index, offset);
    buffer.limit = byIndex.containsKey(index) ? get(index).limit : SourceReader.UNLIMITED;
    remove(index);
    byIndex.put(index, buffer);
    seeking = true;
  }

  synchronized void remove(int index) {
    PartitionBuffer earlier = byIndex.remove(index);
    if (earlier != null) {
      earlier.park();
      ready.remove(earlier);
    }
  }

  synchronized void clear() {
    byIndex.values().forEach(PartitionBuffer::park);
    byIndex.clear();
    ready.clear();
  }

  synchronized void limit(int index, long endOffset) {
    PartitionBuffer partition = get(index);
    boolean raised = endOffset > partition.limit;
    partition.limit = endOffset;
    offer(partition);
    if (raised && !partition.isCaughtUp()) {
      offerRoom();
    }
  }

  /**
   * Returns whether the buffers hold no more than the room. Partitions that are held back give
   * theirs up for one that is starved, which they may be waiting for.
   */
  synchronized boolean makeRoom(long room) {
    long held = 0;
    long heldBack = 0;
    boolean starved = false;
    for (PartitionBuffer partition : all()) {
      held += partition.heldBytes();
      heldBack += partition.isHeldBack() ? partition.heldBytes() : 0;
      starved |= partition.isStarved();
    }
    if (held <= room || !starved || heldBack < held) {
      return held <= room;
    }
    List<PartitionBuffer> fullestFirst = new ArrayList<>(all());
    fullestFirst.sort(Comparator.comparingLong(PartitionBuffer::heldBytes).reversed());
    for (PartitionBuffer partition : fullestFirst) {
      if (held > room / 2 && !partition.busy && partition.heldBytes() > 0) {
        held -= partition.heldBytes();
        partition.park();
      }
    }
    return held <= room;
  }

  /** What is held back may be waiting for the very reader that has just found no room. */
  synchronized void parkHeldBack() {
    for (PartitionBuffer partition : all()) {
      if (!partition.busy && partition.heldBytes() > 0 && partition.isHeldBack()) {
        partition.park();
      }
    }
  }

  /** Queues the partition if it has something to deliver. */
  synchronized void offer(PartitionBuffer partition) {
    if (!partition.queued && partition.isReady()) {
      partition.queued = true;
      ready.add(partition);
    }
  }

  /** Begins a poll, and returns whether any partition has something to deliver. */
  synchronized boolean review() {
    if (seeking) {
      seeking = false;
      wakeFetcher.run();
    }
    laneWaits |= ready.isEmpty() && busy > 0;
    return !ready.isEmpty();
  }

  synchronized boolean isAnyWaiting() {
    return anyWaiting;
  }

  /** Gives the partitions that wait for the decoder or for memory another try. */
  synchronized void retry() {
    anyWaiting = false;
    for (PartitionBuffer partition : all()) {
      partition.waiting = false;
      offer(partition);
    }
  }

  /** Returns the next slice to cut, whose partition is the caller's until {@link #checkIn}. */
  synchronized Slicer.@Nullable Order checkOut() {
    while (failure == null && !ready.isEmpty()) {
      PartitionBuffer next = ready.remove();
      next.queued = false;
      Slicer.Order order = next.isReady() ? next.nextOrder() : null;
      if (order != null) {
        next.busy = true;
        busy++;
        return order;
      }
    }
    laneWaits |= busy > 0;
    return null;
  }

  /** Moves the order's partition past the slice, and lets other lanes have it. */
  void checkIn(Slicer.Order order, Slicer slice) {
    boolean wakes;
    synchronized (this) {
      busy--;
      requeue(order, slice);
      wakes = laneWaits && !ready.isEmpty();
      laneWaits &= !wakes && busy > 0;
    }
    if (wakes) {
      wakeLanes.run();
    }
  }

  /** Lets other lanes have the order's partition, which stays before the slice. */
  void takeBack(Slicer.Order order, Slicer slice) {
    synchronized (this) {
      busy--;
      order.partition().busy = false;
      order.partition().takeBack(slice);
      offer(order.partition());
    }
    announce();
  }

  private void offerRoom() {
    if (fetcherWaits) {
      fetcherWaits = false;
      wakeFetcher.run();
    }
  }

  /** Partitions take turns by the batch, so that few batches are half read at a time. */
  private void requeue(Slicer.Order order, Slicer slice) {
    PartitionBuffer partition = order.partition();
    partition.busy = false;
    long heldBytes = partition.heldBytes();
    partition.pass(order, slice);
    if (partition.heldBytes() < heldBytes || partition.isHeldBack()) {
      offerRoom();
    }
    partition.stuck =
        partition.waiting && (partition.stuck || slice.decoder().obstacle().isPresent());
    if (partition.waiting && !anyWaiting) {
      anyWaiting = true;
      wakeFetcher.run();
    }
    if (partition.stuck) {
      decoderObstacle = slice.decoder().obstacle().orElse(decoderObstacle);
    }
    if (slice.end == Slicer.End.MORE && partition.isReady()) {
      partition.queued = true;
      ready.addFirst(partition);
    } else {
      offer(partition);
    }
  }

  /** Returns for how long a fetch of some partitions has to be willing to wait. */
  synchronized int waitMillisFor(Collection<FetchAnswers.Asked> fetch) {
    return fetch.stream().mapToInt(each -> each.partition().drought.waitMillis()).max().orElse(0);
  }

  /** Notes why a partition cannot be fetched. */
  synchronized void trouble(PartitionBuffer partition, String reason) {
    partition.troubleNanos = partition.trouble == null ? clock.nanos() : partition.troubleNanos;
    partition.trouble = reason;
    partition.unanswered = false;
  }

  /** Notes that a partition's broker gives no answer that this node can take. */
  synchronized void unanswered(PartitionBuffer partition, String reason) {
    trouble(partition, reason);
    partition.unanswered = true;
  }

  synchronized boolean isCutOff() {
    return all().stream()
        .anyMatch(partition -> partition.unanswered && isInLastingTrouble(partition));
  }

  /** A partition asks only once it has delivered all that lies before the gap. */
  synchronized GapReport gaps(long[] committed) {
    List<GapReport.Question> questions = new ArrayList<>();
    List<GapReport.Witness> witnesses = new ArrayList<>();
    boolean trusted = false;
    for (PartitionBuffer partition : all()) {
      GapReport.Question question = partition.question();
      if (question != null && partition.position() == question.offset()) {
        questions.add(question);
      }
      if (partition.continuity.witnessEpoch() >= 0) {
        witnesses.add(new GapReport.Witness(partition.index, partition.continuity.witnessEpoch()));
      }
      trusted |=
          partition.trustedBefore
              > (partition.index < committed.length ? committed[partition.index] : 0);
    }
    return new GapReport(
        questions, trusted, all().stream().anyMatch(each -> each.survey != null), witnesses);
  }

  /** See {@link PartitionBuffer#review}. */
  synchronized void reviewClearances(List<GapReport.Question> cleared) {
    all().forEach(partition -> partition.review(cleared, clock.nanos()));
  }

  /** See {@link SourceReader#eventsLeft}. */
  synchronized long eventsLeft() {
    return all().stream().allMatch(each -> each.hasBegun() || obstacleOf(each) != null)
        ? all().stream().mapToLong(PartitionBuffer::eventsLeft).sum()
        : SourceReader.UNKNOWN;
  }

  synchronized Optional<String> obstacle() {
    for (PartitionBuffer partition : all()) {
      String reason = obstacleOf(partition);
      if (reason != null) {
        return Optional.of(reason);
      }
    }
    return Optional.empty();
  }

  private @Nullable String obstacleOf(PartitionBuffer partition) {
    if (partition.stuck) {
      return decoderObstacle;
    }
    if (isInLastingTrouble(partition)) {
      return partition.trouble;
    }
    return partition.drought.isLasting() && !partition.isHeldBack()
        ? partition.drought.describe(partition.index)
        : null;
  }

  private boolean isInLastingTrouble(PartitionBuffer partition) {
    return partition.trouble != null && clock.nanos() - partition.troubleNanos >= PATIENCE_NANOS;
  }
}
