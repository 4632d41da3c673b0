package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import io.tidemark.plan.StoredGraph;
import io.tidemark.plan.StoredGraph.TableCount;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.protocol.Placement;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.Compaction;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Refuses relations that some node's heap has no room for. Rows can be evicted, but definitions and
 * the heads of the store's tables cannot. A view counts as if it had rows in all its shards, since
 * nothing could refuse those later.
 */
public final class CatalogRoom {
  /** What one table of one replica takes, with its entries in a few segments and pins' archives. */
  private static final int TABLE_BYTES = 1800;

  /** A node holds a graph and its plan several times, encoded and decoded. */
  private static final int COPIES_OF_A_GRAPH = 5;

  /** Stands for the graph of a relation that has none. */
  private static final int DEFINITION_BYTES = 1024;

  private static final int COLUMN_BYTES = 24;

  /** A definition may always grow by so much. */
  private static final int REPAIR_BYTES = 64 << 10;

  private static final TableCount OF_UPSERTS = new TableCount(2, 0);
  private static final TableCount OF_AN_EARLIER_RELEASE = new TableCount(1, 0);

  private final Placement placement;
  private final Function<Placement, List<Heap>> heaps;

  /** A node's heap, and how many shards it has replicas of. */
  public record Heap(NodeId node, long bytes, int shards) {}

  CatalogRoom(Placement placement, Function<Placement, List<Heap>> heaps) {
    this.placement = placement;
    this.heaps = heaps;
  }

  /**
   * Fails unless a statement's new relations fit. A catalog that is too large already, as an
   * earlier release or larger nodes may have left it, can still have its views repaired.
   *
   * @param held the catalogs that readers keep, with the tables of all that has gone since
   */
  void check(Catalog before, Catalog after, List<Catalog> held) {
    Catalog published =
        after.builds().stream()
            .filter(build -> build.transaction() != null && build.id().value() >= before.nextId())
            .flatMap(build -> Transactions.tryCommit(after, build.id()).stream())
            .findAny()
            .orElse(after);
    RightsRoom.check(before, published, held, heaps.apply(placement));
    boolean addsColumns =
        after.userRelations().stream()
            .anyMatch(each ->
                before
                        .find(each.id())
                        .filter(old -> old.columns().size() < each.columns().size())
                        .isPresent()
                    && bytesOf(each) > DEFINITION_BYTES);
    if (after.nextId() == before.nextId()
        && !addsColumns
        && !altersLargeDefinition(before, after)) {
      return;
    }
    // Old versions do not count, or no view with many dependents could be repaired. Young tables
    // take a third of their estimate, so both versions fit for that long.
    List<Relation> lasting = new ArrayList<>(after.userRelations());
    Set<RelationId> replaced =
        after.builds().stream().flatMap(build -> build.replaces().stream()).collect(toSet());
    lasting.removeIf(relation -> replaced.contains(relation.id()));
    boolean grows =
        addsColumns
            || lasting.stream()
                .anyMatch(relation ->
                    relation.id().value() >= before.nextId() && needsMoreRoom(relation, after));
    Size afterwards = sizeOf(lasting);
    Size retired = sizeOfRetired(before, held);
    for (Heap heap : heaps.apply(placement)) {
      long limit = heap.bytes / 2;
      if (grows && afterwards.on(heap) > limit) {
        throw refusal(heap, afterwards, limit);
      }
      if (retired.on(heap) > heap.bytes / 4 + Math.max(0, limit - afterwards.on(heap))) {
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "pins, transactions or backups keep %d MB of replaced and dropped relations on the heap of node %s; release them, or try again later"
                .formatted(Math.ceilDiv(retired.on(heap), 1 << 20), heap.node.name()));
      }
    }
  }

  private static boolean altersLargeDefinition(Catalog before, Catalog after) {
    return after.userRelations().stream()
        .anyMatch(each -> !isIn(before, each) && bytesOf(each) > REPAIR_BYTES);
  }

  private static boolean isIn(Catalog catalog, Relation version) {
    return catalog.find(version.id()).equals(Optional.of(version));
  }

  /** Each ALTER leaves a copy of a definition, but all copies have the same tables. */
  private Size sizeOfRetired(Catalog newest, List<Catalog> held) {
    Map<RelationId, Relation> latest = new HashMap<>();
    List<Relation> copies = new ArrayList<>();
    for (Catalog catalog : held) {
      for (Relation each : catalog.userRelations()) {
        if (!isIn(newest, each) && !Objects.equals(each, latest.put(each.id(), each))) {
          copies.add(each);
        }
      }
    }
    latest.keySet().removeIf(id -> newest.find(id).isPresent());
    return new Size(
        sizeOf(copies).definitionBytes, sizeOf(List.copyOf(latest.values())).bytesPerShard);
  }

  private boolean needsMoreRoom(Relation added, Catalog catalog) {
    Relation old =
        catalog
            .buildOf(added.id())
            .flatMap(build -> build.predecessorOf(added.id()))
            .map(catalog::get)
            .orElse(null);
    if (old == null || bytesOf(added) > bytesOf(old) + REPAIR_BYTES) {
      return true;
    }
    boolean isUncounted =
        old instanceof Relation.View view && view.graph() != null && view.graph().tables() == null;
    return !isUncounted && tablesOf(List.of(added)) > tablesOf(List.of(old));
  }

  private record Size(long definitionBytes, long bytesPerShard) {
    long on(Heap heap) {
      return definitionBytes + heap.shards * bytesPerShard;
    }
  }

  private Size sizeOf(List<Relation> relations) {
    return new Size(
        COPIES_OF_A_GRAPH * relations.stream().mapToLong(CatalogRoom::bytesOf).sum(),
        TABLE_BYTES * tablesOf(relations) / Math.max(1, placement.shards().size()));
  }

  private static long bytesOf(Relation relation) {
    StoredGraph graph = relation instanceof Relation.View view ? view.graph() : null;
    long text =
        relation instanceof Relation.Derived derived ? derived.definition().sql().length() : 0;
    long defaults = relation.defaults().stream().mapToLong(each -> Codec.encode(each).length).sum();
    return defaults
        + Math.max(
            text,
            graph == null
                ? Math.max(DEFINITION_BYTES, declaredBytes(relation))
                : Compaction.plainLength(graph.encoded()));
  }

  private static long declaredBytes(Relation relation) {
    Map<String, String> options =
        relation instanceof Relation.Source source ? source.options() : Map.of();
    return relation.columns().stream().mapToLong(each -> COLUMN_BYTES + each.name().length()).sum()
        + options.values().stream().mapToLong(String::length).sum();
  }

  private long tablesOf(List<Relation> relations) {
    return relations.stream()
        .mapToLong(relation -> tablesOf(relation).in(placement.shards().size()))
        .sum();
  }

  private static TableCount tablesOf(Relation relation) {
    if (relation instanceof Relation.View view && view.graph() != null) {
      return requireNonNullElse(view.graph().tables(), OF_AN_EARLIER_RELEASE);
    }
    return Upserts.feed(relation) || relation instanceof Relation.SourceTable
        ? OF_UPSERTS
        : new TableCount(0, 1);
  }

  private static SqlException refusal(Heap heap, Size size, long limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "too many views and other relations: together they would take %d MB of the heap of node %s, which has room for %d MB; drop some, or give the nodes more memory"
            .formatted(Math.ceilDiv(size.on(heap), 1 << 20), heap.node.name(), limit >> 20));
  }
}
