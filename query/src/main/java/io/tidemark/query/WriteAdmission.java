package io.tidemark.query;

import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Decides how much of an epoch one write may take. All views wait while a write runs. */
public interface WriteAdmission {
  /** Admits everything. */
  WriteAdmission UNLIMITED =
      new WriteAdmission() {
        @Override
        public boolean mayScan(int rows, int bytes) {
          return true;
        }

        @Override
        public void admit(Demand demand) {}
      };

  /**
   * What a write is about to change.
   *
   * @param rows how many it removes and adds
   * @param bytes the size of those
   * @param grows whether a table gets more rows, or rows of twice the size
   * @param changes gives a listener each table's changed rows, and changes nothing
   */
  record Demand(
      long rows, long bytes, boolean grows, Consumer<BiConsumer<RelationId, Batch>> changes) {}

  /** Returns whether an UPDATE or DELETE may examine so many more rows inside the epoch. */
  boolean mayScan(int rows, int bytes);

  /** Throws unless there is room for a write. Nothing has been changed yet. */
  void admit(Demand demand);
}
