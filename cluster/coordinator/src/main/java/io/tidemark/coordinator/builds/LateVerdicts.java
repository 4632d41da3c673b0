package io.tidemark.coordinator.builds;

import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.protocol.TimedVerdicts;
import io.tidemark.protocol.WatermarkProgress;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Tells whether two sources of one log have found the same events late. Neither keeps a whole list.
 * But a verdict follows from the watermark's rule, the events that were accepted and the {@link
 * TimedVerdicts}, so those are compared.
 */
final class LateVerdicts {
  private LateVerdicts() {}

  /**
   * Returns why a view that skips late events must not move to a source that has passed its own. It
   * may gain events, as it may gain rejected ones, unless that would change closed rows.
   */
  static Optional<String> difference(SourceUse old, SourceUse fresh) {
    if (!old.skipsLateEvents() || !fresh.skipsLateEvents()) {
      return Optional.empty();
    }
    return excess(fresh, old, old.from())
        .or(() ->
            excess(old, fresh, old.from()).filter(_ -> old.closesRows() && fresh.closesRows()));
  }

  private static Optional<String> excess(SourceUse strict, SourceUse lenient, long[] from) {
    long[] origins = strict.progress().origins();
    // What is late for the other is late for this one, so equal numbers leave room for no more.
    boolean hasJustThose =
        marks(strict).lateEvents() == marks(lenient).lateEvents()
            && Arrays.equals(origins, lenient.progress().origins())
            && Offsets.behind(strict.progress().offsets(), lenient.progress().offsets()).isEmpty()
            && isNoStricter(lenient, strict, origins);
    return hasJustThose || isNoStricter(strict, lenient, from)
        ? Optional.empty()
        : Optional.of(
            "source %s may have found events late that were in time for source %s"
                .formatted(strict.source().name(), lenient.source().name()));
  }

  /** Returns whether each event that is late for one source is known to be so for the other. */
  private static boolean isNoStricter(SourceUse one, SourceUse other, long[] from) {
    if (marks(one).lateEvents() == 0) {
      return true;
    }
    long[] to = Offsets.earlier(one.progress().offsets(), other.progress().offsets());
    // An event is late because of one that lies at most so far before it.
    long[] since =
        Offsets.later(
            IntStream.range(0, from.length)
                .mapToLong(p -> from[p] - marks(one).lookback().in(p).distance())
                .toArray(),
            one.progress().origins());
    return hasNoStricterRule(one.source(), other.source())
        && hasAcceptedAllOf(other, one, since, to)
        && knowsVerdicts(one, since)
        && knowsVerdicts(other, since)
        && verdicts(other, TimedVerdicts.Overtaken.class, since, to)
            .containsAll(verdicts(one, TimedVerdicts.Overtaken.class, since, to))
        && verdicts(one, TimedVerdicts.Ahead.class, since, to)
            .containsAll(verdicts(other, TimedVerdicts.Ahead.class, since, to));
  }

  private static boolean hasNoStricterRule(Relation.Source one, Relation.Source other) {
    Watermark own = Watermark.of(one);
    Watermark others = Watermark.of(other);
    return own != null
        && others != null
        && one.columns().get(own.column()).equals(other.columns().get(others.column()))
        && own.delayMicros() >= others.delayMicros()
        && own.maxAheadMicros() <= others.maxAheadMicros();
  }

  /** An event that only the other source has may have raised its watermark. */
  private static boolean hasAcceptedAllOf(SourceUse use, SourceUse model, long[] from, long[] to) {
    RejectedOffsets own = use.progress().rejected();
    RejectedOffsets others = model.progress().rejected();
    return Offsets.behind(from, use.progress().origins()).isEmpty()
        && use.source().gaps().all().stream()
            .filter(gap -> gap.partition() < from.length && gap.to() > from[gap.partition()])
            .allMatch(model.source().gaps().all()::contains)
        && own != null
        && others != null
        && FurtherRejections.possible(own, others, from, to).isEmpty();
  }

  private static boolean knowsVerdicts(SourceUse use, long[] from) {
    return Offsets.behind(from, marks(use).lookback().readFrom()).isEmpty();
  }

  private static Set<TimedVerdicts.Verdict> verdicts(
      SourceUse use, Class<? extends TimedVerdicts.Verdict> kind, long[] from, long[] to) {
    return marks(use).verdicts().all().stream()
        .filter(kind::isInstance)
        .filter(each -> each.partition() < Math.min(from.length, to.length))
        .filter(each -> each.lastOffset() >= from[each.partition()])
        .filter(each ->
            (each instanceof TimedVerdicts.Ahead ahead ? ahead.firstOffset() : each.lastOffset())
                < to[each.partition()])
        .collect(Collectors.toSet());
  }

  private static WatermarkProgress marks(SourceUse use) {
    return Objects.requireNonNullElse(use.progress().watermark(), WatermarkProgress.NONE);
  }
}
