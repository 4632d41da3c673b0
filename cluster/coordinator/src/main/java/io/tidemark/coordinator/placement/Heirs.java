package io.tidemark.coordinator.placement;

import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.LateEvents;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Holds planned moves of leads back until the new leaders have built their windows' indexes. Input
 * would otherwise wait for those, and reads of the views be refused.
 */
public final class Heirs {
  /** A node that stops has 8 s to hand its work over. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(6).toNanos();

  private static final long REPEAT_NANOS = Duration.ofMillis(500).toNanos();

  private final Platform platform;
  private final Supplier<Catalog> catalog;
  private final Map<NodeId, Set<Integer>> prepared = new HashMap<>();
  private Map<NodeId, List<Integer>> asked = Map.of();
  private long sinceNanos;
  private long askedNanos;

  Heirs(Platform platform, Supplier<Catalog> catalog) {
    this.platform = platform;
    this.catalog = catalog;
  }

  public void accept(NodeId worker, ToCoordinator.LeadsPrepared answer) {
    prepared.put(worker, Set.copyOf(answer.shards()));
  }

  /**
   * Returns the wanted shards, but with their old leaders where the move must wait. All wait
   * together, since the choice of the rest could change once some had moved.
   *
   * @param mayGoOn whether a worker can keep its leads for some seconds more
   */
  List<ShardPlacement> allow(
      List<ShardPlacement> old, List<ShardPlacement> wanted, Predicate<NodeId> mayGoOn) {
    SortedMap<NodeId, List<Integer>> heirs = new TreeMap<>();
    List<ShardPlacement> held = new ArrayList<>(wanted);
    for (int shard = 0; shard < old.size(); shard++) {
      NodeId leader = old.get(shard).leader();
      NodeId heir = wanted.get(shard).leader();
      if (!heir.equals(leader) && mayGoOn.test(leader)) {
        heirs.computeIfAbsent(heir, _ -> new ArrayList<>()).add(shard);
        held.set(shard, old.get(shard));
      }
    }
    if (heirs.isEmpty() || !mayHaveIndexes() || areReady(heirs)) {
      asked = Map.of();
      return wanted;
    }
    return held;
  }

  boolean mayHaveIndexes() {
    return catalog
        .get()
        .views()
        .anyMatch(view -> LateEvents.areSkippedBy(view) && Rels.hasWindow(view.plan()));
  }

  /** Asks the heirs, unless all are prepared or have had their time. */
  private boolean areReady(SortedMap<NodeId, List<Integer>> heirs) {
    long nowNanos = platform.clock().nanos();
    if (asked.isEmpty()) {
      sinceNanos = nowNanos;
      prepared.clear();
    }
    if (nowNanos - sinceNanos > PATIENCE_NANOS
        || heirs.entrySet().stream()
            .allMatch(heir ->
                prepared.getOrDefault(heir.getKey(), Set.of()).containsAll(heir.getValue()))) {
      return true;
    }
    if (!heirs.equals(asked) || nowNanos - askedNanos > REPEAT_NANOS) {
      asked = heirs;
      askedNanos = nowNanos;
      heirs.forEach((heir, shards) ->
          platform
              .network()
              .send(heir, Channel.WORKER, new ToWorker.PrepareLeads(shards, catalog.get())));
    }
    return false;
  }

  /** A rollback ends the workers' preparations. */
  void forget() {
    asked = Map.of();
  }
}
