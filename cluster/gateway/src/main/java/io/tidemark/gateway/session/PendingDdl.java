package io.tidemark.gateway.session;

import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Rels;
import io.tidemark.plan.Statement;
import io.tidemark.plan.Transactions;
import io.tidemark.query.planning.RelationsRead;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The CREATE, ALTER and DROP statements of a transaction, and the catalog as they would leave it.
 * None has reached the cluster. Relations that they add have provisional ids until they commit.
 */
public final class PendingDdl {
  /** Plans are cached by catalog version, so each provisional catalog has one of its own. */
  private static final AtomicLong LAST_VERSION = new AtomicLong();

  private final int firstProvisionalId;
  private final List<Statement.Step> steps = new ArrayList<>();
  private Catalog catalog;

  PendingDdl(Catalog committed) {
    catalog = committed;
    firstProvisionalId = committed.nextId();
  }

  /** Adds a statement, or throws what the cluster would say to it at the transaction's epoch. */
  void add(Statement.Ddl ddl) {
    Catalog after = Transactions.applyAtOnce(catalog, ddl, List.of());
    steps.add(new Statement.Step(ddl, catalog.nextId(), after.nextId() - catalog.nextId(), null));
    catalog = after.asVersion(LAST_VERSION.decrementAndGet());
  }

  List<Statement.Step> steps() {
    return steps;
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

  /** Returns whether a statement's result would depend on these statements having taken effect. */
  boolean mustPrecede(Plan plan) {
    if (needsNewColumns(plan.statement())) {
      return true;
    }
    if (plan.statement() instanceof Statement.Insert insert) {
      return RelationsRead.all(insert.rows(), catalog).stream()
          .anyMatch(id ->
              catalog.get(id) instanceof Relation.Virtual
                  || (isProvisional(id) && !(catalog.get(id) instanceof Relation.Table)));
    }
    return !plan.calls().isEmpty() || (plan.query() != null && !plan.query().reads().isEmpty());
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

  private boolean isProvisional(RelationId id) {
    return id.value() >= firstProvisionalId;
  }
}
