package io.tidemark.worker;

import io.tidemark.dataflow.graph.ViewGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.ToWorker;
import io.tidemark.storage.TableId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.Predicate;

/** The tables that no epoch has a use for which a commit's notice keeps readable. */
public record DroppedTables(
    int nextRelation,
    SortedSet<RelationId> relations,
    SortedMap<RelationId, List<Integer>> keptParts)
    implements Predicate<TableId> {
  public static DroppedTables of(ToWorker.Committed notice) {
    return new DroppedTables(notice.nextRelation(), notice.relations(), notice.keptParts());
  }

  @Override
  public boolean test(TableId table) {
    return table.relation().value() >= Catalog.FIRST_USER_ID
        && table.relation().value() < nextRelation
        && !relations.contains(table.relation())
        && !keptParts.getOrDefault(table.relation(), List.of()).contains(ViewGraph.ownPart(table));
  }
}
