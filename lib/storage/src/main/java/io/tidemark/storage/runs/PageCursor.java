package io.tidemark.storage.runs;

import io.tidemark.storage.KeyRange;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Goes through a range of one listing's pages, in either direction. It keeps its last page. */
final class PageCursor {
  private static final long NO_PAGE = -1;

  /** Each entry's start follows from the last one's, so a seek finds only those that it passes. */
  private static final int ENTRIES_AT_ONCE = 16;

  byte[] data = new byte[0];

  /** Where the present entry lies. */
  int at;

  /** Whether it reads the second of two epochs that are compared. */
  final boolean isOther;

  private char[] starts = new char[256];
  private int pageBytes;

  /** How many entries have their starts noted, and where the next one lies. */
  private int count;

  private int countedBytes;
  private final byte[] bound = new byte[Entry.MAX_ROW_BYTES + 1 + Entry.SLACK];
  private long heldId = NO_PAGE;
  private Listing pages = Listing.EMPTY;
  private @Nullable Listing skipped;
  private KeyRange range = KeyRange.ALL;
  private int step;
  private int firstSlot;
  private int lastSlot;
  private int slot;
  private int index;
  private int endIndex;

  PageCursor(boolean isOther) {
    this.isOther = isOther;
  }

  /** Lets go of the page, since ids tell pages apart only within one table. */
  void forget() {
    heldId = NO_PAGE;
  }

  /**
   * Turns to the first page of a range, and returns whether there is one.
   *
   * @param others pages to pass over
   */
  boolean open(Listing listing, @Nullable Listing others, KeyRange keys, boolean backward) {
    pages = listing;
    skipped = others;
    range = keys;
    step = backward ? -1 : 1;
    firstSlot = listing.slotOf(keys.from());
    lastSlot = listing.count == 0 ? -1 : listing.slotBefore(keys.to());
    slot = (backward ? lastSlot : firstSlot) - step;
    return nextPage();
  }

  /** Turns to the next page, which it must then {@link #enter}. Returns false at the end. */
  boolean nextPage() {
    do {
      slot += step;
      if (slot < firstSlot || slot > lastSlot) {
        return false;
      }
    } while (skipped != null && skipped.contains(pageId()));
    return true;
  }

  long pageId() {
    return pages.id(slot);
  }

  boolean holdsPage() {
    return heldId == pageId();
  }

  void hold(BytesVector found, int row) {
    int length = found.lengths[row];
    if (data.length < length + Entry.SLACK) {
      data = new byte[length + length / 4 + Entry.SLACK];
    }
    System.arraycopy(found.data, found.starts[row], data, 0, length);
    heldId = pageId();
    pageBytes = length;
    count = 0;
    countedBytes = 0;
  }

  /** Goes to the first entry of the page that it holds, and returns whether the range has any. */
  boolean enter() {
    byte[] to = range.to();
    int low = slot == firstSlot ? countBefore(range.from(), 0) : 0;
    int high = slot == lastSlot && to != null ? countBefore(to, low) : noteStarts(pageBytes);
    index = step > 0 ? low - 1 : high;
    endIndex = step > 0 ? high : low - 1;
    return low < high && nextEntry();
  }

  /** Returns false at the end of the page. */
  boolean nextEntry() {
    index += step;
    if (index == endIndex) {
      return false;
    }
    at = starts[index];
    return true;
  }

  /** Notes the starts of up to so many more entries, and returns how many it then has. */
  private int noteStarts(int more) {
    int entries = count;
    int start = countedBytes;
    for (int end = entries + more; entries < end && start < pageBytes; ) {
      if (entries == starts.length) {
        starts = Arrays.copyOf(starts, 2 * entries);
      }
      starts[entries++] = (char) start;
      start += Entry.size(data, start);
    }
    countedBytes = start;
    count = entries;
    return entries;
  }

  /** Returns how many entries come before a key, which are at least {@code low}. */
  private int countBefore(byte[] key, int low) {
    // No more of it can matter to a short row.
    int length = Math.min(key.length, Entry.MAX_ROW_BYTES + 1);
    System.arraycopy(key, 0, bound, 0, length);
    while (countedBytes < pageBytes && (count == low || isBefore(count - 1, length))) {
      low = count;
      var _ = noteStarts(ENTRIES_AT_ONCE);
    }
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isBefore(middle, length)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isBefore(int entry, int boundLength) {
    return Entry.compareWith(data, starts[entry], bound, 0, boundLength) < 0;
  }
}
