package io.tidemark.gateway.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.planning.PlanCache;
import io.tidemark.gateway.planning.SqlText;
import io.tidemark.gateway.planning.TextMemory;
import io.tidemark.gateway.planning.TransactionTexts;
import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.query.write.Transaction;
import io.tidemark.router.Snapshot;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One client's state between statements.
 *
 * <p>Outside BEGIN, statements run in an implicit transaction that lasts until the end of a query
 * string or until Sync. BEGIN turns that into a block, which an error leaves failed until it ends.
 */
public final class Session implements AutoCloseable {
  public static final String DATABASE = "tidemark";

  private static final CompletableFuture<?> NOTHING_TO_DO = CompletableFuture.completedFuture(true);

  /** Where the session stands. */
  public enum Status {
    IMPLICIT,
    IN_BLOCK,
    FAILED
  }

  private final Services services;
  private final Waiter waiter;
  private final Principal principal;
  private final Confirmations confirmations;
  private final ChangeSender changes;
  private final Variables variables;
  private final PreparedStatements statements;
  private final OpenTransaction transaction;
  private final Capacity.Account texts;
  private final Activity activity = new Activity();
  private final OwnPins pins;
  private final OwnLocks locks;
  private final Cursors cursors = new Cursors();
  private Status status = Status.IMPLICIT;
  private int blocksEnded;
  private boolean admitted;
  private @Nullable ParsedStatement attempted;

  /** Whether a text that starts with BEGIN has come, and has yet to run. */
  private boolean owesBegin;

  private boolean hadSavepoint;
  private boolean refusedToRecover;

  public Session(Services services, Waiter waiter, Principal principal, Settings settings) {
    this.principal = principal;
    this.services = services;
    this.waiter = waiter;
    confirmations = new Confirmations(services.rounds(), waiter);
    variables = new Variables(settings);
    locks = new OwnLocks(services.cluster());
    changes = new ChangeSender(services, this::author, variables, locks);
    statements = new PreparedStatements(services.capacity());
    transaction = new OpenTransaction(services, variables);
    pins = new OwnPins(services.cluster());
    texts = services.capacity().newAccount();
  }

  public Services services() {
    return services;
  }

  /** Returns who the next statement runs as. */
  public Actor actor() {
    return actorBy(variables.current());
  }

  /** Does the same for settings that the session has had. */
  Actor actorBy(Settings settings) {
    boolean isOwn = settings.role() != null || settings.sessionUser().equals(principal.name());
    return new Actor(
        principal.name(), principal.id(), isOwn ? settings.role() : settings.sessionUser());
  }

  /** Returns the same for a change that is made now. */
  public Actor author() {
    return actor().from(activity.origin());
  }

  /** Notes the statement that is about to be bound, for the audit log in case it is refused. */
  void attempts(ParsedStatement statement) {
    attempted = statement.isDefinition() ? statement : null;
  }

  /** Returns who decides, by the newest catalog and the transaction's DDL, what an actor may do. */
  public Authorizer judge(Actor actor) {
    Catalog newest = services.cluster().newest().catalog();
    PendingDdl ddl = transaction.ddl();
    return ddl == null ? Authorizer.of(newest, actor) : ddl.judge(actor, newest);
  }

  /** Returns the catalog that has the rights: the newest, with the transaction's DDL. */
  public Catalog rightsCatalog() {
    PendingDdl ddl = transaction.ddl();
    if (ddl == null) {
      return services.cluster().newest().catalog();
    }
    return actor().isBuiltIn() ? ddl.catalog() : judge(Actor.BUILT_IN).now();
  }

  /** Returns the schemas of a catalog in which bare names are looked up. */
  public List<String> pathIn(Catalog catalog) {
    return pathIn(catalog, variables.current());
  }

  /** Does the same for settings that the session has had. */
  List<String> pathIn(Catalog catalog, Settings settings) {
    return settings
        .searchPath()
        .in(catalog, rightsCatalog(), requireNonNullElse(settings.role(), settings.sessionUser()));
  }

  public String user() {
    return principal.name();
  }

  public Principal principal() {
    return principal;
  }

  public Activity activity() {
    return activity;
  }

  public OwnPins pins() {
    return pins;
  }

  public OwnLocks locks() {
    return locks;
  }

  public Cursors cursors() {
    return cursors;
  }

  public Waiter waiter() {
    return waiter;
  }

  public Confirmations confirmations() {
    return confirmations;
  }

  public ChangeSender changes() {
    return changes;
  }

  public Variables variables() {
    return variables;
  }

  public PreparedStatements statements() {
    return statements;
  }

  public OpenTransaction transaction() {
    return transaction;
  }

  public Status status() {
    return status;
  }

  public boolean inBlock() {
    return status != Status.IMPLICIT;
  }

  /** Starts to parse a text. A long one is charged to the session until {@link #textDone}. */
  public SqlText parse(String sql, List<SqlType> declaredTypes) {
    owesBegin = TransactionTexts.beginsBlock(sql);
    if (!PlanCache.keeps(sql)) {
      texts.set(TextMemory.of(sql));
    }
    return services.plans().parse(sql, declaredTypes);
  }

  public void textDone() {
    texts.clear();
  }

  /** Notes that the client has been told that the session is ready for more. */
  public void ready() {
    attempted = null;
    admitted = false;
    owesBegin = false;
  }

  /**
   * Returns the epoch that the next statement sees. Only the first statement of a transaction waits
   * for admission and can be refused: what has begun goes on.
   *
   * @param usesShards whether the statement is about to read or write stored rows
   */
  CompletableFuture<Snapshot> snapshot(boolean usesShards) {
    CompletableFuture<Snapshot> kept = transaction.snapshot();
    if (kept != null) {
      return withPresentRights(kept);
    }
    OptionalLong pin = variables.current().readEpoch();
    boolean queued = usesShards && !admitted;
    admitted = true;
    return pin.isPresent()
        ? withPresentRights(pins.find(pin.getAsLong()))
        : confirmations.next(queued);
  }

  /**
   * An old epoch needs no confirmation, but a REVOKE or a demotion through another gateway must
   * count at once.
   */
  private CompletableFuture<Snapshot> withPresentRights(CompletableFuture<Snapshot> old) {
    return actor().isBuiltIn() ? old : confirmations.rights().thenCompose(_ -> old);
  }

  /** Returns a number that changes whenever a block ends. */
  public int blocksEnded() {
    return blocksEnded;
  }

  public void begin() {
    status = Status.IN_BLOCK;
    owesBegin = false;
  }

  /** Starts to commit. Call {@link #committed} once that has succeeded, and else {@link #fail}. */
  public CompletableFuture<?> commit() {
    // Whatever the outcome, the block is over.
    endBlock();
    locks.requireAll();
    cursors.beforeCommit();
    PendingDdl ddl = transaction.ddl();
    Claims claims = transaction.claims();
    List<Masking> maskings = transaction.maskings();
    Transaction writes = transaction.takeWrites();
    transaction.close();
    if (ddl == null && (writes == null || writes.isEmpty())) {
      return NOTHING_TO_DO;
    }
    confirmations.expire();
    CompletableFuture<?> outcome =
        ddl != null
            ? changes.commit(ddl, writes, claims)
            : changes.commit(requireNonNull(writes), claims);
    if (writes != null) {
      var _ = outcome.whenComplete((_, _) -> writes.close());
    }
    return maskings.isEmpty()
        ? outcome
        : outcome.exceptionallyCompose(failure -> {
          SqlException error = ClientFutures.forClient(failure);
          for (Masking masking : maskings) {
            error = masking.apply(error);
          }
          return CompletableFuture.failedFuture(error);
        });
  }

  public void committed() {
    variables.commit();
    cursors.committed();
    locks.endTransaction();
    changes.settle();
  }

  /** Notes a commit ahead of an implicit transaction's last queries. Its settings last on. */
  public void committedEarly() {
    changes.settle();
    changes.setCommittedEarly(true);
  }

  /** Only notes the name: nothing can roll back to it. */
  public void addSavepoint(String name) {
    transaction.addSavepoint(name);
    hadSavepoint = true;
  }

  /**
   * Returns whether the failed block may have been refused a ROLLBACK TO. Drivers send that by
   * themselves and hide its error, so their programs believe that the block goes on.
   */
  public boolean wasRefusedToRecover() {
    return refusedToRecover;
  }

  private void endBlock() {
    hadSavepoint = false;
    refusedToRecover = false;
    blocksEnded += inBlock() ? 1 : 0;
    status = Status.IMPLICIT;
  }

  public void rollBack() {
    endBlock();
    cursors.rollBack();
    locks.endTransaction();
    transaction.close();
    variables.rollBack();
  }

  /** Handles an error in a statement. */
  public void fail(SqlException error) {
    // The coordinators note the outcome of what has reached them.
    if (attempted != null
        && error.state() == SqlState.INSUFFICIENT_PRIVILEGE
        && !changes.isInDoubt()) {
      services
          .cluster()
          .audit(
              AuditEvent.of(
                  author(), attempted.action(), attempted.object(), error.state().code()));
    }
    attempted = null;
    // What a client has sent behind a BEGIN that got no turn must not commit by itself.
    boolean gotNoTurn =
        error.state() == SqlState.INSUFFICIENT_RESOURCES
            || error.state() == SqlState.QUERY_CANCELED;
    boolean wasInBlock = inBlock() || (owesBegin && gotNoTurn);
    boolean couldRecover = hadSavepoint;
    boolean refused =
        refusedToRecover || (couldRecover && error.state() == SqlState.FEATURE_NOT_SUPPORTED);
    rollBack();
    changes.settle();
    changes.setCommittedEarly(false);
    if (wasInBlock) {
      status = Status.FAILED;
      hadSavepoint = couldRecover;
      refusedToRecover = refused;
    }
  }

  @Override
  public void close() {
    rollBack();
    textDone();
    cursors.closeAll();
    statements.close();
    pins.close();
    locks.unlockAll();
  }
}
