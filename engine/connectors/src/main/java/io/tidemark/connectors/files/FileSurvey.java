package io.tidemark.connectors.files;

import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.parquet.FileColumns;
import io.tidemark.connectors.parquet.ParquetInput;
import io.tidemark.plan.source.FileList;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what lies under a source's URL with its list. One thread uses it at a time. */
final class FileSurvey {
  /** A store takes tens of milliseconds for each footer. */
  private static final int THREADS = 16;

  private final FilesSource source;
  private final FileFolder folder;
  private final ReadingRoom room;
  private final Executor pool;

  /** What the footers said that no list has taken, so that they are read once. */
  private final Map<ObjectStore.Version, FoundFile> opened = new ConcurrentHashMap<>();

  private final Map<ObjectStore.Version, ObjectStoreFailure> damaged = new ConcurrentHashMap<>();

  /**
   * The outcome of a look.
   *
   * @param files the list as it should be, or null if it is so already
   * @param failure why that lacks some file
   */
  record Result(@Nullable FileList files, @Nullable ObjectStoreFailure failure) {}

  FileSurvey(FilesSource source, SourceType.Surroundings surroundings) {
    this.source = source;
    folder = source.folderIn(surroundings);
    room = ReadingRoom.of(surroundings);
    pool = surroundings.pool();
  }

  /**
   * Looks at the files. Those that have been read stay in the list, whatever has become of them.
   *
   * @param isCounted whether some view may have counted rows
   * @param retries whether to open once more the files that could not be read
   */
  Result look(
      FileLog log, long[] offsets, boolean isCounted, boolean retries, BooleanSupplier isOver) {
    Map<String, ObjectStore.Version> present = new LinkedHashMap<>();
    folder.list().stream()
        .filter(object -> !source.skips(object.name()))
        .forEach(object -> present.put(object.name(), object));
    BitSet unread = log.unreadAt(offsets);
    Map<Integer, ObjectStore.Version> rewritten = new HashMap<>();
    List<FoundFile> files = new ArrayList<>(log.files);
    for (int i = 0; i < files.size(); i++) {
      FoundFile known = files.get(i);
      if (known.isVoid() || source.skips(known.name())) {
        continue;
      }
      ObjectStore.Version now = present.remove(known.name());
      if (now == null && unread.get(i) && !isCounted) {
        files.set(i, known.voided());
      } else if (now != null && unread.get(i) && !now.equals(known.object())) {
        rewritten.put(i, now);
      }
    }
    folder.checkCount(files.size() + present.size());

    SortedSet<ObjectStore.Version> fresh =
        new TreeSet<>(Comparator.comparing(ObjectStore.Version::name));
    fresh.addAll(present.values());
    Set<ObjectStore.Version> wanted = new HashSet<>(fresh);
    wanted.addAll(rewritten.values());
    opened.keySet().retainAll(wanted);
    damaged.keySet().retainAll(retries ? Set.of() : wanted);
    damaged.values().removeIf(failure -> !failure.isLoss());
    openAll(wanted, isOver);
    rewritten.forEach((i, object) -> {
      FoundFile now = opened.get(object);
      if (now != null && now.hasFooterOf(files.get(i))) {
        files.set(i, now);
      } else if (!isCounted) {
        files.set(i, files.get(i).voided());
        fresh.add(object);
      }
    });
    fresh.stream().map(opened::get).filter(Objects::nonNull).forEach(files::add);
    return new Result(
        files.equals(log.files) ? null : new FileLog(files, source.partitions()).pack(),
        fresh.stream().map(damaged::get).filter(Objects::nonNull).findFirst().orElse(null));
  }

  private void openAll(Set<ObjectStore.Version> objects, BooleanSupplier isOver) {
    Queue<ObjectStore.Version> waiting = new ConcurrentLinkedQueue<>();
    objects.stream()
        .filter(object -> !opened.containsKey(object) && !damaged.containsKey(object))
        .forEach(waiting::add);
    Runnable opener =
        () -> {
          for (var next = waiting.poll();
              next != null && !isOver.getAsBoolean();
              next = waiting.poll()) {
            open(next);
          }
        };
    CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(opener, pool))
                .limit(Math.min(THREADS, waiting.size()))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private void open(ObjectStore.Version object) {
    try {
      ParquetInput file = room.patiently(memory -> folder.open(object, memory));
      var _ = new FileColumns(file, source.shape());
      opened.put(object, FoundFile.of(file));
    } catch (ObjectStoreFailure e) {
      if (e.isPassing()) {
        throw e;
      }
      damaged.put(object, e);
    }
  }
}
