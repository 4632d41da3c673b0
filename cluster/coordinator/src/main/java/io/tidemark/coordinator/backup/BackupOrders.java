package io.tidemark.coordinator.backup;

import io.tidemark.plan.catalog.BackupDefinition;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** One backup's open orders of one kind, of which a worker has at most one. */
final class BackupOrders {
  private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

  private final BackupContext context;
  private final BackupDefinition backup;
  private final ToWorker.BackUp.Kind kind;
  private final RandomGenerator random;
  private final SortedMap<NodeId, ToWorker.BackUp> open = new TreeMap<>();
  private long repeatedNanos;

  BackupOrders(BackupContext context, BackupDefinition backup, ToWorker.BackUp.Kind kind) {
    this.context = context;
    this.backup = backup;
    this.kind = kind;
    random = context.platform().newRandom();
    repeatedNanos = context.nanos();
  }

  /** Asks the shards' leaders, as far as those are free and nobody else has been asked. */
  void give(List<ToWorker.ShardHead> wanted, long number, Stamp served) {
    BitSet asked = new BitSet();
    open.values().forEach(order -> order.heads().forEach(head -> asked.set(head.shard())));
    wanted.stream()
        .filter(head -> !asked.get(head.shard()))
        .collect(
            Collectors.groupingBy(
                head -> placementOf(head).leader(), TreeMap::new, Collectors.toList()))
        .forEach((worker, heads) -> {
          if (!open.containsKey(worker)) {
            var order = new ToWorker.BackUp(random.nextLong(), backup, number, kind, heads, served);
            open.put(worker, order);
            send(worker, order);
          }
        });
  }

  /** Closes the order that an answer belongs to and returns it, if it is open. */
  Optional<ToWorker.BackUp> close(NodeId worker, ToCoordinator.BackedUp answer) {
    Optional<ToWorker.BackUp> order =
        Optional.ofNullable(open.get(worker)).filter(own -> own.id() == answer.id());
    order.ifPresent(_ -> open.remove(worker));
    return order;
  }

  /** Now and then repeats the orders, and gives up on the workers that have dropped out. */
  void step() {
    if (context.nanos() - repeatedNanos >= REPEAT_NANOS) {
      repeatedNanos = context.nanos();
      open.entrySet()
          .removeIf(each ->
              !context.workers().isUp(each.getKey())
                  || each.getValue().heads().stream()
                      .noneMatch(head -> placementOf(head).inSync().contains(each.getKey())));
      open.forEach(this::send);
    }
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  private ShardPlacement placementOf(ToWorker.ShardHead head) {
    return context.state().placement().shards().get(head.shard());
  }

  private void send(NodeId worker, ToWorker.BackUp order) {
    context.platform().network().send(worker, Channel.WORKER, order);
  }
}
