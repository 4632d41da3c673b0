package io.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SchemaSurvey;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.coordinator.sources.ListAmendments;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.sources.TruncationChecks;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.source.FileList;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The leader's rarer calls of a connector cost only their source, too. */
class ThrowingConnectorTest implements Connectors {
  private static final RelationId ID = new RelationId(Catalog.FIRST_USER_ID);

  private final Relation.Source source =
      new Relation.Source(
              ID,
              RelationHeader.inPublic("s"),
              List.of(),
              List.of(),
              Map.of("registry", "r"),
              false)
          .withSchemaReview(null)
          .withFiles(FileList.of(List.of(new FileList.Part(new byte[1]))));
  private final Catalog catalog = new Catalog(1, ID.value() + 1, List.of(source));
  private final SourceWatch watch = new SourceWatch(new ManualClock(), this);
  private final Proposer proposer = new Proposer(ClusterState.empty(), _ -> {});

  @Test
  void aReviewOfSchemasStopsTheSource() {
    proposer.define(catalog);

    new SchemaReviews(this, watch, proposer, null).step();

    assertThat(watch.takeFaults().get(ID)).contains("a bug in survey");
  }

  @Test
  void anAmendmentStopsTheSource() {
    Catalog altered = catalog.updating(source.withOptions(Map.of()));
    ListAmendments amendments = new ListAmendments(this, watch, proposer, null);

    assertThat(amendments.complete(catalog, altered, CommittedEpoch.ORIGIN)).isSameAs(altered);
    assertThat(watch.takeFaults().get(ID)).contains("a bug in amendment");
  }

  @Test
  void aTrialBeforeAMoveProvesNothing() {
    TruncationChecks.Verdict verdict =
        watch.truncations.check(
            ID,
            new TruncationChecks.Move(ID, ID),
            false,
            () -> {
              throw new IllegalStateException("a bug in reader");
            });

    assertThat(verdict).isInstanceOf(TruncationChecks.Unreadable.class);
  }

  @Override
  public SourceMonitor monitor(Relation.Source unused) {
    return (SourceMonitor)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {SourceMonitor.class}, (_, _, _) -> null);
  }

  @Override
  public SourceReader reader(Relation.Source unused, BitSet columns) {
    throw new UnsupportedOperationException();
  }

  @Override
  public SchemaSurvey survey(Relation.Source unused) {
    throw new IllegalStateException("a bug in survey");
  }

  @Override
  public SourceMonitor.Amendment amendment(Relation.Source unused, int countersBefore) {
    throw new IllegalStateException("a bug in amendment");
  }
}
