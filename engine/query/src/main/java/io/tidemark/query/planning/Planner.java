package io.tidemark.query.planning;

import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.operator.Escalation;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.operator.Grouper;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.RowWindow;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.operator.UnionAll;
import io.tidemark.query.operator.Values;
import io.tidemark.query.operator.VirtualRows;
import io.tidemark.query.read.AdaptiveScan;
import io.tidemark.query.read.Fragment;
import io.tidemark.query.read.JointRun;
import io.tidemark.query.read.KeyPart;
import io.tidemark.query.read.KeySpan;
import io.tidemark.query.read.NarrowRange;
import io.tidemark.query.read.ShardScan;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides how one query reads each relation, and what runs next to the data. */
final class Planner {
  private final Catalog catalog;
  private final Layouts layouts;
  private final Trace trace;
  private final JoinPlanner joins;

  private final ShardJoins shardJoins;

  /** Plans from guesses alone. */
  Planner(Catalog catalog, Trace trace) {
    this(catalog, trace, Map.of(), false);
  }

  /** Takes the counts of the relations' rows, and whether they pick the side that leads a join. */
  Planner(Catalog catalog, Trace trace, Map<RelationId, Long> counts, boolean countsPickSides) {
    this.catalog = catalog;
    this.layouts = new Layouts(catalog);
    this.trace = trace;
    this.joins =
        new JoinPlanner(
            layouts,
            new RowEstimates(catalog, layouts, counts, countsPickSides),
            trace,
            this::plan);
    this.shardJoins = new ShardJoins(layouts);
  }

  RowSource.Factory plan(Rel rel, BitSet needed) {
    Optional<ScanChain> chain = ScanChain.of(rel, layouts);
    if (chain.isPresent()) {
      return KeyAccess.find(chain.get())
          .map(access -> access.plan(needed, trace))
          .orElseGet(() -> {
            ScanAccess access = ScanAccess.best(chain.get(), null);
            return trace
                .meter()
                .apply(adaptive(access, needed, rows -> rows, scan(access, rel, needed)));
          });
    }
    Optional<RowSource.Factory> inShards = joinedInShards(rel, needed);
    if (inShards.isPresent()) {
      return inShards.get();
    }
    return switch (rel) {
      case Rel.Scan scan -> trace.meter().apply(unstored(catalog.get(scan.relation())));
      case Rel.Values values ->
          trace.operator(
              "Values",
              () ->
                  execution ->
                      new Values(execution, values.rows(), new Shape(values.types(), needed)));
      case Rel.Union union -> trace.operator("Union all", () -> union(union, needed));
      case Rel.Join join -> joins.plan(join, needed);
      case Rel.Project project ->
          Steps.over(project, needed, plan(project.input(), Steps.inputColumns(project, needed)));
      case Rel.Aggregate aggregate ->
          joins
              .aggregatedFirst(aggregate)
              .map(early -> plan(early, needed))
              .orElseGet(() -> unary(aggregate, needed));
      case Rel.Unary unary -> unary(unary, needed);
    };
  }

  /** Plans joins that the shards can do alone, perhaps under an operator that they do most of. */
  private Optional<RowSource.Factory> joinedInShards(Rel rel, BitSet needed) {
    boolean isSplit = rel instanceof Rel.Unary unary && isSplit(unary);
    ShardJoins.Joined joined =
        shardJoins.find(isSplit ? rel.inputs().getFirst() : rel, joins::oriented).orElse(null);
    if (joined == null
        || !ShardJoins.hasJoin(joined.top())
        || KeyAccess.find(joined.scanned()).isPresent()) {
      return Optional.empty();
    }
    ScanAccess access = ScanAccess.best(joined.scanned(), null);
    if (access.chain().readsIndex()) {
      return Optional.empty();
    }
    Rel top = isSplit ? Rels.withInputs(rel, List.of(joined.top())) : joined.top();
    return Optional.of(
        isSplit
            ? trace.operator(
                label((Rel.Unary) top) + ", first in each shard",
                () -> overJoins(top, needed, access, atShards(access, (Rel.Unary) top, needed)))
            : trace.meter().apply(overJoins(top, needed, access, scan(access, top, needed))));
  }

  private RowSource.Factory overJoins(
      Rel top, BitSet needed, ScanAccess access, RowSource.Factory atShards) {
    BitSet read = ShardJoins.chainColumns(top, needed);
    return shardJoins.traced(
        top,
        trace,
        () ->
            adaptive(access, read, rows -> shardJoins.plan(top, needed, (_, _) -> rows), atShards));
  }

  /** Returns what makes joint runs of a whole query, if it can have any. */
  @Nullable Supplier<JointRun> joint(Rel rel) {
    return ScanChain.of(rel, layouts)
        .flatMap(KeyAccess::find)
        .filter(access -> access.joint().isPresent())
        .<Supplier<JointRun>>map(access -> () -> access.joint().orElseThrow())
        .orElse(null);
  }

  private RowSource.Factory union(Rel.Union union, BitSet needed) {
    List<RowSource.Factory> inputs =
        union.inputs().stream().map(input -> plan(input, needed)).toList();
    return execution ->
        new UnionAll(inputs.stream().map(input -> input.create(execution)).toList());
  }

  private RowSource.Factory unary(Rel.Unary rel, BitSet needed) {
    BitSet read = Steps.inputColumns(rel, needed);
    ScanChain chain = ScanChain.of(rel.input(), layouts).orElse(null);
    if (chain == null) {
      return trace.operator(label(rel), () -> Steps.over(rel, needed, plan(rel.input(), read)));
    }
    Rel.Sort sort = rel instanceof Rel.Sort found ? found : null;
    KeyAccess lookUp = KeyAccess.find(chain, sort).orElse(null);
    if (lookUp != null) {
      return overLookUp(rel, needed, lookUp);
    }
    ScanAccess access = ScanAccess.best(chain, sort);
    if (sort != null && access.span().cut() != null) {
      Rel.Unary limit = withoutOrder(sort);
      return trace.operator(
          label(limit),
          () -> Steps.over(limit, needed, trace.meter().apply(inKeyOrder(access, read))));
    }
    if (!isSplit(rel)) {
      return trace.operator(
          label(rel),
          () -> {
            UnaryOperator<RowSource.Factory> meter = trace.meter();
            UnaryOperator<RowSource.Factory> above =
                rows -> Steps.over(rel, needed, meter.apply(rows));
            return adaptive(access, read, above, above.apply(scan(access, rel.input(), read)));
          });
    }
    return trace.operator(
        label(rel) + ", first in each shard",
        () ->
            adaptive(
                access,
                read,
                rows -> Steps.over(rel, needed, rows),
                atShards(access, rel, needed)));
  }

  private RowSource.Factory overLookUp(Rel.Unary rel, BitSet needed, KeyAccess lookUp) {
    BitSet read = Steps.inputColumns(rel, needed);
    boolean inOrder = lookUp.span().cut() != null;
    Rel.Unary rest = inOrder && rel instanceof Rel.Sort sort ? withoutOrder(sort) : rel;
    UnaryOperator<RowSource.Factory> meter = trace.meter();
    RowSource.Factory here =
        trace.part(label(rest), () -> Steps.over(rest, needed, lookUp.plan(read, trace)));
    if (inOrder || !isSplit(rel) || !lookUp.isOneValueOfFirstColumn()) {
      return meter.apply(here);
    }
    ScanChain chain = lookUp.chain();
    ScanAccess access = new ScanAccess(chain, KeySpans.of(chain, 0, null));
    RowSource.Factory forMany = atShards(access, rel, needed);
    return meter.apply(execution -> new Escalation(execution, here.create(execution), forMany));
  }

  /** Returns whether the shards can do most of an operator's work. */
  private static boolean isSplit(Rel.Unary rel) {
    return rel instanceof Rel.Aggregate || thinned(rel) != null;
  }

  /** Plans an operator over a scan, with as much of it next to the data as can be. */
  private RowSource.Factory atShards(ScanAccess access, Rel.Unary rel, BitSet needed) {
    if (rel instanceof Rel.Aggregate aggregate) {
      return Steps.group(aggregate, Grouper.Role.FINAL, scan(access, aggregate, new BitSet()));
    }
    Rel pushed = Objects.requireNonNullElse(thinned(rel), rel.input());
    return Steps.over(rel, needed, scan(access, pushed, Steps.inputColumns(rel, needed)));
  }

  private static Rel.Sort withoutOrder(Rel.Sort sort) {
    return new Rel.Sort(sort.input(), List.of(), sort.offset(), sort.limit());
  }

  private RowSource.Factory inKeyOrder(ScanAccess access, BitSet needed) {
    ScanChain chain = access.chain();
    trace.scan(chain, access.span());
    return new KeyAccess(chain, List.of(), access.span(), List.of(), chain.storedConditions())
        .read(needed);
  }

  /** Plans a scan that runs the chain and what is above it here, if it finds few rows. */
  private RowSource.Factory adaptive(
      ScanAccess access,
      BitSet read,
      UnaryOperator<RowSource.Factory> above,
      RowSource.Factory atShards) {
    ScanChain chain = access.chain();
    trace.scan(chain, access.span());
    AdaptiveScan.Plan plan =
        new AdaptiveScan.Plan(
            chain.layout(),
            access.span(),
            chain.storedConditions(),
            source ->
                above.apply(
                    Steps.chain(
                        chain.top(),
                        read,
                        shape -> Steps.stored(chain.layout(), shape, source.apply(shape)))),
            KeySpans.countable(chain)
                .map(range -> unlessNarrow(atShards, chain, range, read, above))
                .orElse(atShards));
    return execution -> new AdaptiveScan(execution, plan);
  }

  private static RowSource.Factory unlessNarrow(
      RowSource.Factory scan,
      ScanChain chain,
      KeyPart.Between range,
      BitSet read,
      UnaryOperator<RowSource.Factory> above) {
    KeyAccess access =
        new KeyAccess(chain, List.of(range), KeySpan.ALL, List.of(), chain.storedConditions());
    RowSource.Factory lookUp = above.apply(access.read(read));
    return execution -> new NarrowRange(execution, range, lookUp, scan);
  }

  private static String label(Rel.Unary rel) {
    return switch (rel) {
      case Rel.Filter _ -> "Filter";
      case Rel.Project _ -> "Project";
      case Rel.Aggregate _ -> "Aggregate";
      case Rel.TopN _ -> "Rank";
      case Rel.Unnest _ -> "Unnest";
      case Rel.Window _ -> "Window";
      case Rel.Repeat _ -> "Repeat";
      case Rel.Sort sort when sort.order().isEmpty() ->
          sort.limit() == null && sort.offset() == null ? "Keep order" : "Limit";
      case Rel.Sort sort -> sort.limit() == null ? "Sort" : "Sort and limit";
    };
  }

  /** Returns a plan that drops the rows of a page that the operator is sure to drop, if any are. */
  private static @Nullable Rel thinned(Rel.Unary rel) {
    return switch (rel) {
      case Rel.Sort sort when sort.limit() != null && !sort.order().isEmpty() -> sort;
      case Rel.TopN top when top.limit() != Long.MAX_VALUE -> {
        long end = new RowWindow(top.offset(), top.limit()).end();
        yield new Rel.TopN(top.input(), top.partition(), top.order(), top.ranking(), 0, end, false);
      }
      default -> null;
    };
  }

  private RowSource.Factory scan(ScanAccess access, Rel wanted, BitSet needed) {
    ScanChain chain = access.chain();
    Rel pushed = chain.readsIndex() ? Rels.rescanned(wanted, _ -> chain.scan().relation()) : wanted;
    Fragment fragment =
        new Fragment(
            RelationsRead.catalogToScan(pushed, catalog),
            pushed,
            needed.stream().boxed().toList(),
            Expressions.parameters(Rels.expressions(pushed).stream()));
    return ShardScan.of(fragment, chain.layout(), access.span());
  }

  private RowSource.Factory unstored(Relation relation) {
    if (relation instanceof Relation.Virtual table) {
      trace.systemTable(table);
      return execution -> new VirtualRows(execution, table);
    }
    throw SqlException.unsupported(
        "reading source \"%s\" outside a materialized view".formatted(relation.name()));
  }
}
