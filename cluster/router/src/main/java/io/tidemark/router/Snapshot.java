package io.tidemark.router;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.query.BackupPages;
import io.tidemark.query.ShardAccess;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One committed epoch of all tables. It stays readable for a second or so unless it is held. */
public interface Snapshot extends ShardAccess {
  long epoch();

  /** Returns the epoch's timestamp, which is what {@code now()} gives. */
  long timeMicros();

  /** Returns the same for a statement that goes by it, or fails as {@link #checkTime} does. */
  default long checkedTimeMicros() {
    checkTime();
    return timeMicros();
  }

  default boolean isTimeAhead() {
    return false;
  }

  Catalog catalog();

  /** Returns the failures of views that exist at this epoch. Usually there are none. */
  List<RelationStatus> errors();

  /** Returns whether one of those is expected to end so soon that reads had better wait. */
  default boolean endsSoon(RelationStatus status) {
    return status instanceof Skewed.Aligning || status instanceof WorkLeft.Bursting;
  }

  /** Returns why some relations may not be read together, although each may be read alone. */
  default Optional<Skewed> skewAmong(List<RelationId> reads) {
    return Optional.empty();
  }

  /** Fails a statement that would show one source far behind another. */
  default void checkInStep(List<RelationId> reads) {
    Skewed skew = skewAmong(reads).orElse(null);
    if (skew != null) {
      throw new SqlException(
          skew.state(), skew.message() + "; to read them together anyway, run SET skew = 'allow'");
    }
  }

  /** Returns how far a relation's rows trail the sources that feed it, by now. */
  Duration staleness(RelationId relation);

  /** Does the same, less the time that a healthy source may take to find its files. */
  default Duration delay(RelationId relation) {
    return staleness(relation);
  }

  /**
   * Asks for a look at the files under some relations, if they will soon need one to stay within a
   * limit of staleness. Returns whether only such a look is lacking now.
   *
   * @param needsSlack whether half of the limit must be left
   */
  default boolean awaitsLook(List<RelationId> reads, Duration limit, boolean needsSlack) {
    return false;
  }

  /** Returns the identity of the server on which a PostgreSQL source has its slot, or "". */
  default String serverOf(RelationId source) {
    return "";
  }

  /** Returns whether the tables hold an event. */
  default boolean contains(String source, int partition, long offset) {
    return false;
  }

  /**
   * Returns why a table or view cannot be read at this epoch although it can at a later one, if
   * that is so. A pin of this epoch could never read it.
   */
  default Optional<SqlException> whyUnfinished() {
    return whyUnfinished(_ -> true);
  }

  /**
   * Does the same for what a backup or a subscription needs of its pin. Neither is held up by views
   * that it need not read: those that have been left behind, those whose sources are apart, and
   * those whose source stands still inside a transaction.
   */
  default Optional<SqlException> whyCriticalAreUnfinished() {
    List<RelationStatus> work =
        errors().stream()
            .filter(error -> !(error instanceof Skewed))
            .filter(error -> error.passes() || !error.isBehind())
            .toList();
    return new UnfinishedRelations(catalog(), work, catalog()::isCritical).first(isPinned());
  }

  /** Does the same for only some relations. */
  default Optional<SqlException> whyUnfinished(Predicate<RelationId> needed) {
    return errors().isEmpty()
        ? Optional.empty()
        : new UnfinishedRelations(catalog(), errors(), needed).first(isPinned());
  }

  /**
   * Returns whether what later epochs end must be reported as lasting, since a pin holds this one.
   */
  default boolean isPinned() {
    return false;
  }

  /** Returns the same epoch as it is read under a pin. */
  default Snapshot underPin() {
    return this;
  }

  /** Returns the rows of a system table that is not stored in shards. */
  CompletableFuture<Batch> rows(Relation.Virtual table);

  /** Returns, encoded, what a new cluster's coordinators need to go on from this epoch. */
  byte[] origin();

  /** Returns the one of a shard's {@link BackupPages} that lies at a position. */
  CompletableFuture<byte[]> backupPage(int shard, byte[] position);

  /** Returns whether a serving node has heard of this epoch, but its replicas still lack it. */
  default boolean awaitsReplicas() {
    return false;
  }

  /** Works as {@link Cluster#gatheringReads} does. */
  default void readTogether(Runnable work) {
    work.run();
  }

  /** Keeps the epoch readable until the hold is closed: for transactions and for all that scans. */
  Hold hold();

  /** A claim on an epoch. */
  interface Hold extends AutoCloseable {
    @Override
    void close();
  }
}
