package io.tidemark.plan.catalog;

import io.tidemark.types.RelationId;
import java.util.List;

/**
 * What one source reads, apart from the relations that this feeds. A stream has one position in the
 * commit record and one reading on each worker, and is paused, held and aligned as one.
 *
 * @param source has its options and its state, and gives it its id
 * @param relations those whose {@link Relation#stream} it is
 */
public record SourceStream(Relation.Source source, List<Relation> relations) {
  public RelationId id() {
    return source.id();
  }

  public List<RelationId> relationIds() {
    return relations.stream().map(Relation::id).toList();
  }

  /** Returns whether both give the same columns to the same relations. */
  public boolean hasColumnsOf(SourceStream other) {
    return relationIds().equals(other.relationIds())
        && relations.stream()
            .map(Relation::columns)
            .toList()
            .equals(other.relations.stream().map(Relation::columns).toList());
  }

  /** Returns the same with another definition of its source. */
  public SourceStream definedBy(Relation.Source other) {
    return new SourceStream(
        other, relations.stream().map(each -> each.id().equals(id()) ? other : each).toList());
  }
}
