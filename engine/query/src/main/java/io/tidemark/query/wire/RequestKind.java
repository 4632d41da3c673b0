package io.tidemark.query.wire;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;

/** The first field of a request for a shard. */
public enum RequestKind {
  GET_KEYS(1),
  SCAN_PREFIXES(2),
  SCAN_PAGE(3),
  SWEEP(7),
  READ_RANGE(8),
  COUNT_ROWS(9),
  COUNT_FAILING(10),
  READ_CHANGED(16),
  /** The epochs at which some tables are to be read, which another request follows. */
  READ_EARLIER(17),
  CHANGE_ROWS(4),
  RUN_STATEMENT(5),
  /** Only in the pieces that earlier releases have stored. */
  APPLY_SCANNED(32),
  STAGE(40),
  COMMIT_STAGED(41),
  AWAIT_STAGED(42),
  DISCARD_STAGED(43),
  /** The terms of a commit, which another request follows. */
  ON_TERMS(44),
  PIN_WAITS(48),
  /** The token of a reservation, which its holder's request follows. */
  AS_HOLDER(49),
  RESERVE(50),
  EXTEND_RESERVATION(51),
  DELETE_KEYS(52),
  BACKUP_PAGE(6);

  private static final List<RequestKind> ALL = List.of(values());

  private final int tag;

  RequestKind(int tag) {
    this.tag = tag;
  }

  public static RequestKind read(WireReader in) {
    int tag = in.readInt();
    for (RequestKind kind : ALL) {
      if (kind.tag == tag) {
        return kind;
      }
    }
    throw new SqlException(SqlState.PROTOCOL_VIOLATION, "unknown kind of shard request: " + tag);
  }

  /** Starts a request of this kind. */
  public WireWriter begin() {
    return writeTo(new WireWriter());
  }

  public WireWriter writeTo(WireWriter out) {
    return out.writeLong(tag);
  }
}
