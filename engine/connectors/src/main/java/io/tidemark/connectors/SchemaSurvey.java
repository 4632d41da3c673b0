package io.tidemark.connectors;

import io.tidemark.plan.source.UnfilledColumn;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds out in the background what a source's schemas say about the events that it has read. */
public interface SchemaSurvey {
  /**
   * Returns each answer of the registry once, and otherwise null. It asks while it is called.
   *
   * @param unfilled gives the columns to ask about
   */
  @Nullable Findings poll(Supplier<Set<UnfilledColumn>> unfilled);

  /**
   * What all versions of the schemas show.
   *
   * @param filled those of the columns asked about that are filled otherwise by now
   * @param unfilled all that events of these schemas have no field for. It is empty once the source
   *     has a {@link io.tidemark.plan.catalog.SchemaReview}.
   */
  record Findings(Set<UnfilledColumn> filled, Set<UnfilledColumn> unfilled) {}
}
