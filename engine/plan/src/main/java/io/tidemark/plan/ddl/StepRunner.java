package io.tidemark.plan.ddl;

import static io.tidemark.plan.catalog.Statement.Step.ABSENT;

import io.tidemark.plan.access.RepeatedReplacements;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;

/**
 * Runs a transaction's steps on a catalog that may be newer than the one that they were bound to.
 * Others may have taken their provisional ids since, so the relations that they add get new ones.
 */
public final class StepRunner {
  private final List<RelationStatus> errors;
  private final boolean writes;
  private final SortedMap<RelationId, RelationId> ids = new ConcurrentSkipListMap<>();
  private final List<Statement.Step> effective = new ArrayList<>();
  private final RepeatedReplacements replacements;
  private Catalog catalog;

  /** Takes whether the transaction has writes, which need the very tables that it has made. */
  public StepRunner(Catalog start, List<RelationStatus> errors, boolean writes) {
    catalog = start;
    replacements = new RepeatedReplacements(start);
    this.errors = errors;
    this.writes = writes;
  }

  /** Applies the next step, or throws if its actor may not, or its names mean other relations. */
  public void run(Statement.Step step) {
    if (step.foundItsRelation()) {
      // Nothing has checked that the new one could be made.
      return;
    }
    Catalog before = catalog;
    UnaryOperator<RelationId> real = renumbering(step.firstId());
    Statement.Ddl ddl = step.ddl().renumbered(real);
    SortedMap<QualifiedName, RelationId> targets = new TreeMap<>(step.targets());
    targets.replaceAll((_, id) -> real.apply(id));
    Catalog after =
        Transactions.run(
            before, new Statement.Step(ddl, 0, 0, step.gaps(), targets, step.actor()), errors);
    if (ddl instanceof Statement.Replace replace) {
      replacements.add(replace, step.actor(), before, after);
    }
    int count = after.nextId() - before.nextId();
    // With IF NOT EXISTS, somebody else may have made the relation meanwhile.
    if (writes && count == 0 && ddl instanceof Statement.Create(Relation.Table table, _, _)) {
      throw Statement.takenMeanwhile(table.name());
    }
    for (int i = 0; i < step.idCount(); i++) {
      ids.put(
          new RelationId(step.firstId() + i),
          count == step.idCount() ? new RelationId(before.nextId() + i) : ABSENT);
    }
    if (after.version() != before.version()) {
      effective.add(
          new Statement.Step(
              unconditional(ddl, count),
              before.nextId(),
              count,
              step.gaps(),
              targets,
              step.actor()));
    }
    catalog = after;
  }

  /**
   * Returns what leads from the ids in the next statement to those in {@link #catalog}. Any thread
   * may use it, while later steps run.
   *
   * @param firstId the provisional one of the first relation that this statement would add
   */
  public UnaryOperator<RelationId> renumbering(int firstId) {
    int shift = catalog.nextId() - firstId;
    return id ->
        id.value() < firstId ? ids.getOrDefault(id, id) : new RelationId(id.value() + shift);
  }

  /** Returns what the steps so far have left. */
  public Catalog catalog() {
    return catalog;
  }

  SortedMap<RelationId, RelationId> ids() {
    return new TreeMap<>(ids);
  }

  /** Returns the steps that have changed something, with their new ids. */
  List<Statement.Step> effective() {
    return effective;
  }

  /** Returns a statement that adds the same relations whenever it does not fail. */
  private static Statement.Ddl unconditional(Statement.Ddl ddl, int idCount) {
    return switch (ddl) {
      case Statement.Create create ->
          new Statement.Create(create.relation(), false, create.orReplace());
      // The view has had this query already, so only its options have changed.
      case Statement.Replace replace when idCount == 0 ->
          asAlteration((Relation.View) replace.versions().getFirst());
      case Statement.Replace replace -> replace.unconditional();
      default -> ddl;
    };
  }

  private static Statement.Ddl asAlteration(Relation.View view) {
    return new Statement.AlterView(
        view.qualifiedName(),
        false,
        ViewPriority.in(view.options()).orElse(null),
        view.options().get(ViewOptions.SKEW));
  }
}
