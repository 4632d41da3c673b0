package io.tidemark.storage.runs;

import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.runs.RunNode.Run;
import io.tidemark.storage.runs.Summary.Debt;
import io.tidemark.storage.runs.Workbench.Share;
import io.tidemark.storage.runs.Workbench.Span;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * One turn's changes to a table's tree. A node keeps what it gets as runs, until they are worth
 * what it costs to rewrite the children that they reach. No node holds more than some hundred
 * kilobytes, and a turn merges only in proportion to its input, so no merge stalls an epoch however
 * large the table is.
 */
final class TreeUpdate {
  /** One row's update goes straight to its pages, so that reads of a calm table meet no runs. */
  static final int FEW_CHANGES = 2;

  /** A node that has this many times its share merges, whatever the budget says. */
  private static final int OVERDUE = 3;

  private final TreeShape shape;
  private final ShardWriter state;
  private final TableId table;
  private final Workbench bench;
  private final BytesVector keys;
  private final BytesVector values;
  private final Summary before;
  private final Room room;

  /**
   * The store takes the log's size for that of its next checkpoint, and splices make it far too
   * small. So the disks must have room for all of the table.
   */
  private final boolean splices;

  private long lastId;
  private long budgetBytes;
  private boolean isFew;

  /** The least debt that this turn works off. */
  private Debt paid = Debt.DUE;

  TreeUpdate(
      TreeShape shape,
      ShardWriter state,
      TableId table,
      Workbench bench,
      BytesVector values,
      Room room) {
    this.room = room;
    this.shape = shape;
    this.state = state;
    this.table = table.pages();
    this.bench = bench;
    this.values = values;
    keys = new BytesVector();
    before = Summary.read(state, table);
    lastId = before.lastId();
    splices = room.canSpare(Math.min(before.rows(), Integer.MAX_VALUE) * Entry.MAX_ROW_BYTES);
  }

  /** Adds changes, and returns how many they were. */
  int add(Span changes, long nowMicros) {
    long rows = before.rows();
    int count = 0;
    for (int at = changes.from(); at < changes.to(); at += Entry.size(bench.data, at), count++) {
      rows += Entry.weight(bench.data, at);
    }
    RunNode root = load(RunNode.ROOT_ID);
    isFew = count <= FEW_CHANGES;
    // Each level writes an entry about twice, and the pages at the bottom take it twice more.
    budgetBytes = shape.pageBytes() + (2L + 3L * root.height()) * changes.bytes();
    // With no merges at all, many nodes would become overdue together, and flood a short disk.
    while (budgetBytes > 0 && !room.mayTidy(budgetBytes)) {
      budgetBytes = budgetBytes > (long) shape.pages() * shape.pageBytes() ? budgetBytes / 2 : 0;
    }
    finish(update(root, changes), rows, isFew ? before.changedMicros() : nowMicros);
    return count;
  }

  /** Hands runs down until about so many bytes are written. */
  void settle(Debt debt, long bytes) {
    paid = debt;
    budgetBytes = bytes;
    finish(update(load(RunNode.ROOT_ID), Span.EMPTY), before.rows(), before.changedMicros());
  }

  private void finish(RunNode updated, long rows, long changedMicros) {
    RunNode root = updated;
    while (root.runs().isEmpty() && isTooWide(root)) {
      Listing.Builder parts = new Listing.Builder(true);
      store(root, ++lastId, Listing.NO_FENCE, parts);
      root = new RunNode(root.height() + 1, parts.build(), List.of());
    }
    while (root.runs().isEmpty() && root.height() > 1 && root.children().count == 1) {
      long only = root.children().id(0);
      root = load(only);
      put(only, RunNode.EMPTY);
    }
    put(RunNode.ROOT_ID, root);
    begin(Summary.ID);
    Debt debt = debtOf(root);
    long mostRows = debt == Debt.NONE ? rows : Math.max(rows, before.mostRows());
    values.add(new Summary(lastId, rows, mostRows, changedMicros, debt).encode());
    state.put(table, keys, values);
  }

  /** Returns what a node becomes with some changes. It may be empty, or too wide. */
  private RunNode update(RunNode node, Span changes) {
    int mark = bench.used;
    List<Share> shares = bench.cut(changes, node.children());
    RunNode updated;
    if (!handsDown(node, changes, shares.size())) {
      updated = workOffChildren(keep(node, changes, shares.size()));
    } else {
      if (!node.runs().isEmpty()) {
        shares = bench.cut(sum(node.runs(), changes), node.children());
        var _ = replacePages(pagesOf(node.runs()), Span.EMPTY, false);
      }
      updated =
          node.height() == 1
              ? new RunNode(1, mergeIntoPages(node.children(), shares), List.of())
              : updateChildren(new RunNode(node.height(), node.children(), List.of()), shares);
    }
    bench.used = mark;
    return updated;
  }

  private boolean handsDown(RunNode node, Span changes, int reach) {
    long bytes = node.runBytes() + changes.bytes();
    boolean isRipe =
        paid == Debt.RUNS
            || isTooWide(node)
            || bytes >= shape.bytesWorthHandingDown(node.height(), node.reachWith(reach));
    return (isFew && node.runs().isEmpty())
        || (isRipe && budgetBytes > 0)
        || bytes > OVERDUE * shape.bytesWorthHandingDown(node.height(), shape.width(node.height()));
  }

  private boolean isTooWide(RunNode node) {
    return node.children().count > shape.width(node.height());
  }

  private Debt debtOf(RunNode node) {
    Debt debt = Debt.NONE;
    if (!node.runs().isEmpty()) {
      boolean isDue =
          isTooWide(node)
              || node.runs().size() > shape.runs()
              || node.runBytes() >= shape.bytesWorthHandingDown(node.height(), node.reachWith(0));
      debt = isDue ? Debt.DUE : Debt.RUNS;
    }
    for (int slot = 0; node.height() > 1 && slot < node.children().count; slot++) {
      Debt below = Debt.of(node.children().stamp(slot));
      debt = below.compareTo(debt) > 0 ? below : debt;
    }
    return debt;
  }

  /** Adds changes to a node's runs, and merges the newest of those if they are many or tiny. */
  private RunNode keep(RunNode node, Span changes, int reach) {
    List<Run> runs = node.runs();
    int count = runs.size() + (changes.isEmpty() ? 0 : 1);
    boolean areMany = count > shape.runs() * (budgetBytes > 0 ? 1 : OVERDUE);
    int kept = runs.size();
    long bytes = changes.bytes();
    while (kept > 0
        && (areMany
            ? kept >= shape.runs() || runs.get(kept - 1).bytes() <= 2 * bytes
            : bytes > 0 && runs.get(kept - 1).bytes() + bytes <= shape.pageBytes())) {
      bytes += runs.get(--kept).bytes();
    }
    List<Run> now = new ArrayList<>(runs.subList(0, kept));
    List<Run> merged = runs.subList(kept, runs.size());
    Span run = changes;
    if (!merged.isEmpty()) {
      run = sum(merged, changes);
      reach = bench.cut(run, node.children()).size();
    }
    Listing pages =
        replacePages(pagesOf(merged), run, merged.size() == 1 && isWorthSplicing(changes));
    if (!run.isEmpty()) {
      now.add(new Run(pages, run.bytes(), reach));
    }
    return new RunNode(node.height(), node.children(), now);
  }

  private RunNode workOffChildren(RunNode node) {
    return node.height() > 1 && budgetBytes > 0 ? updateChildren(node, List.of()) : node;
  }

  /** Gives a node's children their shares, and lets those with debts use up the budget. */
  private RunNode updateChildren(RunNode node, List<Share> shares) {
    Listing children = node.children();
    Listing.Builder updated = new Listing.Builder(true);
    if (children.count == 0 && !shares.isEmpty()) {
      RunNode first = new RunNode(node.height() - 1, Listing.EMPTY, List.of());
      store(update(first, shares.getFirst().entries()), ++lastId, Listing.NO_FENCE, updated);
    }
    for (int slot = 0, next = 0; slot < children.count; slot++) {
      boolean hasShare = next < shares.size() && shares.get(next).slot() == slot;
      if (hasShare || (budgetBytes > 0 && Debt.of(children.stamp(slot)).compareTo(paid) >= 0)) {
        Span share = hasShare ? shares.get(next++).entries() : Span.EMPTY;
        long id = children.id(slot);
        store(update(load(id), share), id, children.fence(slot), updated);
      } else {
        updated.addFrom(children, slot, slot + 1);
      }
    }
    return new RunNode(node.height(), updated.build(), node.runs());
  }

  /** Rewrites the pages that have shares. Each keeps its bounds, unless it gets small or large. */
  private Listing mergeIntoPages(Listing pages, List<Share> shares) {
    long[] ids =
        shares.stream()
            .filter(share -> share.slot() < pages.count)
            .mapToLong(share -> pages.id(share.slot()))
            .toArray();
    getPages(ids);
    List<Span> old = new ArrayList<>();
    for (int i = 0; i < shares.size(); i++) {
      old.add(i < ids.length ? bench.addPages(values, i, i + 1) : Span.EMPTY);
    }
    keys.clear();
    values.clear();
    Listing.Builder merged = new Listing.Builder(false);
    int done = 0;
    for (int next = 0; next < shares.size(); ) {
      int first = next;
      int slot = shares.get(first).slot();
      int mark = bench.used;
      Span rows = Span.EMPTY;
      do {
        rows = bench.merge(rows, bench.merge(old.get(next), shares.get(next).entries()));
      } while (++next < shares.size()
          && shares.get(next).slot() - next == slot - first
          && rows.bytes() < shape.pageBytes() / 2);
      merged.addFrom(pages, done, slot);
      done = Math.min(slot + next - first, pages.count);
      long[] oldIds = Arrays.copyOfRange(ids, first, first + done - slot);
      long id = retire(oldIds, rows, isWorthSplicing(shares.get(first).entries()));
      addPages(id, rows, slot == 0 ? Listing.NO_FENCE : pages.fence(slot), merged, true);
      bench.used = mark;
    }
    state.putSpliced(table, keys, values);
    return merged.addFrom(pages, done, pages.count).build();
  }

  /** Returns the sum of some runs and some changes. */
  private Span sum(List<Run> runs, Span changes) {
    getPages(pagesOf(runs));
    List<Span> spans = new ArrayList<>(List.of(changes));
    int first = 0;
    for (Run run : runs) {
      spans.add(bench.addPages(values, first, first + run.pages().count));
      first += run.pages().count;
    }
    return bench.merge(spans);
  }

  private static long[] pagesOf(List<Run> runs) {
    LongStream.Builder ids = LongStream.builder();
    for (Run run : runs) {
      for (int slot = 0; slot < run.pages().count; slot++) {
        ids.add(run.pages().id(slot));
      }
    }
    return ids.build().toArray();
  }

  private void getPages(long[] ids) {
    keys.clear();
    values.clear();
    for (long id : ids) {
      RunNode.addKey(keys, id);
    }
    state.get(table, keys, values);
    if (values.hasNulls) {
      throw new InvariantViolation(table + " lacks a page");
    }
  }

  /** Stores a run, which may be empty, in place of some pages. */
  private Listing replacePages(long[] oldIds, Span run, boolean mayRevise) {
    keys.clear();
    values.clear();
    Listing.Builder pages = new Listing.Builder(false);
    addPages(retire(oldIds, run, mayRevise), run, Listing.NO_FENCE, pages, false);
    state.putSpliced(table, keys, values);
    return pages.build();
  }

  /** Finding the splices of many changes saves a third of the bytes for a third more time. */
  private boolean isWorthSplicing(Span changes) {
    return splices && (paid == Debt.RUNS || changes.bytes() <= shape.pageBytes() / 4);
  }

  /**
   * Returns the id for the first page of the entries that replace some pages. It may be a revision
   * of the first old one. The others' deletion is added to the next put.
   */
  private long retire(long[] oldIds, Span entries, boolean mayRevise) {
    boolean revises =
        mayRevise && !entries.isEmpty() && oldIds.length > 0 && oldIds[0] + RunNode.REVISION > 0;
    for (int i = revises ? 1 : 0; i < oldIds.length; i++) {
      RunNode.addKey(keys, oldIds[i]);
      values.addNull();
    }
    return revises ? oldIds[0] + RunNode.REVISION : ++lastId;
  }

  /**
   * Cuts entries into pages of about the same size, and adds them to the next put.
   *
   * @param areRows whether nothing lies below them, so that none can take a row back
   */
  private void addPages(
      long firstId, Span entries, byte[] firstFence, Listing.Builder pages, boolean areRows) {
    byte[] data = bench.data;
    int pageBytes = Math.ceilDiv(entries.bytes(), shape.pagesFor(entries.bytes()));
    for (int at = entries.from(), last = -1; at < entries.to(); ) {
      long id = last < 0 ? firstId : ++lastId;
      pages.add(last < 0 ? firstFence : Entry.separator(data, last, at), id, 0);
      RunNode.addKey(keys, id);
      int start = at;
      for (int end = Math.min(entries.to(), at + pageBytes); at < end; at += Entry.size(data, at)) {
        last = at;
        if (areRows && Entry.weight(data, at) < 0) {
          throw SortedRuns.takenBackTooOften(table, Entry.weight(data, at));
        }
      }
      values.add(data, start, at - start);
    }
    budgetBytes -= entries.bytes();
  }

  /** Stores a node and lists it, or its parts if it is too wide, or deletes it if it is empty. */
  private void store(RunNode node, long id, byte[] fence, Listing.Builder parent) {
    if (node.runs().isEmpty() && isTooWide(node)) {
      Listing children = node.children();
      int parts = Math.ceilDiv(4 * children.count, 3 * shape.width(node.height()));
      for (int part = 0; part < parts; part++) {
        int from = (int) ((long) part * children.count / parts);
        int to = (int) ((part + 1L) * children.count / parts);
        Listing some = new Listing.Builder(node.height() > 1).addFrom(children, from, to).build();
        store(
            new RunNode(node.height(), some, List.of()),
            part == 0 ? id : ++lastId,
            part == 0 ? fence : children.fence(from),
            parent);
      }
      return;
    }
    put(id, node);
    if (!node.isEmpty()) {
      parent.add(fence, id, debtOf(node).stamp(++lastId));
    }
  }

  private RunNode load(long id) {
    begin(id);
    state.get(table, keys, values);
    if (values.isNull(0)) {
      return RunNode.EMPTY;
    }
    return RunNode.decode(Arrays.copyOf(values.bytes(0), values.lengths[0] + Long.BYTES), 0);
  }

  private void put(long id, RunNode node) {
    begin(id);
    if (node.isEmpty()) {
      values.addNull();
    } else {
      values.add(node.encode());
    }
    if (splices) {
      state.putSpliced(table, keys, values);
    } else {
      state.put(table, keys, values);
    }
  }

  private void begin(long id) {
    keys.clear();
    values.clear();
    RunNode.addKey(keys, id);
  }
}
