package io.tidemark.protocol;

import io.tidemark.plan.state.ViewWork;
import java.util.List;

/** What the views have cost over all workers, as the leading coordinator has last heard. */
public record CostReport(List<View> views) {
  /** One view, index or sink, together with a replacement that is being built. */
  public record View(String name, ViewWork work, long memoryBytes, long diskBytes) {
    public View plus(View other) {
      return new View(
          name,
          work.plus(other.work),
          memoryBytes + other.memoryBytes,
          diskBytes + other.diskBytes);
    }
  }
}
