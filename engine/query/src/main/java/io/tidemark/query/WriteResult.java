package io.tidemark.query;

import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;

/** What a shard answers to a request that writes, unless it fails. */
public record WriteResult(Kind kind, long number) {
  public static final WriteResult NEEDS_SCAN = new WriteResult(Kind.NEEDS_SCAN, 0);
  public static final WriteResult BUSY = new WriteResult(Kind.BUSY, 0);
  public static final WriteResult LOCKED = new WriteResult(Kind.LOCKED, 0);
  public static final WriteResult LATE = new WriteResult(Kind.LATE, 0);

  /** Receipts store the order of these. */
  public enum Kind {
    /** The number counts the rows, or names the staged write that pieces were added to. */
    DONE,
    /** The statement has too many rows to look at inside an epoch, and has not run. */
    NEEDS_SCAN,
    /** The epoch or the memory has no room for it. It has not run, and may be sent again. */
    BUSY,
    /**
     * A large write is changing or has reserved one of its tables. It has not run, and may be sent
     * again.
     */
    LOCKED,
    /** It goes on in later epochs, as the staged write with this number. */
    RUNNING,
    /** It came after its deadline. It has not run, and may be sent again. */
    LATE
  }

  public static WriteResult done(long number) {
    return new WriteResult(Kind.DONE, number);
  }

  @SuppressWarnings("EnumOrdinal")
  public static WriteResult of(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    long first = in.readLong();
    return first >= 0
        ? done(first)
        : new WriteResult(Kind.values()[(int) -first], in.hasMore() ? in.readLong() : 0);
  }

  @SuppressWarnings("EnumOrdinal")
  public byte[] toBytes() {
    WireWriter out = new WireWriter();
    return (kind == Kind.DONE ? out : out.writeLong(-kind.ordinal())).writeLong(number).toBytes();
  }

  /** Returns whether the write has changed rows, or will. */
  public boolean hasBegun() {
    return kind == Kind.DONE || kind == Kind.RUNNING;
  }

  /** Returns the request that asks what has become of a write that was {@link Kind#RUNNING}. */
  public byte[] inquiry() {
    return RequestKind.AWAIT_STAGED.begin().writeLong(number).toBytes();
  }
}
