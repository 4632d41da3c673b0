package io.tidemark.connectors.archive;

import io.tidemark.connectors.kafka.batch.Marks;
import io.tidemark.connectors.records.TailPrint;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.runtime.ObjectStoreFailure;
import org.jspecify.annotations.Nullable;

/**
 * Finds out how far one partition's files have the records that a source counts. A truncated log
 * grows back with other records, so files that another source or cluster has written may have what
 * this one has never seen. Files go on from each other, so a match at one offset holds for all
 * before it. One thread uses it at a time, and its calls block.
 */
final class Agreement {
  /** So many offsets are compared with the topic. */
  private static final int WINDOW = 1024;

  private final int partition;
  private final ArchiveCursor cursor;
  private final String url;
  private long before;
  private @Nullable ObjectStoreFailure difference;

  /**
   * The last stretch of files without a hole.
   *
   * @param isOfPresentTopic false if the source has gone over to a mirror since its last file
   */
  record Stretch(long first, long next, ChainEnd last, boolean isOfPresentTopic) {}

  Agreement(int partition, ArchiveCursor cursor, String url) {
    this.partition = partition;
    this.cursor = cursor;
    this.url = url;
  }

  /** Returns the offset before which the source may read the files, and after which add to them. */
  long before() {
    return before;
  }

  void holdsBefore(long offset) {
    before = Math.max(before, offset);
  }

  /**
   * Extends it to all that the source has counted, or can no longer get from the topic.
   *
   * @throws ObjectStoreFailure if the files differ or nothing shows that they do not
   */
  void extend(ArchiveOrder order, Stretch files, RecordCopier topic) {
    long committed = order.offsets()[partition];
    long logStart = order.logStart(partition);
    long counted = Math.min(files.next, committed);
    long needed = Math.min(files.next, order.neededBefore(partition));
    if (before >= needed) {
      return;
    } else if (difference != null) {
      throw difference;
    } else if (before < counted && !hasCounted(order, files, topic, counted)) {
      return;
    }
    holdsBefore(counted);
    if (before < needed && order.logStarts().length == 0) {
      return;
    } else if (before < needed && logStart < files.next) {
      // The source will go from the files over to the topic there, at the latest.
      long from = order.mayBeThinned() ? Math.max(committed, files.next - WINDOW) : 0;
      from = Math.max(from, Math.max(logStart, files.first));
      var _ = sharesRecords(order, topic, from, files.next, !order.mayBeThinned());
    }
    holdsBefore(needed);
  }

  /** Returns false while the brokers do not say what they have. */
  private boolean hasCounted(ArchiveOrder order, Stretch files, RecordCopier topic, long end) {
    long committed = order.offsets()[partition];
    long logStart = order.logStart(partition);
    if ((files.last.writer() == order.writer() && end == files.next)
        || end <= Math.max(files.first, order.origins()[partition])) {
      return true;
    }
    TopicState state = TopicState.of(order.connector()).inTopicOf(order.source());
    long print = partition < state.tailPrints().length ? state.tailPrints()[partition] : 0;
    long printed = TailPrint.firstOffsetOf(print, committed);
    if (end == committed && print != 0 && printed >= files.first) {
      TailPrint archived = new TailPrint();
      cursor.forEach(printed, end, archived::add);
      requireSame(archived.packed() == print, end);
      return true;
    }
    int leader = Marks.leaderEpoch(files.last.mark());
    if (files.isOfPresentTopic
        && leader >= 0
        && partition < state.marks().length
        && leader == Marks.leaderEpoch(state.marks()[partition])) {
      // One leader's log has had both.
      return true;
    } else if (order.logStarts().length == 0) {
      return false;
    }
    long from = Math.max(Math.max(files.first, logStart), end - WINDOW);
    // No reader gets past the hole that follows such files.
    if (logStart > files.next || (from < end && sharesRecords(order, topic, from, end, false))) {
      return true;
    }
    throw refusal(
        "may have other records before offset %d of partition %d than the source has counted, and the topic has none left to compare"
            .formatted(end, partition));
  }

  /** Fails if the topic has other records there, and returns whether it has any. */
  private boolean sharesRecords(
      ArchiveOrder order, RecordCopier topic, long from, long to, boolean oneWillDo) {
    boolean hasTimes = Mirrors.of(order.source().options()).followed().isEmpty();
    Digests logged = new Digests(hasTimes);
    Digests archived = new Digests(hasTimes);
    long end =
        topic
            .visit(
                order,
                partition,
                from,
                Math.min(to, from + WINDOW),
                logged::add,
                () -> oneWillDo && !logged.isEmpty())
            .offset();
    cursor.forEach(from, end, archived::add);
    requireSame(archived.includes(logged), end);
    return !logged.isEmpty();
  }

  private void requireSame(boolean isSame, long end) {
    if (!isSame) {
      difference =
          refusal(
              "has other records before offset %d of partition %d than the source counts, as after a truncation of the topic"
                  .formatted(end, partition));
      throw difference;
    }
  }

  private ObjectStoreFailure refusal(String reason) {
    return ObjectStoreFailure.unreadable("%s %s; set another url".formatted(url, reason));
  }
}
