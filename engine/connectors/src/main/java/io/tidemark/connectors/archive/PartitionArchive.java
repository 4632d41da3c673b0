package io.tidemark.connectors.archive;

import io.tidemark.connectors.topic.TopicReader;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.ArchiveStanding;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a worker knows of one partition's files. One thread uses it at a time, and its calls block.
 */
final class PartitionArchive {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionArchive.class);

  /** So many files expire at a time, so that writing gets its turn. */
  private static final int MOST_EXPIRING = 200;

  /** The hashes of records take more memory than a file of them. */
  private static final int BORROWED_SHARE = 8;

  private final int partition;
  private final List<Known> chains;
  private final Agreement agreement;

  private static final class Known {
    final FileChain chain;
    boolean isSearched;
    @Nullable ChainEnd expired;
    @Nullable ChainEnd last;

    /**
     * The {@link FileSummary#newestMillis} of the file after those that have expired, once known.
     */
    long oldestMillis = Long.MIN_VALUE;

    Known(FileChain chain) {
      this.chain = chain;
    }
  }

  PartitionArchive(ArchiveStore store, String identity, int partition) {
    this(FileChain.allOf(store, identity, partition), partition);
  }

  PartitionArchive(List<FileChain> all, int partition) {
    this.partition = partition;
    chains = all.stream().map(Known::new).toList();
    agreement =
        new Agreement(
            partition, new ArchiveCursor(all, partition), all.getFirst().store().options().url());
  }

  /** Finds the files that others have written, and perhaps also which they have let expire. */
  void look(boolean atExpiry) {
    for (Known known : chains) {
      if (atExpiry || !known.isSearched) {
        known.expired = known.chain.expired();
        ArchiveFile newest = known.isSearched ? null : known.chain.lastUpTo(Long.MAX_VALUE);
        known.last = newest == null ? known.last : newest.end();
        if (known.expired != null && nextOf(known.last) < known.expired.next()) {
          known.last = known.expired;
        }
        known.isSearched = true;
      }
      for (ArchiveFile file = known.chain.find(nextOf(known.last));
          file != null;
          file = known.chain.find(nextOf(known.last))) {
        known.last = file.end();
      }
    }
  }

  boolean isSearched() {
    return chains.getLast().isSearched;
  }

  /**
   * Returns the last stretch without a hole. Before any file, it is empty, and lies at the start.
   */
  ArchiveStanding.Extent extent(Ownership.Right right, long seenLogStart) {
    long first = right.startOf(partition);
    long next = first;
    long bytes = 0;
    FileSummary.Hole hole = null;
    for (Known known : chains) {
      ChainEnd last = known.last;
      if (last != null) {
        long end = Math.min(last.next(), known.chain.endOffset());
        long from = Math.min(end, Math.max(last.wholeFrom(), nextOf(known.expired)));
        first = from > next ? from : Math.min(first, from);
        next = end;
        bytes += last.bytes() - (known.expired == null ? 0 : known.expired.bytes());
        hole = last.hole() == null ? hole : last.hole();
      } else {
        first = Math.min(first, known.chain.endOffset());
        next = Math.min(next, known.chain.endOffset());
      }
    }
    return new ArchiveStanding.Extent(
        partition,
        first,
        next,
        agreement.before(),
        bytes,
        seenLogStart,
        hole == null || hole.owner() != right.owner() ? null : describe(hole));
  }

  /** Fails if the files end before an offset that they are known to have reached. */
  void requireUpTo(long offset, Ownership.Right right) {
    if (extent(right, 0).next() < offset) {
      look(false);
    }
    if (extent(right, 0).next() < offset) {
      Known known = chains.getLast();
      throw known.chain.store().missing(known.chain.nameOf(nextOf(known.last)));
    }
  }

  /** See {@link Agreement#extend}. */
  void compare(ArchiveOrder order, Ownership.Right right, RecordCopier copier) {
    ArchiveStanding.Extent all = extent(right, 0);
    agreement.holdsBefore(order.agreed()[partition]);
    for (Known known : chains.reversed()) {
      if (known.last != null) {
        agreement.extend(
            order,
            new Agreement.Stretch(all.first(), all.next(), known.last, known == chains.getLast()),
            copier);
        return;
      }
    }
    agreement.holdsBefore(all.next());
  }

  /** Adds a file with committed records, and returns whether any are left. */
  boolean append(ArchiveOrder order, Ownership.Right right, RecordCopier copier, int mostBytes) {
    ArchiveStanding.Extent before = extent(right, 0);
    long committed = order.offsets()[partition];
    if (committed <= before.next() || agreement.before() < before.next()) {
      return false;
    }
    long first = Math.clamp(order.logStart(partition), before.next(), committed);
    Known known = chains.getLast();
    ChainEnd last = known.last;
    if (first == before.next()
        && (last == null || last.isBorrowed())
        && borrow(order, first, copier, mostBytes)) {
      return nextOf(known.last) < committed;
    }
    int mark = last != null && last.next() == first ? last.mark() : TopicReader.NO_MARK;
    RecordCopier.Copy copy =
        copier.copy(order, new RecordCopier.Place(partition, first, mark), mostBytes);
    long lostBefore = copy.isThinned() ? copy.next() : first;
    FileSummary.Hole hole = last == null ? null : last.hole();
    // What compaction had removed before the archive began is no hole in it.
    if (first > before.next() || (copy.isThinned() && before.next() > before.first())) {
      hole = new FileSummary.Hole(before.next(), lostBefore, right.owner());
      LOG.warn("The archive of {} has a hole: {}", order.source(), describe(hole));
    }
    FileSummary summary =
        new FileSummary(
            known.chain.nameOf(nextOf(last)),
            first,
            copy.next(),
            copy.mark(),
            last == null || lostBefore > before.next() ? lostBefore : last.wholeFrom(),
            hole,
            copy.draft().newestMillis(),
            last == null ? 0 : last.bytes(),
            order.writer(),
            false,
            copy.draft().end());
    create(summary, copy.draft());
    return nextOf(known.last) < committed;
  }

  /**
   * Adds a file without rows for the next records of a mirror, as far as the files of the topic
   * before have them already, and returns whether they have any.
   */
  private boolean borrow(ArchiveOrder order, long first, RecordCopier copier, int mostBytes) {
    Known lender = chains.size() < 2 ? null : chains.get(chains.size() - 2);
    if (lender == null
        || lender.last == null
        || first >= lender.last.next()
        || first < Math.max(lender.last.wholeFrom(), nextOf(lender.expired))) {
      return false;
    }
    Piece piece =
        new ArchiveCursor(
                FileChain.lendersTo(chains.stream().map(each -> each.chain).toList()), partition)
            .readInOneFile(first, order.offsets()[partition], mostBytes / BORROWED_SHARE);
    Digests archived = new Digests(false);
    Digests logged = new Digests(false);
    piece.forEach(first, archived::add);
    RecordCopier.Place end =
        copier.visit(order, partition, first, piece.next(), logged::add, () -> false);
    long next = archived.firstDifference(logged, end.offset());
    if (next == first) {
      return false;
    }
    Known known = chains.getLast();
    ChainEnd last = known.last;
    FileDraft empty = new FileDraft(partition, 0, "");
    create(
        new FileSummary(
            known.chain.nameOf(nextOf(last)),
            first,
            next,
            next == end.offset() ? end.mark() : TopicReader.NO_MARK,
            last == null ? first : last.wholeFrom(),
            null,
            Math.min(archived.newestMillis, copier.nowMillis(order)),
            last == null ? 0 : last.bytes(),
            order.writer(),
            true,
            empty.end()),
        empty);
    return true;
  }

  private void create(FileSummary summary, FileDraft draft) {
    Known known = chains.getLast();
    byte[] file = draft.toFile(summary);
    if (known.chain.store().objects().create(summary.name(), file)) {
      known.last = ChainEnd.after(summary, file.length);
      agreement.holdsBefore(summary.next());
    } else {
      look(true);
    }
  }

  /** Deletes the oldest files, as far as all their records are from before a time. */
  void expire(long beforeMillis) {
    for (Known known : chains) {
      ChainEnd gone = known.expired;
      for (int files = 0;
          nextOf(gone) < nextOf(known.last) && known.oldestMillis < beforeMillis;
          files++) {
        if (files == MOST_EXPIRING) {
          break;
        }
        ArchiveFile oldest = known.chain.find(nextOf(gone));
        if (oldest == null) {
          // Another writer may have deleted it.
          look(true);
          if (nextOf(known.expired) <= nextOf(gone)) {
            throw known.chain.store().missing(known.chain.nameOf(nextOf(gone)));
          }
          return;
        }
        known.oldestMillis = oldest.summary.newestMillis();
        gone = known.oldestMillis < beforeMillis ? oldest.end() : gone;
      }
      if (gone != null && nextOf(gone) > nextOf(known.expired)) {
        // If the call fails, all is looked at again.
        long oldestMillis = known.oldestMillis;
        known.oldestMillis = Long.MIN_VALUE;
        known.chain.expire(gone);
        known.expired = gone;
        known.oldestMillis = oldestMillis;
      }
      if (nextOf(gone) < nextOf(known.last)) {
        return;
      }
    }
  }

  private String describe(FileSummary.Hole hole) {
    return "Kafka had removed records from offset %d up to %d of partition %d before they were archived"
        .formatted(hole.from(), hole.to(), partition);
  }

  private static long nextOf(@Nullable ChainEnd end) {
    return end == null ? 0 : end.next();
  }
}
