package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.types.RelationId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which statements wait while the sources of {@code notes} are apart, or it has a burst. */
class AlignmentWaitsTest extends GatewayFixture {
  private static final String POINT_READ = "SELECT label FROM notes WHERE n = 1";

  @ParameterizedTest
  @ValueSource(
      strings = {
        POINT_READ,
        "SELECT count(*) FROM notes",
        "BEGIN; SELECT * FROM numbers; TABLE notes"
      })
  void aReadWaitsForTheNextAlignedEpoch(String read) throws Exception {
    waitsOut(new Skewed.Aligning(FakeCluster.NOTES.id(), "a is behind b"), read);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        POINT_READ,
        "SELECT count(*) FROM notes",
        "BEGIN; SELECT * FROM numbers; TABLE notes"
      })
  void aReadWaitsForTheEndOfAShortBurst(String read) throws Exception {
    waitsOut(new WorkLeft.Bursting(FakeCluster.NOTES.id(), 0, 1), read);
  }

  @Test
  void aBurstThatHasBecomeABacklogIsNotWaitedFor() throws IOException {
    RelationId view = FakeCluster.NOTES.id();
    cluster.errors =
        List.of(new WorkLeft.Bursting(view, 0, 1), new WorkLeft.Overloaded(view, 0, 1));
    assertThat(client.query(POINT_READ)).contains("ERROR 57P03");
    assertThat(cluster.alignmentWaits).isEmpty();
  }

  private void waitsOut(RelationStatus status, String read) throws Exception {
    cluster.scanner = Runnable::run;
    // From now on a short one takes the short path.
    client.query(read);
    client.query("COMMIT");
    cluster.errors = List.of(status);

    client.message('Q', read).send();
    until(() -> !cluster.alignmentWaits.isEmpty());
    cluster.errors = List.of();
    cluster.alignmentWaits.getFirst().complete(null);

    assertThat(client.untilReady()).noneMatch(reply -> reply.startsWith("ERROR"));
  }

  @Test
  void itIsRefusedIfTheSkewOutlastsTheWait() throws Exception {
    skew(Skewed.Aligning::new);
    client.message('Q', POINT_READ).send();
    until(() -> !cluster.alignmentWaits.isEmpty());
    skew(Skewed.Unaligned::new);
    cluster.alignmentWaits.getFirst().complete(null);

    assertThat(client.untilReady()).contains("ERROR 57P03");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSkewThatLastsIsNotWaitedFor(boolean hasStopped) throws IOException {
    skew(hasStopped ? Skewed.SourceStopped::new : Skewed.Unaligned::new);
    assertThat(client.query(POINT_READ)).contains("ERROR 57P03");
    assertThat(cluster.alignmentWaits).isEmpty();
  }

  @Test
  void nothingWaitsThatReadsAnotherRelationOrSetsALimit() throws IOException {
    skew(Skewed.Aligning::new);
    assertThat(client.value("SELECT count(*) FROM numbers")).isEqualTo("5");

    cluster.staleness = Duration.ofSeconds(5);
    client.query("SET max_staleness = '2s'");
    assertThat(client.query(POINT_READ)).contains("ERROR 57P03");
    assertThat(cluster.alignmentWaits).isEmpty();
  }

  @Test
  void noTransactionWaitsForAViewThatIsBeingBuilt() throws IOException {
    cluster.catalog =
        new Catalog(2, 1002, List.of(FakeCluster.NUMBERS, FakeCluster.NOTES.hidden(true)));
    skew(Skewed.Aligning::new);
    client.query("BEGIN");
    assertThat(client.value("SELECT count(*) FROM numbers")).isEqualTo("5");
    assertThat(cluster.alignmentWaits).isEmpty();
  }

  @Test
  void aTransactionThatHasWaitedInVainGoesOnWithoutThatView() throws IOException {
    skew(Skewed.Aligning::new);
    client.query("BEGIN");
    assertThat(client.value("SELECT count(*) FROM numbers")).isEqualTo("5");
    assertThat(client.query(POINT_READ)).contains("ERROR 57P03");
  }

  private void skew(BiFunction<RelationId, String, Skewed> status) {
    cluster.errors = List.of(status.apply(FakeCluster.NOTES.id(), "a is behind b"));
  }
}
