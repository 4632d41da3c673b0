package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.query.operator.HashJoin;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.read.KeyPart;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds and plans the joins that a shard can do alone, because each scanned row has at most one
 * partner, which lies in the same shard.
 */
record ShardJoins(Layouts layouts) {
  /** Filters, projections and such joins, whose leftmost input is a chain. */
  record Joined(Rel top, ScanChain scanned) {}

  /**
   * Returns a plan in that form, if it has it.
   *
   * @param oriented gives a join, or an equal plan with its sides exchanged
   */
  Optional<Joined> find(Rel rel, Function<Rel.Join, Rel> oriented) {
    Optional<ScanChain> chain = ScanChain.of(rel, layouts);
    if (chain.isPresent()) {
      return chain.map(scanned -> new Joined(rel, scanned));
    }
    Rel top = rel instanceof Rel.Join join ? oriented.apply(join) : rel;
    if (!(top instanceof Rel.Filter || top instanceof Rel.Project)
        && !(top instanceof Rel.Join join && lookup(join).isPresent())) {
      return Optional.empty();
    }
    return find(top.inputs().getFirst(), oriented)
        .map(below -> {
          List<Rel> inputs = new ArrayList<>(top.inputs());
          inputs.set(0, below.top);
          return new Joined(Rels.withInputs(top, inputs), below.scanned);
        })
        .filter(
            found -> !(found.top instanceof Rel.Join join) || staysInShard(join, found.scanned));
  }

  /** Plans the operators of such a plan above its chain. */
  RowSource.Factory plan(Rel rel, BitSet needed, BiFunction<Rel, BitSet, RowSource.Factory> chain) {
    if (!hasJoin(rel)) {
      return chain.apply(rel, needed);
    }
    RowSource.Factory input = plan(rel.inputs().getFirst(), firstInputColumns(rel, needed), chain);
    if (!(rel instanceof Rel.Join join)) {
      return Steps.over((Rel.Unary) rel, needed, input);
    }
    HashJoin.Plan plan = new HashJoin.Plan(join, true, needed);
    RowSource.Factory right = lookup(join).orElseThrow().read(plan.rightShape().needed());
    return execution ->
        new HashJoin(execution, plan, input.create(execution), right.create(execution));
  }

  /** Notes such a plan's operators around those that a planner of its chain notes. */
  RowSource.Factory traced(Rel rel, Trace trace, Supplier<RowSource.Factory> chain) {
    if (!hasJoin(rel)) {
      return chain.get();
    }
    Supplier<RowSource.Factory> below = () -> traced(rel.inputs().getFirst(), trace, chain);
    if (!(rel instanceof Rel.Join join)) {
      return rel instanceof Rel.Filter ? trace.part("Filter", below) : below.get();
    }
    return trace.part(
        JoinPlanner.label(join, true) + ", in each shard",
        () -> {
          RowSource.Factory planned = below.get();
          lookup(join).orElseThrow().note(trace);
          return planned;
        });
  }

  static boolean hasJoin(Rel rel) {
    return rel instanceof Rel.Join || rel.inputs().stream().anyMatch(ShardJoins::hasJoin);
  }

  /** Returns the columns that such a plan reads of its chain. */
  static BitSet chainColumns(Rel rel, BitSet needed) {
    return hasJoin(rel)
        ? chainColumns(rel.inputs().getFirst(), firstInputColumns(rel, needed))
        : needed;
  }

  /** Returns what is left of a plan below its joins, along their left inputs. */
  static Rel belowJoins(Rel rel) {
    return hasJoin(rel) ? belowJoins(rel.inputs().getFirst()) : rel;
  }

  /**
   * Returns the columns that a join reads of its left input, or another operator of its only one.
   */
  private static BitSet firstInputColumns(Rel rel, BitSet needed) {
    return rel instanceof Rel.Join join
        ? new HashJoin.Plan(join, true, needed).leftShape().needed()
        : Steps.inputColumns((Rel.Unary) rel, needed);
  }

  private Optional<KeyAccess> lookup(Rel.Join join) {
    return join.kind() == Rel.JoinKind.FULL || join.nullsMatch()
        ? Optional.empty()
        : ScanChain.of(join.right(), layouts)
            .flatMap(chain -> KeyAccess.byWholeKey(chain, join.rightKeys(), join.leftKeys()));
  }

  /** Two rows lie together if the keys that pick their shards have the same bytes. */
  private boolean staysInShard(Rel.Join join, ScanChain scanned) {
    KeyAccess access = lookup(join).orElseThrow();
    StoredLayout left = scanned.layout();
    StoredLayout right = access.chain().layout();
    int length = left.shardKeyLength();
    return length == right.shardKeyLength()
        && length > 0
        && Stream.of(left, right)
            .allMatch(layout -> layout.bands() == null && layout.keyOrder().size() >= length)
        && IntStream.range(0, length)
            .allMatch(i ->
                access.parts().get(i) instanceof KeyPart.Outer(int column)
                    && storedColumn(join.left(), column) == left.keyColumns().get(i)
                    && vectorOfKey(left, i).equals(vectorOfKey(right, i)));
  }

  private static Class<?> vectorOfKey(StoredLayout layout, int position) {
    return Vector.of(layout.relation().types().get(layout.keyColumns().get(position))).getClass();
  }

  /** Returns the column of the scanned relation that a plan's column equals, or -1. */
  private static int storedColumn(Rel rel, int column) {
    return switch (rel) {
      case Rel.Project(Rel input, List<Expr> outputs) ->
          KeySpans.storedColumn(outputs.get(column))
              .map(own -> storedColumn(input, own))
              .orElse(-1);
      case Rel.Filter filter -> storedColumn(filter.input(), column);
      case Rel.Join join ->
          column < join.left().types().size() ? storedColumn(join.left(), column) : -1;
      default -> column;
    };
  }
}
