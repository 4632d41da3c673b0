package io.tidemark.upgrade;

import io.tidemark.dataflow.reuse.StateReuse;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.plan.progress.TopicState;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.StateFormat;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes a catalog and an epoch with the traces that earlier releases left in them. */
final class OldCluster {
  private static final String KAFKA =
      "connector = 'kafka', brokers = 'localhost:9092', topic = 't'";

  private final SortedMap<RelationId, SourceProgress> sources = new TreeMap<>();
  private final List<RelationStatus> errors = new ArrayList<>();
  private final List<SinkProgress> sinks = new ArrayList<>();
  private Catalog catalog = Catalog.EMPTY;
  private int release = 1;
  private int partitions = 1;
  private boolean isRestored;
  private boolean isCompacted;

  /** Goes on as release 0.{@code minor}.0. */
  OldCluster under(int minor) {
    release = minor;
    return this;
  }

  /** Has later sources read from so many partitions. */
  OldCluster withPartitions(int count) {
    partitions = count;
    return this;
  }

  OldCluster compacted() {
    isCompacted = true;
    return this;
  }

  OldCluster restored() {
    isRestored = true;
    return this;
  }

  OldCluster run(String sql) {
    Statement.Ddl ddl =
        (Statement.Ddl)
            ParsedStatement.parseAll(
                    sql.replace("$KAFKA", KAFKA + ", format = 'avro'").replace("$TOPIC", KAFKA))
                .getFirst()
                .bind(catalog, List.of())
                .statement();
    int firstId = catalog.nextId();
    catalog =
        Transactions.applyAtOnce(
                catalog,
                StateReuse.plan(
                    ddl, upgraded().rewriting(each -> each.marked(List.of())), 2, List.of()),
                List.of())
            .rewriting(relation -> relation.id().value() < firstId ? relation : aged(relation));
    return this;
  }

  /** Leaves a transaction with its views still being built. */
  OldCluster stage(String script) {
    Catalog own = catalog;
    List<Statement.Step> steps = new ArrayList<>();
    for (ParsedStatement statement : ParsedStatement.parseAll(script)) {
      Statement.Ddl ddl = (Statement.Ddl) statement.bind(own, List.of()).statement();
      Catalog after = Transactions.applyAtOnce(own, ddl, List.of());
      steps.add(Transactions.step(own, ddl, after));
      own = after;
    }
    int firstId = catalog.nextId();
    catalog =
        CatalogChanges.apply(catalog, new Statement.Steps(1, steps, false), List.of())
            .rewriting(relation -> relation.id().value() < firstId ? relation : aged(relation));
    return this;
  }

  /**
   * Hides a function while a statement is bound, as 0.4.0 did from the views that it bound again.
   */
  OldCluster runWithout(String function, String sql) {
    RelationId hidden = idOf(function);
    catalog = catalog.updating(catalog.get(hidden).hidden(true));
    run(sql);
    catalog = catalog.updating(catalog.get(hidden).hidden(false));
    return this;
  }

  /** Creates a view whose WITH query is planned anew for each use, as 0.1.0 did. */
  OldCluster withUses(String name, String best, String query) {
    return plannedAs(
        name, "WITH best AS (" + best + ") " + query, query.replace("best", "(" + best + ") b"));
  }

  /** Creates a view with one query's text and another's plan. */
  OldCluster plannedAs(String name, String text, String planned) {
    String create = "CREATE MATERIALIZED VIEW " + name + " AS ";
    run(create + planned);
    Relation.View view = (Relation.View) catalog.get(idOf(name));
    String sql = create + text;
    catalog =
        catalog.updating(
            aged(
                new Relation.View(
                    view.id(),
                    RelationHeader.inPublic(name),
                    view.columns(),
                    sql,
                    view.plan(),
                    Map.of(),
                    false)));
    return this;
  }

  private Relation aged(Relation relation) {
    return switch (relation) {
      case Relation.View view -> {
        KeptState state = view.inheritance();
        yield view.inheriting(
            view.plan(),
            Math.min(view.layoutVersion(), release - 1),
            state == null || release >= 3
                ? state
                : new KeptState(
                    state.predecessor(), state.kept(), state.spared(), List.of(), List.of(), 0));
      }
      case Relation.Table table when release < 3 ->
          new Relation.Table(
              table.id(),
              RelationHeader.inPublic(table.name()),
              table.columns(),
              table.primaryKey(),
              table.notNull());
      case Relation.Source source -> {
        read(source.id(), release >= 3 ? RejectedOffsets.NONE : null);
        Map<String, String> options = new TreeMap<>(source.options());
        options.compute("key_version", (_, _) -> release >= 3 ? "" + release : null);
        yield source.with(options, false);
      }
      default -> relation;
    };
  }

  private void read(RelationId source, @Nullable RejectedOffsets rejected) {
    long[] offsets = new long[partitions];
    Arrays.fill(offsets, 9);
    sources.put(
        source,
        new SourceProgress(
            "log",
            new long[partitions],
            offsets,
            0,
            0,
            release == 1 ? 0 : 1000,
            0,
            rejected,
            null,
            null,
            new TopicState(new int[0], isCompacted ? 1 : 0),
            0,
            null));
  }

  /** Counts a rejected event, as 0.2.0 and 0.3.0 did. */
  OldCluster reject(String source) {
    errors.add(new ViewError(idOf(source), SqlState.INVALID_PARAMETER_VALUE, "rejected", "", 1));
    return this;
  }

  /** Gives a sink the identity that this release gave them. */
  OldCluster start(String sink) {
    RelationId id = idOf(sink);
    String identity = sink + (release < 5 ? "" : Sink.of(catalog.get(id)).identitySuffix());
    sinks.add(
        new SinkProgress(
            id,
            id,
            new SinkProgress.Identity(identity, 1, new TreeMap<>()),
            0,
            0,
            List.of(),
            new TreeMap<>(),
            null,
            List.of()));
    return this;
  }

  /** Records a view's start as a view that accepts losses got one, with nothing on its gaps. */
  OldCluster startedAtWhatWasLeft(String name, String source) {
    Relation.View view = (Relation.View) catalog.get(idOf(name));
    catalog = catalog.updating(view.backfilledFrom(Map.of(idOf(source), List.of(0L)), Map.of()));
    return this;
  }

  private RelationId idOf(String name) {
    return catalog.find(name).orElseThrow().id();
  }

  RestorePoint backup() {
    CommittedEpoch epoch =
        new CommittedEpoch(
            Stamp.ORIGIN,
            0,
            0,
            0,
            catalog.version(),
            new TreeMap<>(sources),
            new TreeMap<>(),
            errors);
    return new RestorePoint(2, epoch.withSinks(sinks), catalog, StateFormat.UNMIGRATED);
  }

  Catalog upgraded() {
    return new Upgrade().begin(backup()).catalog();
  }

  /** Returns the relations in which an upgrade finds defects. */
  List<String> spoiled() {
    return spoiledIn(upgraded());
  }

  /** Returns the catalog with the marks that are added to a state of any earlier release. */
  Catalog judged() {
    Catalog upgraded = upgraded();
    Past past = new Past(Release.V0_1, Release.valueOf("V0_" + release), isRestored);
    Map<RelationId, List<Defect>> later =
        Upgrade.laterDefects(List.of(upgraded), List.of(backup().epoch()), past);
    return Defect.addAll(id -> later.getOrDefault(id, List.of()).stream(), upgraded);
  }

  List<String> doubted() {
    return spoiledIn(judged());
  }

  List<Defect> laterDefectsOf(String name) {
    return judged().get(idOf(name)).defects();
  }

  /** Fails as a gateway would for the marks that a statement meets. */
  static void checkRead(String sql, Catalog catalog) {
    if (bind(sql, catalog) instanceof Statement.Query query) {
      SortedSet<RelationId> lineage = Rels.scanned(query.plan());
      catalog.sources().forEach(source -> lineage.add(source.id()));
      lineage.removeIf(id ->
          catalog.withDependents(id).stream()
              .map(Relation::id)
              .noneMatch(Rels.scanned(query.plan())::contains));
      Defect.refuseRead(query.plan(), lineage, catalog);
    }
  }

  static Catalog after(String sql, Catalog catalog) {
    return Transactions.applyAtOnce(catalog, (Statement.Ddl) bind(sql, catalog), List.of());
  }

  private static Statement bind(String sql, Catalog catalog) {
    return ParsedStatement.parseAll(sql).getFirst().bind(catalog, List.of()).statement();
  }

  static List<String> spoiledIn(Catalog catalog) {
    return catalog.userRelations().stream()
        .filter(relation -> !relation.defects().isEmpty())
        .map(Relation::name)
        .toList();
  }
}
