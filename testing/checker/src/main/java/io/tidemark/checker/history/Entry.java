package io.tidemark.checker.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.checker.schema.Change;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Reload;
import java.util.List;
import java.util.Set;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Entry {
  /** Stands for an epoch that is not known. */
  long NO_EPOCH = -1;

  /** Something that a client asked of a gateway. */
  sealed interface Request extends Entry {
    Call call();
  }

  /** A request that replaces all rows of some relations. Its client counts the versions up. */
  sealed interface NewVersion extends Request {
    int version();
  }

  /** The tables exist and the load starts. */
  record Start(long time, int gateways, int keys) implements Entry {}

  /** The load has stopped and has had time to drain. What follows are the last reads. */
  record Finish(long time) implements Entry {}

  /** Consecutive committed events, and when the checker's own consumer got them from Kafka. */
  record Ingest(long time, int log, long firstOffset, long firstSerial, int count)
      implements Entry {}

  /**
   * A record of the sink from a query's relation, in its partition's order. An absent row is empty.
   */
  record Sent(Query query, long epoch, String key, long[] before, long[] after) implements Entry {}

  /** The sinks were waited for, and then said that they had sent all up to an epoch. */
  record SinksDrained(long sentEpoch, long wantedEpoch) implements Entry {}

  /** How a read chose its epoch. */
  enum Mode {
    LATEST,
    /** The latest, with {@code max_staleness} set to 2 s. */
    FRESH,
    /** That of the transaction's first statement. */
    TRANSACTION,
    PINNED,
    /** What a subscription's rows added up to at a commit. Its call began at the commit before. */
    SUBSCRIBED
  }

  /**
   * A query and its answer.
   *
   * @param since when the statement that chose the epoch started
   * @param heldEpoch the epoch of the pin or the transaction
   * @param epoch the epoch that the answer's rows named
   */
  record Read(
      Call call,
      Query query,
      int argument,
      Mode mode,
      long since,
      long heldEpoch,
      long epoch,
      long[][] rows)
      implements Request {
    /** An answer with no rows names no epoch, but a pin or a transaction still does. */
    public long knownEpoch() {
      return epoch == NO_EPOCH ? heldEpoch : epoch;
    }

    /** Returns this read with an epoch that is known by other means than its rows. */
    public Read at(long known) {
      return new Read(call, query, argument, mode, since, heldEpoch, known, rows);
    }
  }

  /** A writer has one write under way at a time, and none after one whose outcome is unknown. */
  record Write(Call call, int writer, long seq, long amount, Change change) implements Request {}

  record Increment(Call call, int counter) implements Request {}

  record CreateView(Call call, int view) implements Request {}

  record DropView(Call call, int view) implements Request {}

  /** A replacement of the view with versions. An impatient one has a short statement timeout. */
  record Replace(Call call, int version, boolean impatient) implements NewVersion {}

  record LargeWrite(Call call, int version, Reload how) implements NewVersion {}

  /** A transaction that swaps a table and its view for new ones. */
  record Swap(Call call, int version) implements NewVersion {}

  /** Another statement, which is judged by its effect on other requests. */
  record Define(Call call, String sql) implements Request {}

  /** A query by a user whose GRANT, or else whose REVOKE, has been confirmed. */
  record Access(Call call, String view, boolean granted) implements Request {}

  /** The time from a view's first costly write until it could be read again, or the wait ended. */
  record Lag(long start, long end, boolean leftBehind, boolean caughtUp) implements Entry {}

  /** A backup that called itself running named this epoch as its newest. */
  record BackupPoint(long time, long epoch) implements Entry {}

  /** The epoch that a restore named, and the reads of the new cluster. */
  record Restored(long epoch, List<Read> reads) implements Entry {}

  /** The sources that append have archives under this URL. */
  record Archiving(String url) implements Entry {}

  /** Kafka has deleted records that the archives have. */
  record Trim(long time) implements Entry {}

  record Release(Call call, long epoch) implements Request {}

  /**
   * A fault, from whoever injected it.
   *
   * @param gateways those on the nodes that it hit
   * @param healed when its cause was gone
   * @param recovered when the cluster called itself healthy again, or the wait for that ended
   */
  record Fault(
      String name, List<Integer> gateways, long start, long healed, long recovered, String detail)
      implements Entry {
    private static final Set<String> PLANNED =
        Set.of("restart", "join", "drain", "replace", "set-coordinators");

    /** An operator's change, with nothing failing. */
    public boolean planned() {
      return PLANNED.contains(name);
    }

    /** Machines vanished without closing their connections. */
    public boolean silent() {
      return name.contains("power") || name.contains("destroy") || name.equals("unlisted");
    }
  }

  /** A node ended by itself, or the cluster did not become healthy. */
  record Breakdown(long time, String what) implements Entry {}
}
