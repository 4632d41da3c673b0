package io.tidemark.worker.serving;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ServingReplicas;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ToWorker;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.write.Requests;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.storage.Retention;
import io.tidemark.storage.Shard;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableDirectory;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.ReadServer;
import io.tidemark.worker.StoreKeeper;
import io.tidemark.worker.context.GenerationScope;
import io.tidemark.worker.replicas.FeedMessage;
import io.tidemark.worker.replicas.Feeders;
import io.tidemark.worker.replicas.ReplicaManager;
import io.tidemark.worker.replicas.ReplicaMessage;
import io.tidemark.worker.replicas.Transfers;
import io.tidemark.worker.status.Utilisation;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The serving role: keeps a replica of every shard for the node's own gateway. It fetches from the
 * workers by itself, and sends no worker's status, so no placement, commit or recovery knows of
 * these replicas. Its state belongs to its control loop.
 */
public final class ServingNode implements ServingReplicas {
  private static final Duration TICK = Duration.ofMillis(100);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(3);
  private static final String LOADING = "it is loading its replicas";

  private final Platform platform;
  private final Network network;
  private final Loop control;
  private final Loop transferLoop;
  private final List<Loop> lanes;
  private final Utilisation utilisation;
  private final StoreKeeper keeper;
  private final ServedHistory history;
  private final Feeders feeders;
  private final EpochWaits waits;
  private final ServingRetention retentions = new ServingRetention();
  private final RandomGenerator copyRandom;

  /** The store, once its replicas are known to be of this cluster's history. */
  private volatile @Nullable Store readable;

  /** An epoch that all replicas have held at once, so they will never get an earlier one. */
  private volatile long passedEpoch;

  private volatile String obstacle = LOADING;
  private @Nullable ServingGeneration generation;
  private volatile Placement placement = Placement.NONE;
  private ToWorker.@Nullable Committed committed;
  private @Nullable Retention retention;
  private long noticeNanos;

  private ServingNode(Platform platform, int laneCount, long storeBytes) {
    this.platform = platform;
    network = platform.network();
    control = platform.newLoop("serving");
    // Queries wait for these loops, so they do not yield to queries.
    transferLoop = platform.newLoop("copy");
    utilisation = new Utilisation(platform.clock());
    lanes =
        IntStream.range(0, laneCount)
            .mapToObj(i -> utilisation.measure(platform.newLoop("apply-" + i)))
            .toList();
    keeper =
        new StoreKeeper(
            Stores.servingOpener(platform, storeBytes, ServingRetention::isServed),
            control,
            transferLoop,
            _ -> enterGeneration());
    history = new ServedHistory(platform.disk());
    feeders = new Feeders(network, platform.clock());
    waits = new EpochWaits(platform.clock(), this::isWhole);
    copyRandom = platform.newRandom();
  }

  /** Starts the role, which runs for as long as the node lives. */
  public static ServingNode start(Platform platform, int lanes, long storeBytes) {
    ServingNode node = new ServingNode(platform, lanes, storeBytes);
    node.listen();
    node.keeper.open();
    platform.offerProbe(
        node.control,
        () -> node.obstacle.isEmpty() ? "" : "the serving node is behind: " + node.obstacle);
    node.control.repeat(TICK, node::tick);
    return node;
  }

  /** Works as a worker's {@link Worker#snapshotInMemory} does. */
  public @Nullable ShardReader snapshotInMemory(int shard, Stamp stamp) {
    ShardReader reader = snapshot(shard, stamp);
    return reader == null ? null : reader.inMemory();
  }

  /** Returns the directory of the store that is read now, if one is. Safe from any thread. */
  public @Nullable TableDirectory directory() {
    Store store = readable;
    return store == null ? null : store.directory();
  }

  @Override
  public CompletableFuture<Void> reach(Stamp stamp) {
    return waits.reach(stamp);
  }

  @Override
  public String obstacle() {
    return obstacle;
  }

  @Override
  public void place(Placement next) {
    control.execute(() -> {
      if (next.version() > placement.version()) {
        boolean isNewGeneration = next.generation() > placement.generation();
        placement = next;
        feeders.place(next);
        if (isNewGeneration) {
          enterGeneration();
        } else {
          withReplicas(replicas -> replicas.place(placement));
        }
      }
    });
  }

  @Override
  public void retain(ToWorker.Committed notice, ServingReplicas.Reading reading) {
    control.execute(() -> {
      ToWorker.Committed newest =
          committed == null || notice.stamp().epoch() >= committed.stamp().epoch()
              ? notice
              : committed;
      committed = newest;
      noticeNanos = platform.clock().nanos();
      retention = retentions.next(newest, reading);
      if (generation == null) {
        enterGeneration();
      } else {
        generation.context.store().retain(retention);
      }
    });
  }

  private void listen() {
    ReadServer reads =
        new ReadServer(
            platform,
            Requests.create(QueryMemory.of(platform.memory())),
            new ReadServer.Replicas(
                this::snapshot,
                epoch -> epoch < passedEpoch,
                failure -> control.execute(() -> fail(failure))),
            utilisation,
            lanes.size());
    network.listen(
        Channel.REQUEST,
        ShardRequest.class,
        Runnable::run,
        (from, request) -> {
          if (from.equals(network.self()) && request instanceof ShardRequest.Read read) {
            reads.receive(from, read);
          }
        });
    network.listen(
        Channel.COPY,
        ReplicaMessage.class,
        control,
        (from, message) -> {
          // A worker may have had this node's name, and nobody must take these replicas for its.
          if (generation != null && !(message instanceof ReplicaMessage.Begin)) {
            generation.transfers.receive(from, message);
          }
        });
    network.listen(Channel.FEED, FeedMessage.class, control, this::receive);
  }

  private void receive(NodeId worker, FeedMessage message) {
    if (message instanceof FeedMessage.Forwarded forwarded) {
      feeders.heard(worker, forwarded);
      if (generation != null) {
        generation.receive(
            forwarded.deltas().stream()
                .filter(delta -> delta.stamp().generation() == placement.generation())
                .toList());
      }
    }
  }

  private @Nullable ShardReader snapshot(int shard, Stamp stamp) {
    Store store = readable;
    Shard replica = store == null ? null : store.shard(shard);
    return replica == null ? null : replica.snapshot(stamp);
  }

  private boolean isWhole(Stamp stamp) {
    return readable != null
        && IntStream.range(0, placement.shards().size())
            .allMatch(shard -> snapshot(shard, stamp) != null);
  }

  private void enterGeneration() {
    Store store = keeper.store();
    if (store == null || retention == null || placement.version() == 0) {
      return;
    }
    store.retain(retention);
    Placement entered = placement;
    GenerationScope scope = new GenerationScope(control, utilisation, this::fail, platform::halt);
    var context = new ServingGeneration.Context(network, platform.clock(), store, lanes, scope);
    var entering =
        new ServingGeneration(
            context,
            new Transfers(context, transferLoop, copyRandom),
            platform.memory().messages().limitBytes() / 4);
    Runnable start =
        () -> {
          history.enter(entered);
          scope.onControlLoop(() -> {
            readable = store;
            entering.start(placement, waits::check);
          });
        };
    leaveGeneration(() ->
        scope.run(
            transferLoop,
            () -> {
              history.rollBack(store, entered);
              scope.afterSync(store, () -> scope.run(transferLoop, start));
            }));
    generation = entering;
  }

  /** Ends the current generation, and runs the task once no loop works for it any more. */
  private void leaveGeneration(Runnable then) {
    if (generation != null) {
      generation.context.scope().end();
      transferLoop.execute(generation.transfers::close);
      generation = null;
    }
    GenerationScope.afterPassOver(
        Stream.concat(lanes.stream(), Stream.of(transferLoop)).toList(), control, then);
  }

  private void withReplicas(Consumer<ReplicaManager> action) {
    if (generation != null) {
      generation.withReplicas(action);
    }
  }

  private void tick() {
    waits.check();
    ToWorker.Committed notice = committed;
    if (keeper.store() == null) {
      obstacle = Objects.requireNonNullElse(keeper.fault(), LOADING);
    } else if (notice == null
        || platform.clock().nanos() - noticeNanos > LONGEST_SILENCE.toNanos()) {
      // The feeds lapse, since no version of a row could ever be freed.
      obstacle = "it does not hear the coordinators";
    } else {
      feeders.tick();
      withReplicas(replicas -> catchUp(replicas, notice));
    }
  }

  private void catchUp(ReplicaManager replicas, ToWorker.Committed notice) {
    if (notice.generation() == placement.generation()) {
      replicas.committed(notice);
    }
    replicas.tick();
    if (isWhole(notice.stamp())) {
      passedEpoch = notice.stamp().epoch();
      obstacle = "";
    } else if (replicas.behind() > 0) {
      obstacle = replicas.behind() + " replicas are catching up";
    }
  }

  private void fail(StorageFailure failure) {
    keeper.fail(
        failure,
        closeStore -> {
          readable = null;
          passedEpoch = 0;
          waits.forget();
          leaveGeneration(closeStore);
        });
  }
}
