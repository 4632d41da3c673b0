package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Column;
import io.tidemark.types.JsonParser;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StringSignsTest {
  private static final List<String> PIECES =
      List.of(
          "{", "}", "[", "]", "\"", " ", "\n", "\t", "-", "0", "12", ".5", "e", "E-3", "e+1",
          "true", "false", "null", "a", ",", "\"a\":1");

  private static final StringSigns OF_DOC = signsOf("the_doc", SqlType.JSONB);
  private static final StringSigns OF_DOCS = signsOf("docs", SqlType.arrayOf(SqlType.JSONB));
  private static final List<String> NAMES = List.of("the_doc", "theDoc", "THE-DOC");

  private final Random random = new Random(1);

  @Test
  void noStringThatHoldsJsonIsMissedInAnySpellingOrPlace() {
    int documents = 0;
    for (int i = 0; i < 50_000; i++) {
      String text =
          random
              .ints(1 + random.nextInt(4), 0, PIECES.size())
              .mapToObj(PIECES::get)
              .collect(Collectors.joining());
      if (!isJson(text)) {
        continue;
      }
      boolean isElement = random.nextInt(4) == 0;
      StringSigns signs = isElement ? OF_DOCS : OF_DOC;
      String event =
          (isElement ? "{\"%s\":1,%s\"%s\"%s:[null,%s\"%s\"]}" : "{\"%s\":1,%s\"%s\"%s:%s\"%s\"}")
              .formatted(
                  "k".repeat(random.nextInt(9)),
                  space(),
                  spelled(isElement ? "docs" : NAMES.get(random.nextInt(NAMES.size()))),
                  space(),
                  space(),
                  spelled(text));
      byte[] bytes = (event + " ".repeat(random.nextInt(30))).getBytes(UTF_8);
      assertThat(signs.mayHoldJson(bytes, 0, event.length())).as(event).isTrue();
      if ("{[\"".indexOf(text.strip().charAt(0)) >= 0) {
        documents++;
        assertThat(StringSigns.needCloserLook(bytes, 0, event.length())).as(event).isTrue();
        assertThat(signs.mayHoldDocument(bytes, 0, event.length())).as(event).isTrue();
      }
    }
    assertThat(documents).isGreaterThan(100);
  }

  @Test
  void ordinaryEventsAreDecodedOnlyOnce() {
    byte[] event =
        """
        {"name": "\\u00c9ve", "time": "2027-01-04T22:00:00Z", "day": "2027-01-04", "lines": [{"n": 1}, "x"],
         "title": "[SALE] cup", "path": "\\/cups", "body": "{\\"the_doc\\": \\"[1]\\"}", "the_doc": {"zip": "12345"}}
        """
            .getBytes(UTF_8);
    assertThat(OF_DOC.mayHoldJson(event, 0, event.length)).isFalse();
    assertThat(OF_DOC.mayHoldDocument(event, 0, event.length)).isFalse();
  }

  @Test
  void theQuickestTestPassesOrdinaryEventsAndFindsDebeziumsFields() {
    assertThat(needsCloserLook("{\"az\": \"09\", \"AZ\":[\"-1\",\"\"],\"_id\":{\"d\":\"é\"}}"))
        .isFalse();
    assertThat(needsCloserLook("{\"a\":\"12\",\"__op\":\"c\"}")).isTrue();
  }

  private static boolean needsCloserLook(String event) {
    byte[] bytes = event.getBytes(UTF_8);
    return StringSigns.needCloserLook(Arrays.copyOf(bytes, 2 * bytes.length), 0, bytes.length);
  }

  private static StringSigns signsOf(String name, SqlType type) {
    return new StringSigns(List.of(new Column(name, type)));
  }

  private String space() {
    return List.of("", "", " ", "\n\t").get(random.nextInt(4));
  }

  private String spelled(String text) {
    return text.chars()
        .mapToObj(letter ->
            random.nextInt(8) == 0
                ? "\\u%04x".formatted(letter)
                : Character.toString(letter)
                    .replace("\"", "\\\"")
                    .replace("\n", "\\n")
                    .replace("\t", "\\t"))
        .collect(Collectors.joining());
  }

  private static boolean isJson(String text) {
    try {
      JsonParser.check(text.getBytes(UTF_8), 0, text.length());
      return true;
    } catch (SqlException _) {
      return false;
    }
  }
}
