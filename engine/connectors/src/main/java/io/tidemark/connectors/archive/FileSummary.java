package io.tidemark.connectors.archive;

import io.tidemark.connectors.topic.TopicReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a file of an archive says of itself and of the files before it. It is stored as JSON.
 *
 * @param name its name in the store, so that a file which was moved or copied is refused
 * @param first where its records begin. The offsets from that in its name up to here are lost.
 * @param next where they end, which is the name of the next file
 * @param mark tells whether the topic still goes on from there. See {@link TopicReader#mark}.
 * @param wholeFrom from where its partition's files have every record up to {@code next}
 * @param hole the last one in the partition, or null
 * @param newestMillis the latest record time, or when it was written if that is earlier
 * @param bytesBefore the size of all earlier files of the partition, also of those that are deleted
 * @param writer see {@link io.tidemark.plan.progress.ArchiveOrder#writer}
 * @param isBorrowed whether it is a mirror's and has no rows, since the files of the topic before
 *     have the same records
 */
record FileSummary(
    String name,
    long first,
    long next,
    int mark,
    long wholeFrom,
    @Nullable Hole hole,
    long newestMillis,
    long bytesBefore,
    long writer,
    boolean isBorrowed,
    List<Group> groups) {
  /**
   * Offsets of which records are missing.
   *
   * @param owner the number of the archive's owner that met it
   */
  record Hole(long from, long to, int owner) {}

  /**
   * A group of rows. It begins where the one before ends, or at the file's start.
   *
   * @param endByte where it ends in the file
   * @param checksum the CRC-32C of those bytes
   * @param first the offset of its first record
   * @param next the offset after its last record
   * @param baseMillis a time near those of its records, and not before 1970
   * @param recordBytes about how much memory its records take
   */
  record Group(
      int endByte,
      int checksum,
      long first,
      long next,
      long baseMillis,
      int rows,
      int recordBytes,
      boolean hasKeys,
      boolean hasHeaders) {}

  int startOf(int group) {
    return group == 0 ? 0 : groups.get(group - 1).endByte;
  }
}
