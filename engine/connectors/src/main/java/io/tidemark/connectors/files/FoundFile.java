package io.tidemark.connectors.files;

import io.tidemark.connectors.parquet.ParquetInput;
import io.tidemark.runtime.ObjectStore;
import java.util.Arrays;

/**
 * A file as its source found it.
 *
 * @param checksum see {@link ParquetInput#checksum}
 * @param isVoid whether its offsets hold nothing, since it went before any view had counted it
 */
record FoundFile(
    ObjectStore.Version object, int footerChecksum, int checksum, int[] groupRows, boolean isVoid) {
  static FoundFile of(ParquetInput file) {
    return new FoundFile(
        file.object(), file.footerChecksum(), file.checksum(), file.groupRows(), false);
  }

  String name() {
    return object.name();
  }

  FoundFile voided() {
    return new FoundFile(object, footerChecksum, checksum, groupRows, true);
  }

  /** Returns whether it can stand in for the other, as a mended copy does. */
  boolean hasFooterOf(FoundFile other) {
    return footerChecksum == other.footerChecksum && Arrays.equals(groupRows, other.groupRows);
  }
}
