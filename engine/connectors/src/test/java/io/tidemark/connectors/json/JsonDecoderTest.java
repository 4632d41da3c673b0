package io.tidemark.connectors.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Received;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonDecoderTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("name", SqlType.TEXT),
          new Column("price", SqlType.numeric(20, 2)),
          new Column("a_rather_long_name_for_a_time", SqlType.TIMESTAMPTZ),
          new Column("ok", SqlType.BOOLEAN));
  private static final List<SqlType> TYPES = COLUMNS.stream().map(Column::type).toList();
  private static final BitSet ALL = BitSet.valueOf(new long[] {0b11111});
  private static final List<String> SAMPLES =
      List.of(
          "{'id':81234567,'name':'lamp','price':19.99,'ok':true}",
          "{'id':-1234567890123,'name':null,'extra':1.5e-3,'ok':false}",
          " { 'ID' : '7' , 'name' : 'größe 字' , 'more' : 'x' }\n",
          "{'a_rather_long_name_for_a_time':'2027-01-04T22:00:00.123Z','Id':0,'id':10}",
          "{'x':[[],{},{'a\\\\':[true ,'\\u00e9\\/é'],'b':-0}],'name':[1,{'c':null}]}",
          "{'name':'a\\nb','nested':{'id':[1,2]},'price':1E2}");

  private final JsonDecoder decoder = new JsonDecoder(COLUMNS, ALL);

  @Test
  void orderSpaceCaseAndUnknownFieldsDoNotMatter() {
    assertThat(read("{'id':1,'name':'a'}")).isEqualTo("(1, a, null, null, null)");
    assertThat(read("\t{ 'NAME' : 'a',\n'x':[{'id':5}], 'Id': 1 } "))
        .isEqualTo("(1, a, null, null, null)");
    assertThat(read("{}")).isEqualTo("(null, null, null, null, null)");
  }

  @Test
  void anExactNameBeatsOneThatDiffersInCaseAndOtherwiseTheLastWins() {
    assertThat(read("{'id':1,'ID':2}")).startsWith("(1,");
    assertThat(read("{'ID':'bad','id':1}")).startsWith("(1,");
    assertThat(read("{'id':1,'id':2}")).startsWith("(2,");
    assertThat(read("{'id':1,'id':null}")).startsWith("(null,");
  }

  @Test
  void numbersMayBeQuotedAndNumericsAreExact() {
    assertThat(read("{'id':'9007199254740993','price':123456789012345678.905}"))
        .isEqualTo("(9007199254740993, null, 123456789012345678.91, null, null)");
    assertThat(read("{'price':'1e2'}")).contains("100.00");
  }

  @Test
  void aByteOrderMarkAndLineEndsDoNotMatter() {
    assertThat(read("\uFEFF{\r\n'id':1,\r\n'name':{'a':2}}\r\n"))
        .isEqualTo("(1, {\"a\":2}, null, null, null)");
  }

  @Test
  void aDateMayNameItsMonthButNotLeaveItInDoubt() {
    for (String text :
        List.of("Mon, 04 Jan 2027 22:00:00 GMT", "January 4, 2027 10:00 PM", "4-jan-2027 22:00")) {
      assertThat(read("{'a_rather_long_name_for_a_time':'" + text + "'}"))
          .contains("2027-01-04 22:00:00+00");
    }
    assertThat(read("{'a_rather_long_name_for_a_time':'04/01/2027'}"))
        .contains("the day or the month first");
  }

  @Test
  void timestampsAreIsoOrPostgresText() {
    for (String text : List.of("2027-01-04T22:00:00.5Z", "2027-01-04 23:00:00.5+01")) {
      assertThat(read("{'a_rather_long_name_for_a_time':'" + text + "'}"))
          .contains("2027-01-04 22:00:00.5+00");
    }
  }

  @Test
  void aTextColumnTakesEscapesAndTheJsonOfOtherValues() {
    assertThat(read("{'n\\u0061me':'\\ud83d\\ude00\\t'}")).contains("😀\t");
    assertThat(read("{'id':1,'name':{'a': [1]},'ok':true}")).contains(", {\"a\": [1]}, ");
    assertThat(read("{'name':1.50}")).contains(", 1.50, ");
  }

  @Test
  void whatIsNotOneWholeObjectIsRejected() {
    for (String event :
        List.of(
            "",
            "}",
            "null",
            "[{'id':1}]",
            "{'id':1",
            "{'id':1,}",
            "{'id':01}",
            "{'id':1} x",
            "{'id':1}{'id':2}",
            "{'id':1}}",
            "{'name':'a}",
            "{'name':'a\nb'}",
            "{id:1}",
            "{'x':" + "[".repeat(100_000))) {
      assertThat(read(event)).as(event).matches("(?s)(invalid JSON|the event is not).*");
    }
  }

  @Test
  void aValueThatDoesNotFitItsColumnRejectsTheEventAndNamesTheColumn() {
    assertThat(read("{'id':1.5}")).startsWith("column \"id\"");
    assertThat(read("{'id':''}")).startsWith("column \"id\"");
    assertThat(read("{'id':9223372036854775808}")).contains("out of range");
    assertThat(read("{'price':1e30}")).contains("numeric field overflow");
    assertThat(read("{'name':'\\u0000'}")).startsWith("column \"name\"");
    assertThat(read("{'name':'\\ud83d'}")).contains("surrogate");
  }

  @Test
  void aRejectedEventLeavesNothingInTheBatch() {
    add(decoder, bytes("{'id':1,'name':'a'}"));
    add(decoder, bytes("{'name':'b','ok':'perhaps'}"));
    add(decoder, bytes("{'id':3,'price':1}"));
    assertThat(flush(decoder))
        .containsExactly("(1, a, null, null, null)", "(3, null, 1.00, null, null)");
  }

  @Test
  void onDamagedEventsTheScannerAgreesWithJacksonWhateverItHasLearned() {
    Random random = new Random(7);
    ColumnNames names = new ColumnNames(COLUMNS);
    PredictingScanner scanner = new PredictingScanner(names);
    int accepted = 0;
    for (int round = 0; round < 100_000; round++) {
      byte[] event = damaged(random);
      byte[] neighbour = damaged(random);
      byte[] both =
          ByteBuffer.allocate(event.length + neighbour.length).put(event).put(neighbour).array();
      FieldTexts scanned = new FieldTexts(COLUMNS.size());
      FieldTexts parsed = new FieldTexts(COLUMNS.size());
      String text = new String(event, StandardCharsets.UTF_8);

      boolean accepts = scanner.scan(both, 0, event.length, scanned);
      assertThat(new PredictingScanner(names).scan(event, 0, event.length, parsed))
          .as(text)
          .isEqualTo(accepts);
      if (accepts) {
        accepted++;
        assertThat(new GeneralParser(names).parse(event, 0, event.length, parsed))
            .as(text)
            .isNull();
        assertThat(valuesOf(scanned)).as(text).isEqualTo(valuesOf(parsed));
      }
    }
    assertThat(accepted).isGreaterThan(20_000);
  }

  @Test
  void theSameEventsAreRejectedWhicheverColumnsAreWanted() {
    Random random = new Random(8);
    JsonDecoder narrow = new JsonDecoder(COLUMNS, new BitSet());
    for (int round = 0; round < 20_000; round++) {
      byte[] event = damaged(random);
      assertThat(add(narrow, event)).isEqualTo(add(decoder, event));
    }
    List<Integer> sizes = new ArrayList<>();
    narrow.flush(batch -> Stream.of(batch.columns()).forEach(column -> sizes.add(column.size)));
    assertThat(sizes).containsOnly(flush(decoder).size());
  }

  @Test
  void integersOfEveryLengthAreReadExactly() {
    Random random = new Random(9);
    for (int round = 0; round < 5000; round++) {
      long id = random.nextLong() >> random.nextInt(Long.SIZE);
      assertThat(read("{'id':" + id + "}")).startsWith("(" + id + ",");
    }
  }

  private static byte[] damaged(Random random) {
    byte[] event = bytes(SAMPLES.get(random.nextInt(SAMPLES.size())));
    byte[] alphabet = bytes("{}[]':, \n\0\\.-+eE019ntfuÿ");
    for (int edits = random.nextInt(3); edits > 0; edits--) {
      event[random.nextInt(event.length)] =
          random.nextInt(4) == 0
              ? (byte) random.nextInt()
              : alphabet[random.nextInt(alphabet.length)];
    }
    return random.nextInt(8) == 0 ? Arrays.copyOf(event, random.nextInt(event.length)) : event;
  }

  private static List<String> valuesOf(FieldTexts texts) {
    List<String> values = new ArrayList<>();
    for (int i = 0; i < texts.starts.length; i++) {
      int start = texts.starts[i];
      values.add(
          start == FieldTexts.NULL
              ? null
              : new String(texts.bytes, start, texts.ends[i] - start, StandardCharsets.ISO_8859_1));
    }
    return values;
  }

  /** Returns the row, or the reason for rejecting the event. */
  private String read(String event) {
    String reason = add(decoder, bytes(event));
    return reason != null ? reason : flush(decoder).getFirst();
  }

  private static byte[] bytes(String event) {
    return event.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  private static String add(JsonDecoder decoder, byte[] event) {
    return decoder.add(event, 0, event.length);
  }

  private static List<String> flush(JsonDecoder decoder) {
    Received received = new Received(TYPES);
    decoder.flush(received::events);
    return received.rows;
  }
}
