package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.JsonParser;
import io.tidemark.types.SqlException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class StringSignsTest {
  private static final List<String> PIECES =
      List.of(
          "{", "}", "[", "]", "\"", " ", "\n", "\t", "-", "0", "12", ".5", "e", "E-3", "e+1",
          "true", "false", "null", "a", ",", "\"a\":1");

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
      String event = "{\"%s\":\"%s\"}".formatted("k".repeat(random.nextInt(9)), spelled(text));
      byte[] bytes = (event + " ".repeat(random.nextInt(30))).getBytes(UTF_8);
      assertThat(StringSigns.mayHoldJson(bytes, 0, event.length(), true)).as(event).isTrue();
      if ("{[\"".indexOf(text.strip().charAt(0)) >= 0) {
        documents++;
        assertThat(StringSigns.needCloserLook(bytes, 0, event.length())).as(event).isTrue();
        assertThat(StringSigns.mayHoldJson(bytes, 0, event.length(), false)).as(event).isTrue();
      }
    }
    assertThat(documents).isGreaterThan(100);
  }

  @Test
  void ordinaryEventsAreDecodedOnlyOnce() {
    byte[] event =
        """
        {"name": "\\u00c9ve", "time": "2027-01-04T22:00:00Z", "day": "2027-01-04", "lines": [{"n": 1}, "x"]}
        """
            .getBytes(UTF_8);
    assertThat(StringSigns.mayHoldJson(event, 0, event.length, true)).isFalse();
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
