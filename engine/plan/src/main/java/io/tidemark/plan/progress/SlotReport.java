package io.tidemark.plan.progress;

/** Says what the reader of a replication slot has delivered. A stream has only one. */
public record SlotReport(SlotState delivered) implements ReaderReport {
  @Override
  public ReaderReport plus(ReaderReport other) {
    return this;
  }
}
