package io.tidemark.plan.access;

import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Judges a transaction's replacements of one view by their sum, which is all that its build sees.
 * Two moves between sources can add up to a cut.
 */
public final class RepeatedReplacements {
  private final Catalog start;

  /** Leads from each version that the transaction has made to the first one that it replaces. */
  private final Map<RelationId, RelationId> originals = new HashMap<>();

  public RepeatedReplacements(Catalog start) {
    this.start = start;
  }

  /** Takes the next replacement, and fails if it leaves a view cut off that its actor may not. */
  public void add(Statement.Replace replace, @Nullable Actor actor, Catalog before, Catalog after) {
    for (int i = 0; i < after.nextId() - before.nextId(); i++) {
      RelationId version = new RelationId(before.nextId() + i);
      Relation old = before.get(replace.replaced().get(i));
      RelationId original = originals.getOrDefault(old.id(), old.id());
      originals.put(version, original);
      if (actor != null
          && !original.equals(old.id())
          && old.hasStateOfItsOwn()
          && start.find(original).isPresent()
          && CutViews.cuts(
              CutViews.logsUnder(original, start), CutViews.logsUnder(version, after))) {
        Authorizer.of(before, actor).requireOwner(old);
      }
    }
  }
}
