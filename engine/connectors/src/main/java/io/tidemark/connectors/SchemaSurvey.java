package io.tidemark.connectors;

import io.tidemark.plan.Defect;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds out in the background what a source's schemas say about the events that it has read. */
public interface SchemaSurvey {
  /** Returns each answer of the registry once, and otherwise null. It asks while it is called. */
  @Nullable Findings poll();

  /**
   * What all versions of the schemas show.
   *
   * @param formerNames by column, how many other names its field had before
   * @param ofOldReleases what the releases before 0.5.0 read wrongly in events of these schemas
   */
  record Findings(Map<String, Integer> formerNames, List<Defect> ofOldReleases) {}
}
