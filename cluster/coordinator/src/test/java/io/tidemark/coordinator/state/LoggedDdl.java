package io.tidemark.coordinator.state;

import static io.tidemark.plan.Statement.ObjectKind.TABLE;

import io.tidemark.plan.Build;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Definition;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Rules;
import io.tidemark.plan.Statement;
import io.tidemark.plan.Transactions;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plays gateways and a leader that log DDL, and applies their records. */
final class LoggedDdl {
  private static final NodeId GATEWAY = new NodeId("gateway");
  private static final RelationId NEW = new RelationId(0);

  ClusterState state = ClusterState.empty();
  private long sequence;

  /** A statement that has yet to be bound. */
  interface Text extends Function<Catalog, Statement.Ddl> {}

  LoggedDdl adopt() {
    state.apply(new CommitLogRecord.Adopt(Rules.CURRENT));
    return this;
  }

  Catalog catalog() {
    return state.history().newestCatalog();
  }

  RelationId id(String name) {
    return catalog().find(name).orElseThrow().id();
  }

  List<String> published() {
    return catalog().userRelations().stream()
        .filter(relation -> !relation.building())
        .map(Relation::name)
        .toList();
  }

  /** Runs statements one by one, and publishes their builds. */
  void define(Text... statements) {
    for (Text statement : statements) {
      if (outcomeOf(start(statement)) instanceof Outcome.Pending) {
        finish(catalog().builds().getLast());
      }
    }
  }

  RequestId start(Text statement) {
    return submit(statement.apply(catalog()));
  }

  /** Binds a transaction now, to be submitted later. */
  Statement.Steps transaction(boolean writes, Text... statements) {
    Catalog catalog = catalog();
    List<Statement.Step> steps = new ArrayList<>();
    for (Text statement : statements) {
      Statement.Ddl ddl = statement.apply(catalog);
      Catalog after = Transactions.applyAtOnce(catalog, ddl, List.of());
      steps.add(Transactions.step(catalog, ddl, after));
      catalog = after;
    }
    return new Statement.Steps(++sequence, steps, writes);
  }

  /** Returns a transaction as release 0.2.0 logged it. */
  static Statement.Steps byName(Statement.Steps transaction) {
    return new Statement.Steps(
        transaction.token(),
        transaction.steps().stream()
            .map(step ->
                new Statement.Step(
                    step.ddl(), step.firstId(), step.idCount(), step.gaps(), new TreeMap<>()))
            .toList(),
        transaction.writes());
  }

  RequestId submit(Statement.Ddl ddl) {
    return submit(new Command.Define(ddl));
  }

  RequestId submit(Command command) {
    RequestId id = new RequestId(1, ++sequence, 0);
    state.apply(new CommitLogRecord.Submitted(GATEWAY, id, command));
    return id;
  }

  @Nullable Outcome outcomeOf(RequestId id) {
    return state.receiptsOf(GATEWAY, id).outcomeOf(id);
  }

  @Nullable SqlState failureOf(RequestId id) {
    return outcomeOf(id) instanceof Outcome.Failed failed ? failed.state() : null;
  }

  void finish(Build build) {
    state.apply(new CommitLogRecord.FinishBuild(build.id(), null));
  }

  /** Commits an epoch that has the writes of all transactions that wait for theirs. */
  void commitEpoch() {
    Stamp before = state.history().latest().stamp();
    CommittedEpoch epoch =
        new CommittedEpoch(
            new Stamp(0, before.epoch() + 1),
            0,
            0,
            0,
            catalog().version(),
            new TreeMap<>(),
            new TreeMap<>(),
            List.of());
    List<RelationId> written =
        catalog().builds().stream().filter(Build::awaitsWrites).map(Build::id).toList();
    state.apply(new CommitLogRecord.Commit(before, epoch, 0, new TreeMap<>(), written));
  }

  static Text table(String name) {
    return _ ->
        new Statement.Create(
            new Relation.Table(NEW, name, List.of(), List.of(), List.of()), false, false);
  }

  static Text source(String name) {
    return _ ->
        new Statement.Create(
            new Relation.Source(NEW, name, List.of(), List.of(), Map.of(), false), false, false);
  }

  static Text plainView(String name) {
    return _ ->
        new Statement.Create(
            new Relation.PlainView(NEW, name, List.of(), new Definition("", List.of()), false),
            false,
            false);
  }

  static Text view(String name, String input) {
    return catalog ->
        new Statement.Create(
            viewOver(NEW, name, catalog.find(input).orElseThrow().id()), false, false);
  }

  static Text ifNotExists(Text create) {
    return catalog ->
        new Statement.Create(((Statement.Create) create.apply(catalog)).relation(), true, false);
  }

  /** Replaces a view with one over some input, and the chain of views above it. */
  static Text replace(String name, String input) {
    return catalog -> {
      List<Relation> old = catalog.withDependents(catalog.find(name).orElseThrow().id());
      List<Relation> versions = new ArrayList<>();
      RelationId below = catalog.find(input).orElseThrow().id();
      for (Relation relation : old) {
        RelationId id = new RelationId(catalog.nextId() + versions.size());
        versions.add(viewOver(id, relation.name(), below));
        below = id;
      }
      return new Statement.Replace(versions, old.stream().map(Relation::id).toList(), false, false);
    };
  }

  static Text rename(String from, String to) {
    return _ -> new Statement.Rename(TABLE, from, false, to);
  }

  static Text drop(Statement.ObjectKind kind, String... names) {
    return _ -> new Statement.Drop(kind, Stream.of(names).toList(), false, false);
  }

  private static Relation viewOver(RelationId id, String name, RelationId input) {
    return new Relation.View(
        id, name, List.of(), "", new Rel.Scan(input, List.of()), Map.of(), false);
  }
}
