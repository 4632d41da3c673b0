package io.tidemark.plan.catalog;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.plan.Expr;
import io.tidemark.plan.OnConflict;
import io.tidemark.plan.Rel;
import io.tidemark.plan.source.EventOffset;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A bound statement: names are resolved and expressions are typed. */
public sealed interface Statement
    permits SessionStatement,
        Statement.CopyIn,
        Statement.CopyOut,
        Statement.Ddl,
        Statement.Declare,
        Statement.Explain,
        Statement.Query,
        Statement.Subscribe,
        Statement.Write {
  /** A SELECT. */
  record Query(Rel plan, List<Column> columns) implements Statement {}

  /** Opens a cursor, which with {@code outlastsCommit} is one WITH HOLD. */
  record Declare(String cursor, Query query, boolean outlastsCommit) implements Statement {}

  /** EXPLAIN. */
  sealed interface Explain extends Statement {}

  /** Asks how a query would run. */
  record ExplainQuery(Rel plan) implements Explain {}

  /** Runs a query, and asks what each operator has done. */
  record ExplainAnalyze(Query query) implements Explain {}

  /** Asks how a view is kept up to date, or would be. */
  record ExplainView(Relation.View view) implements Explain {}

  /** A statement that changes the catalog. The leading coordinator checks it again. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Ddl extends Statement
      permits AcceptAllState,
          AcceptState,
          AccessChange,
          AddColumns,
          AlterSink,
          AlterView,
          ChangeBackup,
          Create,
          Drop,
          FinalizeUpgrade,
          PauseSource,
          ReconnectSource,
          Rename,
          Replace,
          ResetTime,
          Steps,
          WidenColumns {
    /** Returns the statement with other ids for the relations that it names by id. */
    default Ddl renumbered(UnaryOperator<RelationId> ids) {
      return this;
    }

    /** Returns the names of the existing relations that it acts on. */
    default List<QualifiedName> targetNames() {
      return DdlTargets.relations(this);
    }

    /** Returns the names of the users that it acts on. */
    default List<String> userNames() {
      return DdlTargets.users(this);
    }

    /** Returns the relations that it adds, unless it finds nothing to do. */
    default List<Relation> added() {
      return switch (this) {
        case Create create -> List.of(create.relation());
        case Replace replace -> replace.versions();
        default -> List.of();
      };
    }

    /** Returns the single statements that it consists of. */
    default List<Ddl> parts() {
      return List.of(this);
    }
  }

  /**
   * The DDL of one transaction, which takes effect in one change of the catalog or not at all.
   *
   * @param token tells the transaction from all others
   * @param writes whether the transaction has writes too, whose success then decides it
   * @param author who must still have the right to it when it takes effect. Release 0.2.0 named
   *     nobody.
   * @param users those that its statements found under the names of users, which must still be
   *     theirs
   */
  record Steps(
      long token, List<Step> steps, boolean writes, @Nullable Actor author, List<Principal> users)
      implements Ddl {
    public Steps(long token, List<Step> steps, boolean writes) {
      this(token, steps, writes, null, List.of());
    }

    /** Wraps a statement that is no part of a transaction, only so that it can name its author. */
    public static Steps around(Ddl lone) {
      return new Steps(0, List.of(new Step(lone, 0, 0, null, new TreeMap<>())), false);
    }

    /** Returns what {@link #around} has wrapped, or else this transaction. */
    public Ddl unwrapped() {
      return (steps.size() == 1 && steps.getFirst().firstId() == 0) ? steps.getFirst().ddl() : this;
    }

    public Steps with(List<Step> others) {
      return new Steps(token, others, writes, author, users);
    }

    public Steps by(Actor sender) {
      return new Steps(token, steps, writes, sender, users);
    }

    /** Fails unless a catalog has the users that it means. */
    public void requireUsers(Catalog catalog) {
      for (Principal meant : users) {
        if (catalog.user(meant.name()).filter(user -> user.id() != meant.id()).isPresent()) {
          throw Statement.takenMeanwhile(meant.name());
        }
      }
    }

    @Override
    public List<Ddl> parts() {
      return steps.stream().map(Step::ddl).toList();
    }
  }

  /**
   * One statement of a transaction.
   *
   * @param firstId the provisional id of the first relation that it adds
   * @param idCount how many it adds
   * @param gaps those that a RESUME skips, which the leading coordinator fills in
   * @param targets the relation that each of its {@linkplain Ddl#targetNames names} meant when it
   *     ran, and must still mean at the commit. Release 0.2.0 noted none.
   * @param actor who ran it, which the catalog must allow whenever it is applied. It is null where
   *     no check is due.
   */
  record Step(
      Ddl ddl,
      int firstId,
      int idCount,
      @Nullable SourceGaps gaps,
      SortedMap<QualifiedName, RelationId> targets,
      @Nullable Actor actor) {
    /** The target of a name that no relation has. No catalog has a relation of this id. */
    public static final RelationId ABSENT = new RelationId(0);

    public Step(
        Ddl ddl,
        int firstId,
        int idCount,
        @Nullable SourceGaps gaps,
        SortedMap<QualifiedName, RelationId> targets) {
      this(ddl, firstId, idCount, gaps, targets, null);
    }

    public Step with(Ddl other) {
      return new Step(other, firstId, idCount, gaps, targets, actor);
    }

    /** Returns whether it is a CREATE that did nothing, since its name was taken. */
    public boolean foundItsRelation() {
      return ddl instanceof Create && idCount == 0;
    }

    public Step by(@Nullable Actor other) {
      return new Step(ddl, firstId, idCount, gaps, targets, other);
    }

    public Step skipping(SourceGaps skipped) {
      return new Step(ddl, firstId, idCount, skipped, targets, actor);
    }
  }

  /** Adds a relation. Its id is a placeholder until a coordinator assigns one. */
  record Create(Relation relation, boolean ifNotExists, boolean orReplace) implements Ddl {
    @Override
    public Ddl renumbered(UnaryOperator<RelationId> ids) {
      return new Create(relation.renumbered(ids), ifNotExists, orReplace);
    }
  }

  /**
   * Builds new versions of a view and of all that depends on it, and then switches to them at once.
   *
   * @param versions the view first. Their ids are placeholders, by which later ones read earlier.
   * @param replaced the ids of the old versions, in the same order
   * @param discards whether the new versions may lack events that the old ones have counted
   * @param repeats whether the view has this definition already
   * @param resumes whether its held operators may go on, instead of being built again
   * @param widens whether the versions are the old queries over wider types
   */
  record Replace(
      List<Relation> versions,
      List<RelationId> replaced,
      boolean discards,
      boolean repeats,
      boolean resumes,
      boolean widens)
      implements Ddl {
    public Replace(
        List<Relation> versions, List<RelationId> replaced, boolean discards, boolean repeats) {
      this(versions, replaced, discards, repeats, false, false);
    }

    @Override
    public Ddl renumbered(UnaryOperator<RelationId> ids) {
      return new Replace(
          versions.stream().map(version -> version.renumbered(ids)).toList(),
          replaced.stream().map(ids).toList(),
          discards,
          repeats,
          resumes,
          widens);
    }

    public Replace with(List<Relation> otherVersions) {
      return new Replace(otherVersions, replaced, discards, repeats, resumes, widens);
    }

    /** Returns a statement that replaces the view even if it has this definition already. */
    public Replace unconditional() {
      return new Replace(versions, replaced, discards, false, resumes, widens);
    }
  }

  /** Removes relations. */
  record Drop(ObjectKind kind, List<QualifiedName> names, boolean ifExists, boolean cascade)
      implements Ddl {}

  /**
   * ALTER SOURCE with PAUSE or RESUME.
   *
   * @param skipsGaps whether it resumes past events that the log has lost, or follows a mirror that
   *     cannot be compared
   * @param reject the event at which it has stopped, if it is to go on without that
   * @param mirror null unless it is to follow a mirror. It is empty until the leader has compared
   *     that, and then the value of {@link io.tidemark.plan.source.Mirrors#OPTION}.
   * @param newOwner null unless it is to copy its tables anew; it then names a restored one
   */
  record PauseSource(
      QualifiedName name,
      boolean paused,
      boolean skipsGaps,
      @Nullable EventOffset reject,
      @Nullable String mirror,
      @Nullable String newOwner)
      implements Ddl {
    public PauseSource(QualifiedName name, boolean paused) {
      this(name, paused, false, null, null, null);
    }

    public PauseSource following(@Nullable String option) {
      return new PauseSource(name, paused, skipsGaps, reject, option, newOwner);
    }
  }

  /** ALTER with ACCEPT STATE, which declares a relation right in spite of its {@link Defect}s. */
  record AcceptState(ObjectKind kind, QualifiedName name) implements Ddl {}

  /** ALTER CLUSTER ACCEPT STATE, which does that for all relations. */
  record AcceptAllState() implements Ddl {}

  /** ALTER MATERIALIZED VIEW with SET or RESET. What is null stays as it is. */
  @JsonTypeName("SetPriority")
  record AlterView(
      QualifiedName name, boolean ifExists, @Nullable ViewPriority priority, @Nullable String skew)
      implements Ddl {
    /** Returns the options that it sets. */
    public Map<String, String> options() {
      Map<String, String> options = new TreeMap<>();
      if (priority != null) {
        options.put(ViewOptions.PRIORITY, priority.label());
      }
      if (skew != null) {
        options.put(ViewOptions.SKEW, skew);
      }
      return options;
    }
  }

  /**
   * ALTER SINK.
   *
   * @param earlier for SET, the sink as it was when the statement was bound
   */
  record AlterSink(
      QualifiedName name,
      Action action,
      Map<String, String> changes,
      Relation.@Nullable View earlier)
      implements Ddl {
    /** Returns the sink as SET leaves it. */
    public Relation.@Nullable View altered() {
      return earlier == null
          ? null
          : earlier.withOptions(Sink.of(earlier).changed(changes).options());
    }

    /** The word after the name. */
    public enum Action {
      PAUSE,
      RESUME,
      SET
    }

    /** Leaves out the options, some of which are secrets. */
    @Override
    public String toString() {
      return "ALTER SINK %s %s".formatted(name, action);
    }
  }

  /**
   * CREATE, ALTER or DROP BACKUP.
   *
   * @param conditional whether it has IF EXISTS or IF NOT EXISTS
   */
  record ChangeBackup(
      String name, Operation action, Map<String, String> options, boolean conditional)
      implements Ddl {
    /** What it does. */
    public enum Operation {
      CREATE,
      PAUSE,
      RESUME,
      SET,
      DROP
    }

    /** Returns the statement's first word. */
    public String verb() {
      return action == Operation.CREATE || action == Operation.DROP ? action.name() : "ALTER";
    }

    /** Leaves out the options, some of which are secrets. */
    @Override
    public String toString() {
      return verb() + " BACKUP " + name;
    }
  }

  /** ALTER CLUSTER FINALIZE UPGRADE. */
  record FinalizeUpgrade() implements Ddl {}

  /**
   * ALTER CLUSTER RESET TIME.
   *
   * @param timedOperators for each view that uses {@code now()}, the positions of the operators
   *     that go by it, counted from 1
   */
  record ResetTime(SortedMap<RelationId, List<Integer>> timedOperators) implements Ddl {}

  /**
   * ALTER with RENAME TO or SET SCHEMA. As in PostgreSQL, ALTER TABLE and ALTER INDEX take any
   * relation.
   */
  record Rename(
      ObjectKind kind,
      QualifiedName name,
      boolean ifExists,
      String newName,
      @Nullable String newSchema)
      implements Ddl {
    public Rename(ObjectKind kind, QualifiedName name, boolean ifExists, String newName) {
      this(kind, name, ifExists, newName, null);
    }

    public QualifiedName target() {
      return new QualifiedName(requireNonNullElse(newSchema, name.schema()), newName);
    }
  }

  /**
   * ALTER SOURCE or ALTER TABLE with ADD COLUMN.
   *
   * @param widened the relation with the new columns at its end
   * @param earlierWidth how many columns it had when the statement was bound
   */
  record AddColumns(Relation widened, int earlierWidth) implements Ddl {
    @Override
    public Ddl renumbered(UnaryOperator<RelationId> ids) {
      return new AddColumns(widened.renumbered(ids), earlierWidth);
    }
  }

  /**
   * ALTER COLUMN … TYPE, of a source or of one's table. The next step of its transaction replaces
   * the readers.
   *
   * @param source has the new types
   * @param earlier the columns that it had when the statement was bound
   * @param readers all that depended on it then
   * @param recounted see {@link io.tidemark.plan.ddl.RecountedColumns}
   */
  record WidenColumns(
      Relation source, List<Column> earlier, List<RelationId> readers, List<Integer> recounted)
      implements Ddl {
    @Override
    public Ddl renumbered(UnaryOperator<RelationId> ids) {
      return new WidenColumns(
          source.renumbered(ids), earlier, readers.stream().map(ids).toList(), recounted);
    }
  }

  /**
   * ALTER SOURCE with SET.
   *
   * @param source has all of its new options
   * @param earlier as it was when the statement was bound. Releases up to 0.2.0 did not note that.
   */
  record ReconnectSource(Relation.Source source, Relation.@Nullable Source earlier) implements Ddl {
    @Override
    public Ddl renumbered(UnaryOperator<RelationId> ids) {
      return new ReconnectSource(source.withId(ids.apply(source.id())), earlier);
    }
  }

  /** A statement that changes a table's rows. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Write extends Statement {
    RelationId table();
  }

  /**
   * Inserts the rows of a plan that yields all of the table's columns, cast to their types, and
   * then the further values that {@code onConflict} needs.
   */
  record Insert(RelationId table, Rel rows, @Nullable OnConflict onConflict) implements Write {}

  /** Removes all rows that some tables have when it commits. */
  record Truncate(List<RelationId> tables) implements Write {
    @Override
    public RelationId table() {
      return tables.getFirst();
    }
  }

  /** Replaces each matching row with {@code newRow}, one expression for each column. */
  record Update(RelationId table, Expr condition, List<Expr> newRow) implements Write {}

  /** Removes the matching rows. */
  record Delete(RelationId table, Expr condition) implements Write {}

  /** COPY FROM STDIN. Option names are in lower case. */
  record CopyIn(RelationId table, List<Integer> columns, Map<String, String> options)
      implements Statement {}

  /** COPY TO STDOUT. */
  record CopyOut(Query query, Map<String, String> options) implements Statement {}

  /**
   * SUBSCRIBE.
   *
   * @param sql the query's text, to be bound again when definitions change
   * @param after the pinned epoch to resume from
   * @param copy the options of the COPY around it, if there is one
   */
  record Subscribe(
      Query query,
      String sql,
      @Nullable Long after,
      @Nullable Long pinEveryMicros,
      @Nullable Map<String, String> copy)
      implements Statement {
    /** Returns the columns of the stream. */
    public List<Column> columns() {
      return Stream.concat(
              Stream.of(
                  new Column("tm_epoch", SqlType.BIGINT), new Column("tm_change", SqlType.TEXT)),
              query.columns().stream())
          .toList();
    }
  }

  /** Returns the error of a statement whose relation is no longer the one that it was bound to. */
  static SqlException takenMeanwhile(String name) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "another session has created, dropped, renamed or replaced \"%s\" meanwhile; try again"
            .formatted(name));
  }
}
