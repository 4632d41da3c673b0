package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.HeapGuard;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The records of one stage of one shard, by channel: from parcels, and from nodes of that run. */
public final class Inbox {
  /** A burst should not tie up its memory in every lane. */
  private static final int MAX_KEPT_BYTES = Scratch.KEPT_BYTES;

  /** The rows lie here, in an operator's scratch memory, and twice in the shard's delta. */
  private static final int COPIES_OF_INPUT = 4;

  private final Records none = new Records();
  private final Channels received;
  private final Channels direct;
  private byte[] data = {};
  private long appendedBytes;

  public Inbox(int channelCount) {
    received = new Channels(channelCount);
    direct = new Channels(channelCount);
  }

  /** Fills an empty inbox. */
  public void open(List<byte[]> parcels) {
    long length = 0;
    for (byte[] parcel : parcels) {
      length += parcel.length;
    }
    open(
        length,
        records -> {
          int end = 0;
          for (byte[] parcel : parcels) {
            System.arraycopy(parcel, 0, records, end, parcel.length);
            end += parcel.length;
          }
        });
  }

  /** Fills an empty inbox with so many bytes of records, which are written to an array's start. */
  public void open(long length, Consumer<byte[]> writer) {
    HeapGuard.admitReceived(length + Words.SLACK, COPIES_OF_INPUT);
    data = Scratch.atLeast(data, Math.toIntExact(length + Words.SLACK));
    writer.accept(data);
    Records.split(data, (int) length, received);
  }

  /** Returns the channel that has the most bytes in parcels that were too much to open at once. */
  public int fullestChannel(List<byte[]> parcels) {
    Map<Integer, Long> bytes = new TreeMap<>();
    for (byte[] parcel : parcels) {
      Records.split(Arrays.copyOf(parcel, parcel.length + Words.SLACK), parcel.length, received);
      received.forEachInUse(channel -> bytes.merge(channel, take(channel).bytes(), Long::sum));
      received.clear();
    }
    return Collections.max(bytes.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** Returns the way into a channel for records that need no parcel. */
  public Destination destination(int channel) {
    return (keys, values) -> {
      Records records = direct.open(channel);
      appendedBytes -= records.keys.used + records.values.used;
      records.append(keys, values);
      appendedBytes += records.keys.used + records.values.used;
    };
  }

  /** Returns the size of all records that have ever needed no parcel. */
  public long appendedBytes() {
    return appendedBytes;
  }

  public void forEachReceivedChannel(IntConsumer action) {
    received.forEachInUse(action);
  }

  public boolean isEmpty(int channel) {
    return received.find(channel) == null && direct.find(channel) == null;
  }

  /** Returns how many records {@link #take} would return. */
  public int size(int channel) {
    return Objects.requireNonNullElse(received.find(channel), none).size()
        + Objects.requireNonNullElse(direct.find(channel), none).size();
  }

  /** Returns at least the bytes of those records. */
  public long bytes(int channel) {
    return Objects.requireNonNullElse(received.find(channel), none).bytes()
        + Objects.requireNonNullElse(direct.find(channel), none).bytes();
  }

  /** Returns all of a channel's records, once its senders are done. */
  public Records take(int channel) {
    Records fromParcels = Objects.requireNonNullElse(received.find(channel), none);
    Records all = direct.find(channel);
    if (all == null) {
      return fromParcels;
    }
    all.append(fromParcels.keys, fromParcels.values);
    return all;
  }

  /** Returns the size of the records that have needed no parcel. */
  public long directBytes() {
    long bytes = 0;
    for (Records records : direct.all()) {
      bytes += records.keys.used + records.values.used;
    }
    return bytes;
  }

  public void clear() {
    if (Math.max(directBytes(), data.length / 2) > MAX_KEPT_BYTES) {
      releaseMemory();
    }
    received.clear();
    direct.clear();
  }

  public void releaseMemory() {
    received.releaseMemory();
    direct.releaseMemory();
    data = new byte[0];
  }
}
