package io.tidemark.router;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Receipts;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequesterTest {
  private static final Outcome DONE = new Outcome.Done(new byte[0]);

  private final Requester requester = newRequester();
  private Receipts receipts = Receipts.NONE;

  @Test
  void receiptsDoNotPileUpBehindARequestThatTakesLong() {
    RequestId first = run(new Outcome.Pending());
    RequestId early = run(DONE);
    RequestId second = run(new Outcome.Pending());
    for (int i = 0; i < 1000; i++) {
      run(DONE);
    }
    assertThat(receipts.outcomes()).hasSizeLessThan(5);
    assertThat(receipts.isNew(early)).isFalse();

    // A build ends under the id that it began with, and its outcome may have to be sent again.
    receipts = receipts.with(first, DONE);
    run(DONE);
    assertThat(receipts.outcomeOf(first)).isEqualTo(DONE);
    assertThat(receipts.outcomeOf(second)).isEqualTo(new Outcome.Pending());

    assertThat(requester.settle(first, DONE)).isNotNull();
    run(DONE);
    assertThat(receipts.outcomeOf(first)).isNull();
    assertThat(receipts.isNew(first)).isFalse();
  }

  @Test
  void aRequestThatHasNotArrivedCanStillRun() {
    run(new Outcome.Pending());
    RequestId lost = send();
    run(DONE);
    assertThat(receipts.isNew(lost)).isTrue();
  }

  private RequestId run(Outcome outcome) {
    RequestId id = send();
    assertThat(receipts.isNew(id)).isTrue();
    receipts = receipts.with(id, outcome);
    var _ = requester.settle(id, outcome);
    return id;
  }

  private RequestId send() {
    List<RequestId> sent = new ArrayList<>();
    requester.submit(sent::add, Outcomes.UNKNOWN, new CompletableFuture<>());
    return sent.getFirst();
  }

  private static Requester newRequester() {
    SimulatedNode gateway = new Simulation(1).addNode(new NodeId("gateway"), _ -> {});
    gateway.start();
    return new Requester(
        gateway.platform(), gateway.platform().newRandom().nextLong(), Duration.ofSeconds(1));
  }
}
