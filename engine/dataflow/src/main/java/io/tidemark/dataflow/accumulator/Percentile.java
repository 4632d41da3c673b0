package io.tidemark.dataflow.accumulator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import io.tidemark.plan.AggregateCall;
import java.util.List;
import java.util.Map;

/**
 * Implements {@link AggregateCall.Function#PERCENTILE}. It walks from the last result, so a change
 * costs about one step, however large the group is.
 */
final class Percentile extends SliceAccumulator {
  @Override
  Slice choose(SortedItems items, Slice last) {
    byte[] start = last.items().isEmpty() ? items.walk(FIRST, false).next().getKey() : last.first();
    double fraction =
        Double.parseDouble(new String(start, 0, Bytes.indexOf(start, (byte) ':'), US_ASCII));
    long place = (long) (fraction * (double) (last.rows() - 1));
    long before = last.before();
    for (var walk = items.walk(start, true); before > place; ) {
      Map.Entry<byte[], Long> earlier = walk.next();
      start = earlier.getKey();
      before -= earlier.getValue();
    }
    var walk = items.walk(start, false);
    Map.Entry<byte[], Long> found = walk.next();
    for (; before + found.getValue() <= place; found = walk.next()) {
      before += found.getValue();
    }
    Map.Entry<byte[], Long> next =
        before + found.getValue() == place + 1 && walk.hasNext() ? walk.next() : found;
    return new Slice(last.rows(), before, List.of(found.getKey(), next.getKey()));
  }
}
