package io.tidemark.worker.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.standing.BlockedInputs;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Receipts;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ShardRequest.Write;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.query.ShardRequests;
import io.tidemark.query.WriteResult;
import io.tidemark.query.WriteTarget;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts users' writes in order and into epochs. Each outcome is stored in the same shard and epoch
 * as the rows, so a write that is sent again after a recovery runs only if it was rolled back.
 */
final class WriteSequencer {
  /** Relation 0 is no relation of any catalog. The table maps a client to its {@link Receipts}. */
  private static final TableId RECEIPTS = new TableId(new RelationId(0), 0, false);

  /** The part of the queue that large writes may fill. */
  private static final int PART_FOR_LARGE_WRITES = 4;

  /** Writes up to this size may queue further, so that a large one does not shut them out. */
  private static final int SMALL_WRITE_BYTES = 64 << 10;

  /**
   * A turn is sized by what it takes here, but views and replicas may take several times that. So
   * large writes pause while a turn has waited this long for its commit, or events would queue
   * behind several such epochs.
   */
  private static final long SLOW_COMMIT_NANOS = Duration.ofMillis(250).toNanos();

  private final Network network;
  private final Clock clock;
  private final ShardRequests requests;
  private final MemoryPool memory;
  private final Set<List<Long>> unanswered = new HashSet<>();
  private final Deque<Turn> uncommitted = new ArrayDeque<>();

  /** When large writes had their turn, in each epoch that has not committed. */
  private final NavigableMap<Long, Long> resumedNanos = new TreeMap<>();

  private List<Queued> queue = new ArrayList<>();
  private long queuedBytes;

  private record Queued(NodeId gateway, Write write) {
    List<Long> key() {
      return List.of(write.id().client(), write.id().sequence());
    }
  }

  WriteSequencer(Network network, Clock clock, ShardRequests requests, MemoryPool memory) {
    this.memory = memory;
    this.clock = clock;
    this.network = network;
    this.requests = requests;
  }

  /**
   * Refuses a write without an epoch, and tells whether it could. Even a stored refusal takes disk
   * space, so clients that keep trying would use up the reserve that a DROP needs.
   */
  boolean decline(NodeId gateway, Write write) {
    if (write.isRepeat() || write.build() != null || !requests.mayStoreRows(write.request())) {
      return false;
    }
    Outcome.Failed reason =
        new Outcome.Failed(
            SqlState.INSUFFICIENT_RESOURCES,
            "a worker's disk is full; only DROP, and a short DELETE from a table with a primary key, still work");
    network.send(gateway, Channel.RESPONSE, new ShardResponse.Declined(write.id(), reason));
    return true;
  }

  /** Queues a write. One that does not fit is dropped, and the gateway sends it again. */
  void offer(NodeId gateway, Write write) {
    Queued queued = new Queued(gateway, write);
    int bytes = write.request().length;
    long room = memory.limitBytes() / (bytes <= SMALL_WRITE_BYTES ? 1 : PART_FOR_LARGE_WRITES);
    // An empty queue takes any write, so that writes go on however short memory is.
    boolean fits = queue.isEmpty() || (queuedBytes < room && memory.overdraftBytes() == 0);
    if (fits && unanswered.add(queued.key())) {
      queue.add(queued);
      queuedBytes += bytes;
      memory.reserve(bytes);
    }
  }

  boolean hasWaiting() {
    return !queue.isEmpty();
  }

  void dropWaiting() {
    queue.forEach(queued -> unanswered.remove(queued.key()));
    queue = new ArrayList<>();
    memory.release(queuedBytes);
    queuedBytes = 0;
  }

  /** Gives the waiting writes to an epoch. */
  Turn take(long epoch) {
    boolean resumes =
        resumedNanos.isEmpty()
            || clock.nanos() - resumedNanos.firstEntry().getValue() < SLOW_COMMIT_NANOS;
    if (resumes) {
      resumedNanos.put(epoch, clock.nanos());
    }
    Turn turn = new Turn(epoch, queue, resumes);
    if (!queue.isEmpty()) {
      uncommitted.add(turn);
    }
    queue = new ArrayList<>();
    memory.release(queuedBytes);
    queuedBytes = 0;
    return turn;
  }

  /** Answers writes up to a committed epoch. Failures wait too: their cause may be rolled back. */
  void committed(long epoch) {
    resumedNanos.headMap(epoch, true).clear();
    while (!uncommitted.isEmpty() && uncommitted.getFirst().epoch <= epoch) {
      uncommitted.removeFirst().answer();
    }
  }

  /** The writes of one epoch. */
  final class Turn {
    private final long epoch;
    private final List<Queued> writes;
    private final boolean resumes;
    private final SortedMap<Long, Receipts> receipts = new TreeMap<>();
    private final List<RelationId> written = new ArrayList<>();

    private final List<RelationStatus> locks = new ArrayList<>();

    /** That of the write which is running. */
    private long awaitedMicros;

    private Turn(long epoch, List<Queued> writes, boolean resumes) {
      this.resumes = resumes;
      this.epoch = epoch;
      this.writes = writes;
    }

    /** Returns the builds whose transactions' writes have succeeded. */
    List<RelationId> written() {
      return written;
    }

    /** Returns which tables large writes have locked or released. */
    List<RelationStatus> locks() {
      return locks;
    }

    /** Runs the writes, on the lane that has the shard. */
    void run(
        Catalog catalog,
        ShardWriter shard,
        WriteRoom room,
        Dataflow views,
        Dataflow.EpochContext context) {
      WriteTarget target =
          new WriteTarget(
              catalog,
              shard,
              epoch,
              context.previous(),
              context.timeMicros(),
              listener(catalog, shard, views, context));
      for (Queued queued : writes) {
        RequestId id = queued.write.id();
        Receipts known = receipts.computeIfAbsent(id.client(), client -> load(shard, client));
        if (known.isNew(id)) {
          receipts.put(id.client(), known.with(id, execute(queued.write, target, room)));
        }
      }
      if (resumes) {
        requests.resumeWrites(target, room.forTheRest());
      }
      receipts.forEach(
          (client, updated) -> shard.put(RECEIPTS, key(client), single(Codec.encode(updated))));
    }

    private WriteTarget.Listener listener(
        Catalog catalog, ShardWriter shard, Dataflow views, Dataflow.EpochContext context) {
      BlockedInputs blocked = new BlockedInputs(catalog, context.caution().blocked());
      return new WriteTarget.Listener() {
        @Override
        public @Nullable SqlException whyBlocked(RelationId table) {
          String why = blocked.why(table);
          return why == null
              ? null
              : new SqlException(
                  SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                  "the write had no effect, since " + why);
        }

        @Override
        public void changed(RelationId table, Batch rows) {
          views.tableChanged(table, rows, shard, context);
        }

        @Override
        public RowCost costOf(RelationId table) {
          return views.costOf(table);
        }

        @Override
        public BitSet columnsReadByViews(RelationId table) {
          return views.columnsReadByViews(table);
        }

        @Override
        public long unawaitedMicros() {
          return context.timeMicros() - awaitedMicros;
        }

        @Override
        public void note(TableLock change) {
          locks.add(change);
        }

        @Override
        public void completed(RelationId build) {
          written.add(build);
        }
      };
    }

    private Outcome execute(Write write, WriteTarget target, WriteRoom room) {
      if (write.isWithdrawal()) {
        return new Outcome.Failed(
            SqlState.QUERY_CANCELED, "the statement was cancelled and had no effect");
      }
      boolean isBeforeReset = write.timeResets() != target.catalog().timeResets();
      if ((isBeforeReset ? Long.MAX_VALUE : target.timeMicros()) > write.deadlineMicros()) {
        return new Outcome.Done(WriteResult.LATE.toBytes());
      }
      RelationId build = write.build();
      if (build != null && target.catalog().buildOf(build).filter(Build::awaitsWrites).isEmpty()) {
        return new Outcome.Failed(
            SqlState.CANNOT_CONNECT_NOW,
            "the transaction was given up before its writes came, and had no effect; try again");
      }
      awaitedMicros = isBeforeReset ? 0 : write.awaitedMicros();
      try {
        return new Outcome.Done(
            requests.write(write.request(), build, target, room.forNextWrite()));
      } catch (SqlException e) {
        return Outcome.Failed.of(e);
      }
    }

    private void answer() {
      for (Queued queued : writes) {
        unanswered.remove(queued.key());
        RequestId id = queued.write.id();
        Outcome outcome = requireNonNull(receipts.get(id.client())).outcomeOf(id);
        if (outcome != null) {
          network.send(
              queued.gateway, Channel.RESPONSE, new ShardResponse.Written(id, epoch, outcome));
        }
      }
    }
  }

  private static Receipts load(ShardReader shard, long client) {
    BytesVector value = new BytesVector();
    shard.get(RECEIPTS, key(client), value);
    return value.isNull(0) ? Receipts.NONE : Codec.decode(value.bytes(0), Receipts.class);
  }

  private static BytesVector key(long client) {
    return single(ByteBuffer.allocate(Long.BYTES).putLong(client).array());
  }

  private static BytesVector single(byte[] bytes) {
    BytesVector vector = new BytesVector();
    vector.add(bytes);
    return vector;
  }
}
