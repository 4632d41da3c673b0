package io.tidemark.query.planning;

import static io.tidemark.query.planning.KeySpans.storedColumn;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.read.JointLookup;
import io.tidemark.query.read.JointRun;
import io.tidemark.query.read.KeyPart;
import io.tidemark.query.read.KeySpan;
import io.tidemark.query.read.Lookup;
import io.tidemark.query.read.MergedRead;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A way to read a chain by key.
 *
 * @param parts the values of the leading key columns
 * @param keyConditions the conditions that the look-up stands for
 * @param remaining the chain's other conditions
 */
record KeyAccess(
    ScanChain chain,
    List<KeyPart> parts,
    KeySpan span,
    List<Expr> keyConditions,
    List<Expr> remaining) {
  private record Match(int column, KeyPart part) {}

  /** Finds the keys that the chain's own conditions give. */
  static Optional<KeyAccess> find(ScanChain chain) {
    return find(chain, null);
  }

  /** Also finds out whether the rows come in the order of a sort that is right above the chain. */
  static Optional<KeyAccess> find(ScanChain chain, Rel.@Nullable Sort sort) {
    return best(chain, List.of(), List.of(), sort);
  }

  /**
   * Finds the keys that the chain's conditions give together with a join, if the join helps.
   *
   * @param joined the chain's output columns that must equal the outer rows' {@code outer} columns
   */
  static Optional<KeyAccess> find(ScanChain chain, List<Integer> joined, List<Integer> outer) {
    // A constant that the relation's own key starts with is taken to pick few rows. One in an index
    // may pick most.
    Optional<KeyAccess> alone = find(chain);
    return best(chain, joined, outer, null)
        .filter(access ->
            alone.isEmpty()
                || (alone.get().chain.readsIndex() && access.merit() > alone.get().merit()));
  }

  /** Does the same for the relation's own key, if all of that is given. */
  static Optional<KeyAccess> byWholeKey(
      ScanChain chain, List<Integer> joined, List<Integer> outer) {
    return inLayout(chain, joined, outer, null)
        .filter(access -> isWhole(chain.layout(), access.parts));
  }

  private static Optional<KeyAccess> best(
      ScanChain chain, List<Integer> joined, List<Integer> outer, Rel.@Nullable Sort sort) {
    return chain
        .variants()
        .flatMap(variant -> inLayout(variant, joined, outer, sort).stream())
        .reduce((best, next) -> next.merit() > best.merit() ? next : best);
  }

  private static Optional<KeyAccess> inLayout(
      ScanChain chain, List<Integer> joined, List<Integer> outer, Rel.@Nullable Sort sort) {
    StoredLayout layout = chain.layout();
    List<Expr> remaining = new ArrayList<>(chain.storedConditions());
    List<Expr> used = new ArrayList<>();
    List<KeyPart> parts = new ArrayList<>();
    for (int column : layout.keyColumns()) {
      Optional<KeyPart> part =
          takeCondition(column, remaining, used).or(() -> fromJoin(column, chain, joined, outer));
      if (part.isEmpty()) {
        break;
      }
      parts.add(part.get());
    }
    boolean prefix = layout.table().ordered() && !parts.isEmpty();
    if (!(isWhole(layout, parts) || prefix) || parts.size() < layout.bandKeyLength()) {
      return Optional.empty();
    }
    boolean oneKey =
        parts.stream()
            .allMatch(part ->
                part instanceof KeyPart.Null
                    || (part instanceof KeyPart.Constants(List<Expr> values)
                        && values.size() == 1));
    KeySpan span = KeySpans.of(chain, parts.size(), oneKey ? sort : null);
    return Optional.of(new KeyAccess(chain, parts, span, used, remaining));
  }

  RowSource.Factory plan(BitSet needed, Trace trace) {
    UnaryOperator<RowSource.Factory> meter = trace.meter();
    note(trace);
    return meter.apply(read(needed));
  }

  void note(Trace trace) {
    trace.lookUp(chain, parts, isWhole(chain.layout(), parts), span, !remaining.isEmpty());
  }

  /** Plans the read alone. */
  RowSource.Factory read(BitSet needed) {
    StoredLayout layout = chain.layout();
    boolean merges =
        span.backward() || (span.cut() != null && parts.size() < layout.shardKeyLength());
    return Steps.chain(
        chain.withStoredConditions(remaining),
        needed,
        shape ->
            Steps.stored(
                layout,
                shape,
                execution ->
                    merges
                        ? new MergedRead(execution, layout, parts, span, remaining, shape)
                        : new Lookup(execution, layout, parts, span, remaining, shape)));
  }

  /** Returns a way to make many runs of the chain together, if it does nothing but look up. */
  Optional<JointRun> joint() {
    for (Rel rel = chain.withStoredConditions(remaining);
        rel instanceof Rel.Unary unary;
        rel = unary.input()) {
      if (rel instanceof Rel.Filter) {
        return Optional.empty();
      }
    }
    List<Expr> outputs =
        IntStream.range(0, chain.top().types().size())
            .mapToObj(chain::origin)
            .flatMap(Optional::stream)
            .toList();
    return outputs.size() == chain.top().types().size() && isWhole(chain.layout(), parts)
        ? JointLookup.of(chain.layout(), parts, outputs)
        : Optional.empty();
  }

  /** Returns whether it reads all rows that have one value in the first key column. */
  boolean isOneValueOfFirstColumn() {
    return parts.size() == 1
        && !isWhole(chain.layout(), parts)
        && span.bounds() == null
        && parts.getFirst() instanceof KeyPart.Constants(List<Expr> values)
        && values.size() == 1;
  }

  /** A whole key beats any prefix, a longer prefix a shorter, and then the span decides. */
  private int merit() {
    return isWhole(chain.layout(), parts)
        ? Integer.MAX_VALUE
        : 8 * parts.size() + KeySpans.merit(span);
  }

  private static boolean isWhole(StoredLayout layout, List<KeyPart> parts) {
    return layout.hasWholeKey() && parts.size() == layout.keyColumns().size();
  }

  private static Optional<KeyPart> takeCondition(
      int column, List<Expr> remaining, List<Expr> used) {
    for (int i = 0; i < remaining.size(); i++) {
      Optional<Match> match = match(remaining.get(i)).filter(found -> found.column() == column);
      if (match.isPresent()) {
        used.add(remaining.remove(i));
        return match.map(Match::part);
      }
    }
    return Optional.empty();
  }

  private static Optional<KeyPart> fromJoin(
      int column, ScanChain chain, List<Integer> joined, List<Integer> outer) {
    return IntStream.range(0, joined.size())
        .filter(i ->
            chain.origin(joined.get(i)).flatMap(KeySpans::storedColumn).equals(Optional.of(column)))
        .<KeyPart>mapToObj(i -> new KeyPart.Outer(outer.get(i)))
        .findFirst();
  }

  private static Optional<Match> match(Expr condition) {
    if (!(condition instanceof Expr.Call(String function, List<Expr> arguments, SqlType _))) {
      return Optional.empty();
    }
    return switch (function) {
      case "=" ->
          equalsOneOf(arguments.get(0), arguments.subList(1, 2))
              .or(() -> equalsOneOf(arguments.get(1), arguments.subList(0, 1)));
      case "in" -> equalsOneOf(arguments.getFirst(), arguments.subList(1, arguments.size()));
      case "= any" ->
          storedColumn(arguments.get(0))
              .filter(_ -> Expressions.isConstant(arguments.get(1)))
              .map(column -> new Match(column, new KeyPart.Elements(arguments.get(1))));
      case "is null" ->
          storedColumn(arguments.getFirst()).map(column -> new Match(column, new KeyPart.Null()));
      case "or" -> matchAlternatives(condition);
      default -> Optional.empty();
    };
  }

  private static Optional<Match> equalsOneOf(Expr operand, List<Expr> values) {
    return storedColumn(operand)
        .filter(_ -> values.stream().allMatch(Expressions::isConstant))
        .map(column -> new Match(column, new KeyPart.Constants(values)));
  }

  private static Optional<Match> matchAlternatives(Expr disjunction) {
    Set<Integer> columns = new HashSet<>();
    List<Expr> values = new ArrayList<>();
    for (Expr alternative : disjunction.operands("or").toList()) {
      if (!(match(alternative).orElse(null)
          instanceof Match(int column, KeyPart.Constants(List<Expr> constants)))) {
        return Optional.empty();
      }
      columns.add(column);
      values.addAll(constants);
    }
    return columns.size() == 1
        ? Optional.of(new Match(columns.iterator().next(), new KeyPart.Constants(values)))
        : Optional.empty();
  }
}
