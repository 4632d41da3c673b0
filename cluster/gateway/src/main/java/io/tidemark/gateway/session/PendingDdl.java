package io.tidemark.gateway.session;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.Rels;
import io.tidemark.plan.access.Authorizer;
import io.tidemark.plan.access.Permissions;
import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.ddl.StepRunner;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.plan.rights.Acl;
import io.tidemark.query.planning.RelationsRead;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The CREATE, ALTER and DROP statements of a transaction, and the catalog as they would leave it.
 * None has reached the cluster. Relations that they add have provisional ids until they commit.
 */
public final class PendingDdl {
  /** Plans are cached by catalog version, so each provisional catalog has one of its own. */
  private static final AtomicLong LAST_VERSION = new AtomicLong();

  /** Coordinators work through the catalog for each, and commit no epoch meanwhile. */
  private static final int MAX_CHANGES_OF_RELATIONS = 2000;

  /** In the same way, they go through all roles for each statement about one. */
  private static final long MAX_STATEMENTS_TIMES_ROLES = 200_000_000;

  /** And they copy each list of privileges that a statement touches. */
  private static final long MAX_COPIED_HOLDERS = 200_000_000;

  /** Finding a list and putting it back takes as long as copying so many of its entries. */
  private static final int HOLDERS_PER_LIST = 1000;

  private final Catalog committed;
  private final List<Statement.Step> steps = new ArrayList<>();
  private Catalog catalog;
  private Catalog beforeLastStep;
  private int changesOfRelations;
  private long copiedHolders;

  /** The steps so far on a newer catalog, or null while {@link #catalog} has the same rights. */
  private @Nullable StepRunner rerun;

  private int stepsRerun;

  /** The newest catalog that has been judged by, and the one that the steps were last run on. */
  private long judgedVersion;

  private Catalog base;

  PendingDdl(Catalog committed) {
    catalog = committed;
    beforeLastStep = committed;
    this.committed = committed;
    base = committed;
    judgedVersion = committed.version();
  }

  /** Adds a statement, or throws what the cluster would say to it at the transaction's epoch. */
  void add(Statement.Ddl ddl, Actor actor, Catalog newest) {
    ddl.parts().forEach(part -> addPart(part, actor, newest));
  }

  /**
   * Returns the judge of the transaction's next statement. It goes by the newest catalog with the
   * steps so far, since others may have changed rights after the transaction's epoch.
   *
   * @throws SqlException if a step is no longer allowed or possible, as the commit would
   */
  public Authorizer judge(Actor actor, Catalog newest) {
    if (newest.version() != judgedVersion && !Permissions.areAlike(base, newest)) {
      base = newest;
      rerun = new StepRunner(newest, List.of(), false);
      stepsRerun = 0;
    }
    judgedVersion = newest.version();
    if (rerun == null) {
      return Authorizer.of(catalog, actor);
    }
    for (; stepsRerun < steps.size(); stepsRerun++) {
      rerun.run(steps.get(stepsRerun));
    }
    return Authorizer.of(rerun.catalog(), actor).renumbering(rerun.renumbering(catalog.nextId()));
  }

  /** Returns the statements so far, with the ids that later ones know. */
  List<Statement.Step> steps() {
    return steps;
  }

  private void addPart(Statement.Ddl ddl, Actor actor, Catalog newest) {
    (actor.isBuiltIn() ? Authorizer.of(catalog, actor) : judge(actor, newest)).require(ddl);
    if (!(ddl instanceof AccessChange.ChangeUser
            || ddl instanceof AccessChange.ChangeMembers
            || ddl instanceof AccessChange.ChangeRights)
        && ++changesOfRelations > MAX_CHANGES_OF_RELATIONS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most %d statements that create, alter or drop relations"
              .formatted(MAX_CHANGES_OF_RELATIONS));
    }
    if ((long) steps.size() * catalog.users().size() > MAX_STATEMENTS_TIMES_ROLES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "beside %d roles, a transaction can have at most %d DDL statements"
              .formatted(catalog.users().size(), steps.size()));
    }
    Catalog after = Transactions.applyAtOnce(catalog, ddl, List.of());
    countCopies(catalog.access().relations(), after.access().relations());
    steps.add(Transactions.step(catalog, ddl, after).by(actor));
    beforeLastStep = catalog;
    catalog = after.asVersion(LAST_VERSION.decrementAndGet());
  }

  @SuppressWarnings("ReferenceEquality") // A copy costs the same if it is equal.
  private void countCopies(Map<RelationId, Acl> before, Map<RelationId, Acl> after) {
    if (before == after) {
      return;
    }
    after.forEach((id, list) -> {
      if (list != before.get(id)) {
        copiedHolders += HOLDERS_PER_LIST + list.letters().size();
      }
    });
    if (copiedHolders > MAX_COPIED_HOLDERS && !steps.isEmpty()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the transaction changes too many lists of privileges; name all roles in one statement, or commit more often");
    }
  }

  /** Puts a key into the last statement, and returns false unless that has created its table. */
  boolean addKey(SessionStatement.AddKey key, Catalog newest) {
    if (beforeLastStep.find(key.table()).isPresent()
        || !(steps.getLast().ddl() instanceof Statement.Create(Relation.Table table, _, _))) {
      return false;
    }
    List<Integer> notNull =
        Stream.concat(table.notNull().stream(), key.columns().stream())
            .distinct()
            .sorted()
            .toList();
    catalog = beforeLastStep;
    if (rerun != null) {
      rerun = new StepRunner(base, List.of(), false);
      stepsRerun = 0;
    }
    addPart(
        new Statement.Create(
            table.withPrimaryKey(key.columns()).withNotNull(notNull).withGivenKeyName(key.name()),
            false,
            false),
        requireNonNull(steps.removeLast().actor()),
        newest);
    return true;
  }

  /** Returns the statements as the cluster takes them, tied to the relations and users meant. */
  Statement.Steps asTransaction(long token, boolean writes) {
    List<Principal> users =
        steps.stream()
            .flatMap(step -> step.ddl().userNames().stream())
            .distinct()
            .flatMap(name -> committed.user(name).stream())
            .map(Principal::of)
            .toList();
    return new Statement.Steps(token, steps, writes, null, users);
  }

  /**
   * Returns what to send if there are no writes. A lone new view keeps its name while it builds.
   */
  Statement.Steps withoutWrites(long token) {
    Statement.Step first = steps.getFirst();
    return steps.size() == 1 && !first.ddl().added().isEmpty() && !first.foundItsRelation()
        ? Statement.Steps.around(first.ddl()).by(requireNonNull(first.actor()))
        : asTransaction(token, false);
  }

  /** Returns the catalog that the first statement was bound against. */
  public Catalog start() {
    return committed;
  }

  /** Returns the catalog that later statements are bound against. */
  public Catalog catalog() {
    return catalog;
  }

  /**
   * Returns the catalog that writes run with. It lacks new views and indexes, which have no rows.
   */
  Catalog catalogForWrites() {
    return catalog.removing(
        catalog.views().map(Relation.View::id).filter(this::isProvisional).toList());
  }

  /** Describes a statement that needs these to have taken effect, and returns null for others. */
  @Nullable String whyMustPrecede(Plan plan) {
    List<? extends Statement> parts =
        plan.statement() instanceof Statement.Ddl ddl ? ddl.parts() : List.of(plan.statement());
    if (parts.stream().anyMatch(this::needsNewColumns)) {
      return "the use of a relation after its ADD COLUMN";
    }
    if (parts.stream().anyMatch(this::meetsAlteredSource)) {
      return "a view beside ALTER SOURCE";
    }
    return readsCluster(plan) ? "a query after CREATE, ALTER or DROP" : null;
  }

  private boolean readsCluster(Plan plan) {
    if (plan.statement() instanceof Statement.Insert insert) {
      return RelationsRead.all(insert.rows(), catalog).stream()
          .anyMatch(id ->
              catalog.get(id) instanceof Relation.Virtual
                  || (Upserts.feed(catalog.get(id)) && !committed.hasPublishedReader(id))
                  || (isProvisional(id) && !(catalog.get(id) instanceof Relation.Table)));
    }
    return !plan.calls().stream().allMatch(call -> call.kind().staysInSession())
        || (plan.query() != null && !plan.query().reads().isEmpty() && !plan.onlyDescribes());
  }

  /** Workers know a relation's new columns only once those are committed. */
  private boolean needsNewColumns(Statement statement) {
    List<RelationId> used =
        switch (statement) {
          case Statement.Insert insert ->
              Stream.concat(Stream.of(insert.table()), Rels.scanned(insert.rows()).stream())
                  .toList();
          case Statement.Update update -> List.of(update.table());
          case Statement.Delete delete -> List.of(delete.table());
          case Statement.Truncate truncate -> truncate.tables();
          case Statement.CopyIn copy -> List.of(copy.table());
          case Statement.Create(Relation.View view, _, _) -> List.copyOf(view.reads());
          case Statement.Replace replace ->
              replace.versions().stream()
                  .flatMap(version -> version.dependencies().stream())
                  .toList();
          default -> List.of();
        };
    return steps.stream()
        .anyMatch(step ->
            step.ddl() instanceof Statement.AddColumns(Relation widened, _)
                && used.contains(widened.id())
                && (!isProvisional(widened.id()) || !(statement instanceof Statement.Ddl)));
  }

  /**
   * A backfill reads a source of the cluster as it is before the commit, and one of this
   * transaction as it is at the end. Either may not be what the view's statement has seen.
   */
  private boolean meetsAlteredSource(Statement statement) {
    if (!(statement instanceof Statement.Ddl ddl)) {
      return false;
    }
    Set<RelationId> read = readByViewsOf(ddl);
    if (steps.stream()
        .filter(step -> changesReading(step.ddl()))
        .flatMap(step -> step.targets().values().stream())
        .anyMatch(source -> !isProvisional(source) && read.contains(source))) {
      return true;
    }
    return ddl instanceof Statement.PauseSource(QualifiedName name, boolean paused, _, _, _, _)
        && paused
        && catalog
            .find(name)
            .map(Relation::id)
            .filter(this::isProvisional)
            .filter(catalog::hasPublishedReader)
            .isPresent();
  }

  private static boolean changesReading(Statement.Ddl ddl) {
    return ddl instanceof Statement.ReconnectSource
        || (ddl instanceof Statement.PauseSource pause && !pause.paused());
  }

  private static Set<RelationId> readByViewsOf(Statement.Ddl ddl) {
    Set<RelationId> read = new HashSet<>();
    for (Relation relation : ddl.added()) {
      if (relation instanceof Relation.View view) {
        read.addAll(view.reads());
      }
    }
    return read;
  }

  private boolean isProvisional(RelationId id) {
    return id.value() >= committed.nextId();
  }
}
