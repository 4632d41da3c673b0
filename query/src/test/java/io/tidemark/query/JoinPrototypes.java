package io.tidemark.query;

import io.tidemark.dataflow.Operator;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.join.JoinOperator;
import io.tidemark.dataflow.topn.TopNOperator;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SortKey;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.worker.OneShard;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Prints what a query's join and top-N cost with the views' operators, and with its own. */
final class JoinPrototypes {
  private static final List<SqlType> TYPES =
      List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT);
  private static final Relation.Virtual LEFT = table(1000);
  private static final Relation.Virtual RIGHT = table(1001);
  private static final Catalog CATALOG = new Catalog(1, 1002, List.of(LEFT, RIGHT));
  private static long seen;

  private JoinPrototypes() {}

  public static void main(String[] args) {
    Rel left = new Rel.Scan(LEFT.id(), TYPES);
    Rel.Join join =
        new Rel.Join(
            Rel.JoinKind.INNER,
            left,
            new Rel.Scan(RIGHT.id(), TYPES),
            List.of(0),
            List.of(0),
            false,
            null);
    Rel.TopN top =
        new Rel.TopN(
            left,
            List.of(0),
            List.of(new SortKey(1, true, true)),
            Rel.Ranking.ROW_NUMBER,
            0,
            3,
            true);
    TableId first = new TableId(LEFT.id(), 0, true);
    Operator viewJoin =
        new JoinOperator(join, first, new TableId(RIGHT.id(), 0, true), (_, _, _) -> {});
    Operator viewTop = new TopNOperator(top, first);
    for (int round = 0; round < 3; round++) {
      compare("join 24 x 1", join, viewJoin, List.of(rows(24, 1), rows(1, 1)), 100_000);
      compare(
          "join 500000 x 1000", join, viewJoin, List.of(rows(500_000, 1000), rows(1000, 1000)), 2);
      compare("top 3 of 30000 in 100 parts", top, viewTop, List.of(rows(30_000, 100)), 30);
    }
  }

  private static void compare(
      String name, Rel plan, Operator operator, List<Batch> inputs, int runs) {
    PreparedQuery query = new PlannedQuery(plan, CATALOG, QueryMemory.OF_PROCESS);
    QueryContext context =
        new QueryContext(
            new Vector[0],
            new OneShard(new HeapShard()),
            0,
            0,
            List.of(),
            table -> CompletableFuture.completedFuture(inputs.get(table.id().value() - 1000)));
    long start = System.nanoTime();
    for (int run = 0; run < runs; run++) {
      operator.process(inputs, new HeapShard(), rows -> seen += rows.size());
    }
    long middle = System.nanoTime();
    for (int run = 0; run < runs; run++) {
      try (Cursor cursor = query.open(context)) {
        for (Step step = cursor.next(); !(step instanceof Step.Done); step = cursor.next()) {
          seen -= step instanceof Step.Rows(Batch rows) ? rows.size() : 0;
        }
      }
    }
    System.out.printf(
        "%-30s views' %10.1f us, own %10.1f us, difference in rows %d%n",
        name, (middle - start) / 1e3 / runs, (System.nanoTime() - middle) / 1e3 / runs, seen);
  }

  private static Batch rows(int count, int keys) {
    Vector[] columns = Batch.vectorsOf(TYPES);
    Random random = new Random(1);
    for (int row = 0; row < count; row++) {
      ((LongVector) columns[0]).add(row % keys);
      ((LongVector) columns[1]).add(random.nextInt());
      ((LongVector) columns[2]).add(row);
    }
    return new Batch(columns, count);
  }

  private static Relation.Virtual table(int id) {
    return new Relation.Virtual(
        new RelationId(id), "t" + id, TYPES.stream().map(type -> new Column("c", type)).toList());
  }
}
