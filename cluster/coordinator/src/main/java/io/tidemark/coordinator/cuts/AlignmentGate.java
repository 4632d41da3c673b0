package io.tidemark.coordinator.cuts;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SharedInputs;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Skew;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@linkplain Skew skews} of each epoch of one generation. It goes by the offsets that
 * commit and by the cuts alone, so whatever plans and readers do can cost a refusal, but never a
 * wrong answer.
 *
 * <p>A source is ahead of another unless one of these is known:
 *
 * <ul>
 *   <li>The other has read a whole cut that holds all which this one has read.
 *   <li>The other keeps up. Only then may they differ a little, since a moment of a backlog can
 *       hold hours of history.
 *   <li>It was not ahead in the epoch before, and neither has moved.
 * </ul>
 */
public final class AlignmentGate {
  /** The two clocks are not read at one instant. */
  private static final long UNNOTICED_FALL_MILLIS = 100;

  private final Clock clock;
  private final CutTaker taker;
  private final Causes causes;

  private CommittedEpoch previous;

  /** For each source, those that it meets in a view of that epoch's catalog. */
  private SortedMap<RelationId, SortedSet<RelationId>> partners;

  /** The time of day at the last commit, less the monotonic time. */
  private long clockLeadMillis = Long.MAX_VALUE;

  /** Moments up to this one may be of another leader's clock, or of one that has since fallen. */
  private long doubtedMillis;

  /** Tells why a source would be behind in an epoch that has this catalog. */
  @FunctionalInterface
  public interface Causes {
    Skew.Cause at(CommittedEpoch epoch, Catalog catalog, RelationId source);
  }

  /** Goes on from a commit with its catalog. */
  public AlignmentGate(
      Clock clock, CutTaker taker, Causes causes, CommittedEpoch latest, Catalog catalog) {
    this.clock = clock;
    this.taker = taker;
    this.causes = causes;
    previous = latest;
    partners = partnersIn(catalog);
  }

  /** Completes the record of the next epoch, which was opened at some time and now commits. */
  public CommittedEpoch addTo(
      CommittedEpoch epoch, Catalog catalog, long openedNanos, Timings timings) {
    SortedMap<RelationId, SortedSet<RelationId>> meeting =
        epoch.catalogVersion() == previous.catalogVersion() ? partners : partnersIn(catalog);
    long leadMillis = epoch.wallMillis() - clock.nanos() / 1_000_000;
    if (leadMillis < clockLeadMillis - UNNOTICED_FALL_MILLIS) {
      doubtedMillis = epoch.wallMillis();
    }
    clockLeadMillis = leadMillis;
    List<Skew> skews = new ArrayList<>();
    Verdicts verdicts = new Verdicts(epoch, catalog, openedNanos, timings.alignedMillis());
    meeting.forEach((source, others) -> {
      Skew skew = verdicts.skewOf(source, others);
      if (skew != null) {
        skews.add(skew);
      }
    });
    partners = meeting;
    previous = epoch.withSkews(skews);
    return previous;
  }

  /** Views that allow skew count too, so that their pairs' past is known when that option ends. */
  private static SortedMap<RelationId, SortedSet<RelationId>> partnersIn(Catalog catalog) {
    Set<RelationId> sources = CutTaker.sourcesReadIn(catalog);
    SharedInputs inputs = catalog.inputs();
    SortedMap<RelationId, SortedSet<RelationId>> all = new TreeMap<>();
    for (Relation.View view : catalog.views().toList()) {
      for (RelationId root : inputs.rootsOf(view.id())) {
        all.computeIfAbsent(root, _ -> new TreeSet<>()).addAll(inputs.partnersIn(view.id(), root));
      }
    }
    all.keySet().retainAll(sources);
    all.values().forEach(others -> others.retainAll(sources));
    all.values().removeIf(Set::isEmpty);
    return all;
  }

  /** The judging of one epoch. */
  private final class Verdicts {
    final CommittedEpoch epoch;
    final Catalog catalog;
    final long openedNanos;
    final long toleratedMillis;
    final Map<RelationId, Long> holding = new HashMap<>();

    Verdicts(CommittedEpoch epoch, Catalog catalog, long openedNanos, long toleratedMillis) {
      this.epoch = epoch;
      this.catalog = catalog;
      this.openedNanos = openedNanos;
      this.toleratedMillis = toleratedMillis;
    }

    @Nullable Skew skewOf(RelationId source, Set<RelationId> others) {
      SourceProgress progress = epoch.sources().get(source);
      if (progress != null
          && progress.completeMillis() > doubtedMillis
          && progress.completeMillis() >= epoch.wallMillis() - toleratedMillis) {
        return null;
      }
      boolean isStopped = epoch.stoppedSources().containsKey(source);
      // The offsets may be those of events that the log no longer has.
      long reached =
          progress == null || isStopped || progress.connector().isTruncated()
              ? Cuts.NONE
              : taker.cuts().reached(source, progress);
      SortedMap<RelationId, Long> before = aheadBefore(source);
      SortedMap<RelationId, Long> ahead = new TreeMap<>();
      for (RelationId other : others) {
        long held = holding.computeIfAbsent(other, this::holdingCutOf);
        if (held > reached
            && !keepsUp(source, reached, other, held)
            && (before.containsKey(other) || !staysInStep(source, other))) {
          ahead.put(
              other, Math.min(epoch.timeMicros(), before.getOrDefault(other, Long.MAX_VALUE)));
        }
      }
      return ahead.isEmpty() ? null : new Skew(source, causeOf(source), ahead);
    }

    private Skew.Cause causeOf(RelationId source) {
      return causes.at(epoch, catalog, source);
    }

    private long holdingCutOf(RelationId source) {
      SourceProgress progress = epoch.sources().get(source);
      return progress == null || Arrays.equals(progress.offsets(), progress.origins())
          ? Cuts.NONE
          : taker.cuts().holding(source, progress);
    }

    /** It does not count how long the epoch has taken to commit, if a cut shows what it read. */
    private boolean keepsUp(RelationId source, long reached, RelationId other, long held) {
      CutTaker.Span complete = taker.spanOf(source, reached);
      CutTaker.Span read = taker.spanOf(other, held);
      long readNanos = read == null ? clock.nanos() : read.toNanos();
      return complete != null
          && Math.max(openedNanos - complete.fromNanos(), readNanos - complete.fromNanos())
              <= toleratedMillis * 1_000_000;
    }

    /** The time that a pause or a stop has lasted does not count against the patience of reads. */
    private SortedMap<RelationId, Long> aheadBefore(RelationId source) {
      SortedMap<RelationId, Long> ahead = new TreeMap<>();
      previous.knownSkews().stream()
          .filter(skew -> skew.source().equals(source))
          .forEach(skew -> ahead.putAll(skew.ahead()));
      if (isAtStandstill(source)) {
        ahead.replaceAll((_, _) -> epoch.timeMicros());
      }
      return ahead;
    }

    /** Of a pair that has no skew in the epoch before. One that is not read cannot get ahead. */
    private boolean staysInStep(RelationId source, RelationId other) {
      return partners.getOrDefault(source, new TreeSet<>()).contains(other)
          && stands(other)
          && (stands(source) || isAtStandstill(other));
    }

    private boolean stands(RelationId source) {
      SourceProgress before = previous.sources().get(source);
      SourceProgress now = epoch.sources().get(source);
      return before != null && now != null && Arrays.equals(before.offsets(), now.offsets());
    }

    private boolean isAtStandstill(RelationId source) {
      return causeOf(source).needsStatement();
    }
  }
}
