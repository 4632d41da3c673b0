package io.tidemark.storage.runs;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.types.BytesVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A node of a table's tree. It holds the sum of its children and its runs. The runs are changes
 * that have yet to be handed down, so whatever lies deeper is older.
 *
 * <pre>
 * node: height | number of runs | listing of children | run...
 * run:  bytes | reach | listing of pages
 * </pre>
 *
 * @param height 1 if its children are pages
 * @param runs the oldest first
 */
record RunNode(int height, Listing children, List<Run> runs) {
  static final RunNode EMPTY = new RunNode(1, Listing.EMPTY, List.of());

  /** Pages and other nodes have greater ids, and no id is given out twice. */
  static final long ROOT_ID = 1;

  /**
   * The low bits of a page's id are its key, and the others count its revisions. So an id always
   * stands for the same entries, while a delta need only say how they differ from the last ones.
   */
  static final long REVISION = 1L << 48;

  /**
   * Sorted changes. The id of its first page tells it from all other runs.
   *
   * @param reach for how many of the node's children it had entries when it was made
   */
  record Run(Listing pages, int bytes, int reach) {}

  static void addKey(BytesVector keys, long id) {
    keys.reserveBytes(Long.BYTES);
    NativeWords.write(keys.data, keys.used, id & (REVISION - 1));
    keys.addWritten(Long.BYTES);
  }

  /** Returns a view of the bytes, which a word of slack must follow. */
  static RunNode decode(byte[] data, int start) {
    int height = data[start];
    Listing children = new Listing(data, start + 2, height > 1);
    int at = start + 2 + children.sizeBytes();
    List<Run> runs = new ArrayList<>(data[start + 1]);
    for (int i = 0; i < data[start + 1]; i++) {
      long sizes = NativeWords.readWithin(data, at);
      Listing pages = new Listing(data, at + Long.BYTES, false);
      runs.add(new Run(pages, (int) sizes, (int) (sizes >>> Integer.SIZE)));
      at += Long.BYTES + pages.sizeBytes();
    }
    return new RunNode(height, children, runs);
  }

  byte[] encode() {
    int size = 2 + children.sizeBytes();
    for (Run run : runs) {
      size += Long.BYTES + run.pages.sizeBytes();
    }
    byte[] bytes = new byte[size];
    ByteBuffer out = Listing.writing(bytes).put((byte) height).put((byte) runs.size());
    children.writeTo(out);
    for (Run run : runs) {
      run.pages.writeTo(out.putInt(run.bytes).putInt(run.reach));
    }
    return bytes;
  }

  boolean isEmpty() {
    return children.count == 0 && runs.isEmpty();
  }

  long runBytes() {
    long bytes = 0;
    for (Run run : runs) {
      bytes += run.bytes;
    }
    return bytes;
  }

  /** Returns for about how many children the runs have entries, together with a new one. */
  int reachWith(int reach) {
    for (Run run : runs) {
      reach += run.reach;
    }
    return Math.min(reach, children.count);
  }
}
