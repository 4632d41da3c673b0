package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import java.util.Arrays;
import java.util.List;

/** The records of one stage of one shard, by channel: from parcels, and from nodes of that run. */
public final class Inbox {
  private final Records[] received;
  private final Records[] direct;
  private byte[] data = {};

  public Inbox(int channelCount) {
    received = new Records[channelCount];
    Arrays.setAll(received, _ -> new Records());
    direct = new Records[channelCount];
    Arrays.setAll(direct, _ -> new Records());
  }

  /** Replaces the contents. */
  public void open(List<byte[]> parcels) {
    int end = 0;
    for (byte[] parcel : parcels) {
      data = Scratch.atLeast(data, Math.addExact(end, parcel.length + Words.SLACK));
      System.arraycopy(parcel, 0, data, end, parcel.length);
      end += parcel.length;
    }
    Records.split(data, end, received);
    for (Records records : direct) {
      records.clear();
    }
  }

  /** Returns the way into a channel for records that need no parcel. */
  public Destination destination(int channel) {
    return direct[channel]::append;
  }

  /** Returns all of a channel's records, once its senders are done. */
  public Records take(int channel) {
    if (direct[channel].size() == 0) {
      return received[channel];
    }
    direct[channel].append(received[channel].keys, received[channel].values);
    return direct[channel];
  }
}
