package io.tidemark.consensus.wire;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.consensus.log.DiskCondition;
import io.tidemark.consensus.log.Entry;
import io.tidemark.consensus.log.LogContents;
import io.tidemark.consensus.log.LogSnapshot;
import io.tidemark.consensus.log.Position;
import io.tidemark.types.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the voters of one era say to each other. A run is a random number that names one process.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface VoterMessage {
  /** From a restarted voter, whose best log so far ends at a position, to all others. */
  record Survey(long run, int round, Position end) implements VoterMessage {}

  /**
   * The answer to a survey.
   *
   * @param newer the sender's log, if it is newer than the asker's
   * @param incidentsOver the last loss of voters that the cluster has recovered from
   */
  record Report(
      long run,
      int round,
      List<NodeId> voters,
      DiskCondition condition,
      int term,
      @Nullable LogContents newer,
      int incidentsOver)
      implements VoterMessage {}

  /** From a restarted voter: asks the leader to commit a record that names this run. */
  record AskAdmission(long run) implements VoterMessage {}

  /** The leader's answer: the state as of that record. */
  record Admitted(long run, LogSnapshot snapshot) implements VoterMessage {}

  /** Raft's own messages. A sequence number pairs a leader's request with its answer. */
  sealed interface Raft extends VoterMessage {
    int term();
  }

  record AskPreVote(int term, Position end) implements Raft {}

  record PreVote(int term, boolean granted) implements Raft {}

  /** Asks for a vote. One that was {@code invited} gets it although the leader is alive. */
  record AskVote(int term, Position end, long candidateRun, boolean invited) implements Raft {}

  /** From the leader: has a follower whose log ends here stand for election at once. */
  record TakeOver(int term, Position end) implements Raft {}

  record Vote(int term, boolean granted, long candidateRun) implements Raft {}

  record Append(int term, long sequence, Position previous, List<Entry> entries, long commitIndex)
      implements Raft {}

  record Appended(int term, long sequence, long lastIndex) implements Raft {}

  record NotAppended(int term, long sequence, long expectedIndex) implements Raft {}

  /** Offers a snapshot, or with its state, delivers it. */
  record Install(int term, long sequence, Position position, byte @Nullable [] state)
      implements Raft {}

  record AskSnapshot(int term, long sequence, long index) implements Raft {}
}
