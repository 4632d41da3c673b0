package io.tidemark.consensus.raft;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.tidemark.consensus.log.LogSnapshot;
import io.tidemark.consensus.log.LogStore;
import java.util.List;

/**
 * Passes MicroRaft's changes to the store without waiting for the disk. MicroRaft takes them for
 * durable, so {@link DurabilityGate} holds back whatever depends on that.
 */
final class StoreAdapter implements RaftStore {
  private final LogStore store;

  StoreAdapter(LogStore store) {
    this.store = store;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    store.setTerm(state.getTerm());
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    store.replaceFrom(entries.getFirst().getIndex(), Models.fromLibrary(entries));
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    store.replaceFrom(index, List.of());
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    store.setSnapshot(new LogSnapshot(Models.positionOf(chunk), (byte[]) chunk.getOperation()));
  }

  /** The snapshot has already replaced them. */
  @Override
  public void truncateLogEntriesUntil(long index) {}

  /** A snapshot of one chunk is never partly stored. */
  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void flush() {}
}
