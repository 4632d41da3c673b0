package io.tidemark.coordinator.sinks;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Cuts a topic's changes at one epoch, where a transaction drops a sink and creates another without
 * a snapshot. The old sink sends up to that epoch, and keeps the rest in a span in case the
 * transaction fails. The new one keeps all after it, and is published once the old one is through.
 *
 * <p>The commit record shows the cut to later leaders: the new sink lists the old one as dropped,
 * although that is still there.
 */
public final class SinkHandovers {
  private final ClusterState state;
  private final SliceReports reports;

  /** By new sink, the cuts that have yet to be made. */
  private final Map<RelationId, Wanted> wanted = new HashMap<>();

  /** The first versions of the old sinks, and an epoch at which the new one was level. */
  private record Wanted(List<RelationId> origins, long levelEpoch, Succession succession) {}

  SinkHandovers(ClusterState state, SliceReports reports) {
    this.state = state;
    this.reports = reports;
  }

  /**
   * Returns whether a build that is otherwise ready at an epoch may be published. If not, its
   * handovers begin, or it fails.
   */
  public boolean areDone(
      Catalog catalog, Build build, CommittedEpoch epoch, BiConsumer<RelationId, String> fail) {
    List<SinkProgress> sinks = state.history().latest().sinks();
    boolean isDone = true;
    for (Relation.View view : build.views(catalog)) {
      List<SinkProgress> olds = succeededBy(view, catalog, build, sinks);
      if (olds.isEmpty()
          || sinks.stream()
              .filter(next -> next.version().equals(view.id()))
              .anyMatch(next -> olds.stream().allMatch(old -> isThrough(old, next)))) {
        continue;
      }
      isDone = false;
      Succession succession =
          new Succession(
              catalog,
              build,
              view,
              olds.stream()
                  .map(old -> (Relation.View) catalog.get(old.versionIn(catalog).orElseThrow()))
                  .toList());
      succession
          .objection(epoch.errors())
          .or(() ->
              olds.stream().flatMap(old -> obstacle(old, catalog, epoch).stream()).findFirst())
          .ifPresentOrElse(
              why -> fail.accept(view.id(), why),
              () ->
                  wanted.putIfAbsent(
                      view.id(),
                      new Wanted(
                          olds.stream().map(SinkProgress::origin).toList(),
                          epoch.epoch(),
                          succession)));
    }
    return isDone;
  }

  private static List<SinkProgress> succeededBy(
      Relation.View view, Catalog catalog, Build build, List<SinkProgress> sinks) {
    if (build.transaction() == null
        || !view.isSink()
        || Sink.of(view).hasSnapshot()
        || build.predecessorOf(view.id()).isPresent()) {
      return List.of();
    }
    // One that cannot commit fails as it is published.
    Catalog after = Transactions.tryCommit(catalog, build.id()).orElse(catalog);
    return sinks.stream()
        .filter(old -> old.versionIn(after).isEmpty())
        .filter(old ->
            old.versionIn(catalog)
                .map(catalog::get)
                .filter(
                    each -> !each.building() && Sink.of(each).topic().equals(Sink.of(view).topic()))
                .isPresent())
        .toList();
  }

  private static boolean isThrough(SinkProgress old, SinkProgress next) {
    return follows(next, old) && old.sentEpoch() >= next.skippedEpoch();
  }

  /** Returns why a sink cannot send up to a cut, and what to do. */
  Optional<String> obstacle(SinkProgress old, Catalog catalog, CommittedEpoch epoch) {
    RelationId id = old.versionIn(catalog).orElseThrow();
    Sink sink = Sink.of(catalog.get(id));
    return reports
        .whyStuck(sink, old)
        .map(why -> why + "; see tidemark.sinks, and try again once it is running")
        .or(() ->
            epoch
                .storedStates(catalog)
                .of(id)
                .filter(status -> !status.passes())
                .map(status ->
                    "its input is %s; mend that first (for an overflow, %s)"
                        .formatted(status.label(), Succession.PAST_OVERFLOW)))
        .map(why ->
            "sink \"%s\" cannot hand its topic over to one without a snapshot until it sends again, or changes would be left out: %s, or %s"
                .formatted(sink.name(), why, Succession.OR_EMPTY_TOPIC));
  }

  /** Makes the cuts that can lie at the last epoch, in its sinks, which go by their versions. */
  void cut(SortedMap<RelationId, SinkProgress> sinks, Catalog catalog, CommittedEpoch last) {
    long lastEpoch = last.epoch();
    wanted.keySet().retainAll(sinks.keySet());
    wanted.forEach((id, cut) -> {
      SinkProgress next = requireNonNull(sinks.get(id));
      SortedMap<RelationId, SinkProgress> olds = new TreeMap<>(sinks);
      olds.values().removeIf(old -> !cut.origins.contains(old.origin()));
      if (lastEpoch >= cut.levelEpoch
          && next.skippedEpoch() == lastEpoch
          && cut.succession.objection(last.errors()).isEmpty()
          && olds.values().stream().allMatch(old -> old.lastEpochBeforeOpenSpan() >= lastEpoch)) {
        int shards = state.placement().shards().size();
        olds.forEach((version, old) ->
            sinks.computeIfPresent(
                id,
                (_, own) ->
                    own.following(
                        new SinkProgress.Dropped(
                            lastEpoch + 1,
                            old.identity(),
                            Sink.of(catalog.get(version)).slices(shards)))));
      }
    });
  }

  /** Returns whether one sink goes on where another has been cut off. */
  static boolean follows(SinkProgress next, SinkProgress old) {
    return next.dropped().stream()
        .anyMatch(dropped -> dropped.identity().sink().equals(old.identity().sink()));
  }
}
