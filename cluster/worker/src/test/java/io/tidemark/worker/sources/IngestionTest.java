package io.tidemark.worker.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.RejectedOffsets;
import io.tidemark.plan.RejectedOffsets.Tally;
import io.tidemark.plan.Relation;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A replay that starts at offset 3, among rejections whose tally is known only from offset 10. */
class IngestionTest {
  private static final RelationId VIEW = new RelationId(101);
  private static final Relation.Source SOURCE =
      new Relation.Source(
          new RelationId(100),
          "orders",
          List.of(new Column("n", SqlType.INTEGER)),
          List.of(),
          Map.of(),
          false);

  private static Tally owedAfter(String reason) {
    EpochPlan.Judging judging =
        new EpochPlan.Judging(RejectedOffsets.NONE, new long[] {20}, new long[] {10});
    RejectionLedger ledger =
        new RejectionLedger(
            List.of(new EpochPlan.Replay(VIEW, new long[] {3}, 1, new long[0], judging)));
    new Ingestion(null, SOURCE, VIEW::equals, new Ingestion.Replaying(ledger, VIEW), 0)
        .rejected(0, 5, reason, new byte[0]);
    return ledger.owedBy(VIEW);
  }

  @Test
  void anEventThatTheSourceMayOnceHaveAcceptedUnsettlesTheAudit() {
    assertThat(owedAfter("schema 7 is not in the registry")).isEqualTo(Tally.DOUBT);
    assertThat(owedAfter("it does not fit its schema o: it is too deep or too large"))
        .isEqualTo(Tally.DOUBT);
  }

  @Test
  void oneThatWasAlwaysUnreadableDoesNot() {
    assertThat(owedAfter("the event is not a JSON object")).isEqualTo(Tally.ZERO);
  }
}
