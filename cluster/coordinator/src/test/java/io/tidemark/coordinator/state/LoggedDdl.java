package io.tidemark.coordinator.state;

import static io.tidemark.plan.catalog.ObjectKind.TABLE;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Definition;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.runtime.codec.Codec;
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
public class LoggedDdl {
  private static final NodeId GATEWAY = new NodeId("gateway");
  private static final RelationId NEW = new RelationId(0);

  public ClusterState state = ClusterState.empty();
  private long sequence;

  /** A statement that has yet to be bound. */
  public interface Text extends Function<Catalog, Statement.Ddl> {}

  /** Has a leader propose a record, and applies what it logs as a follower would. */
  protected void log(CommitLogRecord record) {
    new Proposer(
            state, logged -> state.apply(Codec.decode(Codec.encode(logged), CommitLogRecord.class)))
        .propose(record);
  }

  public Catalog catalog() {
    return state.history().newestCatalog();
  }

  public RelationId id(String name) {
    return catalog().find(name).orElseThrow().id();
  }

  public List<String> published() {
    return catalog().userRelations().stream()
        .filter(relation -> !relation.building())
        .map(Relation::name)
        .toList();
  }

  /** Runs statements one by one, and publishes their builds. */
  public void define(Text... statements) {
    for (Text statement : statements) {
      if (outcomeOf(start(statement)) instanceof Outcome.Pending) {
        finish(catalog().builds().getLast());
      }
    }
  }

  public RequestId start(Text statement) {
    return submit(statement.apply(catalog()));
  }

  /** Binds a transaction now, to be submitted later. */
  public Statement.Steps transaction(boolean writes, Text... statements) {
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

  public RequestId submit(Statement.Ddl ddl) {
    return submit(new Command.Define(ddl));
  }

  public RequestId submit(Command command) {
    RequestId id = new RequestId(1, ++sequence, 0);
    log(new CommitLogRecord.Submitted(GATEWAY, id, command));
    return id;
  }

  public @Nullable Outcome outcomeOf(RequestId id) {
    return state.receiptsOf(GATEWAY, id).outcomeOf(id);
  }

  public @Nullable SqlState failureOf(RequestId id) {
    return outcomeOf(id) instanceof Outcome.Failed failed ? failed.state() : null;
  }

  public void finish(Build build) {
    log(new CommitLogRecord.FinishBuild(build.id(), null));
  }

  /** Commits an epoch that has the writes of all transactions that wait for theirs. */
  public void commitEpoch() {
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
    log(new CommitLogRecord.Commit(before, epoch, 0, new TreeMap<>(), written));
  }

  public static Text table(String name) {
    return _ ->
        new Statement.Create(
            new Relation.Table(NEW, RelationHeader.inPublic(name), List.of(), List.of(), List.of()),
            false,
            false);
  }

  public static Text source(String name) {
    return _ ->
        new Statement.Create(
            new Relation.Source(
                NEW, RelationHeader.inPublic(name), List.of(), List.of(), Map.of(), false),
            false,
            false);
  }

  public static Text plainView(String name) {
    return _ ->
        new Statement.Create(
            new Relation.PlainView(
                NEW,
                RelationHeader.inPublic(name),
                List.of(),
                new Definition("", List.of()),
                false),
            false,
            false);
  }

  public static Text view(String name, String input) {
    return catalog ->
        new Statement.Create(
            viewOver(NEW, name, catalog.find(input).orElseThrow().id()), false, false);
  }

  public static Text ifNotExists(Text create) {
    return catalog ->
        new Statement.Create(((Statement.Create) create.apply(catalog)).relation(), true, false);
  }

  /** Replaces a view with one over some input, and the chain of views above it. */
  public static Text replace(String name, String input) {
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

  public static Text rename(String from, String to) {
    return _ -> new Statement.Rename(TABLE, QualifiedName.inPublic(from), false, to);
  }

  public static Text drop(ObjectKind kind, String... names) {
    return _ ->
        new Statement.Drop(
            kind, Stream.of(names).map(QualifiedName::inPublic).toList(), false, false);
  }

  private static Relation viewOver(RelationId id, String name, RelationId input) {
    return new Relation.View(
        id,
        RelationHeader.inPublic(name),
        List.of(),
        "",
        new Rel.Scan(input, List.of()),
        Map.of(),
        false);
  }
}
