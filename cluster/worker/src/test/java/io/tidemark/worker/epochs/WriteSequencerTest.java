package io.tidemark.worker.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.lane.DataflowPlan;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ShardRequest.Write;
import io.tidemark.protocol.ShardResponse;
import io.tidemark.query.ShardRequests;
import io.tidemark.query.WriteAdmission;
import io.tidemark.query.WriteTarget;
import io.tidemark.runtime.Channel;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.Usage;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A write takes effect once, and is answered only when its epoch has committed. */
class WriteSequencerTest implements ShardRequests {
  private static final NodeId GATEWAY = new NodeId("gateway");
  private static final RequestId ID = new RequestId(1, 1, 1);
  private static final Write SALE =
      new Write(ID, new byte[] {1}, null, Long.MAX_VALUE, 0, 0, false);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode worker = simulation.addNode(new NodeId("worker"), _ -> {});
  private final List<Outcome> answers = new ArrayList<>();
  private HeapShard shard = new HeapShard();
  private WriteSequencer leader;
  private int runs;
  private int turnsOfLargeWrites;

  @BeforeEach
  void start() {
    simulation
        .addNode(
            GATEWAY,
            platform ->
                platform
                    .network()
                    .listen(
                        Channel.RESPONSE,
                        ShardResponse.class,
                        Runnable::run,
                        (_, answer) -> answers.add(((ShardResponse.Written) answer).outcome())))
        .start();
    worker.start();
    anotherLeaderTakesOver();
  }

  @Test
  void aSaleIsNotConfirmedBeforeItsEpochCommits() {
    run(2, SALE);

    commit(1);
    assertThat(answers).isEmpty();

    commit(2);
    assertThat(answers).singleElement().isInstanceOf(Outcome.Done.class);
  }

  @Test
  void aSaleWhoseAnswerWasLostWithItsLeaderIsConfirmedByTheNextAndNotCountedAgain() {
    run(1, SALE);

    anotherLeaderTakesOver();
    run(2, SALE);
    commit(2);

    assertThat(runs).isOne();
    assertThat(answers).singleElement().isInstanceOf(Outcome.Done.class);
  }

  @Test
  void aSaleThatWasRolledBackRunsAgain() {
    run(1, SALE);

    shard = new HeapShard();
    anotherLeaderTakesOver();
    run(1, SALE);

    assertThat(runs).isEqualTo(2);
  }

  @Test
  void aSaleThatItsWithdrawalHasOvertakenNeverRuns() {
    run(1, Write.withdrawal(ID));
    commit(1);

    run(2, SALE);
    commit(2);

    assertThat(runs).isZero();
    assertThat(answers).hasSize(2).hasOnlyElementsOfType(Outcome.Failed.class);
  }

  @Test
  void aWriteWhoseDeadlineIsFromTheOtherSideOfAResetOfTheTimeDoesNotRun() {
    run(1, new Write(ID, new byte[] {1}, null, Long.MAX_VALUE - 1, 0, 1, false));
    commit(1);

    assertThat(runs).isZero();
    assertThat(answers).hasSize(1);
  }

  @Test
  void aTransactionThatRecoveryHasGivenUpDoesNotRunAndIsToldOfNoConflict() {
    run(
        1,
        new Write(
            ID,
            new byte[] {1},
            new RelationId(Catalog.FIRST_USER_ID),
            Long.MAX_VALUE,
            0,
            0,
            false));
    commit(1);

    assertThat(runs).isZero();
    assertThat(answers)
        .singleElement()
        .isInstanceOfSatisfying(
            Outcome.Failed.class,
            failed -> assertThat(failed.state()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }

  @Test
  void largeWritesPauseWhileAnEarlierTurnIsSlowToCommit() {
    run(1, SALE);
    run(2, SALE);
    simulation.runFor(Duration.ofMillis(300));
    run(3, SALE);
    assertThat(turnsOfLargeWrites).isEqualTo(2);

    commit(2);
    run(4, SALE);
    assertThat(turnsOfLargeWrites).isEqualTo(3);
  }

  private void anotherLeaderTakesOver() {
    leader =
        new WriteSequencer(
            worker.platform().network(),
            worker.platform().clock(),
            this,
            worker.platform().memory().queuedWrites());
  }

  private void run(long epoch, Write write) {
    Usage empty = new Usage(0, 0, 0, 0, 0, 0, 0, 1);
    leader.offer(GATEWAY, write);
    leader
        .take(epoch)
        .run(
            Catalog.EMPTY,
            shard,
            new WriteRoom(
                new EpochScheduler(0),
                worker.platform().clock(),
                1 << 30,
                new FullestDisk(1, Long.MAX_VALUE, false),
                () -> empty,
                () -> 0),
            DataflowPlan.of(Catalog.EMPTY, 1).newDataflow(),
            new Dataflow.EpochContext(epoch, 0, (_, _) -> Dataflow.Phase.WAITING));
  }

  private void commit(long epoch) {
    leader.committed(epoch);
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Override
  public byte[] write(byte[] request, RelationId build, WriteTarget target, WriteAdmission room) {
    runs++;
    return request;
  }

  @Override
  public boolean mayStoreRows(byte[] request) {
    return true;
  }

  @Override
  public void resumeWrites(WriteTarget target, WriteAdmission room) {
    turnsOfLargeWrites++;
  }

  @Override
  public byte[] read(
      byte[] request,
      ShardReader reader,
      IntFunction<ShardReader> others,
      Function<Duration, WorkLimit> timer) {
    throw new UnsupportedOperationException();
  }
}
