package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.aggregate.Aggregation;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Rel;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlType;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class AggregationTest {
  private static final List<SqlType> TYPES = List.of(SqlType.TEXT, SqlType.INTEGER);
  private static final List<AggregateCall> CALLS =
      List.of(
          new AggregateCall(
              AggregateCall.Function.COUNT, 1, false, AggregateCall.NONE, SqlType.BIGINT),
          new AggregateCall(
              AggregateCall.Function.SUM, 1, false, AggregateCall.NONE, SqlType.BIGINT));

  private static Rel.Aggregate groupedBy(Integer... keys) {
    return new Rel.Aggregate(new Rel.Values(List.of(), TYPES), List.of(keys), CALLS);
  }

  private static Batch partial(Rel.Aggregate plan, long weight, String... rows) {
    Aggregation shard = new Aggregation(plan, _ -> {});
    long[] weights = Arrays.stream(rows).mapToLong(_ -> weight).toArray();
    shard.add(Rows.toBatch(TYPES, Arrays.stream(rows).map(Rows::parse).toList(), weights));
    return shard.takePartial();
  }

  @Test
  void partialResultsMerge() {
    Rel.Aggregate plan = groupedBy(0);
    Aggregation gateway = new Aggregation(plan, _ -> {});
    gateway.merge(partial(plan, 1, "a,1", "a,2", "NULL,NULL"));
    gateway.merge(partial(plan, 3, "a,2", "b,5"));
    assertThat(Rows.print(Rows.of(plan.types(), gateway.finish())))
        .containsExactly("NULL,0,NULL", "a,5,9", "b,3,15");
  }

  @Test
  void noInputAndNoKeysGiveOneRow() {
    Rel.Aggregate plan = groupedBy();
    Aggregation gateway = new Aggregation(plan, _ -> {});
    gateway.merge(partial(plan, 1));
    assertThat(Rows.print(Rows.of(plan.types(), gateway.finish()))).containsExactly("0,NULL");
  }

  @Test
  void aSumPastBigintIsAnError() {
    Aggregation gateway = new Aggregation(groupedBy(), _ -> {});
    gateway.merge(partial(groupedBy(), 1L << 40, "a," + Integer.MAX_VALUE));
    assertThatThrownBy(gateway::finish).hasMessage("bigint out of range");
  }

  @Test
  void intervalsAddUpPartByPart() {
    List<SqlType> types = List.of(SqlType.INTERVAL);
    AggregateCall sum =
        new AggregateCall(
            AggregateCall.Function.SUM, 0, false, AggregateCall.NONE, SqlType.INTERVAL);
    Aggregation total =
        new Aggregation(
            new Rel.Aggregate(new Rel.Values(List.of(), types), List.of(), List.of(sum)), _ -> {});
    total.add(
        Rows.toBatch(
            types, List.of(List.of("1 mon 1 sec"), List.of("40 days")), new long[] {3, 1}));
    assertThat(Rows.print(Rows.of(types, total.finish())))
        .containsExactly("3 mons 40 days 00:00:03");
  }
}
