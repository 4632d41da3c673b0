package io.tidemark.plan.catalog;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.SortedMap;

/**
 * A transaction with DDL that is in the catalog, but has not taken effect.
 *
 * @param steps those that do something, with the ids that their relations really have
 * @param firstId the first of the ids that are set aside for it
 * @param ids the real id for each provisional one
 * @param footprint what its statements touch, from the time at which its writes may run
 */
@RecordBuilder
public record StagedTransaction(
    long token,
    List<Statement.Step> steps,
    int firstId,
    SortedMap<RelationId, RelationId> ids,
    boolean writes,
    Phase phase,
    Footprint footprint)
    implements StagedTransactionBuilder.With {
  /** How far the transaction has come. */
  public enum Phase {
    /** Its views catch up with history. */
    BUILDING,
    /** It takes effect if an epoch commits with its writes. */
    WRITING,
    /** The same holds for the epochs under way, but later ones refuse its writes. */
    ABANDONED
  }

  public StagedTransaction in(Phase next) {
    return withPhase(next);
  }
}
