package io.tidemark.connectors.files;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import io.tidemark.connectors.OffsetSet;
import io.tidemark.connectors.parquet.ValueRanges;
import io.tidemark.plan.source.FileList;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.types.InvariantViolation;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A source's files as a log. Their groups of rows are dealt, each in its turn, to the partition
 * that has the fewest rows, and an offset counts a partition's rows. That rule and the packed bytes
 * are a stored format.
 */
final class FileLog {
  private static final int FORMAT = 1;

  private static final int FILES_PER_PART = 256;

  /**
   * All readers and monitors of a node share them, while any uses them. The keys are compared by
   * identity.
   */
  private static final Map<FileList, FileLog> IN_USE =
      CacheBuilder.newBuilder().weakKeys().weakValues().<FileList, FileLog>build().asMap();

  private static final Map<FileList.Part, List<FoundFile>> UNPACKED =
      CacheBuilder.newBuilder().weakKeys().<FileList.Part, List<FoundFile>>build().asMap();

  final List<FoundFile> files;
  private final List<List<Piece>> partitions;

  /**
   * A group of rows, and the offsets that it has.
   *
   * @param firstRow how many rows its file has before it
   */
  record Piece(int turn, int file, int group, long firstRow, long from, long to) {}

  FileLog(List<FoundFile> files, int partitionCount) {
    this.files = files;
    partitions = Stream.<List<Piece>>generate(ArrayList::new).limit(partitionCount).toList();
    long[] ends = new long[partitionCount];
    Queue<Integer> shortest =
        new PriorityQueue<>(Comparator.<Integer>comparingLong(p -> ends[p]).thenComparing(p -> p));
    IntStream.range(0, partitionCount).forEach(shortest::add);
    record Group(int turn, int file, int index, long firstRow, int rows) {}
    List<Group> groups = new ArrayList<>();
    for (int file = 0; file < files.size(); file++) {
      int[] turns = files.get(file).groupTurns();
      int[] rows = files.get(file).groupRows();
      long firstRow = 0;
      for (int group = 0; group < rows.length; firstRow += rows[group++]) {
        if (rows[group] > 0) {
          groups.add(new Group(turns[group], file, group, firstRow, rows[group]));
        }
      }
    }
    groups.sort(Comparator.comparingInt(Group::turn));
    for (Group group : groups) {
      int p = shortest.remove();
      partitions
          .get(p)
          .add(
              new Piece(
                  group.turn,
                  group.file,
                  group.index,
                  group.firstRow,
                  ends[p],
                  ends[p] + group.rows));
      ends[p] += group.rows;
      shortest.add(p);
    }
  }

  static FileLog of(@Nullable FileList list, int partitions) {
    return list == null
        ? new FileLog(List.of(), partitions)
        : IN_USE.computeIfAbsent(
            list,
            _ ->
                new FileLog(
                    list.parts().stream()
                        .flatMap(part -> UNPACKED.computeIfAbsent(part, FileLog::unpack).stream())
                        .toList(),
                    partitions));
  }

  long endOf(int partition) {
    List<Piece> pieces = partitions.get(partition);
    return pieces.isEmpty() ? 0 : pieces.getLast().to;
  }

  long[] ends() {
    return IntStream.range(0, partitions.size()).mapToLong(this::endOf).toArray();
  }

  /** Returns the piece that has an offset before the partition's end. */
  Piece pieceAt(int partition, long offset) {
    List<Piece> pieces = partitions.get(partition);
    int found =
        Collections.binarySearch(
            pieces, new Piece(0, 0, 0, 0, offset, 0), Comparator.comparingLong(Piece::from));
    return pieces.get(found >= 0 ? found : -found - 2);
  }

  /** Returns the files that have rows at or after these offsets. Those that are missing are 0. */
  BitSet unreadAt(long[] offsets) {
    BitSet unread = new BitSet();
    for (int p = 0; p < partitions.size(); p++) {
      long offset = p < offsets.length ? offsets[p] : 0;
      partitions.get(p).reversed().stream()
          .takeWhile(piece -> piece.to > offset)
          .forEach(piece -> unread.set(piece.file));
    }
    return unread;
  }

  /** Returns the offsets before some others whose files have been deleted or changed. */
  List<SourceGaps.Gap> goneBefore(long[] offsets) {
    return offsetsOf(FoundFile.Fate.GONE, offsets);
  }

  List<SourceGaps.Gap> offsetsOf(FoundFile.Fate fate, long[] before) {
    List<SourceGaps.Gap> found = new ArrayList<>();
    for (int p = 0; p < Math.min(partitions.size(), before.length); p++) {
      for (Piece piece : partitions.get(p)) {
        if (piece.from < before[p] && files.get(piece.file).fate() == fate) {
          found.add(new SourceGaps.Gap(p, piece.from, Math.min(piece.to, before[p])));
        }
      }
    }
    return OffsetSet.of(found).gaps();
  }

  static FileList pack(List<FoundFile> files) {
    List<List<FoundFile>> parts = Lists.partition(files, FILES_PER_PART);
    FileList list = FileList.of(parts.stream().map(FileLog::packPart).toList());
    for (int i = 0; i < parts.size(); i++) {
      UNPACKED.putIfAbsent(list.parts().get(i), List.copyOf(parts.get(i)));
    }
    return list;
  }

  private static FileList.Part packPart(List<FoundFile> files) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(new BufferedOutputStream(new ZstdOutputStream(bytes)))) {
      out.writeByte(FORMAT);
      out.writeInt(files.size());
      for (FoundFile file : files) {
        out.writeUTF(file.name());
        out.writeLong(file.object().bytes());
        out.writeUTF(file.object().version());
        out.writeInt(file.footerChecksum());
        out.writeInt(file.checksum());
        out.writeInt(file.groupRows().length);
        for (int group = 0; group < file.groupRows().length; group++) {
          out.writeInt(file.groupRows()[group]);
          out.writeInt(file.groupTurns()[group]);
        }
        long[] ranges = file.ranges().triples().toArray();
        out.writeInt(ranges.length);
        for (long number : ranges) {
          out.writeLong(number);
        }
        out.writeUTF(file.fate().name());
        out.writeInt(file.countersBefore());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new FileList.Part(bytes.toByteArray());
  }

  private static List<FoundFile> unpack(FileList.Part part) {
    try (var in =
        new DataInputStream(
            new BufferedInputStream(
                new ZstdInputStream(new ByteArrayInputStream(part.packed()))))) {
      if (in.readByte() != FORMAT) {
        throw new InvariantViolation("a later release has written a source's list of files");
      }
      List<FoundFile> files = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        var object = new ObjectStore.Version(in.readUTF(), in.readLong(), in.readUTF());
        int footerChecksum = in.readInt();
        int checksum = in.readInt();
        int[] rows = new int[in.readInt()];
        int[] turns = new int[rows.length];
        for (int group = 0; group < rows.length; group++) {
          rows[group] = in.readInt();
          turns[group] = in.readInt();
        }
        ImmutableLongArray.Builder ranges = ImmutableLongArray.builder();
        for (int numbers = in.readInt(); numbers > 0; numbers--) {
          ranges.add(in.readLong());
        }
        files.add(
            new FoundFile(
                object,
                footerChecksum,
                checksum,
                rows,
                turns,
                new ValueRanges(ranges.build()),
                FoundFile.Fate.valueOf(in.readUTF()),
                in.readInt()));
      }
      return files;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
