package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** Workers' answers to a {@link ShardRequest}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface ShardResponse {
  /**
   * The result of a read.
   *
   * @param strained whether the worker gets more point reads than its budget allows
   */
  record Answer(long id, Outcome outcome, boolean strained) implements ShardResponse {}

  /**
   * The results of {@link ShardRequest.Reads}, in order. One that is empty or lacking could not be
   * had at once, and must be asked for alone.
   *
   * @param busyPercent how busy the worker's lanes are
   */
  record Answers(long id, List<byte[]> answers, boolean strained, int busyPercent)
      implements ShardResponse {}

  /**
   * This replica cannot answer at that epoch. Another may.
   *
   * @param collected whether that is because the epoch is no longer kept
   */
  record Miss(long id, boolean collected) implements ShardResponse {}

  /**
   * This sending of a write will never run, and nothing records that. It settles the write only if
   * there has been no other.
   */
  record Declined(RequestId id, Outcome.Failed reason) implements ShardResponse {}

  /** The outcome of a write, which is committed as of the epoch. */
  record Written(RequestId id, long epoch, Outcome outcome) implements ShardResponse {}
}
