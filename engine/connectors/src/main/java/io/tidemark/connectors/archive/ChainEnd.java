package io.tidemark.connectors.archive;

import org.jspecify.annotations.Nullable;

/**
 * What a partition's files come to, up to and including one of them. See {@link FileSummary}.
 *
 * @param bytes the size of all those, also of the ones that are deleted
 */
record ChainEnd(
    long next,
    int mark,
    long wholeFrom,
    FileSummary.@Nullable Hole hole,
    long bytes,
    long writer,
    boolean isBorrowed) {
  static ChainEnd after(FileSummary file, int size) {
    return new ChainEnd(
        file.next(),
        file.mark(),
        file.wholeFrom(),
        file.hole(),
        file.bytesBefore() + size,
        file.writer(),
        file.isBorrowed());
  }
}
