package io.tidemark.dataflow.reuse;

import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.rewrite.AggregateJoinRewrite;
import io.tidemark.dataflow.rewrite.KeptRows;
import io.tidemark.dataflow.rewrite.ReuseErrorMasking;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rewrites a view's new plan so that it has the old one's aggregates and rankings word for word.
 * The planner orders and prunes their columns by what lies above, and pushes conditions below them,
 * so even a new select list would otherwise make other operators of them.
 */
final class PlanFitter {
  private static final int MAX_COMBINED_JOINS = 4;

  private final ReusePruning disarming;
  private final boolean guards;
  private boolean hidesRows;

  /**
   * One form of the new plan.
   *
   * @param hidesRows whether its operators have rows that only a condition above them drops
   */
  record Fit(Rel plan, boolean hidesRows) {}

  private PlanFitter(ReusePruning disarming, boolean guards) {
    this.disarming = disarming;
    this.guards = guards;
  }

  /**
   * Returns the forms of a plan that may keep some state, the better ones first.
   *
   * @param mustGuard whether a form is of no use if a row that the query drops can fail in it
   * @param stored the plans whose rows the old version stores apart from any operator's state
   */
  static List<Fit> fits(
      Rel plan, Rel oldPlan, List<Rel> stored, ReusePruning disarming, boolean mustGuard) {
    List<Rel> known = new ArrayList<>();
    collect(ReuseErrorMasking.withoutGuards(oldPlan), known);
    List<Rel> rows = stored.stream().map(ReuseErrorMasking::withoutGuards).toList();
    List<Fit> fits = new ArrayList<>(List.of(new Fit(plan, false)));
    // A guard can keep the compiler from knowing a condition, and so from making the same operator.
    for (boolean guards : mustGuard ? List.of(true) : List.of(true, false)) {
      for (boolean keepsApart : List.of(false, true)) {
        PlanFitter fitter = new PlanFitter(disarming, guards);
        fits.add(new Fit(fitter.fit(plan, known, keepsApart), fitter.hidesRows));
      }
      PlanFitter fitter = new PlanFitter(disarming, guards);
      fits.add(new Fit(fitter.overRows(plan, rows), fitter.hidesRows));
    }
    return readingOnlyNamed(fits, disarming);
  }

  /**
   * A version that read more than its query would outlive such a relation, or fail for its rows.
   */
  private static List<Fit> readingOnlyNamed(List<Fit> fits, ReusePruning disarming) {
    return fits.stream()
        .distinct()
        .filter(fit -> disarming.named().containsAll(Rels.scanned(fit.plan)))
        .toList();
  }

  /** Returns the forms of a plan that keep only the left of two aggregates that were merged. */
  static List<Fit> withLeftSides(Rel plan, Rel oldPlan, ReusePruning disarming) {
    List<Rel> known = new ArrayList<>();
    collect(ReuseErrorMasking.withoutGuards(oldPlan), known);
    List<Fit> fits = new ArrayList<>();
    for (List<Rel.Join> severed :
        choicesOf(
            known.stream().filter(Rel.Join.class::isInstance).map(Rel.Join.class::cast).toList())) {
      List<Rel> usable = new ArrayList<>();
      severed.forEach(
          join -> usable.add(disarming.withoutRightRows(AggregateJoinRewrite.withBareLeft(join))));
      known.stream()
          .filter(other -> severed.stream().noneMatch(join -> contains(other, join)))
          .forEach(usable::add);
      PlanFitter fitter = new PlanFitter(disarming, true);
      fits.add(new Fit(fitter.fit(plan, usable, false), fitter.hidesRows));
    }
    return readingOnlyNamed(fits, disarming);
  }

  /** Returns each choice of some joins or, if they are many, each one alone and all together. */
  private static List<List<Rel.Join>> choicesOf(List<Rel.Join> joins) {
    if (joins.size() > MAX_COMBINED_JOINS) {
      return Stream.concat(joins.stream().map(List::of), Stream.of(joins)).toList();
    }
    return IntStream.range(1, 1 << joins.size())
        .mapToObj(bits -> BitSet.valueOf(new long[] {bits}).stream().mapToObj(joins::get).toList())
        .toList();
  }

  private static boolean contains(Rel rel, Rel part) {
    return rel.equals(part) || rel.inputs().stream().anyMatch(input -> contains(input, part));
  }

  /** Notes the operators worth keeping, the outer ones first, and returns whether there are any. */
  private static boolean collect(Rel rel, List<Rel> known) {
    int position = known.size();
    boolean below = false;
    for (Rel input : rel.inputs()) {
      below |= collect(input, known);
    }
    // A ranking of groups is soon built again from those.
    boolean worthy =
        rel instanceof Rel.Aggregate
            || (rel instanceof Rel.TopN && !below)
            || (rel instanceof Rel.Join join && AggregateJoinRewrite.apply(join).isPresent());
    if (worthy) {
      known.add(position, rel);
    }
    return worthy || below;
  }

  /** Returns a plan that reads stored rows wherever its own follow from those of a stored plan. */
  private Rel overRows(Rel rel, List<Rel> stored) {
    for (Rel old : stored) {
      Derivation found = Derivation.of(rel, old).orElse(null);
      if (found != null) {
        return found.over(KeptRows.of(disarmed(old, found, found.columnsRead())));
      }
    }
    return Rels.withInputs(
        rel, rel.inputs().stream().map(input -> overRows(input, stored)).toList());
  }

  /** Puts in the known operators, and perhaps keeps joins from merging them with others. */
  private Rel fit(Rel rel, List<Rel> known, boolean keepsApart) {
    if (rel instanceof Rel.Aggregate
        || rel instanceof Rel.TopN
        || rel instanceof Rel.Join
        || dropsUnknownSortKeys(rel, known)) {
      for (Rel old : known) {
        Derivation found = Derivation.of(rel, old).orElse(null);
        if (found != null) {
          Rel kept = disarmed(old, found, new BitSet());
          return found.over(
              keepsApart ? new Rel.Project(kept, ExprTrees.columnsOf(kept.types())) : kept);
        }
      }
    }
    List<Rel> inputs = rel.inputs().stream().map(input -> fit(input, known, keepsApart)).toList();
    return rel instanceof Rel.Project outer
            && !(outer.input() instanceof Rel.Project)
            && inputs.getFirst() instanceof Rel.Project inner
        ? new Rel.Project(
            inner.input(), ExprTrees.substitute(outer.expressions(), inner.expressions()))
        : Rels.withInputs(rel, inputs);
  }

  /** A ranking passes on all its keys, so one may fit only with the projection that drops some. */
  private static boolean dropsUnknownSortKeys(Rel rel, List<Rel> known) {
    return rel instanceof Rel.Project(Rel.TopN ranking, _)
        && known.stream().allMatch(old -> Derivation.of(ranking, old).isEmpty());
  }

  private Rel disarmed(Rel old, Derivation found, BitSet confined) {
    hidesRows |= !found.conditions().isEmpty();
    return disarming.of(
        old,
        new ReusePruning.Use(
            found.columnsRead(), guards ? found.conditions() : List.of(), confined));
  }
}
