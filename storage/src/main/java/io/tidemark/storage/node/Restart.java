package io.tidemark.storage.node;

import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.file.Base;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.LogReader;
import io.tidemark.storage.file.LogRecord;
import io.tidemark.storage.format.FrameFile;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.shard.SegmentReader;
import io.tidemark.storage.shard.ShardState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a node's copies from their segments and the log, several shards at a time. */
final class Restart {
  private static final Logger LOG = LoggerFactory.getLogger(Restart.class);
  private static final int REPLAY_BATCH_BYTES = 16 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 200;

  private record Entry(LogRecord record, long position) {}

  private record Replay(Copy copy, long start, List<Entry> entries) {}

  private final NodeFiles files;
  private final Memory memory;
  private final Crew crew;
  private final Map<Long, Replay> replays = Collections.synchronizedMap(new TreeMap<>());
  private long batchBytes;

  Restart(NodeFiles files, Memory memory, Crew crew) {
    this.files = files;
    this.memory = memory;
    this.crew = crew;
  }

  List<Copy> load() {
    Set<Long> segments = FileKind.SEGMENT.list(files.folder);
    crew.forEach(
        files.manifest.bases(),
        base -> {
          try {
            replays.put(
                base.copy(),
                new Replay(loadSegment(base, segments), base.logPosition(), new ArrayList<>()));
          } catch (StorageFailure e) {
            LOG.error("Dropping this node's copy of shard {}: {}", base.shard(), e.getMessage());
            files.manifest.remove(base.shard());
          }
        });
    try (LogReader log = files.log.openReader()) {
      log.forEach(this::add);
    }
    replayBatch();
    files.attempt(files.manifest::save);
    return replays.values().stream().map(Replay::copy).toList();
  }

  private Copy loadSegment(Base base, Set<Long> segments) {
    if (!base.hasSegment()) {
      return new Copy(base, new ShardState(base.shard(), memory), SegmentSize.NONE, files);
    }
    String name = FileKind.SEGMENT.fileName(base.segment());
    if (!segments.contains(base.segment())) {
      throw new StorageFailure(name + " is missing", null);
    }
    try (FrameFile file = new FrameFile(files.folder, name);
        SegmentReader reader = new SegmentReader(base.shard(), memory)) {
      while (!reader.isComplete()) {
        reader.accept(file.next());
      }
      return new Copy(base, reader.take(), new SegmentSize(file.size(), reader.dataBytes()), files);
    }
  }

  private void add(LogRecord record, long position) {
    Replay replay = replays.get(record.copy());
    if (replay != null && position >= replay.start()) {
      replay.entries().add(new Entry(record, position));
      batchBytes +=
          RECORD_OVERHEAD_BYTES
              + (record instanceof LogRecord.Append append ? append.changes().length : 0);
      if (batchBytes >= REPLAY_BATCH_BYTES) {
        replayBatch();
      }
    }
  }

  private void replayBatch() {
    crew.forEach(
        List.copyOf(replays.values()),
        replay -> {
          replay.entries().forEach(entry -> replay.copy().replay(entry.record(), entry.position()));
          replay.entries().clear();
        });
    batchBytes = 0;
  }
}
