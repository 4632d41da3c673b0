package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tidemark.connectors.SourceMonitor.Doubt;
import io.tidemark.connectors.files.FoundFile.Fate;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out a source's next list from what one look has seen, so that no row counts twice in
 * silence. A file may repeat another if it has the same contents or rows, or if the other has left
 * and their values' ranges meet, since that is all that a compaction shows. Only the user can tell
 * more. So such a file is refused while it is new, and the views are put in doubt if it is too late
 * for that.
 */
final class ListRevision {
  final List<FoundFile> files;

  private final FilePlace place;
  private final FileNames expired;
  private final FileNames distinct;
  private final @Nullable Watermark watermark;
  private final int countersBefore;

  /** The listed files that are not where and what they were. */
  private final BitSet missing = new BitSet();

  /** Those for which a new file has been refused. Putting them back must not let that in. */
  private final BitSet rivalled = new BitSet();

  /** The first cause for each bound of the views' ids. */
  private final SortedMap<Integer, String> doubts = new TreeMap<>();

  private @Nullable String refusal;

  /** Begins with the list as it is. Only the views below an id may have counted rows. */
  ListRevision(
      FilePlace place,
      FileNames expired,
      FileNames distinct,
      @Nullable Watermark watermark,
      List<FoundFile> listed,
      int countersBefore) {
    this.place = place;
    this.expired = expired;
    this.distinct = distinct;
    this.watermark = watermark;
    this.countersBefore = countersBefore;
    files = new ArrayList<>(listed);
  }

  /** Takes a file's rows out of the log for good. If it is found again, it is a new one. */
  void strike(int index) {
    FoundFile file = files.get(index);
    int counters = file.hasRows() ? countersBefore : 0;
    files.set(index, file.voided(counters));
    doubt(
        counters,
        "it may have counted rows of %s, which its source now skips".formatted(urlOf(file)));
  }

  void replace(int index, FoundFile same) {
    FoundFile known = files.get(index);
    files.set(index, same.withTurns(known.groupTurns()).with(known.fate()));
    missing.clear(index);
  }

  void miss(int index) {
    missing.set(index);
  }

  /** See {@link Compactions#among}. */
  interface Repeats {
    Map<ObjectStore.Version, List<ObjectStore.Version>> among(
        List<FoundFile> fresh, List<FoundFile> listed);
  }

  /** Notes the listed files that repeat each other, and returns whether there are any. */
  boolean review(Repeats repeats) {
    List<FoundFile> present =
        presentFiles().stream().filter(file -> !distinct.has(file.name())).toList();
    var origins = repeats.among(present, List.of());
    List<FoundFile> repeating =
        present.stream().filter(file -> origins.containsKey(file.object())).toList();
    note(repeating, origins);
    repeating.stream()
        .max(Comparator.comparingLong(FoundFile::rows))
        .ifPresent(file ->
            doubt(
                countersBefore,
                "it may have counted rows twice, since "
                    + asCompaction(file, requireNonNull(origins.get(file.object())).getFirst())));
    return !repeating.isEmpty();
  }

  private List<FoundFile> presentFiles() {
    return IntStream.range(0, files.size())
        .filter(i -> !missing.get(i) && !files.get(i).isVoid())
        .mapToObj(files::get)
        .toList();
  }

  /** Ends the revision with the files that the list lacks. */
  void finish(List<FileInspector.Finding> found, Repeats repeats) {
    ListMultimap<FoundFile.Likeness, Integer> alike = ArrayListMultimap.create();
    Predicate<FoundFile> mayHaveLike = likesAmong(found);
    for (int i = 0; i < files.size(); i++) {
      if (mayHaveLike.test(files.get(i))) {
        alike.put(files.get(i).likeness(), i);
      }
    }
    List<FileInspector.Finding> fresh =
        found.stream().filter(each -> !followsMove(each.file(), alike)).toList();
    int[] left = IntStream.range(0, files.size()).filter(this::mayLiveOn).toArray();
    ListMultimap<String, Integer> formerly = ArrayListMultimap.create();
    missing.stream().forEach(i -> formerly.put(files.get(i).name(), i));
    int listed = files.size();
    int[] struck =
        IntStream.range(0, listed).filter(i -> files.get(i).countersBefore() > 0).toArray();
    ListMultimap<FoundFile.Likeness, FoundFile> twins = ArrayListMultimap.create();
    var origins =
        repeats.among(
            fresh.stream()
                .map(FileInspector.Finding::file)
                .filter(file -> !distinct.has(file.name()))
                .filter(file -> !followsLoss(file, formerly.get(file.name()), left))
                .filter(file -> !mayHaveLike.test(file) || needsVerdict(file, alike, twins))
                .toList(),
            presentFiles());
    List<FileInspector.Finding> taken = new ArrayList<>();
    List<FoundFile> repeating = new ArrayList<>();
    for (FileInspector.Finding each : fresh) {
      FoundFile file = each.file();
      List<Integer> copies = alike.get(file.likeness());
      if (distinct.has(file.name())
          || !(isCopy(file, copies)
              || isOverwrite(file, formerly.get(file.name()))
              || isRewrite(file, left)
              || isCompaction(file, copies, origins.get(file.object()))
              || isLateStandIn(file, copies, struck))) {
        doubtStruck(file, copies, left);
        if (mayHaveLike.test(file)) {
          copies.add(files.size());
        }
        files.add(file);
        taken.add(each);
      } else if (origins.containsKey(file.object())) {
        repeating.add(file);
      }
    }
    deal(taken, listed);
    note(repeating, origins);
    for (int i = 0; i < listed; i++) {
      settle(i);
      refuseReviewed(i, alike.get(files.get(i).likeness()));
    }
  }

  /** A note behind a file's own entry is a review's. No new view may count both sides. */
  private void refuseReviewed(int index, List<Integer> alike) {
    FoundFile file = files.get(index);
    if (!alike.isEmpty() && !file.isVoid() && !distinct.has(file.name())) {
      notedOrigins(
              file,
              alike.stream()
                  .filter(i -> i > index && files.get(i).name().equals(file.name()))
                  .toList())
          // A refused copy takes the entry of its original once that goes.
          .filter(origin -> !origin.isVoid() && origin.isRivalOf(file))
          .filter(origin -> !distinct.has(origin.name()))
          .findFirst()
          .ifPresent(origin -> refuse(asCompaction(file, origin.object())));
    }
  }

  /** Such a file is refused anyway, so it must not keep out another that has some of its rows. */
  private boolean followsLoss(FoundFile file, List<Integer> namesakes, int[] left) {
    return IntStream.concat(namesakes.stream().mapToInt(Integer::intValue), IntStream.of(left))
        .mapToObj(files::get)
        .anyMatch(old -> !old.isVoid() && old.mayShareRowWith(file));
  }

  /** Returns false for a file that a note refuses, or that is a copy of an earlier new one. */
  private boolean needsVerdict(
      FoundFile file,
      ListMultimap<FoundFile.Likeness, Integer> alike,
      ListMultimap<FoundFile.Likeness, FoundFile> earlier) {
    return countedOrigin(file, alike.get(file.likeness())) == null
        && earlier.get(file.likeness()).stream().noneMatch(file::mayShareRowWith)
        && earlier.put(file.likeness(), file);
  }

  /** Only rows that are still there prove a repeat, so the list keeps what has been found. */
  private void note(
      List<FoundFile> repeating, Map<ObjectStore.Version, List<ObjectStore.Version>> origins) {
    Map<ObjectStore.Version, Integer> places = new HashMap<>();
    for (int i = 0; !repeating.isEmpty() && i < files.size(); i++) {
      if (!files.get(i).isVoid()) {
        places.put(files.get(i).object(), i);
      }
    }
    for (FoundFile file : repeating) {
      int[] listed =
          origins.getOrDefault(file.object(), List.of()).stream()
              .flatMap(origin -> Stream.ofNullable(places.get(origin)))
              .mapToInt(Integer::intValue)
              .toArray();
      if (listed.length > 0) {
        files.add(file.noteOfRepeating(listed));
      }
    }
  }

  private Stream<FoundFile> notedOrigins(FoundFile file, List<Integer> alike) {
    return alike.stream()
        .flatMap(i -> files.get(i).notedOrigins().mapToObj(files::get))
        .filter(file::mayShareRowWith);
  }

  private ObjectStore.@Nullable Version countedOrigin(FoundFile file, List<Integer> alike) {
    return notedOrigins(file, alike)
        .filter(origin -> !origin.isVoid())
        .map(FoundFile::object)
        .findFirst()
        .orElse(null);
  }

  /** Nearly all files are like no other, and so need no room in a map. */
  private Predicate<FoundFile> likesAmong(List<FileInspector.Finding> found) {
    int[] hashes =
        Stream.concat(files.stream(), found.stream().map(FileInspector.Finding::file))
            .mapToInt(file -> file.likeness().hashCode())
            .sorted()
            .toArray();
    int[] repeated =
        IntStream.range(1, hashes.length)
            .filter(i -> hashes[i] == hashes[i - 1])
            .map(i -> hashes[i])
            .toArray();
    return file -> Arrays.binarySearch(repeated, file.likeness().hashCode()) >= 0;
  }

  /** Returns why the first file was left out that may repeat another, if any was. */
  List<ObjectStoreFailure> refusals() {
    return refusal == null ? List.of() : List.of(ObjectStoreFailure.unreadable(refusal));
  }

  List<Doubt> doubts() {
    return doubts.entrySet().stream()
        .map(each -> new Doubt(each.getValue(), each.getKey()))
        .toList();
  }

  private boolean followsMove(FoundFile file, ListMultimap<FoundFile.Likeness, Integer> alike) {
    for (int i : alike.get(file.likeness())) {
      FoundFile known = files.get(i);
      if (missing.get(i)
          && known.isSurely(file)
          && isMove(known, file)
          && !distinct.has(file.name())) {
        replace(i, file);
        return true;
      }
    }
    return false;
  }

  /**
   * A later day can have the contents of an earlier one, so a move needs more evidence than those:
   * the time of modification, or in S3, which does not keep that, the name.
   */
  private boolean isMove(FoundFile from, FoundFile to) {
    return place.isFolder()
        ? from.object().version().equals(to.object().version())
            && (from.fate() != Fate.GONE || !expired.has(from.name()))
        : to.hasNameOf(from) && !expired.has(from.name());
  }

  /** Returns whether a file has left, and its rows, which views may have, can be in another. */
  private boolean mayLiveOn(int index) {
    FoundFile file = files.get(index);
    return (missing.get(index) || file.fate() == Fate.GONE || file.countersBefore() > 0)
        && !expired.has(file.name());
  }

  private boolean isCopy(FoundFile file, List<Integer> alike) {
    for (int i : alike) {
      if (!files.get(i).isVoid() && files.get(i).mayShareRowWith(file)) {
        return refuse(
            missing.get(i)
                ? "%s may be a copy of %s, which has been deleted or changed; if it is, name the old file in the option skip_files and replace the views, and if its rows are to count too, name it in distinct_files"
                : "%s may be a copy of %s; if it is, delete it or name it in the option skip_files, and if its rows are to count too, name it in distinct_files",
            file,
            i);
      }
    }
    return false;
  }

  /** That files expire says nothing of one that is written again with more rows. */
  private boolean isOverwrite(FoundFile file, List<Integer> namesakes) {
    for (int i : namesakes) {
      if (files.get(i).mayShareRowWith(file)) {
        return refuse(
            "%s has changed, and may still have rows that it had; put it back as it was, or rename it, name %s in the option skip_files and replace the views, and if all its rows are new, name it in distinct_files",
            file, i);
      }
    }
    return false;
  }

  private boolean isRewrite(FoundFile file, int[] left) {
    boolean isRefused = false;
    for (int i : left) {
      if (!files.get(i).isVoid() && files.get(i).mayShareRowWith(file)) {
        isRefused =
            refuse(
                "%s may have rows of %s, which has been deleted or changed; if so, as after a compaction, name either the new files or the old ones in the option skip_files, and otherwise name the old ones in expired_files",
                file, i);
      }
    }
    return isRefused;
  }

  /** It stays one until all its origins are skipped, whether or not they are still there. */
  private boolean isCompaction(
      FoundFile file, List<Integer> alike, @Nullable List<ObjectStore.Version> found) {
    ObjectStore.Version origin = found == null ? countedOrigin(file, alike) : found.getFirst();
    return origin != null && refuse(asCompaction(file, origin));
  }

  private String asCompaction(FoundFile file, ObjectStore.Version origin) {
    return "%s has just the rows of other files, such as %s; after a compaction, name either all its new files or all its old ones in the option skip_files, and if these rows are to count too, name this file in distinct_files"
            .formatted(urlOf(file), place.urlOf(origin.name()))
        + lateness();
  }

  /** The watermark has passed the rows of a file that was read, and stays when that is skipped. */
  private boolean isLateStandIn(FoundFile file, List<Integer> alike, int[] struck) {
    if (watermark == null) {
      return false;
    }
    int time = watermark.column();
    return Stream.concat(
            notedOrigins(file, alike),
            IntStream.of(struck)
                .mapToObj(files::get)
                .filter(old ->
                    old.mayShareRowWith(file)
                        && (old.likeness().equals(file.likeness())
                            || (old.ranges().has(time) && file.ranges().has(time)))))
        .filter(old -> old.countersBefore() > 0)
        .anyMatch(old ->
            refuse(
                "%s may take the place of %s, which was skipped, but the watermark has passed that, so its rows would be late; create a new source to have them in time, or name it in distinct_files to read them as late"
                    .formatted(urlOf(file), urlOf(old))));
  }

  private String lateness() {
    return watermark == null
        ? ""
        : "; under this source's watermark, skip no old file, since the new ones' rows are late: skip those, or create a new source";
  }

  private boolean refuse(String format, FoundFile file, int rival) {
    rivalled.set(rival);
    return refuse(format.formatted(urlOf(file), urlOf(files.get(rival))) + lateness());
  }

  private boolean refuse(String cause) {
    refusal = refusal == null ? cause : refusal;
    return true;
  }

  /** A user may have accepted views that kept the rows of a file which was then skipped. */
  private void doubtStruck(FoundFile file, List<Integer> alike, int[] left) {
    IntStream.concat(alike.stream().mapToInt(Integer::intValue), IntStream.of(left))
        .mapToObj(files::get)
        .filter(old -> old.isVoid() && old.mayShareRowWith(file))
        .filter(_ -> !distinct.has(file.name()))
        .forEach(old ->
            doubt(
                old.countersBefore(),
                "it has kept the rows that it had of %s, which was skipped, and %s may have them again"
                    .formatted(urlOf(old), urlOf(file))));
  }

  private void settle(int index) {
    FoundFile file = files.get(index);
    if (file.fate() == Fate.GONE && !missing.get(index) && !rivalled.get(index)) {
      files.set(index, file.with(Fate.PRESENT));
    } else if (file.fate() == Fate.PRESENT && missing.get(index)) {
      files.set(index, file.with(Fate.GONE));
      if (countersBefore > 0 && !doubts.containsKey(countersBefore) && mayLiveOn(index)) {
        doubtRewritten(index);
      }
    }
  }

  /** The rewrite comes before the delete, and so may have been counted as a new file. */
  private void doubtRewritten(int index) {
    FoundFile gone = files.get(index);
    for (int i = files.size() - 1; i >= 0; i--) {
      FoundFile other = files.get(i);
      if (i != index
          && !other.isVoid()
          && other.mayShareRowWith(gone)
          && !distinct.has(other.name())) {
        doubt(
            countersBefore,
            "%s has been deleted or changed, and %s may have brought its rows a second time (after a compaction, first name the old files in the source's option skip_files, and if files only expire, in expired_files)"
                    .formatted(urlOf(gone), urlOf(other))
                + lateness());
        return;
      }
    }
  }

  private void doubt(int counters, String cause) {
    if (counters > 0) {
      doubts.putIfAbsent(counters, cause);
    }
  }

  /**
   * Gives the groups of the files from an index on their turns: by their times and only then by
   * their names, or a partition that has had October would find February late.
   */
  private void deal(List<FileInspector.Finding> found, int first) {
    record Group(long micros, int[] turns, int index) {}
    int turn = files.stream().limit(first).mapToInt(file -> file.groupRows().length).sum();
    List<Group> groups = new ArrayList<>();
    for (int i = 0; i < found.size(); i++) {
      long[] micros = found.get(i).groupMicros();
      int[] turns = new int[micros.length];
      for (int group = 0; group < turns.length; group++) {
        groups.add(new Group(micros[group], turns, group));
      }
      files.set(first + i, files.get(first + i).withTurns(turns));
    }
    groups.sort(Comparator.comparingLong(Group::micros));
    for (Group group : groups) {
      group.turns[group.index] = turn++;
    }
  }

  private String urlOf(FoundFile file) {
    return place.urlOf(file.name());
  }
}
