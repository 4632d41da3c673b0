package io.tidemark.worker.sinks;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SinkFailure;
import io.tidemark.connectors.SinkTarget;
import io.tidemark.connectors.TargetSurvey;
import io.tidemark.dataflow.sink.OutboxFormat;
import io.tidemark.dataflow.sink.OutboxReader;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.protocol.HistoryPoint;
import io.tidemark.protocol.SinkPosition;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one slice of a sink. It fences its predecessors, reads where they have got to, and goes on
 * from there once the leader has confirmed that. The target's own position is all that it goes by,
 * so it starts over after any failure.
 */
final class Shipper {
  private static final Logger LOG = LoggerFactory.getLogger(Shipper.class);
  private static final long RETRY_NANOS = Duration.ofMillis(500).toNanos();

  /** How often a slice with nothing to send makes sure that its target still has the rest. */
  private static final long IDLE_CHECK_NANOS = Duration.ofSeconds(5).toNanos();

  /** Of stored rows. Beyond this a commit's own cost no longer matters. */
  private static final long MAX_TRANSACTION_BYTES = 2 << 20;

  /** About how much memory a stored byte takes on its way, as a record with its names. */
  private static final int GROWTH = 8;

  private final Platform platform;
  private final Loop loop;
  private final Connectors connectors;
  private final Shippers.Replicas replicas;
  private final int slice;
  private volatile @Nullable Order order;

  private SinkTarget.@Nullable SliceWriter writer;
  private Map<String, String> writersOptions = Map.of();
  private long writersBytes;
  private boolean isBusy;
  private long calledNanos;
  private @Nullable Unconfirmed unconfirmed;
  private @Nullable SinkPosition position;

  private final SliceBacklog backlog = new SliceBacklog();

  private long transactionBytes = MAX_TRANSACTION_BYTES;
  private @Nullable SinkFailure failure;
  private long failedNanos;
  private long resumes;

  /** The sinks of its topic that were dropped up to this epoch have been fenced. */
  private long fencedEpoch;

  /** What the leader has last said, and this slice's share of the memory. */
  record Order(
      NodeId leader,
      ToWorker.Ship ship,
      Sink sink,
      SinkProgress progress,
      @Nullable Long confirmedOpening,
      boolean isClaimed,
      long memoryBytes) {
    boolean maySend() {
      return !sink.isPaused() && progress.stop() == null && isClaimed;
    }

    /**
     * Even a paused sink has writers, which end the transactions that dead workers or brokers have
     * left open. One that was just restored would fence the cluster that it was copied from.
     */
    boolean mayHaveWriter() {
      return progress.stop() == null
          && (progress.identity().earlierHistories().isEmpty() || !sink.mayAwaitFirstResume());
    }
  }

  /** A writer that has opened and found a position, but may not send yet. */
  private record Unconfirmed(ToCoordinator.SliceOpening opening, @Nullable SinkPosition found) {}

  Shipper(
      Platform platform, Loop loop, Connectors connectors, Shippers.Replicas replicas, int slice) {
    this.platform = platform;
    this.loop = loop;
    this.connectors = connectors;
    this.replicas = replicas;
    this.slice = slice;
  }

  /** Safe from any thread, as is {@link #close}. All else belongs to the loop. */
  void follow(Order next) {
    order = next;
    loop.execute(this::step);
  }

  void close() {
    order = null;
    loop.execute(this::closeWriter);
  }

  private void step() {
    Order now = order;
    if (now == null) {
      return;
    }
    if (now.sink.resumes() != resumes || !now.sink.options().equals(writersOptions)) {
      resumes = now.sink.resumes();
      writersOptions = now.sink.options();
      failure = null;
      closeWriter();
    }
    try {
      ShardReader state =
          replicas
              .snapshots()
              .apply(now.sink.shardOf(slice, now.ship.shardCount()), now.ship.served());
      if (state != null) {
        advance(now, state);
      }
    } catch (EpochGone _) {
      // The next order names a later epoch.
    } catch (StorageFailure e) {
      replicas.onFailure().accept(e);
    } catch (RuntimeException e) {
      LOG.error("Slice {} of {} cannot be read", slice, now.sink, e);
      // A replica may be closed or replaced under its reader.
      fail(now, new SinkFailure(SinkFailure.Kind.PASSING, "its changes cannot be read: " + e));
      report(now, now.progress.sentEpoch(), 0, new SliceBacklog.Owed(0, 0));
    }
  }

  private void advance(Order now, ShardReader state) {
    if (unconfirmed != null && Objects.equals(now.confirmedOpening, unconfirmed.opening.number())) {
      position = unconfirmed.found;
      unconfirmed = null;
      if (position == null) {
        // A sink that was dropped may still have a writer, on a worker that has not heard of that.
        await(now, requireNonNull(writer).fenceEarlierSinks(now.ship.allSinks()), _ -> {});
      }
    }
    SinkProgress progress = now.progress;
    OutboxFormat.Header header = OutboxFormat.Header.read(progress.origin(), state);
    byte[] known = OutboxFormat.endOf(progress.sentEpoch());
    byte[] sentKey = position == null ? known : later(position.key(), known);
    long sentCopies =
        position != null && position.epoch() > progress.sentEpoch() ? position.copies() : 0;
    long finalEpoch = OutboxReader.finalEpoch(now.ship.served().epoch(), progress, header);
    Function<byte[], OutboxReader> readers =
        after -> new OutboxReader(now.sink, progress.origin(), state, after, finalEpoch);
    OutboxReader outbox = readers.apply(sentKey);
    long storedBytes = backlog.storedBytes(header);
    // Counting reads the changes once more, so only a slice that is over its share does it.
    SliceBacklog.Owed owed =
        storedBytes > now.sink.maxBacklogBytes() / now.sink.slices(now.ship.shardCount())
            ? backlog.countFinal(sentKey, readers)
            : new SliceBacklog.Owed(0, 0);
    if (finalEpoch >= now.ship.served().epoch()) {
      owed = new SliceBacklog.Owed(storedBytes, owed.singleBytes());
    }
    List<String> unfenced =
        progress.dropped().stream()
            .filter(other -> other.epoch() > fencedEpoch)
            .flatMap(SinkProgress.Dropped::sliceNames)
            .toList();
    // The leader forgets them once all slices have reported a later epoch.
    report(
        now, unfenced.isEmpty() ? outbox.finishedEpoch() : progress.sentEpoch(), storedBytes, owed);
    if (unconfirmed != null) {
      // A cluster at rest would take seconds to commit the epoch that confirms it.
      platform
          .network()
          .send(
              now.leader, Channel.COORDINATOR, new ToCoordinator.WakeUp(now.ship.served().epoch()));
      return;
    } else if (isBusy) {
      return;
    }
    if (writersBytes > now.memoryBytes) {
      // More slices share the memory by now.
      closeWriter();
    }
    if (writer == null) {
      if (mayOpen(now)) {
        byte[] reported = OutboxFormat.lastKeyUpTo(progress.sentEpoch(), progress.origin(), state);
        open(now, position == null ? reported : later(position.key(), reported));
      }
    } else if (!unfenced.isEmpty()) {
      await(now, writer.fence(unfenced), _ -> fencedEpoch = now.ship.served().epoch());
    } else if (mustClaim(now)) {
      claim(now, writer);
    } else if (now.maySend()) {
      send(
          now,
          writer,
          new SinkTransaction(
              now.sink,
              outbox,
              sentKey,
              sentCopies,
              Math.min(transactionBytes, now.memoryBytes / GROWTH)));
    } else if (now.mayHaveWriter()) {
      verifyIfDue(now, writer);
    }
  }

  private static byte[] later(byte[] key, byte[] other) {
    return Arrays.compareUnsigned(key, other) >= 0 ? key : other;
  }

  private boolean mayOpen(Order now) {
    return now.mayHaveWriter()
        && (failure == null
            || (failure.kind() != SinkFailure.Kind.LASTING
                && platform.clock().nanos() - failedNanos >= RETRY_NANOS));
  }

  /** Opens a writer, given the last key that is known to have been sent. */
  private void open(Order now, byte[] sentKey) {
    writersBytes = now.memoryBytes / 2;
    SinkTarget target = connectors.target(now.sink);
    SinkTarget.SliceWriter opened =
        target.writer(now.progress.identity().sliceName(slice), writersBytes);
    writer = opened;
    await(
        now,
        position == null && OutboxFormat.epochOf(sentKey) <= now.progress.skippedEpoch()
            ? target
                .survey()
                .thenAccept(found -> requireFit(now, found))
                .thenCompose(_ -> opened.open())
            : opened.open(),
        stored -> {
          SinkPosition found = stored.map(SinkPosition::parse).orElse(null);
          check(now, found, sentKey);
          unconfirmed =
              new Unconfirmed(
                  new ToCoordinator.SliceOpening(
                      platform.clock().nanos(), commitsAt(now, opened, found)),
                  found);
          if (transactionBytes == MAX_TRANSACTION_BYTES || !now.maySend()) {
            // Otherwise a commit has failed, and only the next one shows that the cause has gone.
            failure = null;
          }
        });
  }

  /** The brokers may have been away at CREATE. Only a slice that has passed this opens. */
  private static void requireFit(Order now, TargetSurvey found) {
    String own = now.progress.identity().sink();
    if (!found.opened().contains(own)) {
      found
          .objectionTo(now.sink, now.ship.allSinks().stream().filter(not(own::equals)).toList())
          .ifPresent(reason -> {
            throw new SinkFailure(SinkFailure.Kind.LASTING, reason);
          });
    }
  }

  private boolean hasClaimed(Order now) {
    return position != null && position.history() == now.progress.identity().history();
  }

  private boolean mustClaim(Order now) {
    return now.mayHaveWriter()
        && !now.progress.identity().earlierHistories().isEmpty()
        && !hasClaimed(now);
  }

  /**
   * Stores the position again under a restored cluster's history, which stops the original at its
   * next change. No slice sends until all have, so the two never write side by side.
   */
  private void claim(Order now, SinkTarget.SliceWriter to) {
    long skipped = now.progress.skippedEpoch();
    long history = now.progress.identity().history();
    SinkPosition claim =
        position == null
            ? SinkPosition.of(history, now.ship, skipped, OutboxFormat.endOf(skipped), 0)
            : SinkPosition.of(
                history, now.ship, position.epoch(), position.key(), position.copies());
    await(now, to.commit(Collections.emptyIterator(), claim.text()), _ -> position = claim);
  }

  /**
   * Returns the commits that the cluster must still have. Lost ones may have dropped this sink, and
   * had another write to its topic.
   */
  private static List<HistoryPoint> commitsAt(
      Order now, SinkTarget.SliceWriter opened, @Nullable SinkPosition own) {
    Stream<SinkPosition> successors =
        opened.foundPositions().entrySet().stream()
            .filter(
                each -> !now.ship.allSinks().contains(SinkProgress.Identity.sinkOf(each.getKey())))
            .map(Map.Entry::getValue)
            .filter(text -> SinkPosition.isOfCluster(text, now.ship.lastingId()))
            .map(SinkPosition::parse)
            .filter(other -> other.epoch() > now.progress.skippedEpoch());
    return Stream.concat(
            Stream.ofNullable(own)
                .filter(each -> each.history() == now.progress.identity().history()),
            successors)
        .map(SinkPosition::point)
        .distinct()
        .toList();
  }

  /** Fails unless the slice can go on from the position that the target has. */
  private static void check(Order now, @Nullable SinkPosition found, byte[] sentKey) {
    SinkProgress.Identity identity = now.progress.identity();
    if (found != null) {
      found
          .conflictWith(identity)
          .ifPresent(reason -> {
            throw new SinkFailure(SinkFailure.Kind.LASTING, reason);
          });
    }
    if (OutboxFormat.epochOf(sentKey) > now.progress.skippedEpoch()
        && (found == null || Arrays.compareUnsigned(found.key(), sentKey) < 0)) {
      throw new SinkFailure(
          SinkFailure.Kind.LASTING,
          "the brokers no longer know that epoch %d was sent: they have lost it, or are other brokers, or the progress topic was deleted; unless that can be undone, drop the sink and create it again on an empty topic"
              .formatted(OutboxFormat.epochOf(sentKey)));
    }
  }

  private void send(Order now, SinkTarget.SliceWriter to, SinkTransaction transaction) {
    if (transaction.isEmpty()) {
      failure = null;
      verifyIfDue(now, to);
      return;
    }
    SinkPosition end = transaction.end(now.progress.identity().history(), now.ship);
    // If this fails the next is smaller, since over a slow link only that ends in time.
    transactionBytes = Math.max(1, transactionBytes / 2);
    await(
        now,
        to.commit(transaction.changes(), end.text()),
        _ -> {
          position = end;
          failure = null;
          backlog.sent(transaction);
          transactionBytes = Math.min(MAX_TRANSACTION_BYTES, 4 * transactionBytes);
        });
  }

  private void verifyIfDue(Order now, SinkTarget.SliceWriter idle) {
    if (platform.clock().nanos() - calledNanos >= IDLE_CHECK_NANOS) {
      await(now, idle.verify(), _ -> {});
    }
  }

  private <T> void await(Order now, CompletableFuture<T> call, Consumer<T> then) {
    SinkTarget.SliceWriter caller = requireNonNull(writer);
    isBusy = true;
    calledNanos = platform.clock().nanos();
    var _ =
        call.whenComplete((_, _) ->
            loop.execute(() -> {
              if (caller.equals(writer)) {
                isBusy = false;
                try {
                  then.accept(call.join());
                } catch (RuntimeException e) {
                  fail(now, SinkFailure.of(e));
                }
                step();
              }
            }));
  }

  private void fail(Order now, SinkFailure cause) {
    if (failure == null || failure.kind() != cause.kind()) {
      LOG.warn("Slice {} of {} cannot be sent: {}", slice, now.sink, cause.getMessage());
    }
    failure = cause;
    failedNanos = platform.clock().nanos();

    closeWriter();
  }

  private void closeWriter() {
    if (writer != null) {
      writer.close();
    }
    writer = null;
    unconfirmed = null;
    isBusy = false;
  }

  private @Nullable String trouble() {
    if (failure != null) {
      return failure.getMessage();
    }
    return writer == null ? null : writer.holdup().orElse(null);
  }

  private void report(Order now, long sentEpoch, long backlogBytes, SliceBacklog.Owed owed) {
    platform
        .network()
        .send(
            now.leader,
            Channel.COORDINATOR,
            new ToCoordinator.SliceStatus(
                now.progress.origin(),
                slice,
                sentEpoch,
                backlogBytes,
                owed.bytes(),
                owed.singleBytes(),
                hasClaimed(now),
                trouble(),
                failure != null && failure.kind() == SinkFailure.Kind.LASTING,
                resumes,
                unconfirmed == null ? null : unconfirmed.opening));
  }
}
