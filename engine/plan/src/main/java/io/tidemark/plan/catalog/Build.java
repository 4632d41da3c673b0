package io.tidemark.plan.catalog;

import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Relations that catch up with history out of sight, and are then published in one change of the
 * catalog.
 *
 * @param replaces the published relations that go away in the same change. The first of {@code
 *     adds} are their new versions, in the same order.
 * @param discards whether the new versions may lack events that the old ones have counted
 * @param transaction the statements to apply at the end, if there is more to do than to publish
 */
public record Build(
    List<RelationId> adds,
    List<RelationId> replaces,
    boolean discards,
    @Nullable StagedTransaction transaction) {
  /** Returns the published relation whose place one of the new ones takes. */
  public Optional<RelationId> predecessorOf(RelationId added) {
    int position = adds.indexOf(added);
    return position < replaces.size() ? Optional.of(replaces.get(position)) : Optional.empty();
  }

  /** Returns whether an epoch that is under way may be running its transaction's writes. */
  public boolean mayBeWritten() {
    return transaction != null && transaction.phase() != StagedTransaction.Phase.BUILDING;
  }

  /** Returns whether its transaction's writes may run in an epoch that has it like this. */
  public boolean awaitsWrites() {
    return transaction != null && transaction.phase() == StagedTransaction.Phase.WRITING;
  }

  /** Returns whether it stands for the transaction that has a token. */
  public boolean isOf(long token) {
    return transaction != null && transaction.token() == token;
  }

  /** Returns the relation that the statement named. */
  public RelationId id() {
    return adds.getFirst();
  }

  /** Returns its materialized views and indexes, each after those that it reads. */
  public List<Relation.View> views(Catalog catalog) {
    Set<RelationId> added = Set.copyOf(adds);
    return catalog.views().filter(view -> added.contains(view.id())).toList();
  }
}
