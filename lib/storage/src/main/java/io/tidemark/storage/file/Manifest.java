package io.tidemark.storage.file;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.FrameFile;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that names each replica's base. It alone decides which files are deleted, and deletes
 * them only after a version that no longer needs them is durable. The file holds its frame twice,
 * since without it all replicas are lost. Safe from any thread.
 */
public final class Manifest {
  private static final Logger LOG = LoggerFactory.getLogger(Manifest.class);
  private static final String NAME = "manifest";
  private static final String DRAFT = "manifest.draft";

  private final Disk folder;
  private final WriteAheadLog log;
  private final Object saveLock = new Object();
  private final Map<Integer, Base> bases = new TreeMap<>();
  private final List<Long> obsoleteSegments = new ArrayList<>();
  private long savedOldestPosition;
  private long lastId;
  private long replicaChanges;
  private long savedReplicaChanges;

  private Manifest(Disk folder, List<Base> stored) {
    this.folder = folder;
    NavigableSet<Long> orphans = FileKind.SEGMENT.list(folder);
    lastId = orphans.isEmpty() ? 0 : orphans.last();
    for (Base base : stored) {
      bases.put(base.shard(), base);
      base.segments().forEach(orphans::remove);
      lastId = Math.max(lastId, base.segments().stream().reduce(base.replica(), Math::max));
    }
    // They go before anything is written, because they may be what has filled the disk.
    orphans.forEach(id -> folder.delete(FileKind.SEGMENT.fileName(id)));
    this.log =
        new WriteAheadLog(folder, stored.stream().mapToLong(Base::logPosition).max().orElse(0));
  }

  /**
   * Reads the manifest and opens the log. One that is missing or destroyed names no replicas, but
   * is no proof that the other files are useless.
   */
  public static Manifest open(Disk folder) {
    // A killed process may have left a rename that a power cut would still undo.
    folder.syncFolder();
    List<Base> stored = new ArrayList<>();
    if (folder.list().contains(NAME)) {
      try (FrameFile file = new FrameFile(folder, NAME)) {
        for (Input in = readEitherFrame(file); in.hasMore(); ) {
          stored.add(Base.read(in));
        }
      } catch (StorageFailure e) {
        LOG.error(
            "The manifest is destroyed, so this node starts without copies: {}", e.getMessage());
        LostFiles.setAside(folder);
      }
    } else if (LostFiles.setAside(folder)) {
      LOG.error("The manifest is missing, so this node starts without copies");
    }
    return new Manifest(folder, stored);
  }

  public WriteAheadLog log() {
    return log;
  }

  /** Returns an id for a replica or a segment. */
  public synchronized long newId() {
    return ++lastId;
  }

  public synchronized int size() {
    return bases.size();
  }

  public synchronized List<Base> bases() {
    return List.copyOf(bases.values());
  }

  /** Names a new replica, in place of any other of its shard. */
  public synchronized void add(Base base) {
    retire(bases.put(base.shard(), base), List.of());
    replicaChanges++;
  }

  public synchronized void remove(int shard) {
    retire(bases.remove(shard), List.of());
    replicaChanges++;
  }

  /**
   * Gives replicas later bases, unless they have been removed or replaced meanwhile. Only the last
   * base of each replica can be saved, so only its segments must be durable.
   */
  public synchronized void advance(List<Base> oldestFirst) {
    for (Base base : oldestFirst) {
      if (find(base.shard(), base.replica()) == null) {
        retire(base, List.of());
      } else {
        retire(bases.put(base.shard(), base), base.segments());
      }
    }
  }

  /**
   * Passes a replica's base, or null if it is gone, to an action during which no file is deleted.
   */
  public void withBase(int shard, long replica, Consumer<@Nullable Base> action) {
    synchronized (saveLock) {
      action.accept(find(shard, replica));
    }
  }

  /** Saves if a replica was added or removed. A later base can wait: the earlier one is as good. */
  public void saveIfReplicasChanged() {
    if (replicasChanged()) {
      save();
    }
  }

  /** Makes the manifest durable, and deletes the files that it no longer needs. */
  public void save() {
    synchronized (saveLock) {
      Output out = new Output();
      List<Long> obsolete;
      long changes;
      long oldestPosition = log.end();
      synchronized (this) {
        Frame.MANIFEST.begin(out);
        for (Base base : bases.values()) {
          base.writeTo(out);
          oldestPosition = Math.min(oldestPosition, base.logPosition());
        }
        Frame.end(out, 0);
        obsolete = List.copyOf(obsoleteSegments);
        obsoleteSegments.clear();
        changes = replicaChanges;
      }
      replaceFile(out.take());
      synchronized (this) {
        savedReplicaChanges = changes;
      }
      obsolete.forEach(id -> folder.delete(FileKind.SEGMENT.fileName(id)));
      savedOldestPosition = oldestPosition;
      trimLog();
    }
  }

  /** Deletes the log's files that no restart needs, and that nothing holds any more. */
  public void trimLog() {
    synchronized (saveLock) {
      log.deleteBefore(savedOldestPosition);
    }
  }

  private static Input readEitherFrame(FrameFile file) {
    try {
      return Frame.MANIFEST.open(file.readAt(0));
    } catch (StorageFailure e) {
      LOG.warn("Reading the manifest's second half, because {}", e.getMessage());
      return Frame.MANIFEST.open(file.readAt(file.size() / 2));
    }
  }

  private void replaceFile(byte[] frame) {
    try (Disk.File file = folder.create(DRAFT)) {
      file.append(ByteBuffer.allocate(2 * frame.length).put(frame).put(frame).flip());
      file.sync();
    }
    // Otherwise a power cut could keep the rename and lose a new segment that it names.
    folder.syncFolder();
    folder.rename(DRAFT, NAME);
    folder.syncFolder();
  }

  private synchronized boolean replicasChanged() {
    return replicaChanges != savedReplicaChanges;
  }

  private synchronized @Nullable Base find(int shard, long replica) {
    Base base = bases.get(shard);
    return base != null && base.replica() == replica ? base : null;
  }

  private void retire(@Nullable Base base, List<Long> kept) {
    if (base != null) {
      base.segments().stream().filter(id -> !kept.contains(id)).forEach(obsoleteSegments::add);
    }
  }
}
