package io.tidemark.consensus.log;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.types.NodeId;
import java.util.SortedMap;

/** What a log entry asks for. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Operation {
  /** Gives the record to the state machine. */
  record Apply(byte[] record) implements Operation {}

  /** A leader's first entry. Once it is committed, so is everything before it. */
  record OpenTerm() implements Operation {}

  /** Shows, by being committed, that a quorum works without this run of a restarted voter. */
  record Admit(NodeId voter, long run) implements Operation {}

  /** Passes the log on to the voters of the next era. Entries after it count for nothing. */
  record EndEra(SortedMap<NodeId, Era.Seat> seats) implements Operation {}
}
