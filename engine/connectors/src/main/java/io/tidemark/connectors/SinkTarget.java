package io.tidemark.connectors;

import io.tidemark.types.Vector;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Where a sink's changes go. No call blocks, and a future that fails does so with a {@link
 * SinkFailure}.
 */
public interface SinkTarget {
  /**
   * Checks that the target exists, and reads those positions that some slices have, by their names.
   * Those that others have since stored in the same place are included, and the latest comes last.
   */
  CompletableFuture<SequencedMap<String, String>> positions(List<String> slices);

  /** Checks that the target exists and can keep positions, and looks at what it has. */
  CompletableFuture<TargetSurvey> survey();

  /** Returns why the last changes at the target may not be those of a sink's slices, if so. */
  CompletableFuture<Optional<String>> doubtAboutEnd(List<String> slices);

  /**
   * Makes a writer for the slice with this name, which is unique among all clusters.
   *
   * @param bufferBytes about how much memory it may take, besides a transaction's records
   */
  SliceWriter writer(String slice, long bufferBytes);

  /** Sends one slice. It takes one call at a time, and can only be closed once one has failed. */
  interface SliceWriter extends AutoCloseable {
    /**
     * Fences all earlier writers of the slice, ends their transactions, and then reads the last
     * position that any of them has committed.
     */
    CompletableFuture<Optional<String>> open();

    /**
     * Returns the positions that the opening has come across, by their slices. They include all
     * that were committed at the target after this slice's.
     */
    Map<String, String> foundPositions();

    /**
     * Fences the writers that other sinks had at the target when this one opened and found no
     * position.
     *
     * @param sparedSinks the identities of those that still exist
     */
    CompletableFuture<?> fenceEarlierSinks(List<String> sparedSinks);

    /** Fences the writers of other sinks' slices. */
    CompletableFuture<?> fence(List<String> slices);

    /** Fails if the target has lost changes of this slice. So do the other calls. */
    CompletableFuture<?> verify();

    /**
     * Returns why consumers have long been unable to read what was committed, if so. It may be
     * called during other calls.
     */
    Optional<String> holdup();

    /** Writes changes and a position, all or nothing. After a failure it is not known which. */
    CompletableFuture<?> commit(Iterator<Changes> changes, String position);

    /** Lets a call that is under way end first. */
    @Override
    void close();
  }

  /**
   * Changes of one epoch, valid until the next are taken.
   *
   * @param keys the key of each row. Values that are equal in SQL have one form here.
   * @param before for each change, its old row, or {@link #NONE}
   * @param after for each change, its new row, or {@link #NONE}
   */
  record Changes(
      long epoch,
      boolean isSnapshot,
      Vector[] keys,
      Vector[] rows,
      int[] before,
      int[] after,
      int size) {
    public static final int NONE = -1;
  }
}
