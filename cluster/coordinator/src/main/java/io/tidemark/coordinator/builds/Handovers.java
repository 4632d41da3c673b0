package io.tidemark.coordinator.builds;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.sources.TruncationChecks.Answer;
import io.tidemark.coordinator.sources.TruncationChecks.Move;
import io.tidemark.coordinator.sources.TruncationChecks.Unreadable;
import io.tidemark.coordinator.sources.TruncationChecks.Verdict;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.WatermarkProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks at the end of each replacement that its new versions have the old ones' events. A view
 * moves to another source only if that has read all that the view has counted, from the same log,
 * with no hole in it, none of it rejected, and all of it with the same meaning.
 */
final class Handovers {
  private final Clock clock;
  private final ClusterState state;
  private final SourceWatch watch;
  private final BiConsumer<RelationId, String> fail;
  private final Map<RelationId, Handover> byBuild = new TreeMap<>();

  Handovers(
      Clock clock, ClusterState state, SourceWatch watch, BiConsumer<RelationId, String> fail) {
    this.clock = clock;
    this.state = state;
    this.watch = watch;
    this.fail = fail;
  }

  /**
   * Forgets the builds that have ended. The old sources of those whose writes an earlier generation
   * has admitted go on resting.
   */
  void follow(Catalog catalog) {
    for (Build build : catalog.builds()) {
      if (build.mayBeWritten()) {
        byBuild.computeIfAbsent(
            build.id(),
            _ ->
                Handover.resting(
                    clock, new MoveChecks(catalog, build, state.history().latest()).moves()));
      }
    }
    List<RelationId> builds = catalog.builds().stream().map(Build::id).toList();
    byBuild.keySet().retainAll(builds);
    watch.truncations.retain(builds);
  }

  /** See {@link Handover#holds}. */
  boolean holds(RelationId source, long epoch) {
    boolean held = false;
    for (Handover handover : byBuild.values()) {
      held |= handover.holds(source, epoch);
    }
    return held;
  }

  /** See {@link Handover#ends}. */
  long @Nullable [] ends(RelationId source, long epoch) {
    return byBuild.values().stream()
        .flatMap(handover -> handover.ends(source, epoch).stream())
        .reduce(Offsets::earlier)
        .orElse(null);
  }

  /** Notes that an epoch commits while a build is not yet being published. */
  void tick(Build build, CommittedEpoch epoch) {
    Optional.ofNullable(byBuild.get(build.id()))
        .filter(_ -> !build.mayBeWritten())
        .ifPresent(handover -> handover.tick(epoch));
  }

  boolean hasBegun(Build build) {
    return byBuild.containsKey(build.id());
  }

  /**
   * Returns whether a replacement has all events of the old versions, from an epoch on. It fails if
   * it is not going to.
   */
  boolean losesNothing(Catalog catalog, Build build, CommittedEpoch epoch) {
    if (build.mayBeWritten()) {
      return true;
    }
    MoveChecks checks = new MoveChecks(catalog, build, epoch);
    boolean awaitsLog = false;
    Set<RelationId> knowingLess = new LinkedHashSet<>();
    for (RelationId view : checks.heirs()) {
      List<String> losses = new ArrayList<>(checks.losses(view));
      for (Move move : checks.moves(view)) {
        standstill(catalog, move, epoch).ifPresent(losses::add);
        holes(catalog, move, epoch).ifPresent(losses::add);
        Verdict verdict = truncation(catalog, build, move, epoch);
        awaitsLog |= verdict == Answer.PENDING;
        if (verdict == Answer.TRUNCATED) {
          losses.add(
              "the log was truncated, and has lost events that source %s had read"
                  .formatted(catalog.get(move.from()).name()));
        } else if (verdict instanceof Unreadable(String cause)) {
          losses.add(
              "nothing shows that the log has kept what source %s read, until that source has been resumed and reads again (%s)"
                  .formatted(catalog.get(move.from()).name(), cause));
        }
        if (hasUnknownRows(catalog, view, move.to(), epoch)) {
          knowingLess.add(view);
        }
      }
      if (!losses.isEmpty()) {
        refuse(catalog, build, Set.of(view), String.join("; ", losses));
        return false;
      }
    }
    Handover handover =
        byBuild.computeIfAbsent(build.id(), _ -> new Handover(clock, checks.moves()));
    if (awaitsLog || !handover.isDue(epoch)) {
      return false;
    }
    // Until the new sources have caught up, a later record may still bring what they lack.
    if (!knowingLess.isEmpty()) {
      refuse(
          catalog,
          build,
          knowingLess,
          "the new source does not know values that the old one has, or may have");
      return false;
    }

    for (RelationId view : checks.heirs()) {
      List<String> doubts = checks.doubts(view);
      if (!doubts.isEmpty()) {
        if (!handover.level(epoch)) {
          refuse(catalog, build, Set.of(view), String.join("; ", doubts));
        }
        return false;
      }
    }
    List<Move> unclosed = new ArrayList<>();
    for (RelationId view : checks.heirs()) {
      for (Move move : checks.unclosed(view)) {
        unclosed.add(move);
        staysOpen(catalog, move, epoch)
            .ifPresent(cause -> refuse(catalog, build, Set.of(view), cause));
      }
    }
    handover.awaitWatermarks(unclosed, epoch);
    return unclosed.isEmpty();
  }

  private void refuse(Catalog catalog, Build build, Set<RelationId> views, String cause) {
    fail.accept(views.iterator().next(), BackfillStarts.refusal(catalog, build, views, cause));
  }

  /** Returns whether rows fail where a view gets them from an upsert source that lacks values. */
  private static boolean hasUnknownRows(
      Catalog catalog, RelationId view, RelationId source, CommittedEpoch epoch) {
    return RelationStatus.all(ViewError.class, epoch.errors())
        .filter(error -> error.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)
        .filter(error ->
            catalog.find(error.view()).orElse(null) instanceof Relation.View reader
                && reader.reads().contains(source))
        .filter(error -> catalog.withDependents(error.view()).contains(catalog.get(view)))
        .anyMatch(error -> error.rows() > 0);
  }

  /** Asks by the new source's address and login, since the old one's may no longer work. */
  private Verdict truncation(Catalog catalog, Build build, Move move, CommittedEpoch epoch) {
    SourceFailure known = state.failureOf(move.from());
    if (known != null && known.kind() == SourceFailure.Kind.TRUNCATED) {
      return Answer.TRUNCATED;
    }
    Relation.Source fresh = (Relation.Source) catalog.get(move.to());
    if (watch.hasOneReader(fresh)) {
      return new Unreadable("it allows no second reader");
    }
    SourceProgress read = requireNonNull(epoch.sources().get(move.from()));
    boolean early = stands(catalog, move.from()) && Handover.isBehind(move, epoch, epoch);
    return watch.truncations.check(build.id(), move, early, () -> watch.trialAt(fresh, read));
  }

  private boolean stands(Catalog catalog, RelationId source) {
    return SourceState.standstillOf((Relation.Source) catalog.get(source), state) != null;
  }

  /** Says why a new source may not have read every record. Kafka does not tell what one held. */
  private Optional<String> holes(Catalog catalog, Move move, CommittedEpoch epoch) {
    Relation.Source source = (Relation.Source) catalog.get(move.to());
    String old = catalog.get(move.from()).name();
    if (requireNonNull(epoch.sources().get(move.to())).connector().hasMetCompaction()) {
      return Optional.of(
          "compaction has removed records before source %s could read them, which source %s may have read"
              .formatted(source.name(), old));
    }

    boolean notesHoles = DecodingVersion.of(source.options()).notesHoles();
    SourceMonitor.Found log = watch.found(move.to());
    return notesHoles || (log != null && !log.cleanup().compacts())
        ? Optional.empty()
        : Optional.of(
            "the release that created source %s did not record whether compaction had removed records"
                .formatted(source.name()));
  }

  /** Returns why a source is not going to get as far as the one whose place it takes. */
  private Optional<String> standstill(Catalog catalog, Move move, CommittedEpoch epoch) {
    Relation.Source source = (Relation.Source) catalog.get(move.to());
    SourceMonitor.Found log = watch.found(move.to());
    long[] needed = requireNonNull(epoch.sources().get(move.from())).offsets();
    boolean isCutShort =
        state.whyStopped(move.from()) != null
            && log != null
            && !Offsets.behind(log.ends(), needed).isEmpty();
    SourceState standstill = SourceState.standstillOf(source, state);
    return Optional.of(
            "source %s %s before events that source %s has read"
                .formatted(
                    source.name(),
                    isCutShort || standstill == null ? "ends" : standstill.predicate(),
                    catalog.get(move.from()).name()))
        .filter(_ -> (isCutShort || standstill != null) && Handover.isBehind(move, epoch, epoch));
  }

  /** Returns why a source that has all the events is not going to close the old one's rows. */
  private Optional<String> staysOpen(Catalog catalog, Move move, CommittedEpoch epoch) {
    WatermarkProgress own = epoch.watermarkOf(move.to());
    WatermarkProgress old = epoch.watermarkOf(move.from());
    // Such a partition trails by its rule, and will for as long as it is busy.
    boolean trails =
        IntStream.range(0, own.quietSinceMicros().length)
            .filter(p -> own.at(move.to(), p) != Watermark.NONE)
            .anyMatch(
                p -> own.at(move.to(), p) < Math.min(old.at(move.from(), p), old.dueMicros()));
    long reachable =
        trails || stands(catalog, move.to())
            ? own.expectedMicros()
            : LongStream.of(own.cursors().getOrDefault(move.to(), new long[0]))
                .reduce(own.dueMicros(), Math::max);
    return Optional.of(
            "the watermark of source %s stays behind that of source %s, which has closed further rows"
                .formatted(catalog.get(move.to()).name(), catalog.get(move.from()).name()))
        .filter(_ -> reachable < old.dueMicros());
  }
}
