package io.tidemark.dataflow.rejections;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.Chunks;
import io.tidemark.dataflow.runner.ActiveRoutes;
import io.tidemark.dataflow.runner.ErrorLog;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.codec.Varints;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rejected events of dropped sources, a bounded part in each epoch, and has reads of
 * them wait meanwhile. Rows have only a source's name, so a shard with rows also stores which
 * sources it knows, each with the number of chunks that were there before it, and {@linkplain
 * RejectionOwners when they had which names}.
 */
public final class RejectionSweep {
  /** What all shards together sweep in an epoch, which is up to half a million events. */
  private static final int CHUNKS_PER_EPOCH = 16 << 10;

  /** What all shards together keep. A chunk has 1 to 32 events. */
  private static final int KEPT_CHUNKS = 64 << 10;

  /** Has the number of the last chunk that has become old. */
  private static final byte[] TRIMMED = "trimmed".getBytes(UTF_8);

  /** Has the {@link SparedRejections}. */
  private static final byte[] SPARED = "spared".getBytes(UTF_8);

  private static final int PAGE_CHUNKS = 64;

  /** Marks a list that may lack events. */
  private static final RejectedOffsets INCOMPLETE = RejectedOffsets.unlisted(new long[1], 0);

  private static final byte[] SOURCES = "sources".getBytes(UTF_8);

  private static final byte[] OWNERS = "owners".getBytes(UTF_8);

  /** Has the key to go on after, while a sweep is under way. It is empty at the start. */
  private static final byte[] PROGRESS = "sweep".getBytes(UTF_8);

  /**
   * Has the number of chunks that were ever added. {@link
   * io.tidemark.dataflow.runner.AppendingRunner} keeps it.
   */
  private static final byte[] COUNT = new byte[1];

  private final List<Relation.Source> sources;
  private final Catalog catalog;
  private final int keptChunks;
  private final int pagesPerEpoch;
  private final ErrorLog errors;

  public RejectionSweep(Catalog catalog, int shardCount, ErrorLog errors) {
    this.catalog = catalog;
    sources = catalog.sources();
    keptChunks = Math.ceilDiv(KEPT_CHUNKS, shardCount);
    pagesPerEpoch = Math.ceilDiv(CHUNKS_PER_EPOCH / PAGE_CHUNKS, shardCount);
    this.errors = errors;
  }

  /**
   * Brings a shard's rejected events in line with the catalog, before any are added to them.
   *
   * @param mayDelete false while a blocked view would miss the deletions, which then wait
   * @param readers gives those who must hear of deleted rows
   * @return whether it has to go on in the next epoch
   */
  public boolean run(
      OperatorNode.Appending rejections,
      ShardWriter state,
      boolean adding,
      boolean mayDelete,
      Supplier<ActiveRoutes> readers) {
    BytesVector stored = new BytesVector();
    state.get(rejections.counter(), vectorOf(SOURCES, PROGRESS, COUNT, OWNERS), stored);
    long chunks = Counts.read(stored, 2);
    if (stored.isNull(0) && !adding && chunks == 0) {
      return false;
    }
    Map<Integer, Long> before = stored.isNull(0) ? Map.of() : parse(stored.text(0));
    Map<Integer, Long> known = new TreeMap<>();
    // A shard that names no sources has rows from an earlier release, which may be any source's.
    sources.forEach(source ->
        known.put(
            source.id().value(),
            before.getOrDefault(source.id().value(), stored.isNull(0) ? 0 : chunks)));
    if (stored.isNull(0) || !known.equals(before)) {
      state.put(rejections.counter(), vectorOf(SOURCES), vectorOf(format(known).getBytes(UTF_8)));
    }
    RejectionOwners owners =
        (stored.isNull(3)
                ? RejectionOwners.assumed(
                    sources, source -> known.getOrDefault(source.id().value(), 0L))
                : RejectionOwners.parse(stored.text(3)))
            .following(sources, chunks);
    String text = owners.format();
    if (stored.isNull(3) || !text.equals(stored.text(3))) {
      state.put(rejections.counter(), vectorOf(OWNERS), vectorOf(text.getBytes(UTF_8)));
    }
    boolean starts = stored.isNull(0) || !known.keySet().containsAll(before.keySet());
    boolean wasUnderWay = !stored.isNull(1);
    if (!starts && !wasUnderWay) {
      return false;
    }
    byte[] reached = starts ? new byte[0] : stored.bytes(1);
    if (mayDelete) {
      reached = sweep(owners, reached.length == 0 ? null : reached, rejections, state, readers);
    }
    if (wasUnderWay || reached != null) {
      BytesVector progress = new BytesVector();
      if (reached == null) {
        progress.addNull();
      } else {
        progress.add(reached);
      }
      state.put(rejections.counter(), vectorOf(PROGRESS), progress);
      errors.addCondition(
          new WorkLeft.Bursting(
              SystemRelations.REJECTED_EVENTS.id(),
              0,
              (reached == null ? 0 : 1) - (wasUnderWay ? 1 : 0)));
    }
    return reached != null;
  }

  /**
   * Deletes a shard's oldest rejected events if it has too many, and returns whether more must go.
   *
   * @param readers gives those who must hear of deleted rows
   */
  public boolean trim(
      OperatorNode.Appending rejections, ShardWriter state, Supplier<ActiveRoutes> readers) {
    BytesVector stored = new BytesVector();
    state.get(rejections.counter(), vectorOf(COUNT, TRIMMED, SPARED, OWNERS), stored);
    long lastSurplus = Counts.read(stored, 0) - keptChunks;
    long trimmed = Counts.read(stored, 1);
    long last = Math.min(lastSurplus, trimmed + keptChunks);
    if (last <= trimmed) {
      return false;
    }
    Chunks format = new Chunks(rejections.input().types(), rejections.input().key());
    SparedRejections spared = new SparedRejections(stored.isNull(2) ? "" : stored.text(2));
    RejectionOwners owners = RejectionOwners.parse(stored.isNull(3) ? "" : stored.text(3));
    for (long first = trimmed + 1; first <= last; first += PAGE_CHUNKS) {
      for (long number = first; number <= Math.min(last, first + PAGE_CHUNKS - 1); number++) {
        BytesVector key = keyOf(number);
        BytesVector chunk = new BytesVector();
        state.get(rejections.table(), key, chunk);
        Batch events = format.read(key, chunk);
        for (int row = 0; row < events.size(); row++) {
          String name = ((BytesVector) events.column(0)).text(row);
          spared.add(name, owners.of(name, number).findFirst().orElse(0), number);
        }
      }
      spared
          .takeSurplus(sources, keptChunks)
          .forEach((number, names) -> {
            BytesVector key = keyOf(number);
            BytesVector chunk = new BytesVector();
            state.get(rejections.table(), key, chunk);
            if (!chunk.isNull(0)) {
              retain(
                  (_, name) -> !names.contains(name),
                  key,
                  chunk,
                  format,
                  rejections,
                  state,
                  readers);
            }
          });
    }
    state.put(rejections.counter(), vectorOf(SPARED), vectorOf(spared.format().getBytes(UTF_8)));
    BytesVector reached = new BytesVector();
    Counts.append(reached, last);
    state.put(rejections.counter(), vectorOf(TRIMMED), reached);
    return last < lastSurplus;
  }

  /** Returns the offsets of each source's events in a shard that has been brought in line. */
  public Map<RelationId, RejectedOffsets> list(
      OperatorNode.Appending rejections, ShardWriter state) {
    BytesVector stored = new BytesVector();
    state.get(rejections.counter(), vectorOf(OWNERS, TRIMMED, COUNT), stored);
    Map<RelationId, RejectedOffsets> lists = new TreeMap<>();
    if (Counts.read(stored, 2) == 0) {
      return lists;
    }
    RejectionOwners owners =
        stored.isNull(0)
            ? RejectionOwners.assumed(sources, _ -> 0)
            : RejectionOwners.parse(stored.text(0));
    Map<Integer, RejectedOffsets.Collector> found = new TreeMap<>();
    Chunks format = new Chunks(rejections.input().types(), rejections.input().key());
    BytesVector keys = new BytesVector();
    BytesVector chunk = new BytesVector();
    byte[] after = null;
    // The old chunks that were spared come on top of the others.
    for (int left = 2 * keptChunks;
        left > 0 && state.scan(rejections.table(), KeyRange.ALL, after, 1, keys, chunk) > 0;
        left--) {
      after = keys.bytes(0);
      Batch events = format.read(keys, chunk);
      for (int row = 0; row < events.size(); row++) {
        int partition = (int) ((LongVector) events.column(1)).values[row];
        long offset = ((LongVector) events.column(2)).values[row];
        String reason = ((BytesVector) events.column(3)).text(row);
        String payload = ((BytesVector) events.column(4)).text(row);
        owners
            .of(((BytesVector) events.column(0)).text(row), Varints.read(after, 0))
            .filter(id ->
                sources.stream()
                    .filter(source -> source.id().value() == id)
                    .allMatch(source -> RejectionReasons.mayBeFrom(source, reason, payload)))
            .forEach(source ->
                found
                    .computeIfAbsent(
                        source,
                        _ ->
                            new RejectedOffsets.Collector(catalog.startsIn(new RelationId(source))))
                    .add(partition, offset));
      }
      keys.clear();
      chunk.clear();
    }
    found.forEach((source, offsets) -> lists.put(new RelationId(source), offsets.result()));
    if (!stored.isNull(1) || Counts.read(stored, 2) > keptChunks) {
      sources.forEach(source -> lists.merge(source.id(), INCOMPLETE, RejectedOffsets::plus));
    }
    return lists;
  }

  /** Returns the key to go on after, or null at the end. */
  private byte @Nullable [] sweep(
      RejectionOwners owners,
      byte @Nullable [] after,
      OperatorNode.Appending rejections,
      ShardWriter state,
      Supplier<ActiveRoutes> readers) {
    Chunks format = new Chunks(rejections.input().types(), rejections.input().key());
    int pages = 0;
    do {
      BytesVector keys = new BytesVector();
      BytesVector chunks = new BytesVector();
      int count = state.scan(rejections.table(), KeyRange.ALL, after, PAGE_CHUNKS, keys, chunks);
      after = count == PAGE_CHUNKS ? keys.bytes(count - 1) : null;
      retain(
          (chunk, name) -> owners.own(name, Varints.read(keys.data, keys.starts[chunk])),
          keys,
          chunks,
          format,
          rejections,
          state,
          readers);
    } while (after != null && ++pages < pagesPerEpoch);
    return after;
  }

  /** Deletes the events that fail a test of their chunk's position and their source's name. */
  private static void retain(
      BiPredicate<Integer, String> kept,
      BytesVector keys,
      BytesVector chunks,
      Chunks format,
      OperatorNode.Appending rejections,
      ShardWriter state,
      Supplier<ActiveRoutes> readers) {
    BytesVector changedKeys = new BytesVector();
    BytesVector changedChunks = new BytesVector();
    BytesVector removed = new BytesVector();
    format.retain(kept, keys, chunks, changedKeys, changedChunks, removed);
    if (changedKeys.size > 0) {
      state.put(rejections.table(), changedKeys, changedChunks);
      readers.get().retract(format, changedKeys, removed);
    }
  }

  private static BytesVector keyOf(long chunk) {
    byte[] number = new byte[Varints.MAX_BYTES];
    return vectorOf(Arrays.copyOf(number, Varints.write(number, 0, chunk)));
  }

  /** Reads ids, each perhaps with a colon and its number of earlier chunks. */
  private static Map<Integer, Long> parse(String text) {
    return Arrays.stream(text.split(",", -1))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> entry.split(":", -1))
        .collect(
            Collectors.toMap(
                entry -> Integer.valueOf(entry[0]),
                entry -> entry.length > 1 ? Long.parseLong(entry[1]) : 0));
  }

  private static String format(Map<Integer, Long> known) {
    return known.entrySet().stream()
        .map(entry -> entry.getKey() + ":" + entry.getValue())
        .collect(Collectors.joining(","));
  }

  private static BytesVector vectorOf(byte[]... values) {
    BytesVector vector = new BytesVector();
    for (byte[] value : values) {
      vector.add(value);
    }
    return vector;
  }
}
