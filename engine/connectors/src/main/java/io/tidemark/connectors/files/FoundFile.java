package io.tidemark.connectors.files;

import io.tidemark.connectors.parquet.FileColumns;
import io.tidemark.connectors.parquet.ParquetInput;
import io.tidemark.runtime.ObjectStore;
import java.util.Arrays;
import java.util.List;

/**
 * A file as its source found it.
 *
 * @param checksum see {@link ParquetInput#checksum}
 * @param groupTurns for each group, how many of the source's are dealt before it
 * @param isVoid whether its offsets hold nothing, since it went before any view had counted it
 */
record FoundFile(
    ObjectStore.Version object,
    int footerChecksum,
    int checksum,
    int[] groupRows,
    int[] groupTurns,
    boolean isVoid) {
  /** Returns one whose groups have yet to get their turns. */
  static FoundFile of(ParquetInput file) {
    return new FoundFile(
        file.object(), file.footerChecksum(), file.checksum(), file.groupRows(), new int[0], false);
  }

  String name() {
    return object.name();
  }

  FoundFile voided() {
    return new FoundFile(object, footerChecksum, checksum, groupRows, groupTurns, true);
  }

  FoundFile withTurns(int[] turns) {
    return new FoundFile(object, footerChecksum, checksum, groupRows, turns, isVoid);
  }

  /** Returns whether it can stand in for the other, as a mended copy does. */
  boolean hasFooterOf(FoundFile other) {
    return footerChecksum == other.footerChecksum && Arrays.equals(groupRows, other.groupRows);
  }

  /** What a file keeps if it is moved, and still gives the same rows. */
  record Likeness(long bytes, int checksum, List<String> valuedFolders) {}

  Likeness likeness() {
    return new Likeness(object.bytes(), checksum, FileColumns.valuedFolders(name()));
  }

  /**
   * Returns whether a file that is like it must have its bytes. Equal footers do not prove that.
   */
  boolean isSurely(FoundFile like) {
    return object.bytes() <= ParquetInput.SMALL_BYTES
        || object.version().equals(like.object.version());
  }
}
