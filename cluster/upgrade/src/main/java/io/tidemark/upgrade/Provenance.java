package io.tidemark.upgrade;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells which release may have made a relation. None recorded that. But each left traces that the
 * one before could not, and ids only rise: what was made after such a trace is at least as new.
 * Where no trace tells, a relation counts as old.
 */
final class Provenance {
  private final Map<RelationId, SourceProgress> sources = new HashMap<>();

  /** For each release, the least id that it or a later one is known to have given out. */
  private final Map<Release, Integer> firstIds = new EnumMap<>(Release.class);

  Provenance(Catalog catalog, CommittedEpoch epoch) {
    this(List.of(catalog), List.of(epoch), Release.V0_1);
  }

  /**
   * Takes all that can be read, from the oldest, and the earliest release that may have created the
   * cluster.
   */
  Provenance(List<Catalog> catalogs, List<CommittedEpoch> epochs, Release founder) {
    epochs.forEach(epoch -> sources.putAll(epoch.sources()));
    Set<RelationId> seen = new HashSet<>();
    note(founder, 0);
    for (Catalog catalog : catalogs) {
      ViewGraphs graphs = new ViewGraphs(catalog);
      catalog.userRelations().stream()
          .filter(each -> seen.add(each.id()))
          .forEach(each -> note(traceIn(each, graphs), each.id().value()));
    }
  }

  private void note(Release maker, int id) {
    for (Release release : Release.values()) {
      if (release.compareTo(maker) <= 0) {
        firstIds.merge(release, id, Math::min);
      }
    }
  }

  /** Returns the earliest release that can have made a relation just so. */
  private static Release traceIn(Relation relation, ViewGraphs graphs) {
    return switch (relation) {
      case Relation.Source source ->
          switch (DecodingVersion.of(source.options())) {
            case V1 ->
                source.options().containsKey(DecodingVersion.OPTION) ? Release.V0_2 : Release.V0_1;
            case V2 -> Release.V0_2;
            case V3 -> Release.V0_3;
            case V4 -> Release.V0_4;
            case V5, V6 -> Release.V0_5;
          };
      case Relation.Table table -> table.givenKeyName() == null ? Release.V0_1 : Release.V0_3;
      case Relation.View view -> traceInView(view, graphs);
      case Relation.SqlFunction _ -> Release.V0_4;
      default -> Release.V0_1;
    };
  }

  private static Release traceInView(Relation.View view, ViewGraphs graphs) {
    List<Optimization> known =
        view.graph() == null ? List.of() : graphs.physical(view).optimizations();
    if (known.contains(Optimization.LISTED_CONSTANTS)) {
      return Release.V0_5;
    } else if (known.contains(Optimization.IDENTIFYING_COLUMNS)) {
      return Release.V0_4;
    } else if (!view.isOfEarlierRelease()) {
      return Release.V0_3;
    }
    return view.layoutVersion() > 0 || view.inheritance() != null ? Release.V0_2 : Release.V0_1;
  }

  /** Returns whether an earlier release than this one may have given out an id. */
  boolean mayPredate(Release release, RelationId id) {
    return id.value() < firstIds.getOrDefault(release, Integer.MAX_VALUE);
  }

  /** Later releases note when they begin to read a source, and again when it skips a gap. */
  boolean mayHaveBeenReadByFirstRelease(Relation.Source source) {
    return mayPredate(Release.V0_2, source.id())
        && progressOf(source)
            .filter(read -> read.beganMillis() <= source.gaps().acceptedMillis())
            .isPresent();
  }

  /** Returns how far a source was read, even if only a pin still has it. */
  Optional<SourceProgress> progressOf(Relation.Source source) {
    return Optional.ofNullable(sources.get(source.id()));
  }

  /** Returns the operators, counted from 1, that release 0.1.0 may have filled. */
  List<Integer> ofFirstRelease(Relation.View view, PhysicalGraph graph) {
    return IntStream.rangeClosed(1, graph.operators().size())
        .filter(operator -> mayBeOfFirstRelease(view, operator - 1, graph))
        .boxed()
        .toList();
  }

  private boolean mayBeOfFirstRelease(Relation.View view, int position, PhysicalGraph graph) {
    RelationId maker = graph.operators().get(position).tables().owner();
    KeptState state = view.inheritance();
    // Release 0.3.0 noted this, but knew it only of state that no replacement had kept before.
    if (state != null && !state.predatesProvisos() && maker.equals(state.predecessor())) {
      return state.of(position).filter(KeptState.Kept::ofFirstRelease).isPresent();
    }
    return firstReleaseMayHaveMade(graph, position);
  }

  /** Goes by the graph alone, since the notes of release 0.3.0 end with the next replacement. */
  boolean firstReleaseMayHaveMade(PhysicalGraph graph, int position) {
    RelationId maker = graph.operators().get(position).tables().owner();
    return mayPredate(Release.V0_2, maker)
        && graph.operators().stream()
            .noneMatch(each ->
                each.tables().owner().equals(maker)
                    && each.node() instanceof OperatorNode.Grouping grouping
                    && grouping.spec().hashesExtremes());
  }
}
