package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceType;
import io.tidemark.plan.source.FileList;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares what lies under a source's URL with its list. One thread uses it at a time. */
final class FileSurvey {
  /** A store takes tens of milliseconds for each footer. */
  private static final int THREADS = 16;

  private final FilesSource source;
  private final FileFolder folder;
  private final FileInspector inspector;
  private final RowPrints prints;
  private final Compactions compactions;
  private final RepeatedUploads uploads;
  private final ListRoom.Claim room;
  private final Executor pool;

  /** What the footers said that no list has taken, so that they are read once. */
  private final Map<ObjectStore.Version, FileInspector.Finding> opened = new ConcurrentHashMap<>();

  private final Map<ObjectStore.Version, ObjectStoreFailure> damaged = new ConcurrentHashMap<>();

  /** Whether a review has found that no listed file repeats others. */
  private boolean isCleared;

  /**
   * The outcome of a look.
   *
   * @param files the list as it should be, or null if it is so already
   * @param doubts what that list reveals of the views
   * @param failure why that lacks some file
   */
  record Result(
      @Nullable FileList files,
      List<SourceMonitor.Doubt> doubts,
      @Nullable ObjectStoreFailure failure) {}

  FileSurvey(FilesSource source, ListRoom.Claim room, SourceType.Surroundings surroundings) {
    this.room = room;
    this.source = source;
    folder = source.folderIn(surroundings);
    inspector = new FileInspector(source, folder, ReadingRoom.of(surroundings));
    prints = new RowPrints(source.shape(), folder, ReadingRoom.of(surroundings));
    compactions = new Compactions(prints);
    uploads = new RepeatedUploads(folder);
    pool = surroundings.pool();
  }

  /**
   * Looks at the files. Those that have been read stay in the list, whatever has become of them.
   *
   * @param countersBefore only views with lower ids can have counted rows
   * @param retries whether to open once more the files that could not be read
   */
  Result look(
      FileLog log, long[] offsets, int countersBefore, boolean retries, BooleanSupplier isOver) {
    long listedBytes = ListRoom.bytesOf(log.files);
    room.set(listedBytes);
    try {
      return compare(log, offsets, countersBefore, retries, isOver);
    } catch (RuntimeException e) {
      room.set(listedBytes);
      throw e;
    }
  }

  private Result compare(
      FileLog log, long[] offsets, int countersBefore, boolean retries, BooleanSupplier isOver) {
    boolean isCounted = countersBefore > 0;
    FileFolder.Listing listing = list(log);
    if (listing.files().isEmpty()) {
      log.files.stream()
          .filter(known -> known.fate() == FoundFile.Fate.PRESENT)
          .map(FoundFile::name)
          .filter(name -> !source.skipped().has(name) && !source.expired().has(name))
          .findFirst()
          .ifPresent(folder::requireMounted);
    }
    // Other contents under a listed name are a new file, so the list can have a name twice.
    BitSet matched = new BitSet();
    BitSet unread = log.unreadAt(offsets);
    ListRevision next = source.revisionOf(log, countersBefore);
    Map<Integer, ObjectStore.Version> changed = new HashMap<>();
    Set<ObjectStore.Version> awaited = new HashSet<>();
    for (int i = 0; i < log.files.size(); i++) {
      FoundFile known = log.files.get(i);
      if (known.isVoid()) {
        continue;
      }
      int place = listing.indexOf(known.name());
      ObjectStore.Version now = place < 0 ? null : listing.files().get(place);
      if (source.skipped().has(known.name()) || (now == null && unread.get(i) && !isCounted)) {
        next.strike(i);
      } else if (now == null) {
        next.miss(i);
      } else if (now.equals(known.object())) {
        matched.set(place);
      } else {
        changed.put(i, now);
        if (unread.get(i)) {
          awaited.add(now);
        }
      }
    }

    SortedMap<String, ObjectStore.Version> fresh = new TreeMap<>();
    IntStream.range(0, listing.files().size())
        .filter(place -> !matched.get(place))
        .mapToObj(listing.files()::get)
        .filter(object -> !source.skipped().has(object.name()))
        .forEach(object -> fresh.put(object.name(), object));
    keepOnly(Stream.concat(fresh.values().stream(), changed.values().stream()), retries);
    // A view that is yet to start can fail instead, and so needs no proof.
    openAll(Set.copyOf(changed.values()), object -> isCounted && awaited.contains(object), isOver);
    List<ObjectStoreFailure> failures = new ArrayList<>();
    changed.forEach((i, object) -> {
      FoundFile known = log.files.get(i);
      FileInspector.Finding now = opened.get(object);
      if (unread.get(i) && now != null && now.file().hasFooterOf(known)) {
        next.replace(i, now.file());
        fresh.remove(object.name());
      } else if (unread.get(i) && !isCounted) {
        next.strike(i);
      } else if (now != null && now.file().likeness().equals(known.likeness())) {
        fresh.remove(object.name());
        if (known.isSurely(now.file())) {
          return;
        }
        if (uploads.hasSameBytes(known.object(), object, isOver)) {
          next.replace(i, now.file());
        } else if (source.expired().has(object.name())) {
          next.miss(i);
        } else if (failures.isEmpty()) {
          failures.add(uploads.doubtAbout(known.object(), object));
        }
      } else {
        next.miss(i);
      }
    });
    boolean isSealed =
        log.files.stream().anyMatch(file -> file.object().equals(FoundFile.SEAL.object()));
    if (!isSealed && !isCleared) {
      isCleared =
          !next.review((all, none) -> new Compactions(prints).among(all, none, false, isOver));
    }
    folder.checkCount(log.files.size() - (isSealed ? 1 : 0) + fresh.size());
    room.require(
        ListRoom.bytesOf(log.files) + fresh.values().stream().mapToLong(ListRoom::bytesOf).sum());

    JobMarks.Gaps gaps = gapsIn(listing, next.files, fresh.keySet());
    Stream.concat(Stream.ofNullable(gaps.ofExports()), fresh.keySet().stream().map(gaps::of))
        .filter(Objects::nonNull)
        .findFirst()
        .ifPresent(failures::add);
    fresh.keySet().removeIf(name -> gaps.of(name) != null);

    openAll(Set.copyOf(fresh.values()), _ -> isCounted, isOver);
    next.finish(
        fresh.values().stream().map(opened::get).filter(Objects::nonNull).toList(),
        (added, others) -> compactions.among(added, others, isCounted, isOver));
    fresh.values().stream()
        .filter(damaged::containsKey)
        .findFirst()
        .ifPresent(object -> failures.add(damageOf(object, changed.containsValue(object))));
    failures.addAll(next.refusals());
    if (!isSealed && !next.files.equals(log.files)) {
      next.files.add(FoundFile.SEAL);
    }
    room.require(ListRoom.bytesOf(next.files));
    return new Result(
        next.files.equals(log.files) ? null : FileLog.pack(next.files),
        next.doubts(),
        failures.isEmpty() ? null : failures.getFirst());
  }

  /** A file that is known takes no memory a second time. */
  private FileFolder.Listing list(FileLog log) {
    Comparator<ObjectStore.Version> order =
        Comparator.comparing(ObjectStore.Version::name)
            .thenComparing(ObjectStore.Version::version)
            .thenComparingLong(ObjectStore.Version::bytes);
    List<ObjectStore.Version> known =
        Stream.concat(log.files.stream().map(FoundFile::object), opened.keySet().stream())
            .sorted(order)
            .toList();
    AtomicLong seenBytes = new AtomicLong();
    return folder.list(object -> {
      room.require(seenBytes.addAndGet(ListRoom.bytesOf(object)));
      int place = Collections.binarySearch(known, object, order);
      return place < 0 ? object : known.get(place);
    });
  }

  private void keepOnly(Stream<ObjectStore.Version> objects, boolean retries) {
    Set<ObjectStore.Version> wanted = objects.collect(Collectors.toSet());
    opened.keySet().retainAll(wanted);
    damaged.keySet().retainAll(retries ? Set.of() : wanted);
    damaged.values().removeIf(failure -> !failure.isLoss());
    uploads.keepOnly(wanted);
  }

  private JobMarks.Gaps gapsIn(
      FileFolder.Listing listing, List<FoundFile> files, Set<String> fresh) {
    List<String> listed =
        files.stream().filter(file -> !file.isVoid()).map(FoundFile::name).sorted().toList();
    return listing
        .marks()
        .gaps(name ->
            source.skipped().has(name)
                || (Collections.binarySearch(listed, name) >= 0 && !fresh.contains(name)));
  }

  private ObjectStoreFailure damageOf(ObjectStore.Version object, boolean hasChanged) {
    ObjectStoreFailure failure = requireNonNull(damaged.get(object));
    return hasChanged && failure.isLoss()
        ? ObjectStoreFailure.unreadable(
            "%s has changed: %s"
                .formatted(source.place().urlOf(object.name()), failure.getMessage()))
        : failure;
  }

  private void openAll(
      Set<ObjectStore.Version> objects,
      Predicate<ObjectStore.Version> needsProof,
      BooleanSupplier isOver) {
    opened
        .values()
        .removeIf(each -> {
          ObjectStore.Version object = each.file().object();
          return !each.isProven() && objects.contains(object) && needsProof.test(object);
        });
    Queue<ObjectStore.Version> waiting = new ConcurrentLinkedQueue<>();
    objects.stream()
        .filter(object -> !opened.containsKey(object) && !damaged.containsKey(object))
        .forEach(waiting::add);
    Runnable opener =
        () -> {
          for (var next = waiting.poll();
              next != null && !isOver.getAsBoolean();
              next = waiting.poll()) {
            open(next, needsProof.test(next), isOver);
          }
        };
    CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(opener, pool))
                .limit(Math.min(THREADS, waiting.size()))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private void open(ObjectStore.Version object, boolean proves, BooleanSupplier isOver) {
    try {
      opened.put(object, inspector.inspect(object, proves, isOver));
    } catch (ObjectStoreFailure e) {
      if (e.isPassing()) {
        throw e;
      }
      damaged.put(object, e);
    }
  }
}
