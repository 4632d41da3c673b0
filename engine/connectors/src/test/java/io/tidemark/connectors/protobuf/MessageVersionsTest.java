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

  private static FieldHistory amountIn(String... versions) {
    return amountIn(0, versions);
  }

  /** Returns the history of the field "amount" in the first message of one version. */
  private static FieldHistory amountIn(int version, String... versions) {
    List<String> texts =
        Stream.of(versions)
            .map(text -> "syntax = \"proto3\"; " + text.replace("@", FIELDS))
            .toList();
    var file = ProtoSchema.parse(texts.get(version));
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

  /** A slash parts the versions, and a dollar stands for the fields after the rename. */
  private static String[] versionsIn(String history) {
    return history
        .replaceAll("([A-Z]\\w+) \\{", "message $1 {")
        .replace("$", FIELDS.replace("amount", "cents"))
        .split("/");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 | Order {@} / Sale {@} Order {@} / Sale {$}
          1 | Order {@} / Order {@} Sale {@} / Sale {$}
          0 | Order {@} / Sale {@} Order {@} / Sale {$} Order {@} / Sale {$}
          0 | Order {@} / Sale {@} Order {@} / Sale {@} / Sale {@} Deal {@} / Deal {$}
          1 | Order {@} / Sale {@} / Order {$}
          1 | Order {@} / Sale {@} / Order {@} / Order {$}
          0 | Order {@} / Sale {@} / Sale {$} / Order {@}
          0 | Order {@} / Visit { string page = 1; } / Sale {@} / Sale {$}
          0 | Order {@} / Sale {@} Order { string by = 1; } / Sale {$} Order { string by = 1; }
          0 | Order {@} / Sale {@} Order { int64 id = 1; int64 rank = 2; } / Sale {$} Order { int64 id = 1; int64 rank = 2; }
          0 | Order {@ bool b = 3;} / Sale {@} Return {@ bool b = 3;} / Sale {$} Return {@ bool b = 3;}
          3 | Order {$} / Order {@} / Sale {@} Order {@} / Sale {@}
          """)
  void aFieldThatLeavesItsMessageMayLiveOnInANewOne(int version, String history) {
    FieldHistory amount = amountIn(version, versionsIn(history));
    assertThat(amount.doubtful()).containsOnly("cents");
    assertThat(amount.otherNames()).doesNotContain("cents");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 | Order {@} Refund {@} / Order {@} Refund {$}
          0 | Order {@} Refund {@} / Refund {@} / Refund {$}
          0 | Order {@} / Order {@ bool b = 3;} Refund {@} / Order {@ bool b = 3;} Refund {$}
          0 | Order {@} / Order {@} Refund {@} / Order { int64 id = 1; } Refund {$}
          0 | Order {@} / Sale {@} / Sale {@} Refund {@} / Sale {@} Refund {$}
          0 | Order {@} / Order {@} Visit { int64 id = 1; int64 page = 2; } / Visit { int64 id = 1; int64 page = 2; }
          0 | Order {@} / Visit { int64 id = 1; int64 page = 2; } / Order {@ bool b = 3;}
          0 | package a; Order {@} Refund {@} / package b; Order {@} Refund {@} / package b; Order {@} Refund {$}
          0 | package a; Order {@} Refund {@} / package b; Refund {@} / package b; Refund {$}
          2 | Order {$} / Order {@} / Refund {@} Order {@}
          """)
  void typesComeAndGoWithoutAQuestion(int version, String history) {
    assertThat(amountIn(version, versionsIn(history))).isEqualTo(new FieldHistory("amount"));
  }

  @Test
  void anOnlyTwinIsFollowedWithoutAQuestion() {
    FieldHistory amount =
        afterRenames("message Order { @ }", "@", "message Visit { int64 id = 1; int64 page = 2; }");
    assertThat(amount.later()).containsExactly("cents");
    assertThat(amount.doubtful()).isEmpty();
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
