package io.tidemark.connectors.files;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.primitives.ImmutableLongArray;
import io.tidemark.connectors.parquet.FileColumns;
import io.tidemark.connectors.parquet.ParquetInput;
import io.tidemark.connectors.parquet.ValueRanges;
import io.tidemark.runtime.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A file as its source found it.
 *
 * @param checksum see {@link ParquetInput#checksum}
 * @param groupTurns for each group, how many of the source's are dealt before it
 * @param countersBefore the views with lower ids may have rows of it, although it is void
 */
record FoundFile(
    ObjectStore.Version object,
    int footerChecksum,
    int checksum,
    int[] groupRows,
    int[] groupTurns,
    ValueRanges ranges,
    Fate fate,
    int countersBefore) {
  /** What has become of a listed file. The names are stored. */
  enum Fate {
    PRESENT,
    /** It has been deleted or changed, and the views that this puts in doubt have been marked. */
    GONE,
    /** Its offsets hold nothing any more: it was skipped, or went before any view counted it. */
    VOID
  }

  /** An entry that no list of release 0.6.0 has, whose files were not compared by their rows. */
  static final FoundFile SEAL =
      new FoundFile(
          new ObjectStore.Version("", 0, ""),
          0,
          0,
          new int[0],
          new int[0],
          new ValueRanges(ImmutableLongArray.of()),
          Fate.VOID,
          0);

  /** Returns one whose groups have yet to get their turns. */
  static FoundFile of(ParquetInput file, FileColumns columns) {
    return new FoundFile(
        file.object(),
        file.footerChecksum(),
        file.checksum(),
        file.groupRows(),
        new int[0],
        ValueRanges.of(columns),
        Fate.PRESENT,
        0);
  }

  String name() {
    return object.name();
  }

  boolean isVoid() {
    return fate == Fate.VOID;
  }

  boolean hasRows() {
    return IntStream.of(groupRows).anyMatch(rows -> rows > 0);
  }

  FoundFile voided(int counters) {
    return new FoundFile(
        object, footerChecksum, checksum, groupRows, groupTurns, ranges, Fate.VOID, counters);
  }

  /**
   * Returns the list's note that it repeats the files at some places there. That is a void entry
   * whose groups have no rows, and those places for their turns.
   */
  FoundFile noteOfRepeating(int[] origins) {
    return new FoundFile(
        object, footerChecksum, checksum, new int[origins.length], origins, ranges, Fate.VOID, 0);
  }

  /** Undoes {@link #noteOfRepeating}, for an entry that is like a file with rows. */
  IntStream notedOrigins() {
    return isVoid() && !hasRows() ? IntStream.of(groupTurns) : IntStream.empty();
  }

  FoundFile with(Fate other) {
    return new FoundFile(
        object, footerChecksum, checksum, groupRows, groupTurns, ranges, other, countersBefore);
  }

  FoundFile withTurns(int[] turns) {
    return new FoundFile(
        object, footerChecksum, checksum, groupRows, turns, ranges, fate, countersBefore);
  }

  /** Returns whether it can stand in for the other, as a mended copy does. */
  boolean hasFooterOf(FoundFile other) {
    return footerChecksum == other.footerChecksum && Arrays.equals(groupRows, other.groupRows);
  }

  /** What a copy of a file has of it. */
  record Likeness(long bytes, int footerChecksum, int checksum) {}

  Likeness likeness() {
    return new Likeness(object.bytes(), footerChecksum, checksum);
  }

  /**
   * Returns whether a file that is like it must give the same rows. Equal footers do not prove that
   * it has the same bytes.
   */
  boolean isSurely(FoundFile like) {
    return (object.bytes() <= ParquetInput.SMALL_BYTES
            || object.version().equals(like.object.version()))
        && FileColumns.valuedFolders(name()).equals(FileColumns.valuedFolders(like.name()));
  }

  /** Returns whether it has another's name, and all numbers of its folders, such as a date's. */
  boolean hasNameOf(FoundFile other) {
    return name().replaceAll(".*/", "").equals(other.name().replaceAll(".*/", ""))
        && Multisets.containsOccurrences(numbersInPath(), other.numbersInPath());
  }

  private Multiset<String> numbersInPath() {
    return HashMultiset.create(Splitter.onPattern("\\D+").omitEmptyStrings().split(name()));
  }

  long rows() {
    return IntStream.of(groupRows).asLongStream().sum();
  }

  static long rowsIn(List<FoundFile> files) {
    return files.stream().mapToLong(FoundFile::rows).sum();
  }

  List<FoundFile> rivalsAmong(List<FoundFile> files) {
    return files.stream().filter(this::isRivalOf).toList();
  }

  boolean isRivalOf(FoundFile other) {
    return mayShareRowWith(other) && !object.equals(other.object);
  }

  boolean mayShareRowWith(FoundFile other) {
    return ranges.meet(other.ranges) && hasRows() && other.hasRows();
  }
}
