package io.tidemark.storage.shard;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Words;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.table.Key;
import io.tidemark.storage.table.Row;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds a shard from the frames of a segment. Closing it frees a shard that was not taken. */
public final class SegmentReader implements AutoCloseable {

  private final int shard;
  private final Memory memory;
  private @Nullable ShardState state;
  private int frames;
  private boolean complete;
  private long dataBytes;

  public SegmentReader(int shard, Memory memory) {
    this.shard = shard;
    this.memory = memory;
  }

  /** Checks a frame, and tells whether it ends its segment. */
  public static boolean isLast(byte[] frame) {
    return SegmentPart.BY_CODE.get(Frame.SEGMENT.open(frame).smallNumber()) == SegmentPart.END;
  }

  public void accept(byte[] frame) {
    Input in = Frame.SEGMENT.open(frame);
    SegmentPart part = SegmentPart.BY_CODE.get(in.smallNumber());
    if (in.number() != frames++ || complete) {
      throw damaged("has a block out of place");
    }
    switch (part) {
      case HEADER -> readHeader(in);
      case ROWS -> readBlock(in, false);
      case PINNED_ROWS -> readBlock(in, true);
      case END -> complete = true;
    }
  }

  public boolean isComplete() {
    return complete;
  }

  /** Returns how many bytes of keys and values have been read. */
  public long dataBytes() {
    return dataBytes;
  }

  public ShardState take() {
    ShardState built = state;
    if (built == null || !complete) {
      throw damaged("ends early");
    }
    state = null;
    built.measure();
    return built;
  }

  @Override
  public void close() {
    if (state != null) {
      state.close();
    }
  }

  private void readHeader(Input in) {
    if (in.number() != shard) {
      throw damaged("belongs to another shard");
    }
    List<Stamp> stamps = new ArrayList<>();
    while (in.hasMore()) {
      stamps.add(in.stamp());
    }
    state = new ShardState(shard, memory, stamps);
  }

  private void readBlock(Input in, boolean pinned) {
    ShardState target = requireNonNull(state);
    List<Epoch> pins = target.chain.pins();
    TableId id = in.table();
    int expectedRows = in.smallNumber();
    Table table = target.tables.findOrCreate(id, pinned ? 0 : expectedRows);
    if (pinned && table.history == null) {
      table.history = new History(memory, id, expectedRows);
    }
    Key key = table.rows.newKey();

    while (in.hasMore()) {
      int until = pinned ? in.smallNumber() : 0;
      long version = pins.isEmpty() ? 0 : in.number();
      int keyLength = in.smallNumber();
      key.set(in.array(), in.position(), keyLength);
      in.seek(in.position() + keyLength);
      int length = in.smallNumber();

      long row;
      if (pinned) {
        History history = requireNonNull(table.history);
        row = history.add(history.rows.seek(key), key, length, version, until, pins.get(until - 1));
      } else {
        row = table.load(key, length, version);
      }
      Words.store(in.array(), in.position(), length, Row.value(row));
      in.seek(in.position() + length);
      dataBytes += Row.dataBytes(row);
    }
  }

  private StorageFailure damaged(String problem) {
    return new StorageFailure("a segment of shard %d %s".formatted(shard, problem), null);
  }
}
