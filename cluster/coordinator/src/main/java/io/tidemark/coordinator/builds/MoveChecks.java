package io.tidemark.coordinator.builds;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.TruncationChecks.Move;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Compares the new versions of one build with the old ones, by what one commit says. */
final class MoveChecks {
  private final Catalog catalog;
  private final Build build;
  private final CommittedEpoch epoch;
  private final Coverage coverage;

  MoveChecks(Catalog catalog, Build build, CommittedEpoch epoch) {
    this.catalog = catalog;
    this.build = build;
    this.epoch = epoch;
    coverage = new Coverage(catalog, epoch.sources(), UnaryOperator.identity());
  }

  /** Returns the new versions that must have all that their predecessors have counted. */
  List<RelationId> heirs() {
    return build.views(catalog).stream()
        .filter(view -> !build.discards() && !view.isIndex())
        .filter(view -> !BackfillStarts.needsNoHistory(catalog, build, view))
        .map(Relation::id)
        .filter(view -> build.predecessorOf(view).isPresent())
        .toList();
  }

  Set<Move> moves() {
    Set<Move> all = new LinkedHashSet<>();
    heirs().forEach(heir -> all.addAll(moves(heir)));
    return all;
  }

  List<Move> moves(RelationId heir) {
    return List.copyOf(coverage.moves(predecessor(heir), heir));
  }

  /** Says which events a new version is sure to lack, or to read in another way. */
  List<String> losses(RelationId heir) {
    List<String> losses = new ArrayList<>(coverage.losses(predecessor(heir), heir));
    for (Move move : moves(heir)) {
      SourceDefinitions.difference(before(heir, move), after(heir, move)).ifPresent(losses::add);
    }
    return losses;
  }

  /** Says which it may count differently, once its sources have passed the old ones. */
  List<String> doubts(RelationId heir) {
    List<String> doubts = new ArrayList<>(coverage.doubts(predecessor(heir), heir));
    for (Move move : moves(heir)) {
      LateVerdicts.difference(before(heir, move), after(heir, move)).ifPresent(doubts::add);
    }
    return doubts;
  }

  /** Returns the moves whose new source has yet to close rows that the old one closes. */
  List<Move> unclosed(RelationId heir) {
    return moves(heir).stream().filter(move -> isUnclosed(heir, move)).toList();
  }

  /** A view cannot be read until it has closed all that its source's watermark in force does. */
  private boolean isUnclosed(RelationId heir, Move move) {
    return epoch.watermarkOf(move.to()).micros() < epoch.watermarkOf(move.from()).dueMicros()
        && before(heir, move).closesRows()
        && after(heir, move).closesRows();
  }

  /** Returns why a switch right after this commit could change what the old versions showed. */
  Optional<String> objection() {
    for (RelationId heir : heirs()) {
      List<String> causes = Stream.concat(losses(heir).stream(), doubts(heir).stream()).toList();
      if (!causes.isEmpty()) {
        return Optional.of(
            BackfillStarts.refusal(catalog, build, Set.of(heir), String.join("; ", causes)));
      }
      for (Move move : moves(heir)) {
        if (Handover.isBehind(move, epoch, epoch) || isUnclosed(heir, move)) {
          return Optional.of(
              "source %s has fallen behind source %s meanwhile; run the statement again"
                  .formatted(catalog.get(move.to()).name(), catalog.get(move.from()).name()));
        }
      }
    }
    return Optional.empty();
  }

  private RelationId predecessor(RelationId heir) {
    return build.predecessorOf(heir).orElseThrow();
  }

  private SourceUse before(RelationId heir, Move move) {
    return use(predecessor(heir), move.from());
  }

  private SourceUse after(RelationId heir, Move move) {
    return use(heir, move.to());
  }

  private SourceUse use(RelationId view, RelationId source) {
    return new SourceUse(
        catalog,
        (Relation.View) catalog.get(view),
        (Relation.Source) catalog.get(source),
        requireNonNull(epoch.sources().get(source)),
        coverage.of(view).stream()
            .filter(count -> count.source().equals(source))
            .map(Coverage.Count::offsets)
            .reduce(Offsets::earlier)
            .orElseThrow());
  }
}
