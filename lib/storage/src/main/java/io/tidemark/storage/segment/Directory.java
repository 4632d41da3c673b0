package io.tidemark.storage.segment;

import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.FrameFile;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What a segment's file holds. It is blocks of records, table by table, then its directory, and
 * then a trailer of fixed size that says where the directory starts.
 *
 * @param after the horizon of the next older segment, or {@link #NOTHING_OLDER}. This one holds
 *     what has changed since.
 * @param stamps the replica's pins, and last its horizon
 * @param parts together, a checkpoint's files have one for each table, with records or not
 * @param continues whether the file goes on where the one before it in the same segment ends
 */
public record Directory(
    int shard, long after, List<Stamp> stamps, Map<TableId, Part> parts, boolean continues) {
  public static final long NOTHING_OLDER = -1;

  private static final int TRAILER_BYTES = Frame.HEADER_BYTES + Long.BYTES;

  /**
   * One table's blocks.
   *
   * @param dataBytes the keys and values of all its versions
   * @param pinnedBytes those that only pins see
   * @param liveBytes the table's keys and values at the horizon, in this segment or older ones
   */
  public record Part(
      long start, long end, long keys, long dataBytes, long pinnedBytes, long liveBytes) {
    public long fileBytes() {
      return end - start;
    }

    private Part plus(Part later) {
      return new Part(
          0,
          fileBytes() + later.fileBytes(),
          keys + later.keys,
          dataBytes + later.dataBytes,
          pinnedBytes + later.pinnedBytes,
          Math.max(liveBytes, later.liveBytes));
    }
  }

  /** Returns one whose parts are yet to be added. */
  public static Directory empty(int shard, long after, List<Stamp> stamps, boolean continues) {
    return new Directory(shard, after, stamps, new LinkedHashMap<>(), continues);
  }

  public boolean isWhole() {
    return after == NOTHING_OLDER;
  }

  public Stamp horizon() {
    return stamps.getLast();
  }

  public List<Stamp> pins() {
    return stamps.subList(0, stamps.size() - 1);
  }

  public long sum(ToLongFunction<Part> measure) {
    long sum = 0;
    for (Part part : parts.values()) {
      sum += measure.applyAsLong(part);
    }
    return sum;
  }

  /** Returns what this and the next file hold together. */
  Directory plus(Directory later) {
    if (later.shard != shard || later.after != after || !later.horizon().equals(horizon())) {
      throw new StorageFailure("a file of shard %d is in the wrong segment".formatted(shard), null);
    }
    Map<TableId, Part> both = new LinkedHashMap<>(parts);
    later.parts.forEach((table, part) -> both.merge(table, part, Part::plus));
    return new Directory(shard, after, stamps, both, continues);
  }

  void writeTo(Output out, long position) {
    int start = frame(continues).begin(out);
    out.number(shard).number(after).number(stamps.size());
    stamps.forEach(out::stamp);
    parts.forEach((table, part) -> {
      out.table(table).number(part.start).number(part.end).number(part.keys);
      out.number(part.dataBytes).number(part.pinnedBytes).number(part.liveBytes);
    });
    Frame.end(out, start);
    int trailer = Frame.TRAILER.begin(out);
    Frame.end(out.word(position), trailer);
  }

  static Directory read(FrameFile file) {
    long position = Frame.TRAILER.open(file.readAt(file.size() - TRAILER_BYTES)).word();
    byte[] bytes = file.readAt(position);
    boolean continues = Frame.LATER_DIRECTORY.isVersionOf(bytes);
    Input in = frame(continues).open(bytes);
    int shard = in.smallNumber();
    long after = in.number();
    List<Stamp> stamps = new ArrayList<>();
    for (int left = in.smallNumber(); left > 0; left--) {
      stamps.add(in.stamp());
    }
    Map<TableId, Part> parts = new LinkedHashMap<>();
    while (in.hasMore()) {
      parts.put(
          in.table(),
          new Part(in.number(), in.number(), in.number(), in.number(), in.number(), in.number()));
    }
    return new Directory(shard, after, stamps, parts, continues);
  }

  private static Frame frame(boolean continues) {
    return continues ? Frame.LATER_DIRECTORY : Frame.DIRECTORY;
  }
}
