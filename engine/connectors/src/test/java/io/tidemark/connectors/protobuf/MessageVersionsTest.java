package io.tidemark.connectors.protobuf;

import static org.assertj.core.api.Assertions.assertThat;

import com.squareup.wire.schema.internal.parser.MessageElement;
import io.tidemark.connectors.registry.FieldHistory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A message gets another name in the second version, and its "amount" in the third. */
class MessageVersionsTest {
  private static final String FIELDS = "int64 id = 1; int64 amount = 2;";

  /** Returns the history of the field "amount" in the first message of the first version. */
  private static FieldHistory amountIn(String... versions) {
    List<String> texts =
        Stream.of(versions)
            .map(text -> "syntax = \"proto3\"; " + text.replace("@", FIELDS))
            .toList();
    var file = ProtoSchema.parse(texts.getFirst());
    MessageElement first = (MessageElement) file.getTypes().getFirst();
    return new MessageVersions(texts)
        .fieldsOf(ProtoSchema.scopeOf(file) + first.getName(), first).values().stream()
            .filter(field -> field.name().equals("amount"))
            .findAny()
            .orElseThrow();
  }

  private static FieldHistory afterRenames(String before, String sale, String others) {
    String second = "message Sale { %s } %s".formatted(sale.replace("@", FIELDS), others);
    return amountIn(before, second, second.replaceFirst("amount", "cents"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          message Order { @ } message Refund { @ string why = 3; } | @ string why = 3;           | ''
          message Order { @ }                                      | @ repeated Line lines = 3;  | message Line { @ }
          message Order { @ } message Refund { @ }                 | @ string why = 3;           | message Return { @ }
          message Order { @ }                                      | @ string why = 3;           | message Return { @ }
          message Order { @ string why = 3; }                      | @ int64 items = 3;          | ''
          message Order { @ }                                      | string why = 1; int64 amount = 3; | ''
          message Order { @ }                                      | @ string why = 3;           | message Sales { repeated Sale all = 1; }
          """)
  void theNameThatAPossibleHeirGivesIsDoubtful(String before, String sale, String others) {
    FieldHistory amount = afterRenames(before, sale, others);
    assertThat(amount.doubtful()).containsOnly("cents");
    assertThat(amount.later()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          message Order { @ }                                      | message Visit { int64 id = 1; int64 page = 2; }
          message Order { @ } message Refund { @ string why = 3; } | message Return { @ string why = 3; }
          package old; message Sale { @ int64 n = 3; }             | message Return { @ int64 n = 3; }
          """)
  void anOnlyTwinOrANamesakeRulesOthersOut(String before, String others) {
    String second = "message Sale { @ } " + others.replace("@", FIELDS);
    FieldHistory amount = amountIn(before, second, second.replace("amount", "refunded"));
    assertThat(amount.doubtful()).isEmpty();
    assertThat(amount.later()).isEmpty();
  }

  @Test
  void anOnlyTwinIsFollowedWithoutAQuestion() {
    FieldHistory amount =
        afterRenames("message Order { @ }", "@", "message Visit { int64 id = 1; int64 page = 2; }");
    assertThat(amount.later()).containsExactly("cents");
    assertThat(amount.doubtful()).isEmpty();
  }

  /** Each row has a subject's versions. A field's number is its place, and "" leaves one out. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Order(id,amount,qty) > Order(id,amount,qty) Refund(id,why,amount) > Order(id,amount,qty) Refund(id,why,refunded) > Refund(id,why,refunded)
          Order(id,price) Quote(id,x,price) > Order(id,price) Quote(id,x,amount) > Order(id,price) > Order(id,price) Refund(id,a,b,amount)
          Order(id,price,Line:line) Line(price) > Order(id,price,Line:line) Line(amount) > Order(id,price) > Order(id,price) Refund(id,a,b,amount)
          Order(id,price) Refund(id,a,amount) > Order(id,price,Line:line) Refund(id,a,amount) Line(amount) > Order(id,price,Line:line) Refund(id,a,amount) Line(price) > Order(id,price,Line:line) Line(price)
          Order(id,amount,qty) > Visit(string:url) > Refund(id,string:why,amount) > Refund(id,string:why,refunded)
          Order(id,price,Fee:fee) Fee(price) > Order(id,price,Fee:fee) Fee(amount) > Order(id,price,,amount) > Order(id,,,amount)
          """)
  void aRenameInAnUnrelatedMessageRaisesNoDoubt(String history) {
    List<String> texts = Stream.of(history.split(" > ")).map(MessageVersionsTest::fileOf).toList();
    assertThat(new MessageVersions(texts).allFields(false))
        .isNotEmpty()
        .allSatisfy(field -> assertThat(field.doubtful()).isEmpty());
  }

  private static String fileOf(String messages) {
    StringBuilder text = new StringBuilder("syntax = \"proto3\";");
    for (String message : messages.split(" ", -1)) {
      String[] words = message.split("[(,)]", -1);
      text.append(" message ").append(words[0]).append(" {");
      for (int number = 1; number < words.length; number++) {
        String field = words[number];
        if (!field.isEmpty()) {
          String typed = field.contains(":") ? field.replace(':', ' ') : "int64 " + field;
          text.append(" %s = %d;".formatted(typed, number));
        }
      }
      text.append(" }");
    }
    return text.toString();
  }

  @Test
  void theNumbersOfAnUnrelatedMessageMeanNothing() {
    assertThat(
            amountIn(
                "message Order { @ string why = 3; }",
                "message Visit { int64 id = 1; int64 page = 2; int64 millis = 3; }"))
        .isEqualTo(new FieldHistory("amount"));
  }
}
