package io.tidemark.plan.catalog;

import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a commit record says of one sink.
 *
 * @param origin the id of its first version, under which all versions share one outbox
 * @param version the id of the version that writes the outbox in this epoch
 * @param skippedEpoch the last epoch that it leaves out, since it has no snapshot
 * @param sentEpoch all changes up to this epoch are in the topic, and may be deleted
 * @param spans the latest ones. The outboxes have taken note of all earlier ones.
 * @param unsentBuilds for the versions whose snapshot or difference is still needed, its epoch
 * @param dropped the other sinks of its topic that were dropped after {@code sentEpoch}, or that
 *     the transaction which builds this one will drop
 */
public record SinkProgress(
    RelationId origin,
    RelationId version,
    Identity identity,
    long skippedEpoch,
    long sentEpoch,
    List<Span> spans,
    SortedMap<RelationId, Long> unsentBuilds,
    @Nullable Stop stop,
    List<Dropped> dropped) {
  /** The part of its origin's tables that is a sink's outbox. */
  public static final int OUTBOX_PART = 3;

  /** The parts that a version fills while it is being built. */
  public static final List<Integer> BUILD_PARTS = List.of(0, 1);

  /**
   * Tells a sink from all others, in any cluster.
   *
   * @param sink stays the same in a restored cluster
   * @param history does not, since that cluster uses epoch numbers again for other contents. It is
   *     0 until its first commit.
   * @param earlierHistories each with the last epoch that this one shares with it
   */
  public record Identity(String sink, long history, SortedMap<Long, Long> earlierHistories) {
    public static final String SLICE_PREFIX = "tidemark-";

    /** Returns the name by which a slice is known outside. */
    public String sliceName(int slice) {
      return SLICE_PREFIX + sink + "-" + slice;
    }

    /** Returns the sink that a slice's name has in it. */
    public static String sinkOf(String sliceName) {
      return sliceName.replaceAll("^" + SLICE_PREFIX + "|-\\d+$", "");
    }
  }

  /**
   * Epochs whose changes are added up and sent as those of the last, since the relation could be
   * read at none before it, or the sink was held back.
   *
   * @param open whether it cannot be read at the last one either, so that the span will grow
   * @param builds the versions that were published in it
   */
  public record Span(long first, long last, boolean open, List<RelationId> builds) {}

  /**
   * Why a sink has stopped.
   *
   * @param resumes those that it had by then
   * @param forGood whether its changes are no longer kept
   */
  public record Stop(long epoch, String reason, long resumes, boolean forGood) {}

  /**
   * A sink that is gone from an epoch on. A worker that has not heard of that may still send its
   * changes, so each slice of the others fences it before it sends that epoch's.
   */
  public record Dropped(long epoch, Identity identity, int slices) {
    public Stream<String> sliceNames() {
      return IntStream.range(0, slices).mapToObj(identity::sliceName);
    }
  }

  /** Finds the id that it has in a later catalog, in which its view may have been replaced. */
  public Optional<RelationId> versionIn(Catalog catalog) {
    return catalog.find(version).map(Relation::id).or(() -> catalog.successorOf(version));
  }

  /** Returns the last epoch that can be sent before its open span ends. Without one, any can. */
  public long lastEpochBeforeOpenSpan() {
    return !spans.isEmpty() && spans.getLast().open ? spans.getLast().first - 1 : Long.MAX_VALUE;
  }

  /** Returns this with one more sink to fence. */
  public SinkProgress following(Dropped other) {
    List<Dropped> all = Stream.concat(dropped.stream(), Stream.of(other)).toList();
    return new SinkProgress(
        origin, version, identity, skippedEpoch, sentEpoch, spans, unsentBuilds, stop, all);
  }

  public boolean hasLostChanges() {
    return stop != null && stop.forGood;
  }

  /** Returns this for a cluster that is restored from a backup of an epoch. */
  public SinkProgress restoredAt(long epoch) {
    SortedMap<Long, Long> earlier = new TreeMap<>(identity.earlierHistories);
    earlier.put(identity.history, epoch);
    return new SinkProgress(
        origin,
        version,
        new Identity(identity.sink, 0, earlier),
        skippedEpoch,
        sentEpoch,
        spans,
        unsentBuilds,
        stop,
        dropped);
  }
}
