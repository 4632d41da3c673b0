package io.tidemark.coordinator.sources;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.protocol.SourceProgress;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps an upsert source without views from passing a gap with the rows that it has stored. */
public final class OutdatedRows {
  private OutdatedRows() {}

  /** Returns why it cannot go on, if it has rows and some partitions lack its next records. */
  public static @Nullable String refusal(
      Relation.Source source, SourceProgress progress, List<Integer> gone) {
    SourceGaps known = source.gaps();
    return gone.isEmpty()
            || Arrays.equals(known.past(progress.origins()), known.past(progress.offsets()))
        ? null
        : "source %s still has the rows that it read for its earlier views, and records that may have changed them since are gone from partitions %s; drop the source and create it again, and then create the view WITH (history = 'available')"
            .formatted(source.name(), gone);
  }
}
