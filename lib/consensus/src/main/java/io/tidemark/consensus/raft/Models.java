package io.tidemark.consensus.raft;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import io.tidemark.consensus.log.Entry;
import io.tidemark.consensus.log.LogContents;
import io.tidemark.consensus.log.LogSnapshot;
import io.tidemark.consensus.log.Operation;
import io.tidemark.consensus.log.Position;
import io.tidemark.consensus.wire.Voters;
import java.util.List;

/**
 * Converts logs to and from MicroRaft's objects. A snapshot is one chunk, and the members of an era
 * never change.
 */
final class Models {
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  private final Member self;
  private final RaftGroupMembersView members;

  Models(Voters voters) {
    self = new Member(voters.self());
    List<RaftEndpoint> all = voters.all().stream().<RaftEndpoint>map(Member::new).toList();
    members =
        FACTORY
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(all)
            .setVotingMembers(all)
            .build();
  }

  static Position positionOf(BaseLogEntry entry) {
    return new Position(entry.getTerm(), entry.getIndex());
  }

  static List<Entry> fromLibrary(List<LogEntry> entries) {
    return entries.stream()
        .map(entry -> new Entry(positionOf(entry), (Operation) entry.getOperation()))
        .toList();
  }

  static List<LogEntry> toLibrary(List<Entry> entries) {
    return entries.stream()
        .map(entry ->
            FACTORY
                .createLogEntryBuilder()
                .setTerm(entry.position().term())
                .setIndex(entry.position().index())
                .setOperation(entry.operation())
                .build())
        .toList();
  }

  RaftGroupMembersView members() {
    return members;
  }

  SnapshotChunk chunkOf(LogSnapshot snapshot) {
    return FACTORY
        .createSnapshotChunkBuilder()
        .setTerm(snapshot.position().term())
        .setIndex(snapshot.position().index())
        .setOperation(snapshot.state())
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(members)
        .build();
  }

  /** The voter may have voted in this term before it restarted, so its vote counts as spent. */
  RestoredRaftState restoredState(int term, LogContents history) {
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(self)
            .setVoting(true)
            .build(),
        members,
        FACTORY.createRaftTermPersistentStateBuilder().setTerm(term).setVotedFor(self).build(),
        entryOf(history.snapshot()),
        toLibrary(history.entries()));
  }

  /** MicroRaft takes a snapshot at index 0 for none. */
  private SnapshotEntry entryOf(LogSnapshot snapshot) {
    return FACTORY
        .createSnapshotEntryBuilder()
        .setTerm(snapshot.position().term())
        .setIndex(snapshot.position().index())
        .setSnapshotChunks(List.of(chunkOf(snapshot)))
        .setGroupMembersView(members)
        .build();
  }
}
