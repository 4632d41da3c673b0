package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import java.util.List;

/** When the nodes ended each step of the latest epochs that the leader has committed. */
public record StepReport(List<Ended> steps) {
  /** One step of one epoch. Its times count from when the leader sent the closing barrier. */
  public record Ended(long epoch, EpochStep step, long medianNanos, long lastNanos, NodeId last) {}
}
