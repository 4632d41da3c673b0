package io.tidemark.query.write;

import static java.util.Objects.requireNonNull;

import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys that a table's latest writes of one kind have touched, by epoch. It forgets the oldest,
 * and then answers for those epochs that any key may have been among them.
 *
 * <p>It is stored as numbered pages. A page has groups of words: an epoch, a count, and as many
 * hashes.
 */
final class KeyLog {
  private static final int KEPT_WORDS = 1 << 18;

  /** A page is stored anew for each group that it gets, so only a short one gets more. */
  private static final int SHORT_PAGE_WORDS = 64;

  private static final int MAX_GROUP_KEYS = 4096;

  /** A page may have to be read from the disk before it can be deleted. */
  private static final int FORGOTTEN_PAGES_AT_ONCE = 256;

  private final Entries entries;
  private final byte tag;
  private long forgottenEpoch;
  private long firstPage;

  /** The pages from this one on belong to the write that is under way. */
  private long settledPages;

  private long nextPage;
  private long words;
  private long unsettledWords;

  /** Takes a number that tells its pages from the other entries. */
  KeyLog(Entries entries, int tag) {
    this.entries = entries;
    this.tag = (byte) tag;
  }

  void readFrom(WireReader in) {
    forgottenEpoch = in.readLong();
    firstPage = in.readLong();
    settledPages = in.readLong();
    nextPage = in.readLong();
    words = in.readLong();
    unsettledWords = in.readLong();
  }

  void writeTo(WireWriter out) {
    out.writeLong(forgottenEpoch)
        .writeLong(firstPage)
        .writeLong(settledPages)
        .writeLong(nextPage)
        .writeLong(words)
        .writeLong(unsettledWords);
  }

  /**
   * Returns whether a write that has ended may have had one of some sorted keys, after an epoch.
   */
  boolean mayHave(long[] keys, long sinceEpoch) {
    if (keys.length == 0) {
      return false;
    }
    if (forgottenEpoch > sinceEpoch) {
      return true;
    }
    for (long number = settledPages - 1; number >= firstPage; number--) {
      long[] page = read(number);
      for (int group = 0; group < page.length; group = endOf(page, group)) {
        for (int at = group + 2; page[group] > sinceEpoch && at < endOf(page, group); at++) {
          if (Arrays.binarySearch(keys, page[at]) >= 0) {
            return true;
          }
        }
      }
      if (page[0] <= sinceEpoch) {
        break;
      }
    }
    return false;
  }

  /**
   * Adds keys of the write that is under way.
   *
   * @param whole whether they are all of its keys, so that it has nothing left to check
   */
  void add(long[] keys, long epoch, boolean whole) {
    for (int from = 0; from < keys.length; from += MAX_GROUP_KEYS) {
      int count = Math.min(MAX_GROUP_KEYS, keys.length - from);
      unsettledWords += 2 + count;
      if (unsettledWords > KEPT_WORDS) {
        return;
      }
      long[] last = nextPage > (whole ? firstPage : settledPages) ? read(nextPage - 1) : null;
      long[] before = last != null && last.length < SHORT_PAGE_WORDS ? last : WrittenKeys.NONE;
      ByteBuffer page = ByteBuffer.allocate(Long.BYTES * (before.length + 2 + count));
      page.asLongBuffer().put(before).put(epoch).put(count).put(keys, from, count);
      entries.put(keyOf(before.length == 0 ? nextPage++ : nextPage - 1), page.array());
      words += 2 + count;
    }
  }

  /** Gives all keys of the large write that is under way to one epoch. */
  void postdate(long epoch) {
    for (long number = settledPages; number < nextPage && unsettledWords <= KEPT_WORDS; number++) {
      long[] page = read(number);
      for (int group = 0; group < page.length; group = endOf(page, group)) {
        page[group] = epoch;
      }
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * page.length);
      bytes.asLongBuffer().put(page);
      entries.put(keyOf(number), bytes.array());
    }
  }

  /** Ends the write that is under way, whose keys count from now on. */
  void settle(long epoch) {
    forgottenEpoch = unsettledWords > KEPT_WORDS ? epoch : forgottenEpoch;
    unsettledWords = 0;
    settledPages = nextPage;
    for (int i = 0; i < FORGOTTEN_PAGES_AT_ONCE && words > KEPT_WORDS; i++) {
      long[] page = read(firstPage);
      for (int group = 0; group < page.length; group = endOf(page, group)) {
        forgottenEpoch = Math.max(forgottenEpoch, page[group]);
      }
      words -= page.length;
      entries.put(keyOf(firstPage++), null);
    }
  }

  private static int endOf(long[] page, int group) {
    return group + 2 + (int) page[group + 1];
  }

  private long[] read(long number) {
    byte[] bytes = requireNonNull(entries.get(keyOf(number)));
    long[] page = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(page);
    return page;
  }

  private byte[] keyOf(long page) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(tag).putLong(page).array();
  }
}
