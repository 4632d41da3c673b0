package io.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.NodeId;
import org.junit.jupiter.api.Test;

/** A gateway sends a request until it is answered, and the log runs it once. */
class RepeatedRequestTest {
  private static final NodeId GATEWAY = new NodeId("gateway");
  private static final long ANN = 1;
  private static final long BOB = 2;
  private static final long EPOCH = 0;

  private ClusterState state = ClusterState.empty();

  @Test
  void annsRepeatedReleaseDoesNotTakeBobsPin() {
    bothPin();

    submit(new RequestId(ANN, 2, 2), new Command.Release(EPOCH));
    submit(new RequestId(ANN, 2, 2), new Command.Release(EPOCH));

    assertThat(state.history().pinnedEpochs()).containsExactly(EPOCH);
  }

  @Test
  void aCoordinatorThatStartsFromASnapshotRecognisesTheRepeatToo() {
    bothPin();
    submit(new RequestId(ANN, 2, 2), new Command.Release(EPOCH));

    state = ClusterState.restore(state.snapshot());
    submit(new RequestId(ANN, 2, 2), new Command.Release(EPOCH));

    assertThat(state.history().pinnedEpochs()).containsExactly(EPOCH);
  }

  @Test
  void aVeryLateRepeatIsIgnoredThoughItsReceiptIsGone() {
    submit(new RequestId(ANN, 1, 1), new Command.Pin(EPOCH, Command.Pin.MAX_EPOCHS));
    submit(new RequestId(ANN, 2, 2), new Command.Release(EPOCH));

    submit(new RequestId(ANN, 1, 1), new Command.Pin(EPOCH, Command.Pin.MAX_EPOCHS));

    assertThat(state.history().pinnedEpochs()).isEmpty();
  }

  @Test
  void aRequestThatItsCancelHasOvertakenNeverRuns() {
    submit(new RequestId(ANN, 2, 1), new Command.Cancel(1));

    submit(new RequestId(ANN, 1, 1), new Command.Pin(EPOCH, Command.Pin.MAX_EPOCHS));

    assertThat(state.history().pinnedEpochs()).isEmpty();
  }

  @Test
  void lookUpsOfAPinTakeNoRoomWhileAnEarlierRequestIsOpen() {
    submit(new RequestId(ANN, 2, 1), new Command.Pin(EPOCH, Command.Pin.MAX_EPOCHS));
    int bytes = state.snapshot().length;

    for (long sequence : new long[] {3, 3, 4}) {
      RequestId id = new RequestId(ANN, sequence, 1);
      assertThat(
              state.apply(
                  new CommitLogRecord.Submitted(GATEWAY, id, new Command.FindPinned(EPOCH))))
          .singleElement()
          .extracting(reply -> reply.message().outcome())
          .isInstanceOf(Outcome.Done.class);
    }

    assertThat(state.snapshot()).hasSize(bytes);
  }

  private void bothPin() {
    submit(new RequestId(ANN, 1, 1), new Command.Pin(EPOCH, Command.Pin.MAX_EPOCHS));
    submit(new RequestId(BOB, 1, 1), new Command.Pin(EPOCH, Command.Pin.MAX_EPOCHS));
  }

  private void submit(RequestId id, Command command) {
    new Proposer(state, state::apply).propose(new CommitLogRecord.Submitted(GATEWAY, id, command));
  }
}
