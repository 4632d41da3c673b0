package io.tidemark.connectors;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.SourceGaps;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps finding out, in the background, what partitions a source has. Safe from any thread. */
public interface SourceMonitor extends AutoCloseable {
  /**
   * All monitors ask for their logs' ends at the multiples of this on the monotonic clock, so that
   * the answers of different brokers fit together.
   */
  Duration ROUND = Duration.ofMillis(200);

  /** How long a healthy source may take to find what has come, if it has to look for that. */
  Duration FINDING = Duration.ofSeconds(10);

  /** Returns the latest finding without blocking. */
  Finding latest();

  /**
   * Does the same for the log alone, which may answer while something else that is needed fails.
   */
  default Finding latestOfLog() {
    return latest();
  }

  /**
   * Says that the source's first offsets are committed, so that they need not be looked for again.
   */
  default void hasBegunAt(long[] offsets) {}

  /** Returns the latest word on which log has the source's name, also if it is unreachable now. */
  default @Nullable Sighting sighting() {
    return latest() instanceof Found found
        ? new Sighting(found.identity(), found.ends().length, found.askedMillis())
        : null;
  }

  /** Returns null unless the log is a list that the source's definition keeps. */
  default @Nullable Listing listing() {
    return null;
  }

  /**
   * What a monitor has besides, if its log grows only as it finds things, such as files. Only the
   * leader's loop calls it.
   */
  interface Listing {
    /** Takes the source's newest committed definition, which is what its findings go by. */
    void follow(Relation.Source source);

    /**
     * Returns what is to follow the given definition, if it has found something.
     *
     * @param countersBefore only views with lower ids can have counted the source's rows
     */
    @Nullable Amendment amend(
        Relation.Source proposed, long[] committedOffsets, int countersBefore);

    /**
     * Returns whether its findings have all that was there at a wall time, so that a view can
     * start. Otherwise it looks soon.
     */
    boolean isWholeAsOf(long millis);

    /** Returns the offsets before some others whose events were gone at the last look. */
    List<SourceGaps.Gap> goneBefore(long[] offsets);

    /** Returns the offsets that hold nothing any more, as those of skipped files. */
    default List<SourceGaps.Gap> struck() {
      return List.of();
    }

    /** Returns whether its user has said that no more will come, and it has found all since. */
    default boolean isFinished() {
      return false;
    }

    /** Returns why a look since that time could not make them whole, or null. */
    @Nullable String refusalSince(long millis);
  }

  /** A source's next definition, and what that reveals of its views. */
  record Amendment(Relation.Source source, List<Doubt> doubts) {}

  /** Says why the state that views below an id have made of a source's rows may be wrong. */
  record Doubt(String cause, int countersBefore) {}

  /** Returns a new keeper of the stream's progress, which may ask this monitor. */
  default ProgressKeeper keeper() {
    return ProgressKeeper.NONE;
  }

  @Override
  void close();

  /**
   * A log's {@linkplain Found#identity identity} and partitions, and the wall time before that was
   * asked for.
   */
  record Sighting(String identity, int partitions, long askedMillis) {}

  /** What is known of the source. */
  sealed interface Finding {}

  /**
   * There is no answer yet, or the latest attempt failed.
   *
   * @param logIsMissing whether the log's servers have answered that there is no such log
   */
  record Unreachable(String reason, boolean logIsMissing) implements Finding {
    public Unreachable(String reason) {
      this(reason, false);
    }
  }

  /**
   * The partitions, which are numbered from 0.
   *
   * @param identity differs if the log is recreated under the same name
   * @param starts each partition's earliest offset
   * @param ends the offset after each partition's last committed event
   * @param writtenEnds the offset after its last record, which is later while a transaction is open
   * @param mayShrink whether a fault can take records from the log's end
   * @param askedMillis the wall time before the ends were asked for
   * @param wholeMillis the ends take in all that had come by this wall time, or 0 if that is not
   *     known. A log that tells its own ends is whole as of the question. A list of files is whole
   *     only as of its last look.
   * @param chosen where the source's options have it begin, or null for the starts
   * @param archived what the leader knows of the source's archive, or null if it has none
   */
  record Found(
      String identity,
      long[] starts,
      long[] ends,
      long[] writtenEnds,
      boolean mayShrink,
      long askedMillis,
      long wholeMillis,
      Cleanup cleanup,
      @Nullable Places chosen,
      @Nullable Archived archived)
      implements Finding {
    /** Describes a log alone, which has told its own ends. */
    public Found(
        String identity,
        long[] starts,
        long[] ends,
        long[] writtenEnds,
        boolean mayShrink,
        long askedMillis,
        Cleanup cleanup,
        @Nullable Places chosen) {
      this(
          identity,
          starts,
          ends,
          writtenEnds,
          mayShrink,
          askedMillis,
          askedMillis,
          cleanup,
          chosen,
          null);
    }

    public Found beside(Archived archive) {
      return new Found(
          identity,
          starts,
          ends,
          writtenEnds,
          mayShrink,
          askedMillis,
          wholeMillis,
          cleanup,
          chosen,
          archive);
    }

    /** Describes a list of what looks have found. */
    public static Found listed(String identity, long[] ends, long askedMillis, long wholeMillis) {
      return new Found(
          identity,
          new long[ends.length],
          ends,
          ends,
          false,
          askedMillis,
          wholeMillis,
          Cleanup.DELETE,
          null,
          null);
    }

    /**
     * Returns the wall time as of which its ends count when it is compared with other sources. It
     * stands still once the source has taken longer to find things than it may.
     */
    public long punctualMillis() {
      return Math.min(askedMillis, wholeMillis + FINDING.toMillis());
    }

    /** Describes a log that is not compacted, and that only grows at its end. */
    public Found(String identity, long[] starts, long[] ends, long askedMillis) {
      this(identity, starts, ends, ends, false, askedMillis, Cleanup.DELETE, null);
    }

    public Found with(Cleanup known) {
      return new Found(
          identity,
          starts,
          ends,
          writtenEnds,
          mayShrink,
          askedMillis,
          wholeMillis,
          known,
          chosen,
          null);
    }

    public Found beginningAt(Places places) {
      return new Found(
          identity,
          starts,
          ends,
          writtenEnds,
          mayShrink,
          askedMillis,
          wholeMillis,
          cleanup,
          places,
          null);
    }

    /**
     * Returns how many offsets lie between these and the last records. Those that are missing are
     * 0.
     */
    public long eventsAfter(long[] offsets) {
      return IntStream.range(0, ends.length)
          .mapToLong(p -> Math.max(0, writtenEnds[p] - (p < offsets.length ? offsets[p] : 0)))
          .sum();
    }
  }

  /**
   * An offset in each partition, with its {@linkplain io.tidemark.connectors.topic.TopicReader#mark
   * mark}.
   */
  record Places(long[] offsets, int[] marks) {}

  /**
   * What an archive adds to a log.
   *
   * @param firsts from where the archive has each partition without a hole, as far as it has come
   * @param starts from where the two together have each partition up to its end
   * @param unsure the partitions in which that is only the earliest that it can be
   * @param failure why that will not become known by itself, or null
   * @param mayExpire whether its writers have yet to say that they let nothing more expire
   */
  record Archived(
      long[] firsts, long[] starts, BitSet unsure, @Nullable String failure, boolean mayExpire) {}

  /**
   * How a log gets rid of records.
   *
   * @param deletes whether it removes the oldest, whatever their keys
   * @param compacts whether it removes those whose key has a later one
   * @param known false if the log does not say, so that it must be taken to do both
   * @param deleteRetentionMillis for how long compaction keeps a delete at least, or {@link
   *     Long#MAX_VALUE} for ever
   */
  record Cleanup(boolean deletes, boolean compacts, boolean known, long deleteRetentionMillis) {
    public static final Cleanup DELETE = new Cleanup(true, false, true, 0);
    public static final Cleanup UNKNOWN = new Cleanup(true, true, false, 0);

    /** For how long settings that were seen are taken to hold. A log keeps no history of them. */
    public static final Duration LASTS = Duration.ofSeconds(5);
  }
}
