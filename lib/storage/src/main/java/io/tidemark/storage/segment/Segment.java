package io.tidemark.storage.segment;

import com.google.common.collect.ImmutableListMultimap;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.table.Key;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one checkpoint wrote. A large segment lies in several files, each with a stretch of its
 * keys, so that old versions can go from one file at a time. Whoever holds it holds its files. Safe
 * from any thread.
 */
public final class Segment {
  /** That of all its files together. Only the sizes of its parts mean anything. */
  public final Directory directory;

  final List<SegmentFile> files;

  /** Filled in before any reader can see the segment. */
  private ImmutableListMultimap<TableId, PartIndex> indexes;

  /** Takes over the caller's hold on each file. */
  Segment(List<SegmentFile> files) {
    this.files = List.copyOf(files);
    directory = files.stream().map(file -> file.directory).reduce(Directory::plus).orElseThrow();
    indexes = indexesOf(files);
  }

  /** Tells the segments apart in a list of files, and takes over the caller's hold on each. */
  public static List<Segment> allOf(List<SegmentFile> files) {
    List<Segment> segments = new ArrayList<>();
    for (int start = 0, end = 1; start < files.size(); end++) {
      if (end == files.size() || !files.get(end).directory.continues()) {
        segments.add(new Segment(files.subList(start, end)));
        start = end;
      }
    }
    return segments;
  }

  /** Returns the ids of its files. */
  public List<Long> ids() {
    return files.stream().map(file -> file.id).toList();
  }

  /** Reads the files that have no index yet, so that keys can be looked up in the segment. */
  public void index() {
    files.forEach(SegmentFile::index);
    indexes = indexesOf(files);
  }

  /** As {@link #index()}, for a segment that is the only place to look, and so needs no filter. */
  public void indexAsArchive() {
    files.forEach(SegmentFile::indexAsArchive);
    indexes = indexesOf(files);
  }

  public long fileBytes() {
    return files.stream().mapToLong(file -> file.fileBytes).sum();
  }

  public void sync() {
    files.forEach(SegmentFile::sync);
  }

  /** Adds a holder. The caller must know that there still is one. */
  public Segment retain() {
    files.forEach(SegmentFile::retain);
    return this;
  }

  public void release() {
    files.forEach(SegmentFile::release);
  }

  /** Returns an index for each file that has records of the table, in scan order. */
  List<PartIndex> indexesOf(TableId table) {
    return indexes.get(table);
  }

  /** Returns which of a table's indexes leads to the key, if any does. There must be one. */
  static int placeOf(List<PartIndex> indexes, Key key) {
    int first = 0;
    for (int last = indexes.size() - 1; first < last; ) {
      int middle = (first + last + 1) >>> 1;
      if (indexes.get(middle).startsAfter(key)) {
        last = middle - 1;
      } else {
        first = middle;
      }
    }
    return first;
  }

  /** Returns the index that leads to the key, or null if the key is surely not here. */
  @Nullable PartIndex indexThatMayHold(TableId table, Key key) {
    List<PartIndex> all = indexesOf(table);
    PartIndex index = all.isEmpty() ? null : all.get(placeOf(all, key));
    return index != null && index.mayHold(key.hash()) ? index : null;
  }

  /** Reads all of a table's blocks. That needs no index. */
  RecordReader.Blocks readAll(TableId table) {
    return chain(
        files.stream().map(file -> file.readAll(table)).filter(Objects::nonNull).iterator());
  }

  /** Reads the blocks of a table that has some, from a little before the key on. */
  RecordReader.Blocks readFrom(TableId table, @Nullable Key from, boolean mayBlock) {
    List<PartIndex> all = indexesOf(table);
    int place = from == null ? 0 : placeOf(all, from);
    List<BlockReader> readers = new ArrayList<>();
    for (PartIndex index : all.subList(place, all.size())) {
      readers.add(
          index.readFrom(from != null && readers.isEmpty() ? index.entryOf(from) : 0, mayBlock));
    }
    return chain(readers.iterator());
  }

  private static RecordReader.Blocks chain(Iterator<BlockReader> readers) {
    return new RecordReader.Blocks() {
      private @Nullable BlockReader current;

      @Override
      public @Nullable Supplier<Input> release() {
        return current == null ? null : current.letGo();
      }

      @Override
      public @Nullable Input next() {
        Input block = current == null ? null : current.next();
        while (block == null && readers.hasNext()) {
          current = readers.next();
          block = current.next();
        }
        return block;
      }
    };
  }

  private static ImmutableListMultimap<TableId, PartIndex> indexesOf(List<SegmentFile> files) {
    ImmutableListMultimap.Builder<TableId, PartIndex> all = ImmutableListMultimap.builder();
    files.forEach(file -> file.indexes.forEach(all::put));
    return all.build();
  }
}
