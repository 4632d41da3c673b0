package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.compiler.NewViews;
import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.dataflow.graph.GraphCodec;
import io.tidemark.dataflow.graph.Optimization;
import io.tidemark.dataflow.graph.PhysicalGraph;
import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.lane.DataflowPlan;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.ExprTrees;
import io.tidemark.dataflow.reuse.FittedPlans;
import io.tidemark.dataflow.reuse.StateReuse;
import io.tidemark.dataflow.schedule.StageReach;
import io.tidemark.dataflow.scratch.MemoryLimits;
import io.tidemark.dataflow.scratch.ScratchBudget;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.catalog.Watermark;
import io.tidemark.plan.ddl.CatalogChanges;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.standing.ViewErrors;
import io.tidemark.plan.state.CatchUp;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewError;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.sql.optimize.PlanMeaning;
import io.tidemark.storage.KeyRange;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A worker and a coordinator in miniature. It spreads work over lanes at random, loads a new view's
 * shards over several epochs, and replays the sources' history to it meanwhile.
 */
final class Engine {
  private static final int LANES = 3;
  private static final StageReach SKIPPED = new StageReach(new BitSet(), new BitSet());

  private record Events(RelationId source, List<List<String>> rows) {}

  private record Cause(RelationId view, SqlState state, String message, Class<?> kind) {}

  private final Random random;
  private final List<HeapShard> shards;
  private final List<Events> history = new ArrayList<>();
  private final Map<RelationId, List<List<String>>> inputs = new HashMap<>();
  private final List<Runnable> writes = new ArrayList<>();
  private final List<Dataflow.Parcel> parcels = new ArrayList<>();
  private final Map<Cause, Long> errors = new HashMap<>();
  private final List<RelationStatus> reported = new ArrayList<>();
  private List<RelationStatus> counted = List.of();

  /** For each view, the epoch in which each shard is loaded. */
  private final Map<RelationId, long[]> loads = new HashMap<>();

  /** For each view, how much of the history it has got. */
  private final Map<RelationId, Integer> replayed = new LinkedHashMap<>();

  private final Set<RelationId> finished = new HashSet<>();
  private final Map<RelationId, Long> watermarks = new HashMap<>();

  /** For each view, the watermarks as of the last epoch that left it no work. */
  private final Map<RelationId, Map<RelationId, Long>> proven = new HashMap<>();

  private Catalog catalog = Catalog.EMPTY;
  private List<Optimization> optimizations = Optimization.ALL;
  private DataflowPlan plan;
  private List<Dataflow> lanes = List.of();
  private long fanOutBytes = 1 << 30;
  private long minScratchBytes;
  private long epoch;
  private long nextOffset;
  private long deadlineNanos = Long.MAX_VALUE;
  private long timeMicros;
  private long parcelBytes;
  private long minLoadBytes;
  private ThresholdReview review = new ThresholdReview(true);
  private ThrottledViews caution = ThrottledViews.NONE;

  Engine(int shardCount, long seed) {
    random = new Random(seed);
    shards = Stream.generate(HeapShard::new).limit(shardCount).toList();
    create("");
  }

  /** Bounds the bytes of pairs in one stage, from the next definition on. */
  Engine limitFanOut(long bytes) {
    fanOutBytes = bytes;
    return this;
  }

  /** Lets lanes keep at least so much scratch memory, from the next definition on. */
  Engine keepScratch(long bytes) {
    minScratchBytes = bytes;
    return this;
  }

  /** Slows these relations, and no others. */
  Engine slow(String... names) {
    caution =
        ThrottledViews.NONE
            .slowing(Arrays.stream(names).map(name -> relation(name).id()).toList())
            .pacing(caution.paced());
    return this;
  }

  /** Gives loads and slowed views the room of a real node, from the next change of the catalog. */
  Engine withRealLoads() {
    minLoadBytes = 2 << 20;
    return this;
  }

  /** Paces these views, and no others. */
  Engine pace(List<CatchUp> views) {
    Map<RelationId, Boolean> before = caution.storing();
    caution = caution.pacing(views);
    return before.equals(caution.storing()) ? this : adopt(catalog);
  }

  boolean hasStoredInput(RelationId view) {
    return counted.stream()
        .anyMatch(error -> error.view().equals(view) && error instanceof WorkLeft.Behind);
  }

  /** Gives bursts a share of their budgets. */
  Engine pace(double share) {
    plan.scheduler().setShare(share);
    return this;
  }

  /** Has every epoch be past its deadline. */
  Engine hurry() {
    deadlineNanos = 0;
    return this;
  }

  /** Gives the next epochs this review of shared thresholds. */
  Engine review(ThresholdReview next) {
    review = next;
    return this;
  }

  long lastEpoch() {
    return epoch;
  }

  List<RelationStatus> countedErrors() {
    return counted;
  }

  Catalog catalog() {
    return catalog;
  }

  Relation relation(String name) {
    return catalog.find(name).orElseThrow();
  }

  Engine create(String script) {
    return adopt(Sql.create(catalog, script));
  }

  Engine create(String script, Zone zone) {
    return adopt(Sql.create(catalog, script, zone));
  }

  /** Starts to build the new versions that a CREATE OR REPLACE makes. */
  Engine replace(String sql) {
    Statement.Ddl ddl =
        (Statement.Ddl)
            ParsedStatement.parseAll(sql).getFirst().bind(catalog, List.of()).statement();
    Catalog staged =
        CatalogChanges.apply(
            catalog, StateReuse.plan(ddl, catalog, shards.size(), counted), counted);
    if (ddl instanceof Statement.Replace replace) {
      replace.versions().forEach(version -> checkFitIsRecognised(version, staged));
    }
    return adopt(staged);
  }

  /** An upgrade would mark a view whose fitted plan it cannot trace to the query. */
  private static void checkFitIsRecognised(Relation version, Catalog staged) {
    if (version instanceof Relation.View written
        && staged.find(written.id()).orElse(null) instanceof Relation.View stored
        && stored.inheritance() != null) {
      assertThat(new FittedPlans(stored, new ViewGraphs(staged)).of(written.plan()))
          .as(written.definition().sql())
          .map(form -> PlanMeaning.of(form, staged))
          .contains(PlanMeaning.of(stored.plan(), staged));
    }
  }

  /** Starts to build what a transaction's statements make, planned as a gateway plans them. */
  Engine transaction(String script) {
    Catalog own = catalog;
    List<Statement.Step> steps = new ArrayList<>();
    for (ParsedStatement statement : ParsedStatement.parseAll(script)) {
      Statement.Ddl ddl = (Statement.Ddl) statement.bind(own, List.of()).statement();
      Catalog after = Transactions.applyAtOnce(own, ddl, counted);
      steps.add(Transactions.step(own, ddl, after));
      own = after;
    }
    Statement.Ddl planned =
        StateReuse.plan(new Statement.Steps(1, steps, false), catalog, shards.size(), counted);
    return adopt(
        CatalogChanges.apply(catalog, NewViews.compile(planned, catalog, shards.size()), counted));
  }

  /** Finishes the builds, and switches to them. */
  Engine publish() {
    return commit().switchToBuilds();
  }

  Engine switchToBuilds() {
    Catalog next = catalog;
    for (Build build : catalog.builds()) {
      next = next.publishing(build);
      build.replaces().forEach(replayed::remove);
    }
    count(List.of(), next);
    return adopt(next);
  }

  Engine drop(String name) {
    List<Relation> kept = new ArrayList<>(catalog.userRelations());
    kept.remove(relation(name));
    replayed.remove(relation(name).id());
    return adopt(new Catalog(catalog.version() + 1, catalog.nextId(), kept));
  }

  /** Forgets all but what is stored. */
  Engine restart() {
    plan = null;
    return adopt(catalog);
  }

  /** Has new views compiled by a compiler that knows only these optimizations. */
  Engine compileWith(List<Optimization> known) {
    optimizations = known;
    return this;
  }

  /** Stores the graphs of new views, as a gateway does, or for layout 0 as the upgrade does. */
  private Catalog withGraphs(Catalog next) {
    Catalog compiled = next;
    for (Relation relation : next.userRelations()) {
      if (relation instanceof Relation.View view && view.graph() == null) {
        PhysicalGraph graph =
            new ViewGraphs(compiled, shards.size())
                .compile(view, view.layoutVersion() == 0 ? List.of() : optimizations);
        compiled = compiled.updating(GraphCodec.store(view, graph));
      }
    }
    return compiled.asVersion(next.version());
  }

  Engine adopt(Catalog next) {
    catalog = withGraphs(next);
    plan =
        new DataflowPlan(
            catalog,
            shards.size(),
            caution.storing(),
            new MemoryLimits(
                new ScratchBudget(Math.max(minScratchBytes, 1L << (10 + random.nextInt(20)))),
                new EpochScheduler(fanOutBytes),
                Math.max(minLoadBytes, 1L << (5 + random.nextInt(8))),
                8 << 20),
            plan);
    lanes = Stream.generate(plan::newDataflow).limit(LANES).toList();
    for (Relation.View view : catalog.views().toList()) {
      replayed.putIfAbsent(view.id(), 0);
      loads.computeIfAbsent(
          view.id(), _ -> random.longs(shards.size(), epoch + 1, epoch + 4).toArray());
    }
    return this;
  }

  /** Adds rows to a source or a table in the next epoch. */
  Engine insert(String name, String... rows) {
    return change(relation(name), Arrays.stream(rows).map(Rows::parse).toList(), 1);
  }

  Engine delete(String name, String... rows) {
    return change(relation(name), Arrays.stream(rows).map(Rows::parse).toList(), -1);
  }

  Engine change(Relation relation, List<List<String>> rows, int weight) {
    List<List<String>> contents = contents(relation.id());
    if (weight > 0) {
      contents.addAll(rows);
    } else {
      rows.forEach(contents::remove);
    }
    if (Upserts.feed(relation)) {
      for (List<String> row : rows) {
        send(
            relation,
            List.of(
                Stream.concat(
                        row.stream(),
                        Stream.of("0", "0", Long.toString(nextOffset++), weight < 0 ? "t" : "f"))
                    .toList()));
      }
      return this;
    }
    if (relation instanceof Relation.Source) {
      history.add(new Events(relation.id(), rows));
      return this;
    }
    long[] weights = rows.stream().mapToLong(_ -> weight).toArray();
    Batch changes = Rows.toBatch(relation.types(), rows, weights);
    writes.add(() -> {
      StoredLayouts.of(catalog, relation.id()).newWriter().write(changes, shards.getFirst());
      anyLane().tableChanged(relation.id(), changes, shards.getFirst(), context());
    });
    return this;
  }

  /** Gives an upsert source events in the next epoch. One that ends at its tombstone is whole. */
  Engine send(Relation source, List<List<String>> events) {
    List<List<String>> full = new ArrayList<>();
    RecordNote note = new RecordNote(0, source.addedValues().size(), OtherFields.NONE, null);
    String rest = "NULL,f,NULL,0,\\x" + HexFormat.of().formatHex(note.toBytes());
    for (List<String> event : events) {
      int given = event.size() - source.columns().size() - Upserts.LEFT_OUT;
      full.add(Stream.concat(event.stream(), Rows.parse(rest).stream().skip(given)).toList());
    }
    Batch batch = Rows.toBatch(Upserts.eventTypes(source), full, null);
    writes.add(() -> anyLane().ingest(source.id(), batch, _ -> true));
    return this;
  }

  /** Sets the time of the next epochs. */
  Engine at(Instant time) {
    timeMicros = time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
    return this;
  }

  /** Promises that a source gets no more events from before a time. */
  Engine watermark(String source, Instant time) {
    watermarks.put(
        relation(source).id(), time.getEpochSecond() * 1_000_000 + time.getNano() / 1000);
    return this;
  }

  Instant now() {
    return Instant.EPOCH.plusNanos(1000 * timeMicros);
  }

  /** Returns all that a source or a table holds. */
  List<List<String>> contents(RelationId relation) {
    return inputs.computeIfAbsent(relation, _ -> new ArrayList<>());
  }

  /** Runs epochs until no view is building. */
  Engine commit() {
    do {
      step();
    } while (catalog.views().anyMatch(view -> !isBuilt(view.id())));
    return this;
  }

  /** Returns whether a view and all before it, which it may read, have caught up. */
  boolean isBuilt(RelationId view) {
    return catalog
        .views()
        .filter(other -> other.id().compareTo(view) <= 0)
        .allMatch(other -> isLoaded(other.id()) && replayed.get(other.id()) == history.size());
  }

  private boolean isLoaded(RelationId view) {
    return Arrays.stream(loads.get(view)).allMatch(load -> load <= epoch)
        && counted.stream().noneMatch(status -> status.delays(view));
  }

  /** Returns whether an operator, perhaps of an upsert source, has put work off. */
  boolean isBehind() {
    return counted.stream().anyMatch(RelationStatus::passes);
  }

  /** Runs epochs until no view is building or behind. */
  Engine catchUp() {
    do {
      commit();
    } while (isBehind());
    return this;
  }

  /** Runs one epoch. */
  void step() {
    epoch++;
    plan.scheduler().beginEpoch(deadlineNanos);
    ingest();
    writes.forEach(Runnable::run);
    writes.clear();
    Dataflow.EpochContext context = context();
    List<StageReach> reaches = plan.reaches(review);
    lanes.forEach(this::flush);
    BitSet busy = plan.pendingStages(IntStream.range(0, shards.size()).toArray(), context);
    busy.set(1);
    for (int stage = 1; stage <= plan.lastStage(); stage++) {
      // A worker that has no part in a stage never looks at its parcels.
      assertThat(parcels)
          .allMatch(parcel -> reaches.get(parcel.stage()).working().get(parcel.shard()));
      parcels.forEach(parcel -> busy.set(parcel.stage()));
      runStage(stage, busy.get(stage) ? reaches.get(stage) : SKIPPED, context);
    }
    assertThat(parcels).isEmpty();
    count(reported, catalog);
    reported.clear();
    catalog.views().map(Relation::id).filter(this::isLoaded).forEach(finished::add);
    if (!watermarks.isEmpty() && !isBehind()) {
      catalog
          .views()
          .map(Relation::id)
          .filter(this::isBuilt)
          .forEach(view -> proven.put(view, Map.copyOf(watermarks)));
    }
  }

  private void ingest() {
    Map<RelationId, Integer> before = new HashMap<>(replayed);
    replayed.replaceAll((view, done) ->
        isLoaded(view) || catalog.suspended().containsKey(view)
            ? history.size()
            : (done + history.size()) / 2);
    for (int i = Collections.min(before.values()); i < history.size(); i++) {
      int position = i;
      Events events = history.get(i);
      Batch batch = Rows.toBatch(catalog.get(events.source()).types(), events.rows(), null);
      Dataflow lane = anyLane();
      BitSet read = plan.wanted(events.source()).columns();
      IntStream.range(0, batch.columns().length)
          .filter(c -> !read.get(c))
          .forEach(c -> batch.column(c).clear());
      lane.ingest(
          events.source(),
          batch,
          view -> before.get(view) <= position && position < replayed.get(view));
      if (random.nextInt(4) == 0) {
        flush(lane);
      }
    }
  }

  private Dataflow.EpochContext context() {
    return new Dataflow.EpochContext(
        epoch,
        epoch - 1,
        timeMicros,
        this::phase,
        caution.resumingInTurn(catalog, counted),
        List.of(),
        (view, source) -> proven.getOrDefault(view, Map.of()).getOrDefault(source, Watermark.NONE),
        review);
  }

  private Dataflow.Phase phase(RelationId view, int shard) {
    long load = loads.get(view)[shard];
    if (epoch == load) {
      return Dataflow.Phase.LOADING;
    }
    if (finished.contains(view)) {
      return Dataflow.Phase.LIVE;
    }
    return epoch < load ? Dataflow.Phase.WAITING : Dataflow.Phase.CONTINUING;
  }

  /** Runs a stage in all shards, and checks that its rows stay within its reach. */
  private void runStage(int stage, StageReach reach, Dataflow.EpochContext context) {
    for (int shard = 0; shard < shards.size(); shard++) {
      Dataflow lane = anyLane();
      long pendingBytes = lane.pendingBytes();
      lane.runStage(stage, shard, takeParcels(stage, shard), shards.get(shard), context);
      assertThat(reach.working().get(shard) || lane.pendingBytes() == pendingBytes).isTrue();
    }
    int earlier = parcels.size();
    lanes.forEach(this::flush);
    assertThat(parcels.stream().skip(earlier)).allMatch(parcel -> reach.fed().get(parcel.shard()));
  }

  private Dataflow anyLane() {
    return lanes.get(random.nextInt(LANES));
  }

  private void flush(Dataflow lane) {
    Dataflow.Output output = lane.flush();
    assertThat(lane.pendingBytes()).isZero();
    parcels.addAll(output.parcels());
    output.parcels().forEach(parcel -> parcelBytes += parcel.rows().length);
    reported.addAll(output.errors());
  }

  private void count(List<RelationStatus> changes, Catalog definitions) {
    counted = ViewErrors.after(counted, changes, definitions);
    errors.clear();
    for (RelationStatus error : counted.stream().filter(each -> !each.confined()).toList()) {
      errors.merge(
          new Cause(error.view(), error.state(), error.message(), error.getClass()),
          error instanceof ViewError failing ? failing.rows() : 1L,
          Long::sum);
    }
    errors.values().removeIf(rows -> rows == 0);
  }

  private List<byte[]> takeParcels(int stage, int shard) {
    Predicate<Dataflow.Parcel> due = parcel -> parcel.stage() == stage && parcel.shard() == shard;
    List<byte[]> taken =
        new ArrayList<>(parcels.stream().filter(due).map(Dataflow.Parcel::rows).toList());
    parcels.removeIf(due);
    Collections.shuffle(taken, random);
    return taken;
  }

  /** Reads a whole view or table, as sorted text. */
  List<String> read(String name) {
    return Rows.print(rows(relation(name)));
  }

  List<List<String>> rows(Relation relation) {
    StoredLayout layout = StoredLayouts.of(catalog, relation.id());
    List<List<String>> rows = new ArrayList<>();
    for (int shard = 0; shard < (layout.isSingleton() ? 1 : shards.size()); shard++) {
      rows.addAll(scan(layout, shard, KeyRange.ALL));
    }
    return rows;
  }

  /** Reads one column, with a decoder that wants no other. */
  List<String> readColumn(String name, int column) {
    StoredLayout layout = StoredLayouts.of(catalog, relation(name).id());
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    shards.forEach(
        shard -> shard.scan(layout.table(), KeyRange.ALL, null, Integer.MAX_VALUE, keys, values));
    BitSet wanted = new BitSet();
    wanted.set(column);
    Batch rows = layout.newDecoder(wanted).decode(keys, values);
    return Rows.print(
        Rows.of(
            List.of(relation(name).types().get(column)),
            new Batch(new Vector[] {rows.column(column)}, rows.size(), rows.weights())));
  }

  /** Reads the rows whose key starts with these values, from the one shard that has them. */
  List<String> lookUp(String name, String... key) {
    StoredLayout layout = StoredLayouts.of(catalog, relation(name).id());
    Vector[] columns = new Vector[key.length];
    Arrays.setAll(
        columns,
        i -> TextFormat.parse(relation(name).types().get(layout.keyColumns().get(i)), key[i]));
    BytesVector keys = new BytesVector();
    int shard = layout.newKeyEncoder(key.length, shards.size()).encode(columns, 1, keys)[0];
    if (!layout.hasWholeKey() || key.length < layout.keyColumns().size()) {
      KeyRange range = KeyRange.prefixed(keys.bytes(0));
      return Rows.print(
          IntStream.range(shard, shard + layout.spreadOf(key.length, shards.size()))
              .boxed()
              .flatMap(each -> scan(layout, each % shards.size(), range).stream())
              .toList());
    }
    BytesVector values = new BytesVector();
    shards.get(shard).get(layout.table(), keys, values);
    return Rows.print(decode(layout, keys, values));
  }

  private List<List<String>> scan(StoredLayout layout, int shard, KeyRange range) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    shards.get(shard).scan(layout.table(), range, null, Integer.MAX_VALUE, keys, values);
    return decode(layout, keys, values);
  }

  private List<List<String>> decode(StoredLayout layout, BytesVector keys, BytesVector values) {
    failOnErrors(layout.relation());
    List<SqlType> types = layout.relation().types();
    return Rows.of(
        types, layout.newDecoder(ExprTrees.allColumns(types.size())).decode(keys, values));
  }

  private void failOnErrors(Relation relation) {
    errors.forEach((cause, rows) -> {
      assertThat(rows).isPositive();
      if (cause.view().equals(relation.id())) {
        throw new SqlException(cause.state(), cause.message());
      }
    });
    if (relation instanceof Relation.View view) {
      view.reads().forEach(id -> failOnErrors(catalog.get(id)));
    }
  }

  /** Returns the offsets that an upgrade would take a source to have rejected. */
  RejectedOffsets storedRejections(String source) {
    return shards.stream()
        .map(shard -> anyLane().storedRejections(shard).get(relation(source).id()))
        .filter(Objects::nonNull)
        .reduce(RejectedOffsets.NONE, RejectedOffsets::plus);
  }

  int shardCount() {
    return shards.size();
  }

  HeapShard shard(int number) {
    return shards.get(number);
  }

  long failedRows() {
    return RelationStatus.all(ViewError.class, counted).mapToLong(ViewError::rows).sum();
  }

  int storedRows() {
    return shards.stream().mapToInt(HeapShard::rowCount).sum();
  }

  long scannedRows() {
    return shards.stream().mapToLong(HeapShard::scannedRows).sum();
  }

  boolean holdsSources() {
    return errors.keySet().stream().anyMatch(cause -> cause.kind() == WorkLeft.Overloaded.class);
  }

  long parcelBytes() {
    return parcelBytes;
  }

  int lastStage() {
    return plan.lastStage();
  }
}
