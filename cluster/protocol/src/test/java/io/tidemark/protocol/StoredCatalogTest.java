package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.tidemark.plan.SortKey;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Footprint;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.Subject;
import io.tidemark.plan.catalog.ViewPurpose;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.plan.rights.Grants;
import io.tidemark.plan.state.PriorVersion;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Breakage;
import io.tidemark.plan.state.RelationStatus.OldDoubt;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.plan.state.TableLock;
import io.tidemark.plan.state.ViewError;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.message.MessageCodec;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the catalog's types make of the texts and records that releases up to 0.5.0 stored. */
class StoredCatalogTest {
  private static final RelationId ID = new RelationId(1000);

  @ParameterizedTest
  @ValueSource(strings = {"Source", "Table", "View", "PlainView", "SqlFunction"})
  void aRelationWithOnlyANameIsInPublicAndBelongsToTheAdministrator(String kind) {
    for (String name : List.of("orders", "a.b", "tidemark.mine")) {
      Relation relation = relation(kind, Map.of("name", name));

      assertThat(relation.header())
          .isEqualTo(new RelationHeader(new QualifiedName("public", name), Principal.BUILT_IN));
      assertThat(relation.qualifiedName().joined()).isEqualTo(name);
      assertThat(read(relation, Relation.class)).isEqualTo(relation);
    }
  }

  @Test
  void aHeaderKeepsItsSchemaAndOwner() {
    RelationHeader header =
        new RelationHeader(new QualifiedName("sales", "orders"), new Principal("ann", 7));
    Relation table = relation("Table", Map.of("name", "t")).under(header);

    assertThat(read(table, Relation.class).header()).isEqualTo(header);
  }

  @Test
  void aHeaderWithAFieldOfALaterReleaseIsRefused() {
    assertThatThrownBy(() -> relation("Table", Map.of("name", Map.of("name", "t", "later", 1))))
        .hasMessageContaining("later");
  }

  @ParameterizedTest
  @CsvSource({
    "orders, public, orders",
    "a.b, public, a.b",
    "public.b, public, public.b",
    "tidemark.nodes, tidemark, nodes",
    "pg_catalog.pg_class, pg_catalog, pg_class"
  })
  void aStatementsNameIsStoredJoined(String text, String schema, String name) {
    assertThat(read(text, QualifiedName.class)).isEqualTo(new QualifiedName(schema, name));
    assertThat(read(new QualifiedName(schema, name), String.class)).isEqualTo(text);
  }

  @Test
  void namesThatAreJoinedTheSameStayApart() {
    TreeMap<QualifiedName, RelationId> targets = new TreeMap<>();
    for (QualifiedName name :
        List.of(
            new QualifiedName("a", "b.c"),
            new QualifiedName("a.b", "c"),
            new QualifiedName("public", "a.b.c"),
            new QualifiedName("public", "tidemark.nodes"),
            new QualifiedName("tidemark", "nodes"))) {
      targets.put(name, new RelationId(targets.size()));
    }
    Statement.Ddl drop =
        new Statement.Drop(ObjectKind.TABLE, List.copyOf(targets.keySet()), false, false);
    Statement.Step step = new Statement.Step(drop, 0, 0, null, targets);

    assertThat(targets).hasSize(5);
    assertThat(targets.keySet().stream().map(QualifiedName::toString)).doesNotHaveDuplicates();
    assertThat(read(step, Statement.Step.class)).isEqualTo(step);
    assertThat(MessageCodec.decode(MessageCodec.encode(step), List.of(), Statement.Step.class))
        .isEqualTo(step);
  }

  @Test
  void granteesAreReadFromTheirTextsAndWrittenAsThem() {
    Map<String, List<Integer>> old =
        Map.of("", List.of(1), "ann", List.of(2), "\0ann", List.of(3), "\0bob", List.of(4));
    Catalog catalog = read(Map.of("granted", old), Catalog.class);
    Grants grants = catalog.grants();

    assertThat(grants.byGrantee())
        .isEqualTo(
            Map.of(
                Grants.PUBLIC,
                List.of(new RelationId(1)),
                new Grantee.Named("ann"),
                List.of(new RelationId(2)),
                new Grantee.InPlaceOfRole("ann"),
                List.of(new RelationId(3)),
                new Grantee.InPlaceOfRole("bob"),
                List.of(new RelationId(4))));
    assertThat(List.of(1, 2, 3, 4))
        .filteredOn(id -> grants.allow("ann", new RelationId(id)))
        .containsExactly(1, 2, 3);
    assertThat(((Map<?, ?>) read(catalog, Map.class)).get("granted")).isEqualTo(old);
  }

  @Test
  void aFootprintIsReadFromItsTextsAndWrittenAsThem() {
    Map<String, List<String>> old =
        Map.of(
            "changed", List.of("backups", "name my table", "relation 1000"),
            "used", List.of("name tidemark.nodes", "user ann"));
    Footprint footprint = read(old, Footprint.class);

    assertThat(footprint.changed())
        .containsExactly(
            new Subject.AllOf("backups"),
            new Subject.OfName(QualifiedName.inPublic("my table")),
            new Subject.OfRelation(ID));
    assertThat(footprint.used())
        .containsExactly(
            new Subject.OfName(new QualifiedName("tidemark", "nodes")), new Subject.OfUser("ann"));
    assertThat((Object) read(footprint, Map.class)).isEqualTo(old);
  }

  @Test
  void aViewWithAKeyIsAnIndex() {
    List<SortKey> key = List.of(new SortKey(1, true, false));

    assertThat(view(key, Map.of()).purpose()).isEqualTo(new ViewPurpose.Index(key));
    assertThat(view(List.of(), Map.of("priority", "critical")).purpose())
        .isEqualTo(ViewPurpose.MATERIALIZED);
  }

  @ParameterizedTest
  @CsvSource({
    ", , NONE, 0",
    ", 3, NONE, 3",
    "after running, 2, AFTER_RUNNING, 2",
    "true, , MAYBE_SINCE_RESTORE, 0"
  })
  void aViewWithAConnectorIsASinkWhoseOptionsHeldItsState(
      String paused, String resumes, ViewPurpose.Pause pause, long count) {
    Map<String, String> written = Map.of("connector", "kafka", "topic", "out");
    Map<String, String> options = new TreeMap<>(written);
    options.compute("paused", (_, _) -> paused);
    options.compute("resumes", (_, _) -> resumes);
    Relation.View sink = view(List.of(), options);

    assertThat(sink.purpose()).isEqualTo(new ViewPurpose.Sending(pause, count));
    assertThat(sink.options()).isEqualTo(written);
    assertThat(read(sink, Relation.class)).isEqualTo(sink);
  }

  static Stream<Arguments> statuses() {
    return Stream.of(
        arguments("LOADING", new WorkLeft.Loading(ID, 2, 7)),
        arguments("BURSTING", new WorkLeft.Bursting(ID, 2, 7)),
        arguments("OVERLOADED", new WorkLeft.Overloaded(ID, 2, 7)),
        arguments("BEHIND", new WorkLeft.Behind(ID, 2, 7)),
        arguments("UNALIGNED", new Skewed.Unaligned(ID, "why")),
        arguments("OVER_QUOTA", new RelationStatus.OverQuota(ID)),
        arguments(
            "LOCKED",
            new TableLock(ID, 7, new PriorVersion(40, List.of(ID)), 50, new RelationId(1001))),
        arguments("AHEAD_OF_TIME", new RelationStatus.AheadOfTime(ID, "why")),
        arguments(
            "FAILING_ROWS", new ViewError(ID, SqlState.DIVISION_BY_ZERO, "why", "(1)", 7, 2, true)),
        arguments("DOUBTED", new OldDoubt(ID, 2, "why", 7, true)),
        arguments("BROKEN", new Breakage(ID, 2, SqlState.DIVISION_BY_ZERO, "why")),
        arguments("SUSPENDED", new RelationStatus.Suspended(ID, "why")),
        arguments("BLOCKED", new RelationStatus.Blocked(ID, "why", true)));
  }

  @ParameterizedTest
  @MethodSource("statuses")
  void eachKindOfErrorBecomesItsStatus(String kind, RelationStatus status) {
    CommittedEpoch epoch = read(Map.of("errors", List.of(error(kind))), CommittedEpoch.class);

    assertThat(epoch.errors()).containsExactly(status);
    assertThat(read(epoch, CommittedEpoch.class)).isEqualTo(epoch);
    assertThat(MessageCodec.decode(MessageCodec.encode(epoch), List.of(), CommittedEpoch.class))
        .isEqualTo(epoch);
  }

  @Test
  void theRowsThatAnEarlierVersionSkippedStayListed() {
    KeptState state = read(Map.of("skipped", List.of(error("FAILING_ROWS"))), KeptState.class);

    assertThat(state.skipped())
        .containsExactly(new ViewError(ID, SqlState.DIVISION_BY_ZERO, "why", "(1)", 7, 2, true));
    assertThat(read(state, KeptState.class)).isEqualTo(state);
  }

  private static Map<String, Object> error(String kind) {
    Map<String, Object> stored = new LinkedHashMap<>();
    stored.putAll(
        Map.of(
            "view",
            ID,
            "state",
            SqlState.DIVISION_BY_ZERO,
            "message",
            "why",
            "example",
            "(1)",
            "rows",
            7));
    stored.putAll(
        Map.of(
            "operator",
            2,
            "confined",
            true,
            "kind",
            kind,
            "awaitedMicros",
            50,
            "stalledBuild",
            1001));
    stored.put("prior", new PriorVersion(40, List.of(ID)));
    return stored;
  }

  private static Relation.View view(List<SortKey> indexKey, Map<String, String> options) {
    return (Relation.View)
        relation("View", Map.of("name", "v", "indexKey", indexKey, "options", options));
  }

  private static Relation relation(String kind, Map<String, ?> fields) {
    Map<String, Object> stored = new LinkedHashMap<>(Map.of("@type", kind));
    stored.put("id", ID);
    if (kind.equals("View")) {
      stored.put("plan", Map.of("@type", "Scan"));
      stored.put("indexKey", List.of());
    }
    stored.putAll(fields);
    return read(stored, Relation.class);
  }

  private static <T> T read(Object stored, Class<T> type) {
    return Codec.decode(Codec.encode(stored), type);
  }
}
