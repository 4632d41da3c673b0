package io.tidemark.connectors.topic;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.ProgressKeeper;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.SourceMonitor.Places;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SchemaReview;
import io.tidemark.plan.catalog.UnfilledReads;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.progress.ReaderOrders;
import io.tidemark.plan.progress.StreamProgress;
import io.tidemark.plan.progress.TopicOrders;
import io.tidemark.plan.progress.TopicReport;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.LeaderProof;
import io.tidemark.plan.source.LogHoles;
import io.tidemark.plan.source.Mirrors;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.TailDoubt;
import io.tidemark.plan.source.UnfilledColumn;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a topic's {@link TopicState} from epoch to epoch, and its readers' orders. */
public final class TopicKeeper implements ProgressKeeper {
  private final TopicMonitor monitor;
  private final SettingsWatch settings = new SettingsWatch();
  private final OpenGaps gaps = new OpenGaps();

  TopicKeeper(TopicMonitor monitor) {
    this.monitor = monitor;
  }

  public OpenGaps gaps() {
    return gaps;
  }

  @Override
  public void look() {
    if (monitor.latest() instanceof Found found) {
      settings.see(found);
    }
  }

  @Override
  public ConnectorState first(Found log) {
    return new TopicState(log.chosen() == null ? new int[0] : log.chosen().marks(), 0);
  }

  @Override
  public ConnectorState planned(
      ConnectorState last, @Nullable StreamProgress committed, long nowMillis) {
    TopicState latest = TopicState.of(committed == null ? last : committed.connector());
    // While nobody watched, a compacted topic may have kept its deletes for no time at all.
    long unwatchedMillis = unwatchedMillis(committed, nowMillis);
    settings.inherit(latest.deleteRetentions());
    long goneMillis =
        settings.deletesGoneMillis(TopicState.of(last).deletesGoneMillis(), nowMillis);
    return new TopicState(
            latest.marks(), goneMillis == 0 ? 0 : Math.max(goneMillis, unwatchedMillis))
        .withMirrors(latest.mirrors());
  }

  @Override
  public ReaderOrders orders(Start start, @Nullable StreamProgress committed) {
    return new TopicOrders(
        ReaderNeeds.marksAt(start),
        ReaderNeeds.neededRecords(start)
            .unwatchedUntil(unwatchedMillis(committed, start.nowMillis()))
            .provenBy(
                committed == null
                    ? null
                    : stateOf(committed).inTopicOf(start.source()).leaderProofs())
            .clearing(gaps.cleared()),
        ReaderNeeds.knownHoles(start.source(), committed));
  }

  @Override
  public ReaderOrders ordersForTrial(Start start) {
    return new TopicOrders(
        ReaderNeeds.marksAt(start),
        ReaderNeeds.neededRecords(start)
            .provenBy(stateOf(start.progress()).inTopicOf(start.source()).leaderProofs()),
        null);
  }

  @Override
  public ConnectorState after(Epoch epoch) {
    TopicState before =
        epoch.before() == null ? null : stateOf(epoch.before()).inTopicOf(epoch.source());
    List<TopicReport> live =
        epoch.heard().stream()
            .filter(each -> each.view() == null)
            .map(each -> TopicReport.of(each.report()))
            .toList();
    Places read = new Places(epoch.offsets(), marks(epoch, before, live));
    SortedMap<Integer, TailDoubt> doubts = new TreeMap<>();
    if (epoch.isSighted()) {
      read = new Places(epoch.offsets(), monitor.marksAt(read));
      doubts = monitor.doubtsAbout(read);
    }
    gaps.hear(epoch.source(), live.stream().map(TopicReport::gaps).toList());
    return new TopicState(
        read.marks(),
        TopicState.of(epoch.planned()).deletesGoneMillis(),
        settings.retentions(),
        holes(epoch, before),
        doubts,
        gaps.areChecked(before),
        unfilled(epoch, before),
        gaps.oweComparison(before),
        monitor.leaderProofs(
            read, witnessed(before == null ? new TreeMap<>() : before.leaderProofs(), live)),
        updated(
            before == null ? new long[0] : before.tailPrints(),
            epoch,
            live,
            TopicReport.Tail::print),
        updated(
            before == null ? new long[0] : before.lastRecords(),
            epoch,
            live,
            TopicReport.Tail::lastRecord),
        Mirrors.of(epoch.source().options()).followed().size(),
        gaps.missingKeys(before));
  }

  private static long[] updated(
      long[] before, Epoch epoch, List<TopicReport> live, ToLongFunction<TopicReport.Tail> part) {
    long[] prints = Arrays.copyOf(before, epoch.offsets().length);
    live.forEach(report ->
        report
            .tailPrints()
            .forEach((partition, tail) -> prints[partition] = part.applyAsLong(tail)));
    return prints;
  }

  /** Extends some proofs to the leaders at which readers have found the last record read. */
  private static @Nullable SortedMap<Integer, LeaderProof> witnessed(
      @Nullable SortedMap<Integer, LeaderProof> proofs, List<TopicReport> reports) {
    if (proofs == null) {
      return null;
    }
    SortedMap<Integer, LeaderProof> extended = new TreeMap<>(proofs);
    reports.stream()
        .flatMap(report -> report.gaps().witnesses().stream())
        .forEach(witness ->
            extended.computeIfPresent(
                witness.partition(), (_, proof) -> proof.upTo(witness.leaderEpoch())));
    return extended;
  }

  @Override
  public List<SourceGaps.Gap> unproven(StreamProgress progress) {
    TopicState state = stateOf(progress);
    SortedMap<Integer, LeaderProof> proofs =
        monitor.leaderProofs(new Places(progress.offsets(), state.marks()), state.leaderProofs());
    if (proofs == null) {
      return List.of();
    }
    return proofs.entrySet().stream()
        .filter(each -> each.getValue().isOutdated())
        .map(each ->
            new SourceGaps.Gap(
                each.getKey(), each.getValue().offset() - 1, each.getValue().offset()))
        .toList();
  }

  @Override
  public @Nullable String whyHeld(Relation.Source source) {
    return gaps.whyHeld(source);
  }

  /** See {@link io.tidemark.plan.source.NeededRecords#unwatchedMillis}. */
  private long unwatchedMillis(@Nullable StreamProgress committed, long nowMillis) {
    long sightedMillis = committed == null ? 0 : committed.sightedMillis();
    return Math.min(settings.unwatchedMillis(sightedMillis, nowMillis), nowMillis);
  }

  private static int[] marks(Epoch epoch, @Nullable TopicState before, List<TopicReport> live) {
    int[] marks = new int[epoch.starts().length];
    Arrays.setAll(marks, p -> epoch.rested().test(p) ? restingMark(epoch, before, p) : 0);
    live.forEach(report -> report.marks().forEach((partition, mark) -> marks[partition] = mark));
    return marks;
  }

  private static int restingMark(Epoch epoch, @Nullable TopicState before, int partition) {
    long offset = epoch.offsets()[partition];
    if (before != null
        && partition < before.marks().length
        && requireNonNull(epoch.before()).offsets()[partition] == offset) {
      return before.marks()[partition];
    }
    int[] ordered = TopicOrders.of(epoch.orders()).marks();
    return partition < ordered.length && epoch.starts()[partition] == offset
        ? ordered[partition]
        : TopicReader.NO_MARK;
  }

  private static @Nullable LogHoles holes(Epoch epoch, @Nullable TopicState before) {
    LogHoles all =
        Stream.concat(
                Stream.ofNullable(before == null ? null : before.holes()),
                epoch.heard().stream().map(each -> TopicReport.of(each.report()).holes()))
            .reduce(LogHoles.NONE, LogHoles::plus)
            .after(epoch.offsets());
    return all.equals(LogHoles.NONE) ? null : all;
  }

  private static @Nullable UnfilledReads unfilled(Epoch epoch, @Nullable TopicState before) {
    UnfilledReads earlier = before == null ? null : before.unfilled();
    Map<Optional<RelationId>, Set<UnfilledColumn>> byView = new HashMap<>();
    for (Heard each : epoch.heard()) {
      List<UnfilledColumn> columns = TopicReport.of(each.report()).unfilled();
      if (!columns.isEmpty()) {
        byView
            .computeIfAbsent(Optional.ofNullable(each.view()), _ -> new HashSet<>())
            .addAll(columns);
      }
    }
    if (earlier == null && byView.isEmpty()) {
      return null;
    }
    Catalog catalog = epoch.catalog();
    RelationId source = epoch.source().id();
    UnfilledReads.Ledger ledger =
        new UnfilledReads.Ledger(catalog, source)
            .add(requireNonNullElse(earlier, UnfilledReads.NONE))
            .subtract(
                requireNonNullElse(epoch.source().schemaReview(), SchemaReview.NONE).marked());
    byView.forEach((view, columns) ->
        ledger.add(
            columns, view.isEmpty() ? catalog.inputs().readersOf(source) : List.of(view.get())));
    UnfilledReads all = ledger.total();
    return all.isEmpty() ? null : all;
  }

  private static TopicState stateOf(StreamProgress progress) {
    return TopicState.of(progress.connector());
  }
}
