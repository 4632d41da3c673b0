package io.tidemark.dataflow.graph;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.aggregate.AggregateSpec;
import io.tidemark.dataflow.join.BoundFilter;
import io.tidemark.dataflow.logged.LoggedPlan;
import io.tidemark.dataflow.pipeline.Pipeline;
import io.tidemark.dataflow.time.TimeRule;
import io.tidemark.dataflow.window.WindowOperator;
import io.tidemark.plan.Rel;
import io.tidemark.storage.TableId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An operator with state. Its tables belong to its view and are told apart by their parts. These
 * records are stored, as parts of a {@link PhysicalGraph}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface OperatorNode {
  /** Returns what {@code EXPLAIN} and the system tables call this kind of operator. */
  default String displayName() {
    return getClass().getSimpleName();
  }

  List<NodeInput> inputs();

  /**
   * Returns the version of the state that a new node of this kind writes. A kind raises it when the
   * bytes in its tables change, and goes by each node's {@link OperatorTag} from then on.
   */
  default int latestStateVersion() {
    return 1;
  }

  /** Returns the edges of all its inputs. */
  default List<Edge> edges() {
    return inputs().stream().flatMap(input -> input.edges().stream()).toList();
  }

  /** Returns whether it stores its input as it comes, and computes nothing. */
  default boolean holdsOnlyRows() {
    return this instanceof Storing || this instanceof Appending;
  }

  /** Returns whether a new node above it can start from its table. */
  default boolean canBeLoaded() {
    return this instanceof Grouping || this instanceof SmallTopN || holdsOnlyRows();
  }

  /** Returns whether the node may have work in a shard for which no rows came. */
  default boolean runsWithoutInput(int shard) {
    return false;
  }

  /** Returns the table by which its further ones are named. */
  default TableId ownTable() {
    return switch (this) {
      case Unary unary -> unary.table();
      case Joining joining -> joining.backlog();
      case Bounding bounding -> bounding.tables().rows();
    };
  }

  /** A node with one input. */
  sealed interface Unary extends OperatorNode {
    NodeInput input();

    TableId table();

    @Override
    default List<NodeInput> inputs() {
      return List.of(input());
    }
  }

  /**
   * GROUP BY. Its table has each group's key and state.
   *
   * @param panes if the input's rows are each to be counted in several windows
   */
  record Grouping(
      NodeInput input, AggregateSpec spec, TableId table, int firstSidePart, @Nullable Panes panes)
      implements Unary {
    public Grouping(NodeInput input, AggregateSpec spec, TableId table, int firstSidePart) {
      this(input, spec, table, firstSidePart, null);
    }

    /** Returns how rows are added up before they are sent. */
    public AggregateSpec partialSpec() {
      return panes == null ? spec : panes.spec();
    }

    @Override
    public boolean runsWithoutInput(int shard) {
      return spec.keys().isEmpty() && shard == Dataflow.SINGLETON_SHARD;
    }
  }

  /**
   * A join, with a table for each input, and after each a part for its overflow.
   *
   * @param sharedSide the input whose rows are looked up in the aggregate that made them, or -1
   */
  record Joining(
      List<NodeInput> inputs, Rel.Join join, List<TableId> tables, TableId backlog, int sharedSide)
      implements OperatorNode {
    public List<Boolean> retracts() {
      return inputs.stream().map(input -> input.traits().retractable()).toList();
    }
  }

  /** Lets through the rows of the first input that lie beyond their key's bound in the second. */
  record Bounding(List<NodeInput> inputs, boolean inclusive, BoundFilter.Tables tables)
      implements OperatorNode {}

  /** Extends each row by each of many constant rows. Its table is its backlog. */
  record Expanding(NodeInput input, Rel.Values constants, TableId table) implements Unary {}

  /** Repeats each row for the elements of its arrays. Its table is its backlog. */
  record Unnesting(NodeInput input, Rel.Unnest unnest, TableId table) implements Unary {}

  /**
   * The functions of one window.
   *
   * @param input has all columns as its key, in the order of the window
   * @param limitsRise whether the limits of its ranges are known to be in the order of their rows
   * @param time that of the first key of its order, if it frees rows by that
   * @param logged if it keeps a log, and has trees only in the shards where that will not do
   */
  record Windowing(
      NodeInput input,
      Rel.Window window,
      boolean limitsRise,
      @Nullable Finality time,
      WindowOperator.Tables tables,
      @Nullable LoggedPlan logged)
      implements Unary {
    @Override
    public TableId table() {
      return tables.nodes();
    }

    @Override
    public boolean runsWithoutInput(int shard) {
      return time != null;
    }
  }

  /** Lets through the rows of each shard that have a chance in a top-N over all shards. */
  record PartialTopN(NodeInput input, Rel.TopN topN, TableId table) implements Top {
    @Override
    public String displayName() {
      return "Sifting";
    }
  }

  /** Picks, from what a {@link PartialTopN} lets through, one threshold for all its shards. */
  record Thresholding(NodeInput input, Rel.TopN topN, TableId table) implements Unary {}

  /** Takes that threshold to a sifting's table, and corrects what the sifting has let through. */
  record TopNRefill(NodeInput input, PartialTopN sifting) implements Unary {
    @Override
    public String displayName() {
      return "Resifting";
    }

    @Override
    public TableId table() {
      return sifting.table();
    }
  }

  /** A top-N, or a part of one. */
  sealed interface Top extends Unary {
    Rel.TopN topN();

    /** Returns whether a row that has lost its place cannot win it back without coming again. */
    default boolean forgetsLosers() {
      return !input().traits().retractable();
    }
  }

  /**
   * The few top rows of each partition, of an input that forgets its losers or has a unique key.
   *
   * @param input has all columns as its key, in the order of the ranking
   */
  record SmallTopN(
      NodeInput input, Rel.TopN topN, TableId table, TableId reserve, boolean forgetsLosers)
      implements Top {
    @Override
    public String displayName() {
      return "Listing";
    }

    public boolean appends() {
      return !input.traits().retractable();
    }

    /** Returns the unique key, if all rows must be kept. */
    public Optional<List<Integer>> reserveKey() {
      return Optional.ofNullable(input.traits().uniqueKey()).filter(_ -> !forgetsLosers);
    }
  }

  /** The top rows of each partition. */
  record Ranking(NodeInput input, Rel.TopN topN, TableId table, boolean forgetsLosers)
      implements Top {
    /** A row that climbs into a tie frees a dense rank for a loser. */
    public static boolean letsLosersReturn(Rel.TopN topN) {
      return topN.ranking() == Rel.Ranking.DENSE_RANK && (topN.limit() > 1 || topN.offset() > 0);
    }

    /** Returns whether it has forgotten losers that can return, as the first layout did. */
    public boolean hasLostRows() {
      return forgetsLosers && input.traits().retractable() && letsLosersReturn(topN);
    }

    @Override
    public boolean runsWithoutInput(int shard) {
      return shard == Dataflow.SINGLETON_SHARD && hasLostRows();
    }
  }

  /**
   * Lets rows through while some conditions on {@code now()} hold.
   *
   * @param input has the output's columns, and then the values of the rule
   */
  record Expiring(NodeInput input, TimeRule rule, TableId table) implements Unary {
    public List<SqlType> outputTypes() {
      return input.types().subList(0, input.types().size() - rule.values().size());
    }

    public boolean retractable() {
      return input.traits().retractable();
    }

    public Traits traits() {
      List<Integer> outputs = IntStream.range(0, outputTypes().size()).boxed().toList();
      return new Traits(input.placement(), input.traits().uniqueKey(), true)
          .after(Pipeline.identity(input.types()).select(outputs));
    }

    @Override
    public boolean runsWithoutInput(int shard) {
      return true;
    }
  }

  /** Holds each row back until it is final. */
  record Closing(NodeInput input, Finality finality, TableId table) implements Unary {
    @Override
    public boolean runsWithoutInput(int shard) {
      return true;
    }
  }

  /** Multiplies each row's weight by one of its columns. Its table stays empty. */
  record Repeating(NodeInput input, int times, TableId table) implements Unary {}

  /**
   * Keeps a source's last late events, each under its slot.
   *
   * @param counter holds how many there have been
   */
  record LateListing(NodeInput input, TableId table, TableId counter) implements Unary {}

  /**
   * Keeps the current rows of an upsert source, and when its other keys were deleted.
   *
   * @param snapshotEnds the time and the note of each snapshot's last row, which reach every shard.
   *     Releases up to 0.6.0 had none, and no release stores this kind of node.
   */
  record Upserting(
      NodeInput input, @Nullable NodeInput snapshotEnds, TableId table, TableId tombstones)
      implements Unary {
    @Override
    public List<NodeInput> inputs() {
      return snapshotEnds == null ? List.of(input) : List.of(input, snapshotEnds);
    }
  }

  /**
   * Keeps the rows of a source's table.
   *
   * @param truncations reach every shard
   * @param sweep says how far the last of those has come
   */
  record Following(NodeInput input, NodeInput truncations, TableId table, TableId sweep)
      implements Unary {
    @Override
    public List<NodeInput> inputs() {
      return List.of(input, truncations);
    }
  }

  /**
   * Keeps a view's rows in chunks, if they are never retracted.
   *
   * @param counter holds how many chunks a shard has
   */
  record Appending(NodeInput input, TableId table, TableId counter) implements Unary {}

  /**
   * Puts a sink's changes into its outbox.
   *
   * @param table adds up the rows that come while it is being built
   * @param replaced the input of the version that it is about to replace, whose rows count against
   *     the new ones. This is never stored.
   */
  record Sinking(NodeInput input, TableId table, @Nullable NodeInput replaced) implements Unary {
    @Override
    public List<NodeInput> inputs() {
      return replaced == null ? List.of(input) : List.of(input, replaced);
    }

    @Override
    public boolean runsWithoutInput(int shard) {
      return true;
    }
  }

  /** Keeps a view's rows, each with its count, where no aggregate's table can serve. */
  record Storing(NodeInput input, TableId table) implements Unary {}
}
