package io.tidemark.storage.segment;

import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.table.Key;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a few files of an indexed stack without what none of its epochs sees: dropped tables,
 * versions that newer segments hide, and deletions that hide nothing. The stack reads the same
 * afterwards. Unlike a merge of all segments, this needs room only for these files.
 *
 * <p>They are neighbours in one segment, or all the files of two neighbouring segments. The newest
 * segment says which tables and epochs there are, and is never among them.
 */
public final class PartialRewrite {
  /** Files that would shrink by less than this share stay as they are. */
  private static final double LEAST_GAIN = 0.02;

  private final SegmentStack stack;
  private final int from;
  private final int to;

  /** What is rewritten of each segment from {@code from} on, and before {@code to}. */
  private final List<Segment> sources;

  private final List<SegmentFile> files;

  private PartialRewrite(SegmentStack stack, int from, List<Segment> sources) {
    this.stack = stack;
    this.from = from;
    this.to = from + sources.size();
    this.sources = sources;
    files = sources.stream().flatMap(source -> source.files.stream()).toList();
  }

  /**
   * Takes the first of some files, with as many of its neighbours as stay within a size. The oldest
   * segments go first, since deletions can go only after what they hide.
   */
  public static @Nullable PartialRewrite ofFiles(SegmentStack stack, Set<Long> ids, long maxBytes) {
    for (int at = stack.segments().size() - 1; at > 0; at--) {
      List<SegmentFile> run = new ArrayList<>();
      long bytes = 0;
      for (SegmentFile file : stack.segments().get(at).files) {
        if (!run.isEmpty() && bytes + file.fileBytes > maxBytes) {
          break;
        }
        if (!run.isEmpty() || ids.contains(file.id)) {
          run.add(file);
          bytes += file.fileBytes;
        }
      }
      if (!run.isEmpty() && !stack.isArchive(stack.segments().get(at))) {
        return new PartialRewrite(stack, at, List.of(new Segment(run)));
      }
    }
    return null;
  }

  /** Takes two neighbouring segments that have shrunk to a size, or there would be ever more. */
  public static @Nullable PartialRewrite ofSmallSegments(SegmentStack stack, long maxBytes) {
    for (int at = stack.segments().size() - 2; at > 0; at--) {
      List<Segment> pair = stack.segments().subList(at, at + 2);
      if (pair.stream().mapToLong(Segment::fileBytes).sum() <= maxBytes
          && pair.stream().noneMatch(stack::isArchive)) {
        return new PartialRewrite(stack, at, pair);
      }
    }
    return null;
  }

  public List<Long> ids() {
    return files.stream().map(file -> file.id).toList();
  }

  public long fileBytes() {
    return files.stream().mapToLong(file -> file.fileBytes).sum();
  }

  /** Reads the files, and returns about how large they would be afterwards. */
  public long measureKeptBytes() {
    Output scratch = new Output();
    RecordWriter records = new RecordWriter(scratch, after(), stack.newest().stamps(), () -> {});
    long bytes = 0;
    for (TableId table : tables()) {
      for (Pass pass = new Pass(table); pass.test(records); scratch.clear()) {
        bytes += scratch.size();
      }
    }
    return bytes;
  }

  /** Tells whether the rewrite pays, if it keeps so many bytes. */
  public boolean pays(long keptBytes) {
    return files.size() > 1 || frees(keptBytes);
  }

  public boolean frees(long keptBytes) {
    return keptBytes < (1 - LEAST_GAIN) * fileBytes();
  }

  public void writeTo(SegmentWriter.Target target) {
    Directory first = files.getFirst().directory;
    List<Stamp> served = stack.newest().stamps();
    SegmentWriter writer =
        new SegmentWriter(
            target,
            Directory.empty(first.shard(), after(), first.stamps(), first.continues()),
            served);
    tables().forEach(table -> writer.write(table, 0, new Pass(table)));
    writer.finish();
  }

  /** Returns the stack with what was written in place of the old files. The caller holds it. */
  public SegmentStack stackWith(Segment written) {
    List<SegmentFile> all = new ArrayList<>();
    stack.segments().subList(from, to).forEach(segment -> all.addAll(segment.files));
    int at = all.indexOf(files.getFirst());
    all.removeAll(files);
    all.addAll(at, written.files);
    return stack.replacing(from, to, new Segment(all));
  }

  private long after() {
    return sources.getLast().directory.after();
  }

  private List<TableId> tables() {
    return files.stream()
        .flatMap(file -> file.directory.parts().keySet().stream())
        .distinct()
        .filter(stack.newest().parts()::containsKey)
        .toList();
  }

  /** Writes one table's next record at each call, and tells whether more may follow. */
  private final class Pass implements Predicate<RecordWriter> {
    private final TableId table;
    private final MergingIterator merge;
    private final List<RecordFinder> finders;

    Pass(TableId table) {
      this.table = table;
      merge = new MergingIterator(table).addAll(sources);
      finders =
          Stream.generate(() -> new RecordFinder(table, true))
              .limit(stack.segments().size())
              .toList();
    }

    @Override
    public boolean test(RecordWriter writer) {
      if (!merge.next()) {
        return false;
      }
      merge.begin(writer);
      writer.leaveOut(hiddenFrom(), this::isInOlderSegments);
      merge.finish(writer);
      return true;
    }

    /** Returns the epoch from which on newer segments answer for the key. */
    private long hiddenFrom() {
      for (int at = from - 1; at >= 0; at--) {
        RecordReader newer = find(at);
        if (newer != null) {
          return newer.firstEpoch();
        }
      }
      return Long.MAX_VALUE;
    }

    private boolean isInOlderSegments() {
      for (int at = to; at < finders.size(); at++) {
        if (find(at) != null) {
          return true;
        }
      }
      return false;
    }

    private @Nullable RecordReader find(int segment) {
      Key key = merge.key();
      PartIndex index = stack.segments().get(segment).indexThatMayHold(table, key);
      return index == null ? null : finders.get(segment).find(index, index.entryOf(key), key);
    }
  }
}
