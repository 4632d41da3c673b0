package io.tidemark.storage.segment;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.TableId;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.RowPage;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Walks over the keys of one table in several sources at once, in scan order. */
public final class MergingIterator {
  private static final int RECORDS_PER_PAGE = 256;

  private static final class Source {
    final RecordReader records;
    final Key key;
    long order;

    /** Whether it is at the merge's current key, and so must move on before the next. */
    boolean isCurrent = true;

    Source(RecordReader records, Key key) {
      this.records = records;
      this.key = key;
    }
  }

  private final TableId table;
  private Source[] sources = {};
  private @Nullable Source first;

  public MergingIterator(TableId table) {
    this.table = table;
  }

  /** Adds a source that is older than those so far. */
  public MergingIterator add(RecordReader records) {
    sources = Arrays.copyOf(sources, sources.length + 1);
    sources[sources.length - 1] = new Source(records, Key.of(table));
    return this;
  }

  /** Adds all that the segments hold of the table. They need no index. */
  public MergingIterator addAll(List<Segment> segments) {
    for (Segment segment : segments) {
      if (segment.directory.parts().containsKey(table)) {
        add(new RecordReader(segment.readAll(table), segment.directory.after()));
      }
    }
    return this;
  }

  /** Adds the segments that an epoch reads, each from a little before the key on. */
  public MergingIterator addFrom(
      SegmentStack stack, long epoch, @Nullable Key from, boolean mayBlock) {
    for (Segment segment : stack.segments()) {
      if (epoch > segment.directory.after() && !segment.indexesOf(table).isEmpty()) {
        add(new RecordReader(segment.readFrom(table, from, mayBlock), segment.directory.after()));
      }
    }
    return this;
  }

  /** Moves to the next key, and tells whether there is one. */
  public boolean next() {
    Source lowest = null;
    int lowestAt = 0;
    for (int i = 0; i < sources.length; ) {
      Source source = sources[i];
      if (source.isCurrent && !advance(source)) {
        remove(i);
        continue;
      }
      int order = lowest == null ? -1 : compare(source, lowest);
      source.isCurrent = order <= 0;
      if (order < 0) {
        for (; lowestAt < i; lowestAt++) {
          sources[lowestAt].isCurrent = false;
        }
        lowest = source;
      }
      i++;
    }
    first = lowest;
    return lowest != null;
  }

  public Key key() {
    return requireNonNull(first).key;
  }

  /** Appends the current key and its value if the epoch sees one, and tells whether it does. */
  public boolean append(long epoch, BytesVector keys, BytesVector values) {
    for (Source source : sources) {
      RecordReader records = source.records;
      int length = source.isCurrent ? records.find(epoch) : RecordWriter.OLDER;
      if (length >= 0) {
        keys.add(records.data, records.keyAt, records.keyLength);
        values.add(records.data, records.valueAt, length);
      }
      if (length != RecordWriter.OLDER) {
        return length >= 0;
      }
    }
    return false;
  }

  /** Writes the next few keys with all their versions, and tells whether more may follow. */
  public boolean writePage(RecordWriter writer) {
    long full = writer.size() + (long) RowPage.MAX_BYTES;
    for (int i = 0; i < RECORDS_PER_PAGE && writer.size() < full; i++) {
      if (!next()) {
        return false;
      }
      begin(writer);
      finish(writer);
    }
    return true;
  }

  /** Starts the current key's record. */
  void begin(RecordWriter writer) {
    RecordReader newest = requireNonNull(first).records;
    writer.begin(newest.data, newest.keyAt, newest.keyLength);
  }

  /** Gives the current key's record its versions, and ends it. */
  void finish(RecordWriter writer) {
    requireNonNull(first).records.copyVersionsTo(writer);
    for (int at = 0; at < sources.length && writer.wantsOlder(); at++) {
      if (sources[at].isCurrent && sources[at] != first) {
        sources[at].records.copyVersionsTo(writer);
      }
    }
    writer.end();
  }

  private boolean advance(Source source) {
    if (!source.records.next()) {
      return false;
    }
    source.order = source.records.point(source.key).scanOrder(table.ordered());
    return true;
  }

  private void remove(int index) {
    System.arraycopy(sources, index + 1, sources, index, sources.length - index - 1);
    sources = Arrays.copyOf(sources, sources.length - 1);
  }

  private static int compare(Source left, Source right) {
    return left.order != right.order
        ? Long.compare(left.order, right.order)
        : left.key.compareBytes(right.key);
  }
}
