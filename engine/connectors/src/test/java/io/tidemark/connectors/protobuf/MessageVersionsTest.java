package io.tidemark.connectors.protobuf;

import static org.assertj.core.api.Assertions.assertThat;

import com.squareup.wire.schema.internal.parser.MessageElement;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.registry.ColumnAliases;
import io.tidemark.connectors.registry.FieldHistory;
import io.tidemark.connectors.registry.LateRenames;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.DecodingVersion;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No name from another message fills a column, and each that could be a rename raises a doubt. */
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
    assertThat(amount.doubtful()).contains("cents");
    assertThat(amount.later()).isEmpty();
  }

  @Test
  void evenAnOnlyTwinIsNotFollowed() {
    FieldHistory amount = afterRenames("message Order { @ }", "@", "");
    assertThat(amount.later()).isEmpty();
    assertThat(amount.doubtful()).containsOnly("cents");
  }

  /**
   * Each row has a subject's versions, the columns, and those for which a record of the first
   * version's first message stops the source. A field's number is its place.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Order(id,amount) > Sale(id,amount) Order(id,amount) > Sale(id,cents)                    | id cents        | cents
          Order(id,amount) > Sale(id,amount) Order(id,amount) > Sale(id,cents)                    | id amount cents | cents
          Order(id,amount) > Sale(id,cents) Order(id,amount) > Sale(id,cents)                     | id amount cents | cents
          Order(id,amount) > Sale(id,cents) Order(id,amount)                                      | id cents        | cents
          Order(id,amount) > Sale(id,amount) > Order(id,cents)                                    | id cents        | cents
          Order(id,amount) > Sale(id,amount) Order(string:url) > Sale(id,cents) Order(string:url) | id amount cents | cents
          Order(id,amount,n) > Sale(id,amount) Return(id,amount,n) > Sale(id,cents) Return(id,amount,n) | id cents  | cents
          Order(id,amount) > Sale(id,,amount) > Sale(id,,net) > Deal(net) > Deal(cents)           | id amount cents | cents
          Order(id,amount) > Visit(string:url,,,string:cents)                                     | id cents        | cents
          Order(id,amount) > Order(id,cents)                                                      | id cents        | ''
          Order(id,note) > Order(id,note,cents)                                                   | id cents        | ''
          Order(id,Line:line) Line(cents) > Order(id,Line:line,cents) Line(cents)                 | id cents        | ''
          Order(id,note,Line:line) Line(cents)                                                    | id cents        | ''
          Order(id,amount) > Sale(id,amount,cents)                                                | id amount cents | ''
          Order(id,amount) Refund(id,fee)                                                         | id amount fee   | ''
          Order(id,amount) > Order(id,amount) Refund(id,fee)                                      | id amount fee   | ''
          Order(id,amount) > Refund(id,fee) > Order(id,amount)                                    | id amount fee   | ''
          Order(id,amount) > Sale(id,amount)                                                      | id cents        | ''
          Order(id,amount,qty) > Order(id,amount,qty) Refund(id,why,amount) > Order(id,amount,qty) Refund(id,why,refunded) > Refund(id,why,refunded) | id amount qty refunded | refunded
          Order(id,price) Quote(id,x,price) > Order(id,price) Quote(id,x,amount) > Order(id,price) > Order(id,price) Refund(id,a,b,amount) | id price amount | amount
          Order(id,price,Line:line) Line(price) > Order(id,price,Line:line) Line(amount) > Order(id,price) > Order(id,price) Refund(id,a,b,amount) | id price amount | amount
          Order(id,price) Refund(id,a,amount) > Order(id,price,Line:line) Refund(id,a,amount) Line(amount) > Order(id,price,Line:line) Refund(id,a,amount) Line(price) > Order(id,price,Line:line) Line(price) | id price amount | amount
          Order(id,amount,qty) > Visit(string:url) > Refund(id,string:why,amount) > Refund(id,string:why,refunded) | id amount refunded | refunded
          Order(id,price,Fee:fee) Fee(price) > Order(id,price,Fee:fee) Fee(amount) > Order(id,price,,amount) > Order(id,,,amount) | id price amount | ''
          """)
  void aRecordStopsTheSourceIfAnotherMessageMayHaveRenamedItsField(
      String history, String names, String doubted) {
    List<String> texts = Stream.of(history.split(" > ")).map(MessageVersionsTest::fileOf).toList();
    var first = (MessageElement) ProtoSchema.parse(texts.getFirst()).getTypes().getFirst();
    List<Column> columns =
        Stream.of(names.split(" ")).map(name -> new Column(name, SqlType.BIGINT)).toList();
    Relation.Source source = Sources.source(columns, "format=protobuf");
    DecodingRules rules =
        DecodingRules.of(
            new SourceOptions(source.options()), source, Set.of(), false, DecodingVersion.V5);

    String reason =
        new LateRenames(columns, rules, ColumnAliases.NONE, _ -> false)
            .reasonToStop(
                List.copyOf(new MessageVersions(texts).fieldsOf(first.getName(), first).values()));

    assertThat(reason == null ? "" : reason.split("\"", -1)[1]).isEqualTo(doubted);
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
}
