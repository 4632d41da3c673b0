package io.tidemark.connectors.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.tidemark.connectors.SourceType;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.ArchiveStanding;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.ObjectStoreFailure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's share of one source's archive, for as long as the source's options stay the same. */
final class SourceArchiver implements AutoCloseable {
  private static final long CHECK_NANOS = Duration.ofSeconds(5).toNanos();

  /** A write needs a word on the owner that is no older than this. */
  private static final long RIGHT_LASTS_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long SILENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private final ArchiveStore store;
  private final ArchivedTopic topic;
  private final Clock clock;
  private final Executor pool;
  private final Ownership ownership;
  private final @Nullable Duration keep;
  private final Map<Integer, PartitionSchedule> partitions = new TreeMap<>();
  private final Deque<RecordCopier> idle = new ArrayDeque<>();
  private ArchiveOrder order;
  private Ownership.@Nullable Right right;
  private ArchiveStanding.@Nullable Trouble checkTrouble;
  private long checkedNanos;
  private long askedNanos;
  private boolean isChecking;
  private int jobs;
  private boolean isClosed;

  SourceArchiver(ArchiveOrder order, ArchivedTopic topic, SourceType.Surroundings node) {
    this.order = order;
    this.topic = topic;
    store = ArchiveStore.of(requireNonNull(ArchiveOptions.of(order.source())), node);
    keep = store.options().keep();
    clock = node.clock();
    pool = node.pool();
    ownership = new Ownership(store);
    askedNanos = clock.nanos() - CHECK_NANOS;
    checkedNanos = askedNanos;
  }

  synchronized boolean mayFollow(ArchiveOrder next) {
    return next.source().options().equals(order.source().options())
        && next.identity().equals(order.identity());
  }

  /**
   * Takes the latest order. The owner is checked apart from the files, so that an outage shows
   * soon.
   */
  synchronized void follow(ArchiveOrder next, Runnable onChecked) {
    order = next;
    partitions.keySet().retainAll(Ints.asList(next.partitions()));
    for (int partition : next.partitions()) {
      partitions.computeIfAbsent(
          partition,
          _ ->
              new PartitionSchedule(
                  partition,
                  new PartitionArchive(store, next.identity(), partition),
                  clock.nanos()));
    }
    if (!isChecking
        && clock.nanos() - askedNanos >= (checkTrouble == null ? CHECK_NANOS : RIGHT_LASTS_NANOS)) {
      isChecking = true;
      askedNanos = clock.nanos();
      pool.execute(() -> {
        ArchiveStanding.Trouble trouble = attempt(() -> check(next));
        synchronized (this) {
          isChecking = false;
          checkTrouble = trouble;
        }
        onChecked.run();
      });
    }
  }

  synchronized ArchiveStanding standing() {
    ArchiveStanding.Trouble ofCheck =
        isSilent()
            ? new ArchiveStanding.Trouble(
                ArchiveStanding.Trouble.Kind.OUTAGE, store.options().url() + " does not answer")
            : checkTrouble;
    Stream<ArchiveStanding.Trouble> troubles =
        Stream.concat(
            Stream.ofNullable(ofCheck),
            partitions.values().stream().flatMap(each -> Stream.ofNullable(each.trouble)));
    return new ArchiveStanding(
        order.source().id(),
        order.source().options().hashCode(),
        right != null && right.starts() != null,
        right == null ? null : right.refusal(),
        partitions.values().stream().flatMap(each -> Stream.ofNullable(each.extent)).toList(),
        troubles.max(Comparator.comparing(ArchiveStanding.Trouble::kind)).orElse(null),
        order.mayCollect() || partitions.values().stream().anyMatch(each -> each.isExpiring)
            ? 0
            : order.agreedMillis());
  }

  /** Returns the work that has waited longest, or null if none is due or it has so many jobs. */
  synchronized @Nullable Runnable nextJob(int mostJobs, int fileBytes) {
    Ownership.Right known = right;
    if (known == null || checkTrouble != null || isSilent() || jobs >= mostJobs) {
      return null;
    }
    long nowNanos = clock.nanos();
    PartitionSchedule next =
        partitions.values().stream()
            .filter(each ->
                each.isDue(order, known.owner() > 0, order.mayCollect() ? keep : null, nowNanos))
            .min(Comparator.comparingLong(each -> each.servedNanos - nowNanos))
            .orElse(null);
    if (next == null) {
      return null;
    }
    next.isBusy = true;
    jobs++;
    ArchiveOrder current = order;
    boolean hasUpkeep = order.mayCollect() && next.needsUpkeep(keep, nowNanos);
    next.isExpiring = hasUpkeep;
    RecordCopier copier = idle.isEmpty() ? new RecordCopier(topic, clock) : idle.pop();
    return () ->
        finish(next, copier, attempt(() -> work(next, current, hasUpkeep, copier, fileBytes)));
  }

  private boolean isSilent() {
    return isChecking && checkTrouble == null && clock.nanos() - askedNanos > SILENCE_NANOS;
  }

  private void work(
      PartitionSchedule job,
      ArchiveOrder current,
      boolean hasUpkeep,
      RecordCopier copier,
      int fileBytes) {
    Ownership.Right known = recentRight(current);
    boolean writes = known.owner() > 0;
    long logStart = current.logStart(job.partition);
    if (!writes || !job.files.isSearched() || job.files.extent(known, 0).next() < logStart) {
      // The owner's archive_keep may be another than this source's.
      job.files.look(!writes);
    }
    job.files.requireUpTo(current.archived()[job.partition], known);
    try {
      job.files.compare(current, known, copier);
    } finally {
      // Even if that or the write fails, a backfill may use what is there.
      publish(job, job.files.extent(known, 0));
    }
    boolean isLeftBehind = writes && job.files.append(current, known, copier, fileBytes);
    publish(job, job.files.extent(known, logStart));
    if (writes && hasUpkeep && keep != null) {
      job.files.expire(current.earliestMillis(clock.wallMillis()) - keep.toMillis());
    }
    synchronized (this) {
      job.served(job.files.extent(known, logStart), isLeftBehind, hasUpkeep, clock.nanos());
    }
  }

  private synchronized void publish(PartitionSchedule job, ArchiveStanding.Extent extent) {
    job.extent = extent;
  }

  private synchronized void finish(
      PartitionSchedule job, RecordCopier copier, ArchiveStanding.@Nullable Trouble trouble) {
    job.isBusy = false;
    job.isExpiring = false;
    job.trouble = trouble;
    job.servedNanos = clock.nanos();
    jobs--;
    if (isClosed || trouble != null) {
      copier.close();
    } else {
      idle.push(copier);
    }
  }

  private Ownership.Right recentRight(ArchiveOrder current) {
    synchronized (this) {
      if (right != null
          && (right.owner() == 0 || clock.nanos() - checkedNanos < RIGHT_LASTS_NANOS)) {
        return right;
      }
    }
    return check(current);
  }

  private Ownership.Right check(ArchiveOrder current) {
    long beganNanos = clock.nanos();
    Ownership.Right found = ownership.check(current);
    synchronized (this) {
      right = found;
      checkedNanos = beganNanos;
    }
    return found;
  }

  /** No failure of an archive, not even a bug, may stop its node. */
  private static ArchiveStanding.@Nullable Trouble attempt(Runnable work) {
    try {
      work.run();
      return null;
    } catch (RuntimeException e) {
      ObjectStoreFailure failure = ObjectStoreFailure.of(e);
      ArchiveStanding.Trouble.Kind kind =
          failure.isPassing()
              ? ArchiveStanding.Trouble.Kind.OUTAGE
              : ArchiveStanding.Trouble.Kind.REFUSAL;
      return new ArchiveStanding.Trouble(
          failure.isLoss() ? ArchiveStanding.Trouble.Kind.DAMAGE : kind, failure.getMessage());
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    idle.forEach(RecordCopier::close);
    idle.clear();
  }
}
