package io.tidemark.storage.file;

import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a restart finds one replica: its segments, and then its records from a position of the log
 * on.
 *
 * @param segments their ids, newest first, and none for a replica that starts empty
 * @param stamp the committed epoch that the segments hold
 */
public record Base(int shard, long replica, List<Long> segments, Stamp stamp, long logPosition) {
  void writeTo(Output out) {
    out.number(shard).number(replica).number(segments.size());
    segments.forEach(out::number);
    out.stamp(stamp).number(logPosition);
  }

  static Base read(Input in) {
    int shard = in.smallNumber();
    long replica = in.number();
    List<Long> segments = new ArrayList<>();
    for (int left = in.smallNumber(); left > 0; left--) {
      segments.add(in.number());
    }
    return new Base(shard, replica, segments, in.stamp(), in.number());
  }
}
