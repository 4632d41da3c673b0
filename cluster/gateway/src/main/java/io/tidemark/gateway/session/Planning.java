package io.tidemark.gateway.session;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.admission.Admission;
import io.tidemark.gateway.admission.SharedWork;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.PlanCache;
import io.tidemark.gateway.planning.SqlText;
import io.tidemark.gateway.planning.Template;
import io.tidemark.gateway.planning.TextMemory;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.WrittenArgument;
import io.tidemark.query.Allowance;
import io.tidemark.query.write.WaitingPins;
import io.tidemark.router.LockTimeouts;
import io.tidemark.router.Snapshot;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import io.tidemark.types.text.Zone;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds the epoch and the plan for one statement of a text. It may have to wait for both. */
public final class Planning implements AutoCloseable {
  private static final Duration LONGEST_CUT = Duration.ofMinutes(10);

  private final Session session;
  private final int index;
  private final boolean runs;
  private SqlText text;
  private int statementCount;
  private @Nullable CompletableFuture<Snapshot> snapshot;
  private @Nullable CompletableFuture<Plan> plan;
  private Vector @Nullable [] constants;

  private @Nullable SqlText executedText;

  /** Those of an EXECUTE. */
  private @Nullable List<WrittenArgument> arguments;

  private Snapshot.@Nullable Hold hold;
  private @Nullable Allowance textMemory;
  private boolean scanning;

  /** Whether it is bound for its user alone, since the plan that all share has failed. */
  private boolean isForUser;

  /** Whether it is bound with the newest rights, since it asks for them at an older catalog. */
  private boolean isForPresentRights;

  private boolean hasFreshEpoch;

  /** The settings by which it is bound, if those are not the session's present ones. */
  private @Nullable Settings boundWith;

  private int polls;

  /** How many of them a large write was the cause of. */
  private int lockedPolls;

  /** When it first met the lock that it waits for. */
  private OptionalLong lockedNanos = OptionalLong.empty();

  private OptionalLong aligningNanos = OptionalLong.empty();
  private OptionalLong cutOffNanos = OptionalLong.empty();
  private @Nullable CompletableFuture<?> turn;
  private @Nullable CompletableFuture<?> rights;

  /** Plans a statement that is about to run. */
  public Planning(Session session, SqlText text, int index) {
    this(session, text, index, true);
  }

  /** Takes whether the statement is about to run, and is not only being prepared. */
  public Planning(Session session, SqlText text, int index, boolean runs) {
    this.runs = runs;
    this.session = session;
    this.text = text;
    session.activity().began(text.sql());
    this.index = index;
  }

  /** Returns true when done, and otherwise has the session wait. */
  public boolean advance() {
    admit(text.statements());
    if (!session.waiter().isReady(text.statements())) {
      return false;
    }
    if (text.constants() != null && text.statements().isCompletedExceptionally()) {
      return advanceAsWritten();
    }
    List<Template> statements = ClientFutures.result(text.statements());
    statementCount = statements.size();
    if (statementCount == 0) {
      return true;
    }
    if (plan == null) {
      Template template = executed(statements.get(index));
      plan = template == null ? null : startPlanning(template);
    }
    if (plan == null) {
      return false;
    }
    admit(plan);
    if (!plan.isDone()) {
      holdEpoch();
      session.waiter().await(plan);
      return false;
    }
    if (plan.isCompletedExceptionally()
        && snapshot != null
        && !isForUser
        && !session.actor().isBuiltIn()) {
      // Whoever may not look into a schema must hear that, and not what the schema lacks.
      isForUser = true;
      plan = null;
      return advance();
    }
    if (!isForPresentRights && asksForOldRights()) {
      isForPresentRights = true;
      plan = null;
      return advance();
    }
    releaseText();
    if (mayTakeLaterEpoch() && (awaitsTables() || awaitsAlignment())) {
      return false;
    }
    if (awaitsLookAtItsEpoch()) {
      polls++;
      session.waiter().pause(TableWaits.POLL);
      return false;
    }
    lockedNanos = OptionalLong.empty();
    if (arguments != null && !requireNonNull(plan).isCompletedExceptionally()) {
      List<@Nullable String> texts = new ArrayList<>();
      arguments.forEach(each -> texts.add(each.as(plan().parameterTypes().get(texts.size()))));
      constants = plan().readConstants(texts, zone());
      return true;
    }
    List<String> lifted = text.constants();
    return lifted == null || readConstants(lifted) || advanceAsWritten();
  }

  /** A view that filters by {@code pg_has_role} must not outlast a REVOKE under a pin. */
  private boolean asksForOldRights() {
    return requireNonNull(plan).state() == Future.State.SUCCESS
        && plan.resultNow().asksForRights()
        && snapshot().catalog().version()
            != session.services().cluster().newest().catalog().version();
  }

  /** Has it go by the path, zone and role of its portal's Bind. Returns this. */
  public Planning boundWith(Settings settings) {
    boundWith = settings;
    return this;
  }

  /** Returns the schemas of a catalog in which its bare names are looked up. */
  public List<String> pathIn(Catalog catalog) {
    return session.pathIn(catalog, settings());
  }

  /** Returns the zone in which its literals are read. */
  public Zone zone() {
    return settings().zone();
  }

  /** Returns whose rights it needs. As in PostgreSQL, only a query starts at its Bind. */
  public Actor actor() {
    return plan().query() == null ? session.actor() : session.actorBy(settings());
  }

  /** Returns null unless it is a query that asks for rights. Call it as that starts. */
  public @Nullable AskedRights askedRights() {
    return plan().asksForRights() && plan().query() != null
        ? new AskedRights(session.variables().current().sessionUser(), session.judge(actor()).now())
        : null;
  }

  private Settings settings() {
    return boundWith == null ? session.variables().current() : boundWith;
  }

  /** Returns whether its epoch was confirmed for it, and is not that of a transaction or a pin. */
  public boolean hasFreshEpoch() {
    return hasFreshEpoch;
  }

  /** Returns the statement itself, or the one that it executes. That is null until it is parsed. */
  private @Nullable Template executed(Template template) {
    CompletableFuture<Plan> local = template.localPlan();
    if (local == null
        || !(local.resultNow().statement() instanceof SessionStatement.Execute execute)) {
      return template;
    }
    Prepared prepared = session.statements().get(execute.name());
    if (execute.arguments().size() != prepared.parameterTypes().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "wrong number of parameters for prepared statement \"%s\"".formatted(execute.name()));
    }
    if (executedText == null) {
      executedText =
          session
              .services()
              .plans()
              .parseAsWritten(prepared.text().sql(), prepared.parameterTypes());
    }
    admit(executedText.statements());
    if (!session.waiter().isReady(executedText.statements())) {
      return null;
    }
    arguments = execute.arguments();
    return ClientFutures.result(executedText.statements()).stream()
        .findFirst()
        .orElseThrow(() -> SqlException.unsupported("EXECUTE of an empty statement"));
  }

  /**
   * Throws if there is no time or no room for some work on the text. The first session to wait for
   * it pays, since the cache may drop the text meanwhile. Longer texts are paid for already.
   */
  private void admit(CompletableFuture<?> work) {
    if (SharedWork.wasRefused(work)) {
      throw Admission.REFUSAL;
    }
    if (textMemory == null && SharedWork.lacksWaiters(work) && PlanCache.keeps(text.sql())) {
      textMemory = session.services().queryMemory().newAllowance();
      textMemory.cover(TextMemory.of(text.sql()));
    }
  }

  private void releaseText() {
    if (textMemory != null) {
      textMemory.release();
      textMemory = null;
    }
  }

  /** A statement that is tied to its epoch gets a retryable error instead. */
  private boolean mayTakeLaterEpoch() {
    return runs
        && snapshot != null
        && !requireNonNull(plan).isCompletedExceptionally()
        && (!snapshot().errors().isEmpty() || joinsAligningSources() || awaitsLook())
        && session.transaction().snapshot() == null
        && session.variables().current().readEpoch().isEmpty();
  }

  /** A transaction keeps its epoch, but a look may show that this lacks no file. */
  private boolean awaitsLookAtItsEpoch() {
    return runs
        && snapshot != null
        && session.transaction().snapshot() != null
        && !requireNonNull(plan).isCompletedExceptionally()
        && !last(polls, TableWaits.LONGEST_FORESIGHT)
        && awaitsLook();
  }

  private boolean awaitsLook() {
    return TableWaits.awaitsLook(plan(), snapshot(), session.variables().current().maxStaleness());
  }

  private boolean joinsAligningSources() {
    return !session.variables().current().allowsSkew()
        && TableWaits.joinsAligningSources(plan(), snapshot())
        && !isTooStale(TableWaits.readsOf(plan(), snapshot()));
  }

  /** Has the session wait, if a view that it needs can soon be read again. */
  private boolean awaitsAlignment() {
    List<RelationId> views = TableWaits.aligningFor(plan(), snapshot());
    Duration longest = TableWaits.LONGEST_CATCHING_UP;
    if (views.isEmpty() && plan().query() != null && (session.inBlock() || statementCount > 1)) {
      // The transaction's further statements are tied to this epoch, and so could not wait.
      views = TableWaits.aligning(snapshot());
      longest = TableWaits.LONGEST_FORESIGHT;
    }
    if (views.isEmpty() || isTooStale(views)) {
      return false;
    }
    aligningNanos = OptionalLong.of(aligningNanos.orElseGet(System::nanoTime));
    long leftNanos = longest.toNanos() - (System.nanoTime() - aligningNanos.getAsLong());
    if (leftNanos <= 0) {
      return false;
    }
    CompletableFuture<Void> aligned = session.services().cluster().awaitAlignment(views);
    startAgain();
    session.waiter().await(aligned.completeOnTimeout(null, leftNanos, TimeUnit.NANOSECONDS));
    return true;
  }

  /** Whoever has set a limit would rather hear at once that a view is beyond it. */
  private boolean isTooStale(List<RelationId> views) {
    Duration limit = session.variables().current().maxStaleness();
    return !limit.isZero()
        && views.stream().anyMatch(view -> snapshot().delay(view).compareTo(limit) > 0);
  }

  private boolean awaitsTables() {
    boolean waits =
        TableWaits.isLocked(plan(), snapshot())
            || (!last(polls - lockedPolls, TableWaits.LONGEST_CATCHING_UP)
                && (TableWaits.pinMustWait(plan(), snapshot()) || joinsAligningSources()))
            || (!last(polls, TableWaits.LONGEST_FORESIGHT) && awaitsLook())
            || (!last(polls, TableWaits.LONGEST_BACKPRESSURE)
                && TableWaits.addsToBacklog(plan(), snapshot()));
    if (waits) {
      awaitLaterEpoch();
    }
    return waits;
  }

  private static boolean last(int polls, Duration time) {
    return TableWaits.POLL.multipliedBy(polls).compareTo(time) >= 0;
  }

  private void awaitLaterEpoch() {
    boolean isLocked = TableWaits.isLocked(plan(), snapshot());
    boolean isForPin = TableWaits.pinMustWait(plan(), snapshot());
    if (isLocked || isForPin) {
      lockedNanos = OptionalLong.of(lockedNanos.orElseGet(System::nanoTime));
      LockTimeouts.check(
          session.variables().current().lockTimeout(), System.nanoTime() - lockedNanos.getAsLong());
    }
    lockedPolls += isLocked ? 1 : 0;
    // The next large write must also wait while the views work off the last.
    if (++polls % WaitingPins.REPEAT.dividedBy(TableWaits.POLL) == 0
        && isForPin
        && lockedPolls > 0) {
      session.services().holdLargeWritesBack();
    }
    startAgain();
    session.waiter().pause(TableWaits.POLL);
  }

  /** Forgets the epoch and the plan, so that {@link #advance} finds the newest. */
  public void startAgain() {
    close();
    turn = null;
    snapshot = null;
    plan = null;
    constants = null;
    session.confirmations().expire();
  }

  /** Returns why the planned statement cannot run until the DDL before it has committed, if so. */
  public @Nullable String whyCommitMustPrecede() {
    PendingDdl ddl = session.transaction().ddl();
    return ddl == null || statementCount == 0 ? null : ddl.whyMustPrecede(plan());
  }

  /** Returns the text that was planned, which has its constants back if lifting them failed. */
  public SqlText text() {
    return text;
  }

  public int statementCount() {
    return statementCount;
  }

  /** Returns the plan, or throws what is wrong with the statement. */
  public Plan plan() {
    Plan shared = ClientFutures.result(requireNonNull(plan));
    return shared.statement() instanceof SessionStatement.Fetch fetch && !fetch.skips()
        ? session.cursors().columnsOf(fetch.cursor()).map(shared::withColumns).orElse(shared)
        : shared;
  }

  /** Works as {@link Template#keep} does, for the statement's plan. */
  public Runnable keepPlan() {
    return text.statements().resultNow().get(index).keep(plan(), session.services().capacity());
  }

  /** Returns about how much memory a run takes that its text has not been charged. */
  public long runBytes() {
    String sql = text.sql();
    return Math.max(0, plan().bytes() - (PlanCache.keeps(sql) ? 0 : TextMemory.of(sql)));
  }

  /** Returns the plan's parameters if they were lifted from the text. */
  public Vector @Nullable [] constants() {
    return constants;
  }

  public Snapshot snapshot() {
    return ClientFutures.result(requireNonNull(snapshot));
  }

  /** Keeps the statement's epoch readable until this is closed. */
  public void holdEpoch() {
    if (hold == null && snapshot != null) {
      long epoch = snapshot().epoch();
      Snapshot.Hold taken = snapshot().hold();
      session.activity().holds(epoch);
      hold =
          () -> {
            taken.close();
            session.activity().letsGo(epoch);
          };
    }
  }

  /** Takes one of the gateway's places for scans, and holds the epoch, until this is closed. */
  public void startScan() {
    session.services().capacity().startScan();
    scanning = true;
    holdEpoch();
  }

  /** Hands its place for a scan, if it has one, to the caller, who runs the result to free it. */
  public Runnable handOverScan() {
    boolean had = scanning;
    scanning = false;
    return had ? session.services().capacity()::endScan : () -> {};
  }

  @Override
  public void close() {
    releaseText();
    if (turn != null) {
      turn.cancel(false);
    }
    if (scanning) {
      scanning = false;
      session.services().capacity().endScan();
    }
    if (hold != null) {
      hold.close();
      hold = null;
    }
  }

  /** Returns null while the epoch is awaited. */
  private @Nullable CompletableFuture<Plan> startPlanning(Template template) {
    session.attempts(template.parsed());
    CompletableFuture<Plan> local = template.localPlan();
    if (session.status() == Session.Status.FAILED
        && (local == null || !ClientFutures.result(local).endsTransaction())) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
    if (local != null) {
      return local;
    }
    if (snapshot == null) {
      if (boundWith != null
          && !boundWith.readEpoch().equals(session.variables().current().readEpoch())) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "read_epoch has changed between this portal's Bind and its first Execute");
      }
      if (!hasTurn(template)) {
        return null;
      }
      hasFreshEpoch = session.transaction().snapshot() == null && settings().readEpoch().isEmpty();
      snapshot = session.snapshot(runs && template.mayUseShards());
    }
    if (!session.waiter().isReady(snapshot)) {
      return null;
    }
    if (snapshot.isCompletedExceptionally() && outwaits(snapshot.exceptionNow())) {
      startAgain();
      session.waiter().pause(TableWaits.POLL);
      return null;
    }
    PendingDdl ddl = session.transaction().ddl();
    Catalog catalog = ddl == null ? snapshot().catalog() : ddl.catalog();
    List<String> path = pathIn(catalog);
    // Where a script is run from must not move a view's rows to other days.
    Zone zone =
        settings().isZoneChosen() ? zone() : template.zoneOfReplaced(catalog, path).orElse(zone());
    if (isForPresentRights) {
      Actor actor = session.actor();
      return template.planOnce(
          catalog, new Outlook(zone, path, actor, Set.of(), session.judge(actor)));
    }
    return template.planFor(
        catalog,
        new Outlook(
            zone,
            path,
            isForUser || template.parsed().isPersonal() ? session.actor() : Actor.BUILT_IN));
  }

  /**
   * An error would cost a transaction its epoch. So where its user's rights cannot be confirmed, a
   * statement waits for as long as that epoch is kept.
   */
  private boolean outwaits(Throwable failure) {
    if (session.transaction().heldEpoch() == null
        || ClientFutures.forClient(failure).state() != SqlState.CANNOT_CONNECT_NOW) {
      return false;
    }
    cutOffNanos = OptionalLong.of(cutOffNanos.orElseGet(System::nanoTime));
    return System.nanoTime() - cutOffNanos.getAsLong() < LONGEST_CUT.toNanos();
  }

  /**
   * Has the session wait, and returns false, until a suspended statement can be judged again. A
   * REVOKE may have gone through another gateway.
   */
  public boolean knowsPresentRights() {
    if (rights == null && session.actor().isBuiltIn()) {
      return true;
    }
    CompletableFuture<?> asked = rights == null ? session.confirmations().rights() : rights;
    rights = asked;
    if (!session.waiter().isReady(asked)) {
      return false;
    }
    rights = null;
    if (asked.isCompletedExceptionally() && outwaits(asked.exceptionNow())) {
      session.confirmations().expire();
      session.waiter().pause(TableWaits.POLL);
      return false;
    }
    cutOffNanos = OptionalLong.empty();
    var _ = ClientFutures.result(asked);
    return true;
  }

  /** A large scan waits for others before it takes its epoch, which costs every worker to keep. */
  private boolean hasTurn(Template template) {
    if (turn == null) {
      if (!runs || !template.scansMuch()) {
        return true;
      }
      turn = session.services().cluster().scanTurn();
    }
    if (!session.waiter().isReady(turn)) {
      return false;
    }
    var _ = ClientFutures.result(turn);
    return true;
  }

  private boolean readConstants(List<String> values) {
    try {
      constants = plan().readConstants(values, zone());
      return true;
    } catch (SqlException e) {
      return false;
    }
  }

  /**
   * The text may need its constants in place, and its own errors are what the client should see.
   */
  private boolean advanceAsWritten() {
    text = session.services().plans().parseAsWritten(text.sql(), List.of());
    isForUser = false;
    plan = null;
    if (snapshot != null) {
      holdEpoch();
    }
    return advance();
  }
}
