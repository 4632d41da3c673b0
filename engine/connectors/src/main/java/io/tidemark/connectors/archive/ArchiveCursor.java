package io.tidemark.connectors.archive;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.SourceType;
import io.tidemark.connectors.records.RawRecord;
import io.tidemark.plan.catalog.ArchiveOptions;
import io.tidemark.plan.progress.ArchiveStanding;
import io.tidemark.runtime.ObjectStoreFailure;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition of an archive forwards. One thread uses it at a time, and its calls block.
 */
public final class ArchiveCursor {

  /** So many small files end a read, so that their records are not kept waiting. */
  private static final int MOST_FILES = 16;

  private final ArchiveStore store;
  private final List<FileChain> chains;
  private final int partition;
  private @Nullable PartitionArchive files;
  private @Nullable Place place;

  /** Reads what the files of one mirror borrow. */
  private @Nullable ArchiveCursor lender;

  private record Place(FileChain chain, ArchiveFile file) {
    boolean has(long offset) {
      return offset >= file.summary.first()
          && offset < Math.min(file.summary.next(), chain.endOffset());
    }
  }

  public ArchiveCursor(
      ArchiveOptions options, SourceType.Surroundings node, String identity, int partition) {
    this(FileChain.allOf(ArchiveStore.of(options, node), identity, partition), partition);
  }

  ArchiveCursor(List<FileChain> chains, int partition) {
    store = chains.getFirst().store();
    this.chains = chains;
    this.partition = partition;
  }

  /**
   * Reads from an offset on, until it has about so many bytes or has passed another offset.
   *
   * @throws ObjectStoreFailure a loss, which names the file, if the archive lacks the first record,
   *     or any failure if the right does not reach it
   */
  public Piece read(long offset, long enoughOffset, long enoughBytes, ReadingRights.Right right) {
    if (offset >= right.before()) {
      place = placeOf(offset);
      throw new ObjectStoreFailure(
          requireNonNullElse(
              right.refusal(), "its files are yet to be compared with what the source counts"),
          right.refusal() == null);
    }
    Piece piece = readInOneFile(offset, right.before(), enoughBytes);
    try {
      for (int count = 1;
          count < MOST_FILES
              && piece.next() < Math.min(enoughOffset, right.before())
              && piece.heapBytes() < enoughBytes / 2;
          count++) {
        piece =
            piece.then(
                readInOneFile(piece.next(), right.before(), enoughBytes - piece.heapBytes()));
      }
    } catch (ObjectStoreFailure _) {
      // The next read meets it again, once these records are delivered.
    }
    return piece;
  }

  /**
   * Returns the first offset, at or after this one, that lies in the last stretch which the archive
   * has without a hole, or {@link Long#MAX_VALUE}.
   */
  public long coveredFrom(long offset) {
    if (files == null) {
      files = new PartitionArchive(chains, partition);
    }
    if (!files.isSearched() || offset >= files.extent(Ownership.Right.NONE, 0).next()) {
      files.look(false);
    }
    ArchiveStanding.Extent extent = files.extent(Ownership.Right.NONE, 0);
    long first = Math.max(offset, extent.first());
    return first < extent.next() ? first : Long.MAX_VALUE;
  }

  /** Lends out the records between two offsets. */
  void forEach(long from, long to, Consumer<RawRecord> visitor) {
    for (long offset = from; offset < to; ) {
      Piece piece = readInOneFile(offset, to, 0);
      piece.forEach(offset, visitor);
      offset = piece.next();
    }
    // A worker has such a cursor for each of its partitions.
    place = null;
    lender = null;
  }

  Piece readInOneFile(long offset, long to, long enoughBytes) {
    Place at = placeOf(offset);
    place = at;
    if (offset < at.file.summary.wholeFrom()) {
      throw ObjectStoreFailure.unreadable(
          "compaction had removed records before %s/%s was written"
              .formatted(store.options().url(), at.file.summary.name()));
    }
    long end = Math.min(to, at.chain.endOffset());
    if (!at.file.summary.isBorrowed()) {
      return at.file.read(offset, end, enoughBytes);
    }
    int lenders = chains.indexOf(at.chain);
    if (lender == null || lender.chains.size() != lenders) {
      lender = new ArchiveCursor(FileChain.lendersTo(chains.subList(0, lenders + 1)), partition);
    }
    return lender.readInOneFile(offset, Math.min(end, at.file.summary.next()), enoughBytes);
  }

  private Place placeOf(long offset) {
    Place last = place;
    if (last != null && last.has(offset)) {
      return last;
    }
    ArchiveFile following =
        last == null || last.file.summary.next() != offset ? null : last.chain.find(offset);
    if (last != null && following != null && new Place(last.chain, following).has(offset)) {
      return new Place(last.chain, following);
    }
    ObjectStoreFailure failure = null;
    // The topic that the source reads now has the last word.
    for (FileChain chain : chains.reversed()) {
      if (offset < chain.endOffset()) {
        ArchiveFile file = chain.lastUpTo(offset);
        if (file != null && new Place(chain, file).has(offset)) {
          return new Place(chain, file);
        }
        failure = whyLacking(chain, file, offset);
        // A mirror's files begin where the earlier ones end.
        if (file != null
            && (offset >= file.summary.first() || !file.summary.name().equals(chain.nameOf(0)))) {
          break;
        }
      }
    }
    throw requireNonNull(failure);
  }

  private ObjectStoreFailure whyLacking(
      FileChain chain, @Nullable ArchiveFile before, long offset) {
    if (before != null && offset < before.summary.first()) {
      return ObjectStoreFailure.unreadable(
          "%s/%s begins only at offset %d"
              .formatted(store.options().url(), before.summary.name(), before.summary.first()));
    }
    ChainEnd expired = chain.expired();
    long floor = expired == null ? 0 : expired.next();
    return offset < floor
        ? ObjectStoreFailure.unreadable(
            "the archive's records before offset %d have passed archive_keep".formatted(floor))
        : store.missing(chain.nameOf(before == null ? floor : before.summary.next()));
  }
}
