package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.plan.progress.ArchiveStanding;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.plan.state.FailureCause;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.plan.state.ViewWork;
import io.tidemark.plan.state.WriteDoubt;
import io.tidemark.runtime.Packed;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Messages to coordinators. Statuses go to all of them, so a new leader has them at once. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ToCoordinator {
  /**
   * A worker's heartbeat, which is also its report. Each one says all, so losing one loses nothing.
   *
   * @param sequence rises within an incarnation
   * @param fault why the worker is out of service
   * @param cold whether its process has yet to run or warm up the dataflow
   * @param loading whether it is still reading its replicas from its disk
   * @param placementVersion the newest placement that it has
   * @param history null until it has read its disk
   * @param anonymous whether nothing in its folder tells its replicas from those of another cluster
   * @param digests of its replicas, until it is placed, if another cluster's could pass for them
   * @param durable what its disk holds
   * @param silentPeers the workers that have not answered it since it asked them for a replica
   * @param work its part in the newest generation that it has rolled back to
   */
  record WorkerStatus(
      long incarnation,
      long sequence,
      String address,
      String machine,
      String zone,
      @Nullable String fault,
      Strain strain,
      Delays delays,
      boolean cold,
      boolean loading,
      long placementVersion,
      @Nullable KnownHistory history,
      boolean anonymous,
      List<ReplicaDigest> digests,
      List<Holding> durable,
      List<NodeId> silentPeers,
      Work work,
      long wallMillis)
      implements ToCoordinator {}

  /**
   * How close a worker is to its limits. Each share runs from 0 to about 1.
   *
   * @param busy the share of their time that its lanes work
   * @param memoryPressure 0 while eviction keeps up, 1 when the budget is used up
   * @param freeDiskShare free bytes, over those and the store's files
   * @param freeDiskBytes how much its tables may still grow
   * @param isReserveLow whether it has used a quarter of what its disk reserves for commits
   */
  record Strain(
      double busy,
      double memoryPressure,
      double freeDiskShare,
      long freeDiskBytes,
      boolean isReserveLow) {}

  /**
   * For how long a worker has lately waited for what no amount of work explains. Each is a sum of
   * {@link io.tidemark.runtime.HeldTime}.
   *
   * @param stoppedNanos for its own process to run
   * @param syncNanos for its disk
   * @param loadNanos for its own work and traffic, which pings wait behind on any link
   * @param links for each of a few peers to answer a ping
   */
  record Delays(
      long stoppedNanos, long syncNanos, long loadNanos, SortedMap<NodeId, LinkDelay> links) {
    public static final Delays NONE = new Delays(0, 0, 0, Collections.emptySortedMap());
  }

  /**
   * For how long a peer's answers have lately been overdue.
   *
   * @param queuedNanos the same, if the time that the distance takes is allowed for
   * @param isSample whether the peer is pinged to show what is usual, and not just as a suspect
   */
  record LinkDelay(long nanos, long queuedNanos, boolean isSample) {
    /** Returns what is left of it if so much is explained otherwise. */
    public LinkDelay beyond(long explainedNanos) {
      return new LinkDelay(
          Math.max(0, nanos - explainedNanos), Math.max(0, queuedNanos - explainedNanos), isSample);
    }

    public LinkDelay max(LinkDelay other) {
      return new LinkDelay(
          Math.max(nanos, other.nanos),
          Math.max(queuedNanos, other.queuedNanos),
          isSample || other.isSample);
    }
  }

  /** The answer to a {@link ToWorker.Ping}. */
  record Pong(long dueNanos) implements ToCoordinator {}

  /** The latest statuses of a group, as an array of {@link Signed}, from its relay. */
  record Gathered(Packed statuses) implements ToCoordinator {}

  /** A status, and whose it is. */
  record Signed(NodeId worker, ToCoordinator status) {}

  /**
   * The nodes whose messages a worker lacks.
   *
   * @param step how far into the epoch those belong
   */
  record Wait(int step, List<NodeId> nodes) {
    public static final Wait NONE = new Wait(0, List.of());

    public static Wait forDeltas(List<NodeId> leaders) {
      return new Wait(Integer.MAX_VALUE, leaders);
    }
  }

  /**
   * The answer to {@link ToWorker.ListKeys}.
   *
   * @param prints see {@link io.tidemark.plan.source.KeyPrints}
   * @param names one for each print, if they were asked for
   * @param last the key to go on after, or null at the shard's end
   */
  record KeyPage(
      long id, RelationId source, long[] prints, List<NamedKey> names, byte @Nullable [] last)
      implements ToCoordinator {
    /** A key as text, and the partition of its row's record. */
    public record NamedKey(int partition, String key) {}
  }

  /** Answers a {@link ToWorker.PrepareLeads} with all shards that the worker is ready to lead. */
  record LeadsPrepared(List<Integer> shards) implements ToCoordinator {}

  /** The outcome of a {@link ToWorker.RollCall}. */
  record Unreached(long id, List<NodeId> workers) implements ToCoordinator {}

  /**
   * Says, until the next generation begins, that the dataflow has ended this one.
   *
   * @param view the view or upsert source that was at work, or null if that is not known
   */
  record ViewFailed(
      long generation, @Nullable RelationId view, String reason, int operator, FailureCause cause)
      implements ToCoordinator {}

  /**
   * How far a worker has sent one slice of a sink.
   *
   * @param sink the id of its first version
   * @param owedBytes at least so much of the backlog is certain to be sent, and not taken back
   * @param singleBytes at least so much of that is single epochs' changes, and no span's sums
   * @param hasClaimed whether its position at the target is of this cluster's history
   * @param stops whether the error would only come again
   * @param resumes those that the sink had when it was last tried
   */
  record SliceStatus(
      RelationId sink,
      int slice,
      long sentEpoch,
      long backlogBytes,
      long owedBytes,
      long singleBytes,
      boolean hasClaimed,
      @Nullable String error,
      boolean stops,
      long resumes,
      @Nullable SliceOpening opening)
      implements ToCoordinator {}

  /**
   * Says that a slice's writer has fenced all others, and waits for leave to send.
   *
   * @param number tells it from the slice's other writers
   * @param sent how far the target has this cluster's changes, from this slice and from sinks that
   *     are gone
   */
  record SliceOpening(long number, List<HistoryPoint> sent) {}

  /** Answers a {@link ToWorker.Archive} at once. */
  record Archived(List<ArchiveStanding> standings) implements ToCoordinator {}

  /**
   * Answers a {@link ToWorker.BackUp}. It lacks the shards that the worker could not read.
   *
   * @param outrun the shards whose deltas the worker's log no longer has
   */
  record BackedUp(long id, List<BackupPiece> pieces, List<Integer> outrun, @Nullable String error)
      implements ToCoordinator {}

  /**
   * What holds each byte on a worker, and what its views have done, sent every few seconds.
   *
   * @param startedMillis when its process began to count the work
   */
  record StorageStatus(List<Bytes> bytes, long startedMillis, SortedMap<RelationId, ViewWork> work)
      implements ToCoordinator {}

  /** Bytes held for one purpose, and for one relation unless all share them. */
  record Bytes(@Nullable RelationId relation, String purpose, long memoryBytes, long diskBytes) {}

  /** What a worker is doing, and if that is a stage, which shard and operator have run longest. */
  record Activity(String step, @Nullable Integer shard, @Nullable String operator) {
    public Activity(String step) {
      this(step, null, null);
    }
  }

  /**
   * What the views and sources have cost so far, in an epoch that should have been sealed by now.
   */
  record Overdue(long epoch, SortedMap<RelationId, ViewCost> costs) {}

  /** Replicas that are on disk up to the same head. */
  record Holding(Stamp head, BitSet shards) {}

  /**
   * A result that many reports repeat. It is encoded once, and only the leader decodes it, once.
   *
   * @param storing null until the worker has synced the epoch
   */
  record Sealed(long epoch, Packed packed, @Nullable StoringTimes storing) {
    public static Sealed of(EpochResult result) {
      return new Sealed(result.epoch(), Packed.of(result), null);
    }

    public Sealed withStoring(@Nullable StoringTimes times) {
      return new Sealed(epoch, packed, times);
    }

    public EpochResult unpack() {
      return packed.unpack(EpochResult.class);
    }
  }

  /**
   * A worker's progress within one generation.
   *
   * @param opened the newest epoch whose plan it has
   * @param results of the epochs that it has sealed and not yet seen committed
   * @param waitingFor the nodes whose rows or deltas it lacks for the next epoch to commit
   * @param writesWaiting whether users' writes wait for the next barrier
   * @param resting whether the open epoch is one of rest, and has had no events here
   * @param hotShards the shards that get many times a typical shard's rows, with how many times
   */
  record Work(
      long generation,
      long opened,
      List<Sealed> results,
      Wait waitingFor,
      boolean writesWaiting,
      boolean resting,
      SortedMap<Integer, Integer> hotShards,
      Activity activity,
      @Nullable Overdue overdue) {
    public static Work idle(long generation, List<NodeId> awaitedLeaders) {
      return new Work(
          generation,
          0,
          List.of(),
          Wait.forDeltas(awaitedLeaders),
          false,
          false,
          Collections.emptySortedMap(),
          new Activity(generation == 0 ? "recovering" : "following"),
          null);
    }
  }

  /**
   * A gateway's heartbeat, which renews its lease. Followers pass it on to their leader.
   *
   * @param floor short queries may be reading any epoch from this one on
   * @param held the epochs that its transactions and long statements read
   * @param pins the pinned epochs that it has looked up, and so may begin to read at any moment
   * @param servingObstacle null unless it is a serving node, which keeps the epochs that it reads
   *     by itself. Then what keeps its replicas from being up to date, or an empty string.
   * @param delayNanos how long a query waits there before it can read, or 0 if that is not known
   */
  record GatewayStatus(
      NodeId gateway,
      long incarnation,
      long sequence,
      Knowledge knowledge,
      long floor,
      List<Long> held,
      List<Long> pins,
      @Nullable String servingObstacle,
      long delayNanos)
      implements ToCoordinator {
    /** The floor of a gateway that has closed its sessions, and will read no epoch again. */
    public static final long NO_MORE_READS = Long.MAX_VALUE;

    public boolean endsLease() {
      return floor == NO_MORE_READS;
    }

    public boolean fromServingNode() {
      return servingObstacle != null;
    }
  }

  /** What a gateway has heard of, so that only what it lacks is sent. */
  record Knowledge(HistoryPoint newest, long catalogVersion, long placementVersion) {
    public long epoch() {
      return newest.stamp().epoch();
    }
  }

  /**
   * A coordinator's heartbeat.
   *
   * @param waitingFor what keeps it from taking part, or an empty string
   * @param readyRun names its process, if that could take a seat among the next coordinators
   * @param origin the backup that it was started from, until the cluster has been formed
   * @param wallMillis its time of day
   * @param servedEpoch the newest that it tells gateways of, or 0
   * @param stoppedNanos as in {@link Delays}
   * @param awakeNanos how long ago it started, or woke from a pause
   */
  record CoordinatorStatus(
      String waitingFor,
      @Nullable Long readyRun,
      int workersUp,
      @Nullable RestorePoint origin,
      long wallMillis,
      long servedEpoch,
      long stoppedNanos,
      long awakeNanos,
      RollCallStatus rollCall,
      Ping ping)
      implements ToCoordinator {}

  /**
   * The part of a heartbeat about the workers that a coordinator must hear after its start.
   *
   * @param isOver whether it waits for none any more
   * @param lostWorkers those that its options say not to wait for, until commits go on
   */
  record RollCallStatus(boolean isOver, List<NodeId> lostWorkers) {}

  /**
   * The part of a heartbeat that measures round trips.
   *
   * @param echoNanos each coordinator's last {@code sentNanos}, plus the time since that arrived
   * @param majorityNanos the sender's round trip to a majority, if it reaches one
   */
  record Ping(long sentNanos, SortedMap<NodeId, Long> echoNanos, @Nullable Long majorityNanos) {}

  /** Asks a node that is no coordinator in this era to get ready for the next, and to report. */
  record StandBy(int era) implements ToCoordinator {}

  /**
   * Any node's occasional call.
   *
   * @param era of the list of coordinators that it has
   * @param run names its process
   * @param stopping whether it asks for leave to stop
   * @param serving whether it is a serving node
   */
  record Presence(
      int era,
      long run,
      String address,
      boolean stopping,
      long wallMillis,
      NodeRelease release,
      boolean serving,
      long heapBytes)
      implements ToCoordinator {}

  /**
   * Asks for the highest epoch that the coordinator knows of, and tells it of the gateway's.
   *
   * @param ancestry the latest {@link Lineage#ids}, once a coordinator has been found behind
   */
  record Confirm(long round, Knowledge knowledge, SortedMap<Long, Long> ancestry)
      implements ToCoordinator {
    public Confirm {
      // Several threads encode one request, and a view of a map counts its size without a lock.
      ancestry = ancestry.isEmpty() ? Collections.emptySortedMap() : new TreeMap<>(ancestry);
    }

    /** Returns whether the gateway's epoch lies before a placement, in it or after it. */
    public boolean sharesHistoryWith(Placement placement) {
      long generation = placement.generation();
      return knowledge.newest().stamp().generation() > generation
          ? Objects.equals(ancestry.get(generation), placement.lineage().idOf(generation))
          : knowledge.newest().fits(placement);
    }
  }

  /** Asks a resting cluster for the epoch after this one. */
  record WakeUp(long epoch) implements ToCoordinator {}

  /** Asks for a look at a source's files, since a session's {@code max_staleness} needs one. */
  record LookForFiles(RelationId source) implements ToCoordinator {}

  /**
   * Has a coordinator pass an order on to the gateways that it hears, except those that have
   * answered.
   */
  record AskGateways(long id, SessionOrder order, List<NodeId> answered) implements ToCoordinator {}

  /**
   * Names all advisory locks that a gateway's sessions hold or want, and so gives up all others.
   *
   * @param process tells the gateway from its earlier runs, whose locks it does not give up
   * @param round rises with each such message
   * @param sentNanos by the gateway's clock
   * @param era that of the coordinators whose votes it counts
   * @param doubts how many of its holders' changes have had an unknown outcome
   */
  record ClaimLocks(
      long process,
      long round,
      long sentNanos,
      int era,
      long doubts,
      List<Long> held,
      List<Long> wanted)
      implements ToCoordinator {
    /** For how long after it has sent a claim a gateway acts on what was granted. */
    public static final Duration TRUSTED = Duration.ofSeconds(10);

    /** For how long a write of unknown outcome may still appear, with slack for clocks. */
    public static final Duration DOUBT = WriteDoubt.DELAY.plusSeconds(2);

    /** For how long a coordinator keeps the keys that it has granted from other gateways. */
    public static final Duration LEASE = TRUSTED.plus(DOUBT);
  }

  /** A gateway's answer, for the coordinator to pass back. */
  record TellGateway(NodeId asker, ToGateway.SessionsFound answer) implements ToCoordinator {}

  /** A command, which is sent again until its outcome arrives. */
  record Submit(RequestId id, boolean administers, Packed packed) implements ToCoordinator {
    /** A large command is repeated until it is done, so it is decoded only where it is new. */
    public Command command() {
      return packed.unpack(Command.class);
    }
  }
}
