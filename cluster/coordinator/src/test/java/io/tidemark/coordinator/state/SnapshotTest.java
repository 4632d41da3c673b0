package io.tidemark.coordinator.state;

import static io.tidemark.coordinator.state.LoggedDdl.drop;
import static io.tidemark.coordinator.state.LoggedDdl.rename;
import static io.tidemark.coordinator.state.LoggedDdl.table;
import static io.tidemark.coordinator.state.LoggedDdl.view;
import static io.tidemark.plan.catalog.ObjectKind.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.rights.Grantee;
import io.tidemark.protocol.Command;
import io.tidemark.runtime.codec.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A snapshot has the catalog of each readable epoch, and stores what they share once. */
class SnapshotTest {
  private final LoggedDdl log = new LoggedDdl();

  @Test
  void pinsBetweenChangesCostOnlyThoseChanges() {
    for (int i = 0; i < 300; i++) {
      log.define(table("a table with a rather long name, number " + i), user("seller " + i));
    }
    log.commitEpoch();
    int before = log.state.snapshot().length;

    for (int i = 0; i < 50; i++) {
      pinAfter(table("t" + i), user("u" + i));
    }

    assertThat(log.state.snapshot().length - before)
        .isLessThan(2 * Codec.encode(log.catalog()).length);
  }

  @Test
  void eachPinHasItsOwnCatalogAgainAfterARestart() {
    pinAfter(table("a"), table("b"), table("c"), user("ann"), user("bob"));
    pinAfter(rights(true, "a", "ann"), rights(true, "b", "bob"));
    log.start(view("building", "c"));
    pinAfter(rename("b", "renamed"), rights(false, "a", "ann"));
    pinAfter(drop(TABLE, "a"), table("a"), rights(true, "a", "bob"));
    List<Catalog> before = pinnedCatalogs();

    log.state = ClusterState.restore(log.state.snapshot());

    assertThat(pinnedCatalogs()).hasSize(4).isEqualTo(before);
  }

  private void pinAfter(LoggedDdl.Text... statements) {
    log.define(statements);
    log.commitEpoch();
    log.submit(new Command.Pin(log.state.history().latest().epoch(), Command.Pin.MAX_EPOCHS));
  }

  private List<Catalog> pinnedCatalogs() {
    ReadableEpochs history = log.state.history();
    return history.pinnedEpochs().stream().map(history::pinned).map(history::catalogOf).toList();
  }

  private static LoggedDdl.Text user(String name) {
    return _ ->
        new AccessChange.ChangeUser(
            AccessChange.ChangeUser.Verb.CREATE, name, false, null, null, true, 1);
  }

  private static LoggedDdl.Text rights(boolean grants, String relation, String user) {
    return _ ->
        new AccessChange.ChangeRights(
            grants,
            AccessChange.ChangeRights.Scope.RELATIONS,
            List.of(relation),
            List.of(new Grantee.Named(user)));
  }
}
