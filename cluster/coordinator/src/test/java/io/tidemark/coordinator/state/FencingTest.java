package io.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.PlacementChange;
import io.tidemark.types.Stamp;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The log ignores what a deposed leader still manages to append. */
class FencingTest {
  private static final long ANN = 1;
  private static final long BOB = 2;

  private final ClusterState state = ClusterState.empty();

  @BeforeEach
  void annCommitsEpochOne() {
    place(ANN, 1, Stamp.ORIGIN);
    commit(Stamp.ORIGIN, new Stamp(1, 1));
    assertThat(latest()).isEqualTo(new Stamp(1, 1));
  }

  @Test
  void annsCommitIsIgnoredOnceBobHasStartedAGeneration() {
    place(BOB, 2, new Stamp(1, 1));

    commit(new Stamp(1, 1), new Stamp(1, 2));

    assertThat(latest()).isEqualTo(new Stamp(1, 1));
  }

  @Test
  void aCommitWhosePredecessorWasLostIsIgnored() {
    commit(new Stamp(1, 2), new Stamp(1, 3));

    assertThat(latest()).isEqualTo(new Stamp(1, 1));
  }

  @Test
  void bobsRecoveryIsIgnoredIfItWouldUndoACommit() {
    commit(new Stamp(1, 1), new Stamp(1, 2));

    place(BOB, 2, new Stamp(1, 1));

    assertThat(state.placement().generation()).isOne();
  }

  @Test
  void onlyAnnMayChangeThePlacementWithinHerGeneration() {
    place(BOB, 1, Stamp.ORIGIN);
    assertThat(state.placement().version()).isOne();

    place(ANN, 1, Stamp.ORIGIN);
    assertThat(state.placement().version()).isEqualTo(2);
  }

  private Stamp latest() {
    return state.history().latest().stamp();
  }

  private void place(long author, long generation, Stamp base) {
    Placement old = state.placement();
    Placement next =
        new Placement(
            old.version() + 1,
            generation,
            base,
            old.lineage().then(generation, base.epoch()),
            old.members(),
            old.addresses(),
            old.redundancy(),
            old.shards(),
            old.grid());
    state.apply(new CommitLogRecord.Place(PlacementChange.between(old, next), author));
  }

  private void commit(Stamp predecessor, Stamp stamp) {
    CommittedEpoch epoch =
        new CommittedEpoch(
            stamp,
            0,
            0,
            0,
            CommittedEpoch.ORIGIN.catalogVersion(),
            Collections.emptySortedMap(),
            Collections.emptySortedMap(),
            List.of());
    state.apply(
        new CommitLogRecord.Commit(predecessor, epoch, 0, Collections.emptySortedMap(), List.of()));
  }
}
