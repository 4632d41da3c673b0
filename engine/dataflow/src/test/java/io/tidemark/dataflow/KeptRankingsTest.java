package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new version keeps a ranking that breaks its ties in a way that the new query allows. */
class KeptRankingsTest {
  private static final String LATEST = "SELECT DISTINCT ON (k) k, q FROM e ORDER BY k, id DESC";
  private static final String COMPARED =
      "AS SELECT k, q, (SELECT count(*) FROM t WHERE t.q < c.q) FROM (" + LATEST + ") c";

  private final Engine engine =
      new Engine(2, 1)
          .create(Sql.source("e", "id int, k int, q int, unread int"))
          .create("CREATE TABLE t (q int)");

  @Test
  void anAddedColumnDoesNotChangeTheRankingBelowASubquery() {
    create(COMPARED);

    addColumn();

    assertThat(replays("WITH (on_error = 'skip') " + COMPARED)).isFalse();
  }

  @Test
  void anAddedColumnDoesNotChangeARankingThatIsUsedTwice() {
    String query =
        "AS WITH l AS (%s) SELECT a.k, a.q, b.q AS next FROM l a LEFT JOIN l b ON b.k = a.k + 1"
            .formatted(LATEST);
    create(query);

    addColumn();

    assertThat(replays("WITH (on_error = 'skip') " + query)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRankedJoinThatIsUsedTwiceIsKeptWheneverAColumnWasAdded(boolean addedFirst) {
    String query =
        """
        AS WITH l AS (SELECT DISTINCT ON (k) k, p FROM e JOIN u USING (k) ORDER BY k, id DESC)
        SELECT a.k, a.p, b.p AS next FROM l a LEFT JOIN l b ON b.k = a.k + 1\
        """;
    engine.create("CREATE TABLE u (k int, p numeric)");
    if (addedFirst) {
      addColumn();
    }
    engine.create("CREATE MATERIALIZED VIEW v " + query);
    if (!addedFirst) {
      addColumn();
    }

    assertThat(replays("WITH (on_error = 'skip') " + query)).isFalse();
    engine.publish();
    assertThat(replays("WITH (on_error = 'skip') " + query.replace("next", "later"))).isFalse();

    engine
        .publish()
        .insert("u", "1,7", "2,9", "2,4")
        .insert("e", "1,1,5,1,0", "1,2,0,0,8", "1,2,0,0,3");
    assertThat(engine.commit().read("v")).containsExactly("1,7,4", "2,4,NULL");
  }

  @Test
  void aKeyAfterAllThatARankingHoldsNeedsHistoryOnlyIfItCanFail() {
    create("AS " + LATEST);

    assertThat(replays("AS " + LATEST + ", q, unread")).isFalse();
    engine.publish();
    assertThat(replays("AS " + LATEST + ", q, 10 / unread")).isTrue();
  }

  @Test
  void aFurtherKeyThatTellsEqualValuesApartNeedsHistory() {
    String lowest =
        "AS SELECT DISTINCT ON (k) k, p FROM (SELECT *, q::numeric AS p FROM e) s ORDER BY k, p";
    create(lowest);

    assertThat(replays(lowest + ", id DESC")).isTrue();
  }

  @Test
  void aShownKeyThatARankingLacksNeedsHistory() {
    create("AS " + LATEST);

    assertThat(replays("AS " + LATEST.replace("k, q", "k, q, unread") + ", q, unread")).isTrue();
  }

  @Test
  void anOrderThatSpellsOutHowTiesWereBrokenNeedsNoHistory() {
    create("AS " + LATEST);

    assertThat(replays("AS " + LATEST + ", q")).isFalse();
    assertThat(engine.publish().insert("e", "1,1,9,0", "1,1,4,0").commit().read("v"))
        .containsExactly("1,4");
  }

  @Test
  void anOrderThatBreaksTiesOtherwiseNeedsHistory() {
    create("AS " + LATEST);

    assertThat(replays("AS " + LATEST + ", q DESC")).isTrue();
  }

  @Test
  void aDroppedSortKeyNoLongerFailsRows() {
    create("AS " + LATEST + ", 10 / unread");

    replays("AS " + LATEST);

    assertThat(engine.publish().insert("e", "2,1,6,0").commit().read("v")).containsExactly("1,6");
  }

  @Test
  void anOrderBelowThatDecidesNothingAddsNoKeys() {
    create("AS SELECT DISTINCT ON (q) q, k FROM (" + LATEST + ") c ORDER BY q, k");
    Rel plan = ((Relation.View) engine.relation("v")).plan();
    while (!(plan instanceof Rel.TopN)) {
      plan = plan.inputs().getFirst();
    }
    assertThat(((Rel.TopN) plan).order()).hasSize(1);
  }

  @Test
  void aRankingThatIgnoredTheOrderOfItsInputIsNotKept() {
    String first = "AS SELECT DISTINCT ON (k) k, q FROM (SELECT * FROM e %s) s";
    create(first.formatted(""));
    assertThat(replays(first.formatted("ORDER BY q DESC"))).isTrue();
  }

  private void addColumn() {
    Relation.Source source = (Relation.Source) engine.relation("e");
    List<Column> columns = new ArrayList<>(source.columns());
    Expr.Literal none = new Expr.Literal(null, SqlType.INTEGER);
    ColumnDefault added = new ColumnDefault(columns.size(), none, none);
    columns.add(new Column("added", SqlType.INTEGER));
    engine.adopt(engine.catalog().updating(source.widened(columns, List.of(added))));
  }

  private void create(String query) {
    engine.create("CREATE MATERIALIZED VIEW v " + query).insert("e", "1,1,5,1").commit();
  }

  /** Replaces the view, and returns whether that reads the source again. */
  private boolean replays(String query) {
    engine.replace("CREATE OR REPLACE MATERIALIZED VIEW v " + query);
    return engine
        .catalog()
        .views()
        .toList()
        .getLast()
        .backfills()
        .contains(engine.relation("e").id());
  }
}
