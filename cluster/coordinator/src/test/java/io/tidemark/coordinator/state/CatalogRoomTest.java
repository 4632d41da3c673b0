package io.tidemark.coordinator.state;

import static io.tidemark.coordinator.state.LoggedDdl.drop;
import static io.tidemark.coordinator.state.LoggedDdl.replace;
import static io.tidemark.coordinator.state.LoggedDdl.table;
import static io.tidemark.coordinator.state.LoggedDdl.view;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.StoredGraph;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogRoomTest {
  private long heapBytes = 11 << 20;
  private final LoggedDdl log =
      new LoggedDdl() {
        @Override
        protected void log(CommitLogRecord record) {
          List<CatalogRoom.Heap> heaps =
              List.of(
                  new CatalogRoom.Heap(new NodeId("large"), 1L << 40, 1),
                  new CatalogRoom.Heap(new NodeId("gateway"), 1 << 20, 0),
                  new CatalogRoom.Heap(new NodeId("small"), heapBytes, 1));
          new Proposer(state, state::apply, _ -> heaps).propose(record);
        }
      };

  @BeforeEach
  void leaveRoomForOneMore() {
    log.define(table("t"));
    IntStream.range(0, 9).forEach(n -> log.define(sized(300, view("v" + n, "t"))));
  }

  @Test
  void statementsThatAreUnderWayCountTogether() {
    assertThat(failureOf(300, view("last", "t"))).isNull();
    assertThat(failureOf(300, view("more", "t"))).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(log.catalog().builds()).hasSize(1);

    log.define(drop(ObjectKind.MATERIALIZED_VIEW, "v0"));
    assertThat(failureOf(300, view("more", "t"))).isNull();
  }

  @Test
  void aCatalogThatIsTooLargeCanBeRepairedButNotGrow() {
    heapBytes /= 2;
    assertThat(failureOf(301, replace("v0", "t"))).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(failureOf(300, replace("v0", "t"))).isNull();
    for (int view = 1; view < 9; view++) {
      assertThat(failureOf(300, replace("v" + view, "t"))).isNull();
    }
  }

  @Test
  void versionsThatPinsKeepCountUntilThoseAreReleased() {
    for (int version = 0; version < 6; version++) {
      log.commitEpoch();
      log.state.history().pin(log.state.history().latest().epoch(), 0, null);
      log.define(sized(300, replace("v0", "t")));
    }
    assertThat(failureOf(300, view("last", "t"))).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);

    log.state.history().release(log.state.history().pinnedEpochs().getFirst());
    assertThat(failureOf(300, view("last", "t"))).isNull();
  }

  @Test
  void soDoTheCopiesOfALargeDefinitionThatIsRenamed() {
    log.define(sized(0, 66_000, view("large0", "t")));
    SqlState failure = null;
    for (int name = 0; name < 20 && failure == null; name++) {
      log.commitEpoch();
      log.state.history().pin(log.state.history().latest().epoch(), 0, null);
      failure =
          log.failureOf(
              log.submit(
                  new Statement.Rename(
                      ObjectKind.MATERIALIZED_VIEW,
                      QualifiedName.inPublic("large" + name),
                      false,
                      "large" + (name + 1))));
    }
    assertThat(failure).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    assertThat(log.failureOf(log.start(drop(ObjectKind.MATERIALIZED_VIEW, "v0")))).isNull();
  }

  private SqlState failureOf(int tables, LoggedDdl.Text statement) {
    return log.failureOf(log.start(sized(tables, statement)));
  }

  private static LoggedDdl.Text sized(int tables, LoggedDdl.Text statement) {
    return sized(tables, 1000, statement);
  }

  private static LoggedDdl.Text sized(int tables, int bytes, LoggedDdl.Text statement) {
    UnaryOperator<Relation> compiled =
        view ->
            ((Relation.View) view)
                .withGraph(
                    new StoredGraph(
                        new byte[bytes],
                        view.id(),
                        new TreeMap<>(),
                        new StoredGraph.TableCount(0, tables)));
    return catalog -> {
      Statement.Ddl ddl = statement.apply(catalog);
      return ddl instanceof Statement.Replace replace
          ? replace.with(replace.versions().stream().map(compiled).toList())
          : new Statement.Create(compiled.apply(((Statement.Create) ddl).relation()), false, false);
    };
  }
}
