package io.tidemark.dataflow.graph;

import io.tidemark.storage.TableId;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says that an operator deletes the state of the keys that only a late event could reach.
 *
 * @param keys when that is, by the columns with which the keys of its tables start
 * @param rows what then becomes of the rows of its main table
 */
public record Freeing(Finality keys, Fate rows) {
  /** What becomes of a row whose key is final. */
  public enum Fate {
    DELETED,
    /** It is one of a view's rows. */
    KEPT,
    /** An aggregate emits it only now, and then deletes it. */
    EMITTED
  }

  /** Returns, for each input, the columns by which a node keeps its state, if it can free that. */
  public static List<List<Integer>> keysOf(OperatorNode node) {
    return switch (node) {
      case OperatorNode.Grouping grouping -> List.of(grouping.spec().keys());
      case OperatorNode.Joining _,
          OperatorNode.Bounding _,
          OperatorNode.Windowing _,
          OperatorNode.SmallTopN _,
          OperatorNode.Ranking _ ->
          node.inputs().stream().map(input -> input.placement().shardColumns()).toList();
      default -> List.of();
    };
  }

  /** Returns the types of the columns with which a node's stored keys start. */
  public static List<SqlType> keyTypesOf(OperatorNode node) {
    return node instanceof OperatorNode.Grouping grouping
        ? grouping.spec().keyTypes()
        : keysOf(node).getFirst().stream().map(node.inputs().getFirst().types()::get).toList();
  }

  /** Returns the tables from which a node's final keys are deleted. Some may never be used. */
  public List<TableId> tablesOf(OperatorNode node) {
    return allTablesOf(node)
        .filter(table -> rows == Fate.DELETED || !table.equals(node.ownTable()))
        .toList();
  }

  /** Returns those, and the one whose rows may be kept. */
  public static Stream<TableId> allTablesOf(OperatorNode node) {
    return switch (node) {
      case OperatorNode.Grouping groups ->
          Stream.concat(
              Stream.of(groups.table()),
              parts(groups.table(), groups.firstSidePart(), groups.spec().sideTableCount()));
      case OperatorNode.Joining join ->
          IntStream.range(0, 2)
              .filter(side -> side != join.sharedSide())
              .mapToObj(join.tables()::get)
              .flatMap(side -> Stream.concat(Stream.of(side), parts(side, side.part() + 1, 1)));
      case OperatorNode.Bounding bounding ->
          Stream.of(bounding.tables().rows(), bounding.tables().cuts());
      case OperatorNode.SmallTopN lists -> Stream.of(lists.table(), lists.reserve());
      default -> Stream.of(node.ownTable(), ViewGraph.shortlistTable(node.ownTable()));
    };
  }

  /** Whether such a part is ordered is up to the accumulator or the side that has it. */
  private static Stream<TableId> parts(TableId beside, int first, int count) {
    return IntStream.range(first, first + count)
        .boxed()
        .flatMap(part ->
            Stream.of(false, true).map(ordered -> new TableId(beside.relation(), part, ordered)));
  }
}
