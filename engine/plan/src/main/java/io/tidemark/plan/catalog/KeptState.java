package io.tidemark.plan.catalog;

import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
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
 * @param skipped examples of the rows that earlier versions failed on, and this one goes without.
 *     One that counts no rows stands for rows that can still be retracted.
 * @param provisos what must hold up to the switch for the state to be right
 * @param shardCount that for which the operators' positions hold, or 0 if release 0.2.0 planned it
 */
public record KeptState(
    RelationId predecessor,
    List<Kept> kept,
    List<RelationId> spared,
    List<ViewError> skipped,
    List<ReuseCondition> provisos,
    int shardCount) {
  /**
   * Says that no row fails at an operator of the predecessor.
   *
   * @param onlyConfined whether rows may fail that leave no trace in the operator's state
   */
  public record ReuseCondition(int earlierOperator, boolean onlyConfined) {
    /** Takes an error of the predecessor. */
    public boolean isBrokenBy(RelationStatus error) {
      return error.isOfRows()
          && error.operator() == earlierOperator + 1
          && (error.confined() || !onlyConfined);
    }
  }

  /**
   * One operator, with its position in the view's graph and in the predecessor's.
   *
   * @param ofFirstRelease only release 0.3.0 set this, and only the upgrade reads it
   */
  public record Kept(int operator, int earlierOperator, Tables tables, boolean ofFirstRelease) {}

  /**
   * Where an operator's state lies.
   *
   * @param owner the version that made the tables, which may be long gone
   * @param holdsRows whether the owner's part 0 is among them, laid out as a view's own table
   * @param partition the keys by which an aggregate's groups lie together for a ranking of them.
   *     That ranking has them too, and then stores no losers of its own.
   */
  public record Tables(
      RelationId owner, int firstPart, int partCount, boolean holdsRows, List<Integer> partition) {
    public IntStream parts() {
      return IntStream.concat(
          IntStream.range(firstPart, firstPart + partCount),
          holdsRows ? IntStream.of(0) : IntStream.empty());
    }
  }

  public boolean predatesProvisos() {
    return shardCount == 0;
  }

  /** Returns an error that has made the state wrong for the view, if an epoch has one. */
  public Optional<RelationStatus> spoiltBy(List<RelationStatus> errors) {
    return errors.stream()
        .filter(error -> error.view().equals(predecessor))
        .filter(error -> provisos.stream().anyMatch(proviso -> proviso.isBrokenBy(error)))
        .findFirst();
  }

  /** Returns whether an error says that one of the kept operators is behind. */
  public boolean isDelayedBy(RelationStatus error) {
    return error.delays(predecessor)
        && kept.stream().anyMatch(each -> each.earlierOperator + 1 == error.operator());
  }

  public Optional<Kept> of(int operator) {
    return kept.stream().filter(each -> each.operator == operator).findAny();
  }

  /**
   * Returns whether a ranking may look its losers up in the aggregate below it. A new one may not
   * in a kept aggregate, which has groups that it has yet to load.
   */
  public boolean mayShareGroups(int aggregate, int ranking) {
    return of(aggregate).isEmpty()
        || of(ranking).filter(kept -> !kept.tables.partition.isEmpty()).isPresent();
  }

  KeptState renumbered(UnaryOperator<RelationId> ids) {
    return new KeptState(
        predecessor, kept, spared.stream().map(ids).toList(), skipped, provisos, shardCount);
  }
}
