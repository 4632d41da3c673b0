package io.tidemark.storage.shard;

import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import java.util.function.Predicate;

/** Takes tables out of deltas. */
public final class DeltaFilter {
  private DeltaFilter() {}

  /** Returns a delta's changes to some of its tables. */
  public static byte[] keep(byte[] changes, Predicate<TableId> isKept) {
    Input in = Frame.DELTA.open(changes);
    Output out = new Output();
    out.reserve(changes.length);
    Frame.DELTA.begin(out);
    while (in.hasMore()) {
      int start = in.position();
      if (isKept.test(OpenEpoch.skipRun(in))) {
        out.append(changes, start, in.position() - start);
      }
    }
    if (out.size() == changes.length) {
      return changes;
    }
    Frame.end(out, 0);
    return out.take();
  }
}
