package io.tidemark.connectors.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.tidemark.connectors.Archivist;
import io.tidemark.connectors.SourceType;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.ArchiveStanding;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.RelationId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;

/** Shares a few threads, and their memory, among a worker's archives. Safe from any thread. */
public final class ArchiveWork implements Archivist {
  private static final int LEAST_FILE_BYTES = 2 << 20;
  private static final int MOST_FILE_BYTES = 16 << 20;

  /** A file's buffer grows by doubling, and is copied at the end. */
  private static final int COPIES_OF_A_FILE = 3;

  private final SourceType.Surroundings node;
  private final Function<Relation.Source, ArchivedTopic> topics;

  /** The one that has had a job last comes last. */
  private final SequencedMap<RelationId, SourceArchiver> sources = new LinkedHashMap<>();

  private int jobs;

  /** A quarter of the memory for fetches. */
  private record Room(MemoryPool pool, int mostJobs, int fileBytes) {
    static Room in(MemoryPool fetches) {
      long bytes = fetches.limitBytes() / 4;
      int jobs =
          Math.clamp(
              Math.min(
                  bytes / ((long) COPIES_OF_A_FILE * MOST_FILE_BYTES),
                  Runtime.getRuntime().availableProcessors()),
              2,
              8);
      return new Room(
          fetches,
          jobs,
          Math.clamp(bytes / ((long) COPIES_OF_A_FILE * jobs), LEAST_FILE_BYTES, MOST_FILE_BYTES));
    }
  }

  public ArchiveWork(
      SourceType.Surroundings node, Function<Relation.Source, ArchivedTopic> topics) {
    this.node = node;
    this.topics = topics;
  }

  @Override
  public synchronized List<ArchiveStanding> follow(List<ArchiveOrder> orders) {
    ReadingRights.of(node).follow(orders);
    Map<RelationId, ArchiveOrder> bySource =
        Maps.uniqueIndex(
            orders.stream().filter(order -> order.partitions().length > 0).toList(),
            order -> order.source().id());
    for (RelationId id : List.copyOf(sources.keySet())) {
      ArchiveOrder order = bySource.get(id);
      if (order == null || !requireNonNull(sources.get(id)).mayFollow(order)) {
        requireNonNull(sources.remove(id)).close();
      }
    }
    bySource.forEach((id, order) ->
        sources
            .computeIfAbsent(id, _ -> new SourceArchiver(order, topics.apply(order.source()), node))
            .follow(order, this::dispatch));
    dispatch();
    return sources.values().stream().map(SourceArchiver::standing).toList();
  }

  private synchronized void dispatch() {
    if (sources.isEmpty()) {
      return;
    }
    Room room = node.budget(Room.class, Room::in);
    // A store that hangs must not take all threads from the others.
    int mostOfOne = room.mostJobs - (sources.size() > 1 ? 1 : 0);
    for (int refused = 0; jobs < room.mostJobs && refused < sources.size(); ) {
      Map.Entry<RelationId, SourceArchiver> turn = sources.pollFirstEntry();
      sources.put(turn.getKey(), turn.getValue());
      Runnable job = turn.getValue().nextJob(mostOfOne, room.fileBytes);
      refused = job == null ? refused + 1 : 0;
      if (job != null) {
        start(job, room);
      }
    }
  }

  private void start(Runnable job, Room room) {
    long bytes = (long) COPIES_OF_A_FILE * room.fileBytes;
    jobs++;
    room.pool.reserve(bytes);
    node.pool()
        .execute(() -> {
          job.run();
          room.pool.release(bytes);
          synchronized (this) {
            jobs--;
            dispatch();
          }
        });
  }
}
