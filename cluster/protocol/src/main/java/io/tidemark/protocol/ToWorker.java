package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.runtime.Packed;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** Messages from the leading coordinator to workers, and those that relay them and the reports. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ToWorker {
  /** Asks a worker to hand a message on to these, which may include itself. */
  record Relay(List<NodeId> workers, Packed message) implements ToWorker {}

  /** The leader's message, from a relay. */
  record Relayed(Packed message) implements ToWorker {}

  /**
   * A worker's status, for its relay to pass on.
   *
   * @param news whether something may be waiting for it, other than for its progress
   */
  record Report(ToCoordinator status, boolean news, Progress progress) implements ToWorker {}

  /**
   * How far a worker is with the two steps that each commit waits for.
   *
   * @param storedEpoch the newest that it has sealed and has on disk, or all if it is no member
   * @param keptEpoch as in {@link KnownHistory}
   */
  record Progress(long storedEpoch, long keptEpoch) {
    public static final Progress NONE = new Progress(0, 0);

    public Progress least(Progress other) {
      return new Progress(
          Math.min(storedEpoch, other.storedEpoch), Math.min(keptEpoch, other.keptEpoch));
    }

    /** Returns whether it is further in either step. */
    public boolean passes(Progress other) {
      return storedEpoch > other.storedEpoch || keptEpoch > other.keptEpoch;
    }
  }

  /** Asks a worker whose reports are late for one, without a relay. */
  record Probe() implements ToWorker {}

  /** Times the way from the leader and back, for its {@link LinkProbes}. */
  record Ping(long dueNanos) implements ToWorker {}

  /** Has a worker call these others, and report those that have not answered after some time. */
  record RollCall(long id, List<NodeId> workers, Duration patience) implements ToWorker {}

  /** A worker's call to another in a {@link RollCall}, or the answer. */
  record Hail(long id, boolean isAnswer) implements ToWorker {}

  /**
   * Gives a worker whose code is cold a plan, with its catalog, to warm up on.
   *
   * @param early whether no generation runs yet. The worker then still counts as cold afterwards,
   *     or the first to finish would get all the work.
   */
  record WarmUpPipelines(EpochPlan plan, boolean early) implements ToWorker {}

  /**
   * Asks for a page of the keys that an upsert source has from some partitions. A worker that
   * cannot tell does not answer.
   *
   * @param after the last key of the page before
   * @param named whether the keys are also wanted as text
   */
  record ListKeys(
      long id,
      Stamp stamp,
      int shard,
      Relation.Source source,
      List<Integer> partitions,
      byte @Nullable [] after,
      boolean named)
      implements ToWorker {}

  /** Names shards that a worker is about to lead. It is repeated until the worker is prepared. */
  record PrepareLeads(List<Integer> shards, Catalog catalog) implements ToWorker {}

  /** Changes of the placement that are in the log. */
  record Assign(List<PlacementChange> changes) implements ToWorker {}

  /**
   * Ends the open epoch, unless this is a generation's first barrier, and opens the next.
   *
   * @param previousEpoch the one before the next. A generation's first epoch skips numbers.
   * @param timeMicros the timestamp of the epoch that ends
   * @param assignment who works in the next epoch, or null if that stays as it is. If it has a new
   *     member, the plan has its catalog.
   * @param resting whether the next epoch may stay open for seconds, unless a worker reports input
   * @param length how long it stays open otherwise, unless somebody waits for it
   * @param reviews whether the next epoch reviews the rankings' shared thresholds
   * @param sinks as of the last commit
   */
  record Barrier(
      long previousEpoch,
      long timeMicros,
      EpochPlan next,
      @Nullable Assignment assignment,
      boolean resting,
      Duration length,
      boolean reviews,
      List<SinkProgress> sinks)
      implements ToWorker {}

  /**
   * Names all the slices of sinks that a worker is to send, up to an epoch that is served.
   *
   * @param generationId that of the served epoch's generation
   * @param placementVersion tells an order from older ones
   * @param allSinks the {@linkplain SinkProgress.Identity#sink names} of the cluster's sinks
   */
  record Ship(
      Stamp served,
      long generationId,
      long lastingId,
      long placementVersion,
      int shardCount,
      List<String> allSinks,
      List<Shipment> sinks)
      implements ToWorker {}

  /**
   * Asks for pieces of a backup. The leader repeats it until it has the answer, and the worker
   * gives up when the repeats stop.
   *
   * @param number that of the next manifest
   * @param heads where each shard's piece is to start
   * @param served where the pieces may end at the earliest
   */
  record BackUp(
      long id, BackupDefinition backup, long number, Kind kind, List<ShardHead> heads, Stamp served)
      implements ToWorker {
    /** What is wanted. */
    public enum Kind {
      /** No pieces, but proof that the worker can read and write the leader's store. */
      PROBE,
      DELTAS,
      /** Whole shards. The worker may leave the later ones out. */
      BASES
    }

    public boolean bases() {
      return kind == Kind.BASES;
    }
  }

  /** All of a worker's shares of the sources' archives. */
  record Archive(List<ArchiveOrder> orders) implements ToWorker {}

  /** How far a backup has one shard. */
  record ShardHead(int shard, Stamp head) {}

  /**
   * A worker's slices of one sink.
   *
   * @param confirmed by slice, the number of the {@link ToCoordinator.SliceOpening} that may send
   * @param isClaimed false while a cluster that this one was restored from may still write a slice
   */
  record Shipment(
      Sink sink,
      SinkProgress progress,
      List<Integer> slices,
      SortedMap<Integer, Long> confirmed,
      boolean isClaimed) {}

  /**
   * The latest commit, and what must stay readable.
   *
   * @param generation the current one, which may be later than the commit's
   * @param relations those with ids below {@code nextRelation} that some readable epoch has
   * @param keptParts for other relations, the parts that later versions of them still use
   */
  record Committed(
      long generation,
      Stamp stamp,
      long lagMillis,
      long floor,
      long[] pins,
      int nextRelation,
      SortedSet<RelationId> relations,
      SortedMap<RelationId, List<Integer>> keptParts)
      implements ToWorker {}
}
