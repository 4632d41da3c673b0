package io.tidemark.upgrade;

import static io.tidemark.upgrade.Release.V0_3;
import static io.tidemark.upgrade.Release.V0_4;
import static io.tidemark.upgrade.Release.V0_6;

import io.tidemark.coordinator.builds.Coverage;
import io.tidemark.dataflow.compiler.KeyProof;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the defects that a catalog with graphs may have, by its definitions alone. */
final class LaterDefects {
  private static final Defect LOST_RECORDS =
      new Defect(
          "release 0.4.0 sent on if the brokers lost records of its topic, and consumers then lack those",
          0,
          null);

  private static final Defect SKIPPED_FILES =
      new Defect(
          "release 0.6.0 built it with history = 'available' or 'discard', and then left out any file that it could not read at that moment",
          0,
          null);

  private static final Defect SHARED_KEY =
      new Defect(
          "an earlier release took a key that two of its rows share if they differ only as 1.0 and 1.00 do, and its topic then lacks one",
          0,
          null);

  private final Catalog catalog;
  private final CommittedEpoch latest;
  private final Provenance provenance;
  private final Past past;
  private final ViewGraphs graphs;
  private final OutdatedPlans plans;

  LaterDefects(Catalog catalog, CommittedEpoch latest, Provenance provenance, Past past) {
    this.catalog = catalog;
    this.latest = latest;
    this.provenance = provenance;
    this.past = past;
    graphs = new ViewGraphs(catalog);
    plans = new OutdatedPlans(catalog);
  }

  List<Defect> of(Relation relation) {
    // Release 0.6.0 has marked what the earlier ones left, and users may have accepted that since.
    Stream<Defect> all = past.last() == V0_6 ? Stream.empty() : beforeSixthRelease(relation);
    return Stream.of(
            all,
            inSinksKey(relation),
            inSkippedFiles(relation),
            inBareRows(relation),
            plans.inNamesOf(relation).stream())
        .flatMap(some -> some)
        .distinct()
        .toList();
  }

  private Stream<Defect> inSinksKey(Relation relation) {
    return relation instanceof Relation.View view
            && view.isSink()
            && Sink.of(view).keyColumns().stream().anyMatch(key -> key.type().hasSeveralForms())
            && !KeyProof.isUnique(view.plan(), Sink.of(view).key(), graphs)
        ? Stream.of(SHARED_KEY)
        : Stream.empty();
  }

  /** Only a view that accepted losses went without files. A sink's start says nothing of that. */
  private Stream<Defect> inSkippedFiles(Relation relation) {
    return relation instanceof Relation.View view && !view.isSink()
        ? catalog.sources().stream()
            .filter(source -> Coverage.hasUnknownGaps(view, source))
            .flatMap(source ->
                new MisreadFields(source, List.of(SKIPPED_FILES), _ -> true).in(view, graphs))
        : Stream.empty();
  }

  private Stream<Defect> inBareRows(Relation relation) {
    boolean isSink = relation instanceof Relation.View view && view.isSink();
    return catalog.sources().stream()
        .flatMap(source -> bugsOf(source).stream())
        .filter(bugs -> !bugs.inBareRows().isEmpty())
        .flatMap(bugs ->
            new MisreadFields(bugs.source(), bugs.inBareRows(), _ -> true).in(relation, graphs))
        .map(each -> isSink ? new Defect(each.cause(), 0, each.column(), true) : each);
  }

  private Stream<Defect> beforeSixthRelease(Relation relation) {
    return switch (relation) {
      case Relation.Source source when Upserts.feed(source) ->
          bugsOf(source).stream().flatMap(bugs -> bugs.inRows().stream());
      case Relation.View view when view.graph() != null ->
          view.isSink() ? inSink(runningVersionOf(view)) : inView(view);
      case Relation.PlainView _, Relation.SqlFunction _ when past.mayInclude(V0_4) ->
          plans.inCallsOf((Relation.Derived) relation).stream();
      default -> Stream.empty();
    };
  }

  private Stream<Defect> inView(Relation.View view) {
    PhysicalGraph graph = graphs.physical(view);
    return Stream.of(
            plans.in(view, graphs).stream(),
            past.last() == V0_4
                ? WidenedColumns.added(view, catalog, graphs)
                : Stream.<Defect>empty(),
            past.mayInclude(V0_4)
                ? WidenedColumns.padded(view, catalog, graphs, provenance)
                : Stream.<Defect>empty(),
            past.mayInclude(V0_3) ? SplitSums.in(graph, provenance) : Stream.<Defect>empty(),
            new RareValues(catalog, latest, graphs, provenance).in(view),
            inEventsOf(view))
        .flatMap(some -> some);
  }

  /** What is wrong with a sink lies in its topic, which no replacement of an operator mends. */
  private Stream<Defect> inSink(Relation.View view) {
    boolean isOfFourthRelease =
        latest.sinks().stream()
            .filter(progress -> progress.versionIn(catalog).equals(Optional.of(view.id())))
            .anyMatch(
                progress -> !progress.identity().sink().endsWith(Sink.of(view).identitySuffix()));
    return Stream.concat(
        Stream.of(LOST_RECORDS).filter(_ -> isOfFourthRelease),
        inEventsOf(view).map(each -> new Defect(each.cause(), 0, each.column(), true)));
  }

  /** A sink's next version takes over the topic of the one that it is to replace. */
  private Relation.View runningVersionOf(Relation.View sink) {
    return catalog
        .buildOf(sink.id())
        .flatMap(build -> build.predecessorOf(sink.id()))
        .map(id -> (Relation.View) catalog.get(id))
        .orElse(sink);
  }

  private Stream<Defect> inEventsOf(Relation.View view) {
    List<RelationId> owners =
        graphs.physical(view).operators().stream()
            .map(operator -> operator.tables().owner())
            .distinct()
            .toList();
    return view.reads().stream()
        .flatMap(id ->
            catalog.get(id) instanceof Relation.Source source && !Upserts.feed(source)
                ? bugsOf(source).stream()
                : Stream.empty())
        .flatMap(bugs ->
            owners.stream()
                .flatMap(owner ->
                    new MisreadFields(bugs.source(), bugs.inEventsOf(owner).toList(), owner::equals)
                        .in(view, graphs)));
  }

  /** Nothing is wrong with a source that has read nothing from Kafka. */
  private Optional<SourceBugs> bugsOf(Relation.Source source) {
    return provenance
        .progressOf(source)
        .filter(_ -> SourceBugs.readsKafka(source))
        .filter(read -> !Arrays.equals(read.offsets(), read.origins()))
        .map(read -> new SourceBugs(source, read, provenance, past));
  }
}
