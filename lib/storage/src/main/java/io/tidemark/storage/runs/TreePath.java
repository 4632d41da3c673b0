package io.tidemark.storage.runs;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes from a tree's root down to one end of a range. They have all entries of a first part of
 * that range. It reads no node or page again that the last part had too, and belongs to one thread.
 */
final class TreePath {
  private final List<Level> levels = new ArrayList<>();
  private final BytesVector keys = new BytesVector();
  private final BytesVector found = new BytesVector();
  private final List<PageCursor> opened = new ArrayList<>();
  private final List<PageCursor> waiting = new ArrayList<>();
  private final boolean isOther;
  private @Nullable ShardReader reader;
  private WeakReference<@Nullable ShardReader> lastReader = new WeakReference<>(null);
  private @Nullable TableId table;
  private int depth;
  private int slot;
  private byte[] from = Listing.NO_FENCE;
  private byte @Nullable [] to;

  private static final class Level {
    final BytesVector bytes = new BytesVector();

    /** One for the children, and one for each run. */
    final List<PageCursor> cursors = new ArrayList<>();

    RunNode node = RunNode.EMPTY;
    long id;
  }

  /** Makes a path for the epoch that is read, or for another that it is compared with. */
  TreePath(boolean isOther) {
    this.isOther = isOther;
  }

  /** Keeps what it holds if the epoch and the table are those of the last read. */
  void begin(ShardReader shard, TableId inRuns) {
    boolean isKnown =
        lastReader.refersTo(shard)
            && !(shard instanceof ShardWriter)
            && inRuns.pages().equals(table);
    reader = shard;
    if (isKnown) {
      return;
    }
    lastReader = new WeakReference<>(shard);
    table = inRuns.pages();
    for (Level level : levels) {
      level.id = 0;
      level.cursors.forEach(PageCursor::forget);
    }
  }

  /** Lets go of the shard. */
  void end() {
    reader = null;
  }

  /** Goes down as far as it can, and returns the part of the range that it then covers. */
  KeyRange descend(KeyRange range, boolean backward) {
    startAtRoot(range);
    while (heightAboveNodes() > 0) {
      choose(backward);
      enterChosen();
    }
    return covered();
  }

  void startAtRoot(KeyRange range) {
    from = range.from();
    to = range.to();
    depth = -1;
    enter(RunNode.ROOT_ID);
  }

  KeyRange covered() {
    return new KeyRange(from, to);
  }

  private RunNode node() {
    return levels.get(depth).node;
  }

  /** Returns the last node's height, or 0 if it has no nodes as children. */
  int heightAboveNodes() {
    return node().height() > 1 && node().children().count > 0 ? node().height() : 0;
  }

  /** Narrows the range to one child of the last node, and returns that one's stamp. */
  long choose(boolean backward) {
    Listing children = node().children();
    int first = children.slotOf(from);
    int last = children.slotBefore(to);
    slot = backward ? last : first;
    if (first < last && backward) {
      from = children.fence(last);
    } else if (first < last) {
      to = children.fence(first + 1);
    }
    return children.stamp(slot);
  }

  void enterChosen() {
    enter(node().children().id(slot));
  }

  private void enter(long id) {
    if (++depth == levels.size()) {
      levels.add(new Level());
    }
    Level level = levels.get(depth);
    if (level.id != id) {
      level.id = 0;
      keys.clear();
      RunNode.addKey(keys, id);
      get(level.bytes, id == RunNode.ROOT_ID);
      level.bytes.reserveBytes(Long.BYTES);
      level.node =
          level.bytes.isNull(0)
              ? RunNode.EMPTY
              : RunNode.decode(level.bytes.data, level.bytes.starts[0]);
      level.id = id;
    }
  }

  private void get(BytesVector values, boolean mayLack) {
    values.clear();
    requireNonNull(reader).get(requireNonNull(table), keys, values);
    if (values.hasNulls && !mayLack) {
      throw new InvariantViolation(table + " lacks a page");
    }
  }

  /**
   * Adds a cursor for each listing that has entries in a range, which this must cover.
   *
   * @param other a path in another epoch, whose pages are left out
   */
  void addCursors(
      KeyRange range, boolean backward, @Nullable TreePath other, List<PageCursor> out) {
    opened.clear();
    for (int i = 0; i <= depth; i++) {
      Level level = levels.get(i);
      List<RunNode.Run> runs = level.node.runs();
      while (level.cursors.size() <= runs.size()) {
        level.cursors.add(new PageCursor(isOther));
      }
      if (level.node.height() == 1) {
        Listing theirs =
            other == null || other.node().height() > 1 ? null : other.node().children();
        if (level.cursors.getFirst().open(level.node.children(), theirs, range, backward)) {
          opened.add(level.cursors.getFirst());
        }
      }
      for (int run = 0; run < runs.size(); run++) {
        Listing pages = runs.get(run).pages();
        PageCursor cursor = level.cursors.get(run + 1);
        if ((other == null || !other.hasRun(pages)) && cursor.open(pages, null, range, backward)) {
          opened.add(cursor);
        }
      }
    }
    fetch(opened);
    for (PageCursor cursor : opened) {
      if (cursor.enter() || turnPage(cursor)) {
        out.add(cursor);
      }
    }
  }

  private boolean hasRun(Listing pages) {
    for (int i = 0; i <= depth; i++) {
      for (RunNode.Run run : levels.get(i).node.runs()) {
        if (run.pages().id(0) == pages.id(0)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Takes one of its cursors to the next page with an entry, and returns false at the end. */
  boolean turnPage(PageCursor cursor) {
    while (cursor.nextPage()) {
      fetch(List.of(cursor));
      if (cursor.enter()) {
        return true;
      }
    }
    return false;
  }

  /** Gets the cursors' pages together, so that their cache misses overlap. */
  private void fetch(List<PageCursor> cursors) {
    waiting.clear();
    keys.clear();
    for (PageCursor cursor : cursors) {
      if (!cursor.holdsPage()) {
        waiting.add(cursor);
        RunNode.addKey(keys, cursor.pageId());
      }
    }
    if (!waiting.isEmpty()) {
      get(found, false);
      for (int i = 0; i < waiting.size(); i++) {
        waiting.get(i).hold(found, i);
      }
    }
  }
}
