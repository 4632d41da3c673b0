package io.tidemark.coordinator.sinks;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Widths;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.StagedTransaction;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Widenings;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Judges whether a topic would add up to the relation of a sink that takes it over. Nothing is sent
 * for the handover itself, so the rows and the keys' bytes must be those that the topic has.
 *
 * @param next the new sink, which the transaction's build adds
 * @param olds the sinks of its topic that the transaction drops
 */
record Succession(Catalog catalog, Build build, Relation.View next, List<Relation.View> olds) {
  static final String OR_EMPTY_TOPIC = "create the new sink on an empty topic";
  static final String PAST_OVERFLOW =
      "replace the view with one whose WHERE leaves the failing rows out, run this transaction, and then put the old query back";

  /** Returns why the handover must not lie at an epoch with these errors, and what to do. */
  Optional<String> objection(List<RelationStatus> errors) {
    List<Relation.View> own = olds.stream().filter(this::readsSameRelation).toList();
    Optional<String> reason =
        own.isEmpty()
            ? Optional.of(
                    "it reads another relation than the old sink, whose rows the topic has; give it shared_topic = true if those may stay, or ")
                .filter(_ -> !Sink.of(next).sharesTopic())
            : own.stream()
                .flatMap(old -> otherRecords(Sink.of(old), Sink.of(next)).stream())
                .findFirst()
                .or(() -> otherRows(errors));
    return reason.map(why ->
        "sink \"%s\" cannot take topic %s over, since %s%s"
            .formatted(next.name(), Sink.of(next).topic(), why, OR_EMPTY_TOPIC));
  }

  private boolean readsSameRelation(Relation.View old) {
    return inputOf(old).equals(publishedVersionOf(inputOf(next)));
  }

  private static RelationId inputOf(Relation.View sink) {
    return sink.reads().getFirst();
  }

  private RelationId publishedVersionOf(RelationId id) {
    return build.adds().contains(id) ? build.predecessorOf(id).orElse(id) : id;
  }

  private static Optional<String> otherRecords(Sink old, Sink sink) {
    if (old.envelope() != sink.envelope() || !formatOf(old).equals(formatOf(sink))) {
      return Optional.of(
          "its envelope or format is not that of the topic's records; keep both, or ");
    }
    List<Column> before = old.keyColumns();
    List<Column> after = sink.keyColumns();
    boolean keepsKeys =
        before.size() == after.size()
            && IntStream.range(0, before.size())
                .allMatch(i -> isWrittenAlike(before.get(i), after.get(i), sink));
    return keepsKeys || sink.envelope() == Sink.Envelope.APPEND
        ? Optional.empty()
        : Optional.of(
            "its keys would have other bytes, so its changes would miss the old records; keep the key's columns and their types, or ");
  }

  private static String formatOf(Sink sink) {
    return sink.options().getOrDefault("format", "");
  }

  /** An Avro key starts with the id of its schema, which tells the sizes of most numbers. */
  private static boolean isWrittenAlike(Column old, Column column, Sink sink) {
    SqlType type = column.type();
    boolean showsSize = type.kind() == SqlType.Kind.BIGINT || type.kind() == SqlType.Kind.NUMERIC;
    return old.name().equals(column.name())
        && ((showsSize && formatOf(sink).equals("avro"))
            ? type.equals(old.type())
            : Widenings.holds(type, old.type()));
  }

  private Optional<String> otherRows(List<RelationStatus> errors) {
    if (!build.adds().contains(inputOf(next))) {
      return Optional.empty();
    } else if (replacesItsQuery()) {
      return Optional.of(
          "the transaction replaces its view, and the rows that this changes would not be sent; commit the replacement first, by itself, or if that changes the old sink's columns, ");
    }
    for (Relation.View view : build.views(catalog)) {
      if (catalog.inputs().needs(next.id(), view.id())
          && catalog.get(publishedVersionOf(view.id())) instanceof Relation.View old) {
        if (RelationStatus.all(ViewError.class, errors)
            .anyMatch(error ->
                error.view().equals(old.id())
                    && error.state() == SqlState.NUMERIC_VALUE_OUT_OF_RANGE)) {
          return Optional.of(
              "rows overflow in view \"%s\", and would not be sent once they fit; %s, or "
                  .formatted(old.name(), PAST_OVERFLOW));
        } else if (!Widths.keepValues(old.plan(), view.plan())) {
          return Optional.of(
              "the wider types may change values of view \"%s\", as of a sum that is divided, and those would not be sent; first replace the view with one that casts such arguments to the types they have now, or "
                  .formatted(old.name()));
        }
      }
    }
    return Optional.empty();
  }

  /** A replacement makes new versions of all above it, and so of the sink's relation. */
  private boolean replacesItsQuery() {
    StagedTransaction staged = requireNonNull(build.transaction());
    RelationId published = publishedVersionOf(inputOf(next));
    return staged.steps().stream()
        .anyMatch(step ->
            step.ddl() instanceof Statement.Replace replace
                && !replace.widens()
                && replace.replaced().stream()
                    .anyMatch(id -> id.equals(published) || id.value() >= staged.firstId()));
  }
}
