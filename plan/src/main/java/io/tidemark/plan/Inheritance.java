package io.tidemark.plan;

import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
/**
 * The state that a view has taken over from the version before it. Until the switch that version's
 * operators keep it up to date, and afterwards the view's own do.
 *
 * @param spared the inputs that only the kept operators read, so that the build need not
 * @param skipped examples of the events that earlier versions failed on, and this one goes without
 */
public record Inheritance(
    RelationId predecessor, List<Kept> kept, List<RelationId> spared, List<ViewError> skipped) {
  /**
   * One operator, with its position in the view's graph and in the predecessor's.
   */
  public record Kept(int operator, int earlierOperator, Tables tables) {}

  /**
   * Where an operator's state lies.
   *
   * @param owner the version that made the tables, which may be long gone
   * @param holdsRows whether the owner's part 0 is among them, laid out as a view's own table
   */
  public record Tables(RelationId owner, int firstPart, int partCount, boolean holdsRows) {
    public IntStream parts() {
      return IntStream.concat(
          IntStream.range(firstPart, firstPart + partCount),
          holdsRows ? IntStream.of(0) : IntStream.empty());
    }
  }

  public Optional<Kept> of(int operator) {
    return kept.stream().filter(each -> each.operator == operator).findAny();
  }

  Inheritance renumbered(UnaryOperator<RelationId> ids) {
    return new Inheritance(predecessor, kept, spared.stream().map(ids).toList(), skipped);
  }
}
