package io.tidemark.gateway.session;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.write.TablesRead;
import io.tidemark.query.write.Transaction;
import io.tidemark.query.write.Upload;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the current transaction holds and has yet to commit. Nothing in here has taken effect, so to
 * roll back is to close it.
 */
public final class OpenTransaction implements AutoCloseable {
  private static final int MAX_SAVEPOINTS = 10_000;

  private final Services services;
  private final Capacity capacity;
  private final Variables variables;
  private @Nullable WriteMemory memory;
  private @Nullable CompletableFuture<Snapshot> snapshot;
  private Snapshot.@Nullable Hold hold;
  private long heldEpoch;

  /** The setting {@code read_epoch} as it was when the transaction got its epoch. */
  private OptionalLong readEpoch = OptionalLong.empty();

  private boolean queried;
  private boolean changedEpoch;
  private @Nullable Transaction writes;
  private TablesRead reads = new TablesRead();
  private Claims claims = new Claims();
  private final Set<Masking> maskings = EnumSet.noneOf(Masking.class);
  private @Nullable Upload loneUpload;
  private @Nullable PendingDdl ddl;
  private boolean wroteSinceDdl;

  /** The catalog that its DDL starts from. */
  private @Nullable Catalog committed;

  private final List<String> savepoints = new ArrayList<>();

  OpenTransaction(Services services, Variables variables) {
    this.variables = variables;
    this.services = services;
    capacity = services.capacity();
  }

  /** Returns the transaction's epoch, once it has one. */
  public @Nullable CompletableFuture<Snapshot> snapshot() {
    return snapshot;
  }

  /** Makes this the epoch of all further statements, unless there is one already. */
  public void keep(Snapshot epoch) {
    requireSameReadEpoch();
    if (snapshot == null) {
      readEpoch = variables.current().readEpoch();
      capacity.enterEpoch(epoch.epoch());
      heldEpoch = epoch.epoch();
      hold = epoch.hold();
      snapshot = CompletableFuture.completedFuture(epoch);
    }
  }

  /** Works as {@link #keep} does, for a statement that shows the client something of the epoch. */
  public void keepForQuery(Snapshot epoch) {
    keep(epoch);
    queried = true;
  }

  public boolean hasQueried() {
    return queried;
  }

  /**
   * Lets an implicit transaction that has only read go on at the epoch that its client has just
   * asked for, as in {@code SET read_epoch = 7; SELECT …; RESET read_epoch; SELECT …}.
   */
  public void followReadEpoch() {
    if (snapshot != null
        && writes == null
        && ddl == null
        && !variables.current().readEpoch().equals(readEpoch)) {
      giveUpEpoch();
      snapshot = null;
      changedEpoch = true;
    }
  }

  /** Throws if it has left an epoch that it had read, since a change might rest on those rows. */
  public void requireOneEpoch() {
    if (changedEpoch) {
      throw needsCommit("a change after a query at another read_epoch");
    }
  }

  /** Throws if {@code read_epoch} has changed since the transaction got its epoch. */
  public void requireSameReadEpoch() {
    if (snapshot != null && !variables.current().readEpoch().equals(readEpoch)) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "read_epoch must be set before a transaction's first query; add COMMIT before changing it");
    }
  }

  /** Lets its epoch go, if it has one. All further reads then fail, since none could see it. */
  public void giveUpEpoch() {
    if (hold != null) {
      hold.close();
      capacity.leaveEpoch(heldEpoch);
      hold = null;
      snapshot =
          CompletableFuture.failedFuture(
              new SqlException(
                  SqlState.SNAPSHOT_TOO_OLD,
                  "SUBSCRIBE gave up this transaction's epoch; end the transaction"));
    }
  }

  /** Returns the epoch that it keeps readable, if any. */
  public @Nullable Long heldEpoch() {
    return hold == null ? null : heldEpoch;
  }

  public boolean hasWritten() {
    return writes != null;
  }

  public Transaction writes() {
    wroteSinceDdl = true;
    if (writes == null) {
      writes = Transaction.begin(memory(), new Upload(services.cluster()::write), reads);
    }
    return writes;
  }

  /** Notes what a write has needed, which must last until the commit. */
  public void claim(Actor actor, Plan plan) {
    claims.add(actor, plan, ddl == null ? 0 : ddl.steps().size());
  }

  /** Notes that errors of the commit may quote rows that a statement's user may not read. */
  public void mask(Masking masking) {
    maskings.add(masking);
  }

  List<Masking> maskings() {
    return List.copyOf(maskings);
  }

  Claims claims() {
    return claims;
  }

  public TablesRead reads() {
    return reads;
  }

  /** Hands its writes, if it has any, to the caller, who must close them. */
  @Nullable Transaction takeWrites() {
    if (ddl != null) {
      // Without any rows, they may still have to check a table that the DDL gives up.
      writes().follow(requireNonNull(committed), ddl.catalog());
    }
    Transaction taken = writes;
    writes = null;
    return taken;
  }

  /** Returns an upload for a statement that is the whole transaction, in place of any earlier. */
  public Upload newLoneUpload() {
    if (loneUpload != null) {
      loneUpload.abandon();
    }
    loneUpload = new Upload(services.cluster()::write);
    return loneUpload;
  }

  /** Returns what its writes are charged to. */
  public LongConsumer memory() {
    if (memory == null) {
      memory = new WriteMemory(capacity);
    }
    return memory;
  }

  /** Returns the changes to the catalog that COMMIT will make, if there are any. */
  public @Nullable PendingDdl ddl() {
    return ddl;
  }

  /** Puts a statement off until COMMIT, or throws if it cannot succeed at this epoch. */
  public void defer(Statement.Ddl statement, Actor actor, Snapshot epoch) {
    keep(epoch);
    if (ddl == null) {
      committed = epoch.catalog();
      ddl = new PendingDdl(epoch.catalog());
    }
    ddl.add(statement, actor, services.cluster().newest().catalog());
    wroteSinceDdl = false;
  }

  /** A key decides how rows are stored, so a table can get one only before it has any. */
  public void addKey(SessionStatement.AddKey key) {
    if (ddl == null || wroteSinceDdl || !ddl.addKey(key, services.cluster().newest().catalog())) {
      throw SqlException.unsupported(
          "adding a PRIMARY KEY, other than directly after its CREATE TABLE and in the same transaction,");
    }
  }

  /** Returns the catalog that a write runs with, in which the transaction's own tables exist. */
  public Catalog catalogForWrites(Snapshot epoch) {
    return ddl == null ? epoch.catalog() : ddl.catalogForWrites();
  }

  /** Returns the refusal of a statement that cannot see what its transaction has changed. */
  public static SqlException needsCommit(String statement) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        statement
            + " in the same transaction is not supported, and the transaction has changed nothing; add COMMIT before this statement");
  }

  /** Only notes the name: nothing can roll back to it. */
  public void addSavepoint(String name) {
    if (savepoints.size() == MAX_SAVEPOINTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + MAX_SAVEPOINTS + " savepoints");
    }
    savepoints.add(name);
  }

  /** Forgets a savepoint and all later ones. */
  public void releaseSavepoint(String name) {
    int index = savepoints.lastIndexOf(name);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
    }
    savepoints.subList(index, savepoints.size()).clear();
  }

  /** Lets the epoch go and forgets the rest, ready for the next transaction. */
  @Override
  public void close() {
    if (hold != null) {
      hold.close();
      capacity.leaveEpoch(heldEpoch);
    }
    if (memory != null) {
      memory.close();
    }
    if (writes != null) {
      writes.close();
    }
    if (loneUpload != null) {
      loneUpload.abandon();
    }
    loneUpload = null;
    queried = false;
    changedEpoch = false;
    memory = null;
    snapshot = null;
    hold = null;
    writes = null;
    ddl = null;
    committed = null;
    claims = new Claims();
    reads = new TablesRead();
    maskings.clear();
    savepoints.clear();
  }
}
