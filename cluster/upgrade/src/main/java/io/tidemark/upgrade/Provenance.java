package io.tidemark.upgrade;

import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tells which release may have made a relation. None recorded that. But each left traces that the
 * one before could not, and ids only rise: what was made after such a trace is at least as new.
 */
final class Provenance {
  private final CommittedEpoch epoch;

  /** The least ids that 0.2.0 or later, and 0.3.0, are known to have given out. */
  private int sinceSecond = Integer.MAX_VALUE;

  private int sinceThird = Integer.MAX_VALUE;

  Provenance(Catalog catalog, CommittedEpoch epoch) {
    this.epoch = epoch;
    for (Relation relation : catalog.userRelations()) {
      int id = relation.id().value();
      if (hasTraceOfThird(relation)) {
        sinceThird = Math.min(sinceThird, id);
      }
      if (id >= sinceThird || hasTraceOfSecond(relation)) {
        sinceSecond = Math.min(sinceSecond, id);
      }
    }
  }

  private static boolean hasTraceOfThird(Relation relation) {
    return switch (relation) {
      case Relation.Source source -> "3".equals(source.options().get("key_version"));
      case Relation.Table table -> table.givenKeyName() != null;
      case Relation.View view -> !view.isOfEarlierRelease();
      default -> false;
    };
  }

  private static boolean hasTraceOfSecond(Relation relation) {
    return switch (relation) {
      case Relation.Source source -> source.options().containsKey("key_version");
      case Relation.View view -> view.layoutVersion() > 0 || view.inheritance() != null;
      default -> false;
    };
  }

  boolean mayPredateThirdRelease(Relation.Source source) {
    return source.id().value() < sinceThird;
  }

  /** Later releases note when they begin to read a source, and again when it skips a gap. */
  boolean mayHaveBeenReadByFirstRelease(Relation.Source source) {
    SourceProgress progress = epoch.sources().get(source.id());
    return source.id().value() < sinceSecond
        && progress != null
        && progress.beganMillis() <= source.gaps().acceptedMillis();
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
    return maker.value() < sinceSecond
        && graph.operators().stream()
            .noneMatch(each ->
                each.tables().owner().equals(maker)
                    && each.node() instanceof OperatorNode.Grouping grouping
                    && grouping.spec().hashesExtremes());
  }
}
