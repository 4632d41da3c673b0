package io.tidemark.plan.progress;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a reader tells its connector on the leader of one epoch, besides how far it has come. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ReaderReport permits ReaderReport.NoReport, SlotReport, TopicReport {
  ReaderReport NONE = new NoReport();

  /** Returns what both say, which are of one stream. */
  ReaderReport plus(ReaderReport other);

  /** That of a reader with nothing to say. */
  record NoReport() implements ReaderReport {
    @Override
    public ReaderReport plus(ReaderReport other) {
      return other;
    }
  }
}
