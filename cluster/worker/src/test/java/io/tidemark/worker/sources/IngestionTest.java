package io.tidemark.worker.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.SourceStream;
import io.tidemark.types.Batch;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IngestionTest {
  private final Relation.Source shop = relation(1000, "shop");
  private final Relation.Source stock = relation(1001, "stock");
  private final List<String> calls = new ArrayList<>();

  private final Ingestion ingestion =
      new Ingestion(
          (Dataflow)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(),
                  new Class<?>[] {Dataflow.class},
                  (_, method, arguments) -> calls.add(method.getName() + " " + arguments[0])),
          new SourceStream(shop, List.of(shop, stock)),
          _ -> true,
          new Ingestion.Live(new RejectionLedger(List.of()), List.of()),
          Long.MAX_VALUE);

  @Test
  void eventsGoToTheirRelationAndRejectionsToTheirStream() {
    Batch event = new Batch(new Vector[0], 1);

    ingestion.into(stock.id()).events(event);
    ingestion.into(stock.id()).rejected(0, 7, "unreadable", new byte[0]);
    ingestion.into(shop.id()).events(event);

    assertThat(calls)
        .containsExactly("ingest " + stock.id(), "reject " + shop.id(), "ingest " + shop.id());
  }

  @Test
  void aStreamFeedsNoOtherRelation() {
    assertThatThrownBy(() -> ingestion.into(new RelationId(1002)))
        .isInstanceOf(InvariantViolation.class);
  }

  private static Relation.Source relation(int id, String name) {
    return new Relation.Source(
        new RelationId(id), RelationHeader.inPublic(name), List.of(), List.of(), Map.of(), false);
  }
}
