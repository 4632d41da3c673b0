package io.tidemark.storage.node;

import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.LogReader;
import io.tidemark.storage.file.LogRecord;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.storage.shard.Spiller;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a node's replicas from their segments and the log, several shards at a time. */
final class Restart {
  private static final Logger LOG = LoggerFactory.getLogger(Restart.class);
  private static final int REPLAY_BATCH_BYTES = 16 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 200;

  private record Entry(LogRecord record, long position) {}

  private record Replay(StoredReplica replica, long start, List<Entry> entries) {}

  private final NodeStore store;
  private final NodeFiles files;
  private final ParallelJobs jobs;
  private final Map<Long, Replay> replays = Collections.synchronizedMap(new TreeMap<>());
  private long batchBytes;

  Restart(NodeStore store, ParallelJobs jobs) {
    this.store = store;
    this.files = store.files;
    this.jobs = jobs;
  }

  void load() {
    loadSegments();
    try (LogReader log = files.log.openReader()) {
      log.forEach(this::add);
    }
    replayBatch();
    replays.values().forEach(replay -> replay.replica().endReplay());
    files.attempt(files.manifest::save);
  }

  /** All directories are read first, so that the budget knows how many keys need filters. */
  private void loadSegments() {
    Set<Long> present = FileKind.SEGMENT.list(files.folder);
    Map<Base, SegmentStack> stacks = new LinkedHashMap<>();
    try {
      for (Base base : files.manifest.bases()) {
        dropIfDamaged(
            base,
            () -> {
              if (!present.containsAll(base.segments())) {
                throw new StorageFailure("a segment is missing", null);
              }
              stacks.put(base, files.openStack(base.segments()));
            });
      }
      store.budget.shareBetween(stacks.size());
      jobs.forEach(
          List.copyOf(stacks.entrySet()),
          entry -> dropIfDamaged(entry.getKey(), () -> load(entry.getKey(), entry.getValue())));
    } finally {
      stacks.values().forEach(SegmentStack::release);
    }
  }

  private void load(Base base, SegmentStack stack) {
    StoredReplica replica =
        new StoredReplica(
            base,
            Spiller.open(base.shard(), store.budget, files::hasRoomFor, stack.retain()),
            files,
            store.directory());
    replica.beginReplay();
    replays.put(replica.id, new Replay(replica, base.logPosition(), new ArrayList<>()));
    store.admit(replica);
  }

  private void dropIfDamaged(Base base, Runnable load) {
    try {
      load.run();
    } catch (StorageFailure e) {
      LOG.error("Dropping this node's copy of shard {}: {}", base.shard(), e.getMessage());
      files.manifest.remove(base.shard());
    }
  }

  private void add(LogRecord record, long position) {
    Replay replay = replays.get(record.replica());
    if (replay != null && position >= replay.start()) {
      replay.entries().add(new Entry(record, position));
      batchBytes += heapBytes(record);
      if (batchBytes >= REPLAY_BATCH_BYTES) {
        replayBatch();
      }
    }
  }

  /** Each record names all epochs that were pinned or held, which may be hundreds. */
  private static long heapBytes(LogRecord record) {
    return RECORD_OVERHEAD_BYTES
        + (record instanceof LogRecord.Append append
            ? append.changes().length + (long) Long.BYTES * append.horizon().pins().length
            : 0);
  }

  private void replayBatch() {
    jobs.forEach(List.copyOf(replays.values()), this::replay);
    batchBytes = 0;
    store.checkpointer.save();
  }

  private void replay(Replay replay) {
    for (Entry entry : replay.entries()) {
      replay.replica().replay(entry.record(), entry.position());
      store.evictor.keepUp();
      StorageFailure failure = files.failure();
      if (failure != null && store.budget.pressure(0) >= 1) {
        throw new StorageFailure(
            "the log does not fit in memory, and " + failure.getMessage(), failure);
      }
    }
    replay.entries().clear();
  }
}
