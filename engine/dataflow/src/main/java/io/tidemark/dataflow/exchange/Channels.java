package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Scratch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Records by channel. Few channels have any at a time, so they share the memory for them. */
final class Channels {
  private final @Nullable Records[] byChannel;
  private final List<Records> pool = new ArrayList<>();
  private int[] inUse = {};
  private int inUseCount;

  Channels(int channelCount) {
    byChannel = new Records[channelCount];
  }

  @Nullable Records find(int channel) {
    return byChannel[channel];
  }

  Records open(int channel) {
    Records records = byChannel[channel];
    return records != null ? records : assign(channel);
  }

  private Records assign(int channel) {
    if (inUseCount == pool.size()) {
      pool.add(new Records());
      inUse = Scratch.atLeast(inUse, pool.size());
    }
    Records records = pool.get(inUseCount);
    records.clear();
    inUse[inUseCount++] = channel;
    byChannel[channel] = records;
    return records;
  }

  void forEachInUse(IntConsumer action) {
    for (int i = 0; i < inUseCount; i++) {
      action.accept(inUse[i]);
    }
  }

  List<Records> all() {
    return pool.subList(0, inUseCount);
  }

  void clear() {
    while (inUseCount > 0) {
      byChannel[inUse[--inUseCount]] = null;
    }
  }

  void releaseMemory() {
    clear();
    pool.clear();
  }
}
