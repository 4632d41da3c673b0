package io.tidemark.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.message.MessageCodec;
import io.tidemark.runtime.system.ThreadLoop;
import io.tidemark.types.Compaction;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Stamp;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CodecTest {
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Tree {
    sealed interface Inner extends Tree {}

    record Leaf() implements Tree {}

    record Branch(Tree child, boolean isLeft) implements Inner {
      public boolean isEmpty() {
        return false;
      }

      public int getDepth() {
        return 1;
      }
    }
  }

  record Everything(
      Map<NodeId, BitSet> shards,
      SortedMap<RelationId, long[]> offsets,
      Map<Integer, Stamp> stamps,
      Set<NodeId> nodes,
      RelationId id,
      int[] ints,
      double[] doubles,
      byte[][] blobs,
      Optional<String> absent,
      Duration timeout,
      SqlType type,
      Channel channel,
      List<Tree> trees) {}

  record Payload(byte[] small, byte[] large) {}

  record Types(List<SqlType> types) {}

  @Test
  void equalValuesAreDecodedAsOneObject() {
    Types twice = new Types(List.of(SqlType.TEXT, SqlType.TEXT));
    for (Types read :
        List.of(
            Codec.decode(Codec.encode(twice), Types.class),
            MessageCodec.decode(MessageCodec.encode(twice), List.of(), Types.class))) {
      assertThat(read).isEqualTo(twice);
      assertThat(read.types.getFirst()).isSameAs(read.types.getLast());
    }
  }

  @Test
  void onlyLargeValuesAreCompressed() {
    Types few = new Types(List.of(SqlType.TEXT));
    assertThat(Codec.encodeCompactly(few)).isEqualTo(Codec.encode(few));
    Types many = new Types(Collections.nCopies(50_000, SqlType.TEXT));
    byte[] plain = Codec.encode(many);
    for (byte[] compact : List.of(Codec.encodeCompactly(many), Compaction.of(plain))) {
      assertThat(compact.length).isLessThan(plain.length / 50);
      assertThat(Codec.decode(compact, Types.class)).isEqualTo(many);
    }
  }

  @Test
  void keepsIdsBitSetsAndArrays() {
    var value =
        new Everything(
            Map.of(new NodeId("a"), BitSet.valueOf(new long[] {5, 0, -1})),
            new TreeMap<>(Map.of(new RelationId(7), new long[] {Long.MIN_VALUE, 3})),
            Map.of(3, new Stamp(1, 2)),
            Set.of(new NodeId("b")),
            new RelationId(9),
            new int[] {-1},
            new double[] {0.1, -0.0},
            new byte[][] {{1}, null, {}},
            Optional.empty(),
            Duration.ofNanos(1_000_000_001),
            SqlType.arrayOf(SqlType.TEXT),
            Channel.DATA,
            List.of(new Tree.Leaf()));

    assertThat(Codec.decode(Codec.encode(value), Everything.class))
        .usingRecursiveComparison()
        .isEqualTo(value);
    assertThat(MessageCodec.decode(MessageCodec.encode(value), List.of(), Everything.class))
        .usingRecursiveComparison()
        .isEqualTo(value);
  }

  @Test
  void writesOnlyTheComponentsOfADeepTree() {
    try (var loop = new ThreadLoop("deep", Throwable::printStackTrace)) {
      CompletableFuture.runAsync(CodecTest::checkDeepTree, loop).join();
    }
  }

  private static void checkDeepTree() {
    Tree tree = new Tree.Leaf();
    for (int depth = 0; depth < 10_000; depth++) {
      tree = new Tree.Branch(tree, true);
    }
    byte[] bytes = Codec.encode(tree);

    Tree decoded = Codec.decode(bytes, Tree.class);

    assertThat(((Tree.Branch) decoded).isLeft()).isTrue();
    assertThat(new String(bytes, StandardCharsets.ISO_8859_1)).doesNotContain("empty", "depth");
    assertThat(Codec.encode(decoded)).isEqualTo(bytes);
    assertThat(Codec.encode(MessageCodec.decode(MessageCodec.encode(tree), List.of(), Tree.class)))
        .isEqualTo(bytes);
  }

  @Test
  void carriesTensOfMegabytes() {
    byte[] large = new byte[40 << 20];
    new Random(1).nextBytes(large);

    Payload decoded = Codec.decode(Codec.encode(new Payload(new byte[0], large)), Payload.class);

    assertThat(Arrays.equals(decoded.large(), large)).isTrue();
  }

  @Test
  void setsLargeArraysAsideWithoutCopying() {
    var payload = new Payload(new byte[] {1, 2}, new byte[100_000]);
    List<byte[]> attachments = new ArrayList<>();

    byte[] body = MessageCodec.encode(payload, attachments);
    Payload decoded = MessageCodec.decode(body, attachments, Payload.class);

    assertThat(body.length).isLessThan(50);
    assertThat(decoded.small()).containsExactly(1, 2);
    assertThat(decoded.large()).isSameAs(payload.large());
  }

  record Old(int format) {}

  record Grown(
      String text,
      int format,
      boolean flag,
      List<Tree> trees,
      SortedMap<NodeId, Long> map,
      long[] array,
      byte @Nullable [] noArray,
      @Nullable String noText,
      Tree.@Nullable Branch noBranch,
      Optional<String> absent,
      Channel channel,
      Stamp stamp) {}

  @Test
  void fieldsThatOldDataLacksGetTheirDefaults() {
    assertThat(Codec.decode(Codec.encode(new Old(7)), Grown.class))
        .usingRecursiveComparison()
        .isEqualTo(
            new Grown(
                "",
                7,
                false,
                List.of(),
                new TreeMap<>(),
                new long[0],
                null,
                null,
                null,
                Optional.empty(),
                Channel.RAFT,
                new Stamp(0, 0)));
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Before {
    enum Colour {
      RED
    }

    record Car(Colour colour, Map<Colour, Old> parts) implements Before {}
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface After {
    enum Paint {
      @JsonProperty("RED")
      CRIMSON
    }

    record Part(@JsonProperty("format") int size) {}

    @JsonTypeName("Car")
    record Vehicle(@JsonProperty("colour") Paint paint, Map<Paint, Part> parts) implements After {}
  }

  @Test
  void renamingInJavaChangesNeitherBytesNorChecksum() {
    var before = new Before.Car(Before.Colour.RED, Map.of(Before.Colour.RED, new Old(1)));
    var after =
        new After.Vehicle(After.Paint.CRIMSON, Map.of(After.Paint.CRIMSON, new After.Part(1)));

    assertThat(Codec.encode(after)).isEqualTo(Codec.encode(before));
    assertThat(Codec.decode(Codec.encode(before), After.class)).isEqualTo(after);
    assertThat(Schema.checksum(List.of(After.class)))
        .isEqualTo(Schema.checksum(List.of(Before.class)))
        .isNotEqualTo(Schema.checksum(List.of(Tree.class)));
  }

  record Later(long[] extra, int format) {}

  @Test
  void storedDataOfALaterVersionIsRefusedByName() {
    assertThatThrownBy(() ->
            Codec.decodeStored(Codec.encode(new Later(new long[1], 2)), Old.class, 1, "the file"))
        .hasMessage("the file has format 2, and this version reads only format 1");
    assertThatThrownBy(() ->
            Codec.decodeStored(Codec.encode(new Later(new long[1], 1)), Old.class, 1, "the file"))
        .hasMessageStartingWith("the file has an unknown format; a later version may have")
        .hasMessageContaining("extra");
  }

  @Test
  void aMessageThatIsCutShortOrTooLongIsRefused() {
    byte[] whole = MessageCodec.encode(new Payload(new byte[] {1, 2}, new byte[300]));
    for (int length = 0; length <= whole.length + 1; length += length == whole.length - 1 ? 2 : 1) {
      byte[] bytes = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> MessageCodec.decode(bytes, List.of(), Payload.class))
          .hasMessageStartingWith("not a Payload");
    }
  }

  @Test
  void theMessagesChecksumFollowsTypesAndNotNames() {
    assertThat(Schema.checksumWithoutNames(List.of(Stamp.class)))
        .isEqualTo(Schema.checksumWithoutNames(List.of(Pair.class)))
        .isNotEqualTo(Schema.checksumWithoutNames(List.of(Later.class)));
  }

  record Pair(long left, long right) {}

  private record Numbers(long wide, boolean flag, int narrow, double fraction, Long boxed) {}

  @Test
  void aMessageKeepsEachKindOfNumberToItsLimits() {
    for (Numbers sent :
        List.of(
            new Numbers(Long.MIN_VALUE, true, Integer.MAX_VALUE, -0.0, -1L),
            new Numbers(Long.MAX_VALUE, false, Integer.MIN_VALUE, Double.NaN, null))) {
      assertThat(MessageCodec.decode(MessageCodec.encode(sent), List.of(), Numbers.class))
          .isEqualTo(sent);
    }
  }

  record Letter(char value) {}

  @Test
  void aMessageWithAnotherKindOfNumberIsRefusedByName() {
    assertThatThrownBy(() -> MessageCodec.encode(new Letter('a')))
        .hasMessageContaining("char value");
  }

  @Test
  void refusesBytesOfAnotherType() {
    assertThatThrownBy(() -> Codec.decode(Codec.encode(new Stamp(1, 2)), Tree.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("not a Tree");
  }
}
