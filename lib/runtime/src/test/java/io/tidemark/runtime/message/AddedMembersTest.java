package io.tidemark.runtime.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Schema;
import io.tidemark.types.Since;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code Old}, {@code New} and {@code Newest} stand for one message in three releases. */
@SuppressWarnings("SameNameButDifferent") // The names are stored, so they must be alike.
class AddedMembersTest {
  sealed interface Old {
    enum Kind {
      A,
      B
    }

    record Item(int id, Kind kind) implements Old {}

    record Batch(List<Item> items, String name) implements Old {}
  }

  sealed interface New {
    enum Kind {
      A,
      @Since(2)
      BETWEEN,
      B
    }

    @Since(2)
    record Ping() implements New {}

    record Item(int id, @Since(2) @Nullable String note, Kind kind) implements New {}

    record Batch(@Since(2) @Nullable Item first, List<Item> items, String name) implements New {}
  }

  sealed interface Newest {
    record Item(
        @Since(3) @Nullable Long weight, int id, @Since(2) @Nullable String note, New.Kind kind)
        implements Newest {}
  }

  private static final Old OLD =
      new Old.Batch(List.of(new Old.Item(1, Old.Kind.A), new Old.Item(2, Old.Kind.B)), "last");

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 100_000})
  void anEarlierBuildSkipsAddedFieldsAtAnyDepth(int length) {
    New.Item noted = new New.Item(2, "x".repeat(length), New.Kind.B);
    New batch = new New.Batch(noted, List.of(new New.Item(1, null, New.Kind.A), noted), "last");

    assertThat(send(batch, Old.class)).isEqualTo(OLD);
    assertThat(send(batch, New.class)).isEqualTo(batch);
    assertThat(MessageCodec.decode(MessageCodec.encode(batch), List.of(), New.class))
        .isEqualTo(batch);
  }

  @Test
  void whatAnEarlierBuildDoesNotSendIsNull() {
    assertThat(send(OLD, New.class))
        .isEqualTo(
            new New.Batch(
                null,
                List.of(new New.Item(1, null, New.Kind.A), new New.Item(2, null, New.Kind.B)),
                "last"));
  }

  @Test
  void aSecondAdditionLeavesTheTagOfTheFirst() {
    New.Item item = new New.Item(1, "note", New.Kind.BETWEEN);

    assertThat(send(new Newest.Item(9L, 1, "note", New.Kind.BETWEEN), New.class)).isEqualTo(item);
    assertThat(send(item, Newest.class))
        .isEqualTo(new Newest.Item(null, 1, "note", New.Kind.BETWEEN));
  }

  @Test
  void anEarlierBuildTakesNoAddedVariantOrConstantForAnother() {
    for (New message : List.of(new New.Ping(), new New.Item(1, null, New.Kind.BETWEEN))) {
      assertThat(send(message, New.class)).isEqualTo(message);
      assertThatThrownBy(() -> send(message, Old.class))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void storedBytesChangeOnlyOnceAnAddedFieldIsSet() {
    byte[] old = Codec.encode(new Old.Item(1, Old.Kind.B));
    New.Item unset = new New.Item(1, null, New.Kind.B);
    New.Item set = new New.Item(1, "note", New.Kind.B);

    assertThat(Codec.encode(unset)).isEqualTo(old);
    assertThat(Codec.decode(old, New.Item.class)).isEqualTo(unset);
    assertThat(Codec.decode(Codec.encode(set), New.Item.class)).isEqualTo(set);
    assertThatThrownBy(() -> Codec.decode(Codec.encode(set), Old.Item.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void additionsKeepTheProtocolVersion() {
    assertThat(Schema.checksumWithoutNames(List.of(New.class)))
        .isEqualTo(Schema.checksumWithoutNames(List.of(Old.class)));
    assertThat(Schema.checksum(List.of(New.class))).isEqualTo(Schema.checksum(List.of(Old.class)));
  }

  @Test
  void anAddedFieldMustBeNullable() {
    record Wrong(@Since(2) int count) {}

    assertThatThrownBy(() -> MessageCodec.encode(new Wrong(1))).hasMessageContaining("@Nullable");
  }

  private static <T> T send(Object message, Class<T> receiversType) {
    List<byte[]> attachments = new ArrayList<>();
    return MessageCodec.decode(
        MessageCodec.encode(message, attachments), attachments, receiversType);
  }
}
