package io.tidemark.consensus.wire;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.consensus.log.Era;
import io.tidemark.runtime.Channel;
import java.util.Set;

/**
 * All that travels on {@link Channel#RAFT}. A message counts only within its sender's era, and not
 * between logs that share none of their marks.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Envelope {
  record Within(int era, Set<Long> marks, VoterMessage message) implements Envelope {}

  /** Names the sender's era, so that whichever side is behind hears of the later one. */
  record Knock(int era) implements Envelope {}

  /** Names the last loss of voters that the cluster has recovered from. */
  record Recovered(int incident) implements Envelope {}

  /** Answers an envelope of an earlier era. */
  record Moved(Era era, Set<Long> marks) implements Envelope {}
}
