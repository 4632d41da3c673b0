package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.DefaultRights;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.Schema;
import io.tidemark.plan.rights.User;
import io.tidemark.plan.source.FileList;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.message.MessageCodec;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each part of a catalog is logged by what changes, and may grow only as far as there is room. */
class CatalogGrowthTest {
  private static final RelationId TABLE = new RelationId(1000);
  private static final List<CatalogRoom.Heap> HEAPS =
      List.of(new CatalogRoom.Heap(new NodeId("small"), 64 << 10, 0));

  enum Part {
    USERS,
    GRANTS_ON_ONE_RELATION,
    GRANTED_RELATIONS,
    GRANTS_ON_THE_DATABASE,
    GRANTS_ON_ONE_SCHEMA,
    SCHEMAS,
    DEFAULT_RIGHTS,
    COMMENTS_ON_ONE_RELATION,
    COMMENTED_RELATIONS;

    Catalog grown(Catalog catalog, int number) {
      String name = "name_" + number;
      RelationId id = new RelationId(1000 + number);
      Access access = catalog.access();
      UnaryOperator<Acl> grant = acl -> acl.changing(true, name, List.of(Privilege.SELECT));
      Schema open = access.schema("public");
      return switch (this) {
        case USERS -> catalog.withUser(name, new User(name, false, null, true, number));
        case GRANTS_ON_ONE_RELATION ->
            catalog.withAccess(
                access.listing(
                    Map.of(TABLE, grant.apply(access.relations().getOrDefault(TABLE, Acl.NONE)))));
        case GRANTED_RELATIONS ->
            catalog.withAccess(access.listing(Map.of(id, grant.apply(Acl.NONE))));
        case GRANTS_ON_THE_DATABASE ->
            catalog.withAccess(access.withDatabase(grant.apply(access.onDatabase())));
        case GRANTS_ON_ONE_SCHEMA ->
            catalog.withAccess(
                access.withSchema("public", open.withGranted(grant.apply(open.acl()))));
        case SCHEMAS -> catalog.withAccess(access.withSchema(name, new Schema(number, name, null)));
        case DEFAULT_RIGHTS ->
            catalog.withAccess(
                access.ruling(new DefaultRights(name, "public", false, grant.apply(Acl.NONE))));
        case COMMENTS_ON_ONE_RELATION -> catalog.withAccess(access.commenting(TABLE, name, name));
        case COMMENTED_RELATIONS -> catalog.withAccess(access.commenting(id, "", name));
      };
    }

    Catalog of(int size) {
      Catalog catalog = Catalog.EMPTY;
      for (int number = 0; number < size; number++) {
        catalog = grown(catalog, number);
      }
      return catalog;
    }
  }

  private static CatalogDelta logged(Catalog earlier, Catalog later) {
    byte[] bytes = Codec.encode(CatalogDelta.along(List.of(earlier, later)).getFirst());
    CatalogDelta delta = Codec.decode(bytes, CatalogDelta.class);
    assertThat(Codec.encode(delta.after(earlier))).isEqualTo(Codec.encode(later));
    return delta;
  }

  @ParameterizedTest
  @EnumSource
  void oneMoreOrFewerIsLoggedInFewBytes(Part part) {
    Catalog large = part.of(1000);
    Catalog larger = part.grown(large, 1000);

    assertThat(Codec.encode(logged(large, larger))).hasSizeLessThan(1000);
    assertThat(Codec.encode(logged(larger, large))).hasSizeLessThan(1000);
    var _ = logged(large, Catalog.EMPTY);
    var _ = logged(Catalog.EMPTY, large);
  }

  @Test
  void theVersionsOfAListOfFilesShareTheirPartsInTheLogAndOnTheHeap() {
    Catalog before = withFiles(100);
    Catalog after = withFiles(101);

    assertThat(Codec.encode(logged(before, after))).hasSizeLessThan(13_000);
    assertThat(firstPartOf(Codec.decode(Codec.encode(after), Catalog.class)))
        .isSameAs(firstPartOf(before));
    var _ = logged(after, before);
  }

  private static Catalog withFiles(int parts) {
    FileList files =
        FileList.of(
            IntStream.range(0, parts)
                .mapToObj(i -> new FileList.Part(new byte[10_000 + i]))
                .toList());
    return Catalog.EMPTY.adding(
        new Relation.Source(
                new RelationId(Catalog.EMPTY.nextId()),
                RelationHeader.inPublic("lake"),
                List.of(),
                List.of(),
                Map.of(),
                false)
            .withFiles(files));
  }

  private static FileList.Part firstPartOf(Catalog catalog) {
    return requireNonNull(catalog.sources().getFirst().files()).parts().getFirst();
  }

  @Test
  void messagesShareACatalogsBytesAndReceiversItsParts() {
    Catalog bare = withFiles(1);
    Catalog catalog = bare.withAccess(bare.access().commenting(TABLE, "", "x".repeat(10_000)));
    List<byte[]> first = new ArrayList<>();
    List<byte[]> second = new ArrayList<>();
    byte[] body = MessageCodec.encode(catalog, first);
    var _ = MessageCodec.encode(catalog.asVersion(catalog.version() + 1), second);
    Catalog received = MessageCodec.decode(body, first, Catalog.class);
    Catalog later = sent(catalog.withUser("ann", new User("ann", false, null, true, 1)));

    assertThat(second).isNotEmpty().zipSatisfy(first, (a, b) -> assertThat(a).isSameAs(b));
    assertThat(Codec.encode(received)).isEqualTo(Codec.encode(catalog));
    assertThat(sent(catalog)).isSameAs(received);
    assertThat(later.get(TABLE)).isSameAs(received.get(TABLE));
    assertThat(commentIn(later)).isSameAs(commentIn(received));
  }

  private static Catalog sent(Catalog catalog) {
    return MessageCodec.decode(MessageCodec.encode(catalog), List.of(), Catalog.class);
  }

  private static String commentIn(Catalog catalog) {
    return catalog.access().comments().get(TABLE).get("");
  }

  @Test
  void equalListsOfPrivilegesAreOneUnlessTheirOrdersDiffer() {
    List<String> roles = IntStream.range(0, 3000).mapToObj(i -> "u" + i).toList();
    Acl acl = Acl.NONE.changing(true, roles, List.of(Privilege.SELECT));
    Acl reversed = Acl.NONE.changing(true, roles.reversed(), List.of(Privilege.SELECT));

    assertThat(Codec.decode(Codec.encode(acl), Acl.class).letters()).isSameAs(acl.letters());
    assertThat(reversed.letters().keySet()).containsExactlyElementsOf(roles.reversed());
    assertThat(roles).allMatch(acl::mentions).noneMatch(role -> acl.mentions(role + "x"));
  }

  @Test
  void aGrantMakesNoObjectForTheOtherHolders() {
    List<String> roles = IntStream.range(0, 50_000).mapToObj(i -> "u" + i).toList();
    Acl acl = Acl.NONE.changing(true, roles, List.of(Privilege.SELECT));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    long before = threads.getCurrentThreadAllocatedBytes();
    Acl more = acl.changing(true, "ann", List.of(Privilege.SELECT));

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(20L * roles.size());
    assertThat(more.without("ann").letters()).isSameAs(acl.letters());
  }

  @Test
  void aListFindsItsHoldersAfterAnyChanges() {
    Random random = new Random(1);
    Map<String, String> expected = new LinkedHashMap<>();
    Acl acl = Acl.NONE;
    for (int i = 0; i < 2000; i++) {
      List<String> roles = random.ints(3, 0, 200).mapToObj(n -> "u" + n).toList();
      boolean grants = random.nextInt(4) > 0;
      acl = acl.changing(grants, roles, List.of(Privilege.SELECT));
      roles.forEach(role -> expected.compute(role, (_, _) -> grants ? "r" : null));

      assertThat(List.copyOf(acl.letters().entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
      assertThat(expected.keySet()).allMatch(acl::mentions);
    }
  }

  @Test
  void aListKeepsItsOrder() {
    Catalog catalog = Part.GRANTS_ON_ONE_RELATION.of(3);
    Acl passed = catalog.access().relations().get(TABLE).passedOn("name_0", "heir");

    var _ = logged(catalog, catalog.withAccess(catalog.access().listing(Map.of(TABLE, passed))));
  }

  @ParameterizedTest
  @EnumSource
  void beyondItsRoomItMayOnlyShrink(Part part) {
    Catalog large = part.of(1000);
    Catalog larger = part.grown(large, 1000);

    RightsRoom.check(part.of(9), part.of(10), List.of(), HEAPS);
    RightsRoom.check(larger, large, List.of(), HEAPS);
    assertThatThrownBy(() -> RightsRoom.check(large, larger, List.of(), HEAPS))
        .hasMessageContaining("too many roles, privileges, schemas and comments");
  }

  @Test
  void theCopiesThatPinsKeepCountToo() {
    List<Catalog> pinned = IntStream.range(0, 20).mapToObj(Part.USERS::of).toList();

    assertThatThrownBy(() -> RightsRoom.check(pinned.get(18), pinned.get(19), pinned, HEAPS))
        .hasMessageContaining("earlier roles and privileges");
  }
}
