package io.tidemark.connectors.files;

import com.google.common.collect.Streams;
import io.tidemark.connectors.SourceType;
import io.tidemark.plan.catalog.Watermark;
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
  private final FileInspector inspector;
  private final Executor pool;

  /** What the footers said that no list has taken, so that they are read once. */
  private final Map<ObjectStore.Version, FileInspector.Finding> opened = new ConcurrentHashMap<>();

  /** Whether all rows of those have been read. A view that is being built can fail instead. */
  private boolean isProving;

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
    inspector =
        new FileInspector(
            source.shape(), Watermark.of(source.source()), folder, ReadingRoom.of(surroundings));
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
    FileFolder.Listing listing = folder.list();
    listing.files().stream()
        .filter(object -> !source.skips(object.name()))
        .forEach(object -> present.put(object.name(), object));
    BitSet unread = log.unreadAt(offsets);
    Map<Integer, ObjectStore.Version> rewritten = new HashMap<>();
    List<Integer> gone = new ArrayList<>();
    List<FoundFile> files = new ArrayList<>(log.files);
    for (int i = 0; i < files.size(); i++) {
      FoundFile known = files.get(i);
      if (known.isVoid() || source.skips(known.name())) {
        continue;
      }
      ObjectStore.Version now = present.remove(known.name());
      if (now == null && unread.get(i) && !isCounted) {
        files.set(i, known.voided());
      } else if (now == null) {
        gone.add(i);
      } else if (unread.get(i) && !now.equals(known.object())) {
        rewritten.put(i, now);
      }
    }
    folder.checkCount(files.size() + present.size());

    SortedSet<ObjectStore.Version> fresh =
        new TreeSet<>(Comparator.comparing(ObjectStore.Version::name));
    Set<String> listed = new HashSet<>();
    files.stream().filter(file -> !file.isVoid()).forEach(file -> listed.add(file.name()));
    JobMarks.Gaps gaps = listing.marks().gaps(name -> source.skips(name) || listed.contains(name));
    present.values().stream().filter(object -> gaps.of(object.name()) == null).forEach(fresh::add);
    Set<ObjectStore.Version> wanted = new HashSet<>(fresh);
    wanted.addAll(rewritten.values());
    opened.keySet().retainAll(isCounted && !isProving ? Set.of() : wanted);
    isProving = isCounted;
    damaged.keySet().retainAll(retries ? Set.of() : wanted);
    damaged.values().removeIf(failure -> !failure.isLoss());
    openAll(wanted, isOver);
    rewritten.forEach((i, object) -> {
      FileInspector.Finding now = opened.get(object);
      if (now != null && now.file().hasFooterOf(files.get(i))) {
        files.set(i, now.file().withTurns(files.get(i).groupTurns()));
      } else if (!isCounted) {
        files.set(i, files.get(i).voided());
        fresh.add(object);
      }
    });
    Map<ObjectStore.Version, ObjectStoreFailure> refused = new HashMap<>(damaged);
    List<FileInspector.Finding> found =
        fresh.stream().map(opened::get).filter(Objects::nonNull).toList();
    append(followMoves(found, gone, files, refused), files);
    return new Result(
        files.equals(log.files) ? null : new FileLog(files, source.partitions()).pack(),
        Streams.concat(
                Stream.of(gaps.ofExports()),
                present.keySet().stream().map(gaps::of),
                fresh.stream().map(refused::get))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
  }

  /**
   * Gives the listed files that have moved their new names, refuses those that may have, and
   * returns the other findings.
   */
  private List<FileInspector.Finding> followMoves(
      List<FileInspector.Finding> found,
      List<Integer> gone,
      List<FoundFile> files,
      Map<ObjectStore.Version, ObjectStoreFailure> refused) {
    Map<FoundFile.Likeness, List<Integer>> missed = new HashMap<>();
    gone.forEach(
        i -> missed.computeIfAbsent(files.get(i).likeness(), _ -> new ArrayList<>()).add(i));
    List<FileInspector.Finding> others = new ArrayList<>();
    for (FileInspector.Finding each : found) {
      FoundFile file = each.file();
      List<Integer> alike = missed.getOrDefault(file.likeness(), List.of());
      Integer same =
          alike.stream().filter(i -> files.get(i).isSurely(file)).findFirst().orElse(null);
      if (same != null) {
        alike.removeIf(same::equals);
        files.set(same, file.withTurns(files.get(same).groupTurns()));
      } else if (alike.isEmpty()) {
        others.add(each);
      } else {
        refused.put(
            file.object(),
            ObjectStoreFailure.loss(
                "%s may be a copy of %s, which has been counted and is gone; in the option skip_files, name the first if it is, and otherwise the second"
                    .formatted(
                        source.place().urlOf(file.name()),
                        source.place().urlOf(files.get(alike.getFirst()).name()))));
      }
    }
    return others;
  }

  /**
   * Lists new files. Their groups take turns by their times and only then by their names, or a
   * partition that has had October would find February late.
   */
  private static void append(List<FileInspector.Finding> found, List<FoundFile> files) {
    record Group(long micros, int[] turns, int index) {}
    int turn = files.stream().mapToInt(file -> file.groupRows().length).sum();
    List<Group> groups = new ArrayList<>();
    for (FileInspector.Finding each : found) {
      int[] turns = new int[each.groupMicros().length];
      for (int group = 0; group < turns.length; group++) {
        groups.add(new Group(each.groupMicros()[group], turns, group));
      }
      files.add(each.file().withTurns(turns));
    }
    groups.sort(Comparator.comparingLong(Group::micros));
    for (Group group : groups) {
      group.turns[group.index] = turn++;
    }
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
            open(next, isOver);
          }
        };
    CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(opener, pool))
                .limit(Math.min(THREADS, waiting.size()))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private void open(ObjectStore.Version object, BooleanSupplier isOver) {
    try {
      opened.put(object, inspector.inspect(object, isProving, isOver));
    } catch (ObjectStoreFailure e) {
      if (e.isPassing()) {
        throw e;
      }
      damaged.put(object, e);
    }
  }
}
