package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.state.PriorVersion;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A waiting pin holds new large writes back only if one of them is what it waits for. */
class PinsBesideLargeWritesTest extends GatewayFixture {
  /** A pin tells the shard at every tenth look. */
  private static final int LOOKS = 15;

  private static final Relation OTHER_VIEW = view(1002, FakeCluster.NUMBERS);

  @ParameterizedTest
  @CsvSource({
    "true, NONE, true",
    "true, BURST, true",
    "true, BEHIND, false",
    "false, BURST, false"
  })
  void writesGiveWayOnlyIfThatHelps(boolean tableHasView, Trouble ofOtherView, boolean giveWay)
      throws Exception {
    List<Relation> relations =
        new ArrayList<>(List.of(FakeCluster.NUMBERS, FakeCluster.NOTES, OTHER_VIEW));
    if (tableHasView) {
      relations.add(view(1003, FakeCluster.NOTES));
    }
    cluster.catalog = new Catalog(2, 1004, relations);
    RelationStatus lock =
        new TableLock(FakeCluster.NOTES.id(), 1).withPrior(new PriorVersion(0, List.of()));
    cluster.errors =
        switch (ofOtherView) {
          case NONE -> List.of(lock);
          case BURST -> List.of(lock, new WorkLeft.Bursting(OTHER_VIEW.id(), 0, 1));
          case BEHIND -> List.of(lock, new WorkLeft.Behind(OTHER_VIEW.id(), 0, 1));
        };

    long before = cluster.epoch.get();
    client.message('Q', "SELECT pin_epoch()").send();
    until(() -> cluster.epoch.get() > before + LOOKS);
    cluster.errors = List.of();

    assertThat(client.untilReady()).contains("SELECT 1");
    assertThat(!cluster.writes.isEmpty()).isEqualTo(giveWay);
  }

  enum Trouble {
    NONE,
    BURST,
    BEHIND
  }

  private static Relation view(int id, Relation input) {
    Rel scan = new Rel.Scan(input.id(), List.of());
    return new Relation.View(
        new RelationId(id),
        RelationHeader.inPublic("v" + id),
        List.of(),
        "",
        scan,
        Map.of(),
        false);
  }
}
