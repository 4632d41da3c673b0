package io.tidemark.plan.catalog;

import io.tidemark.types.RelationId;
import java.util.Collections;
import java.util.SortedSet;

/** Says which sources must be in step for a view to be read. */
public final class Ties {
  private Ties() {}

  /**
   * Returns the roots that a view ties to one. Only those count that meet in the view itself, so an
   * index, a sink or a filter over a view goes by that view's option.
   */
  public static SortedSet<RelationId> in(RelationId view, RelationId root, Catalog catalog) {
    return areWaivedIn(view, catalog)
        ? Collections.emptySortedSet()
        : catalog.inputs().partnersIn(view, root);
  }

  /** Returns whether a view allows skew. */
  public static boolean areWaivedIn(RelationId view, Catalog catalog) {
    return catalog.get(view) instanceof Relation.View own && ViewOptions.allowSkew(own.options());
  }
}
