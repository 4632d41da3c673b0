package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.FieldMatcher.Likeness;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/** Reads any event with a Jackson parser of its own, so that it cannot run into its neighbours. */
final class GeneralParser {
  private static final int MAX_BYTES_PER_CHAR = 3;

  // A shared table of names can overflow, which would make one event's fate depend on others.
  static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          // The faster readers know no such limits, and all must agree.
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private final ColumnNames names;
  private final StrictUtf8 utf8 = new StrictUtf8();
  private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
  private ByteBuffer values = ByteBuffer.allocate(0);

  GeneralParser(ColumnNames names) {
    this.names = names;
  }

  /** Returns why the event is not a JSON object, or null once it has filled in the texts. */
  @Nullable String parse(byte[] bytes, int from, int end, FieldTexts texts) {
    CharBuffer event = begin(bytes, from, end, texts);
    if (event == null) {
      return "the event is not valid UTF-8";
    }
    try (JsonParser parser = open(event)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return parser.currentToken() == JsonToken.VALUE_NULL && parser.nextToken() == null
            ? JsonDecoder.NULL_EVENT
            : "the event is not a JSON object";
      }
      for (String name; (name = parser.nextName()) != null; ) {
        ColumnNames.Match match = names.find(name);
        texts.signs |= match.signs();
        JsonToken token = parser.nextToken();
        if (match.column() < 0) {
          parser.skipChildren();
          continue;
        } else if (token == JsonToken.VALUE_NULL) {
          texts.set(match.column(), match.likeness(), FieldTexts.NULL, 0);
          continue;
        }
        int start = values.position();
        if (encoder
            .reset()
            .encode(textOf(parser, event, match.takesJson()), values, true)
            .isError()) {
          return "field \"" + name + "\" holds half of a surrogate pair";
        }
        texts.set(match.column(), match.likeness(), start, values.position());
      }
      return parser.nextToken() == null ? null : "invalid JSON: text follows the object";
    } catch (JacksonException e) {
      // Jackson's advice is about settings that users do not have.
      return "invalid JSON: "
          + e.getOriginalMessage().replaceFirst(": enable `.*| \\(not recognized as one.*", "");
    }
  }

  /** Returns whether the bytes are one JSON string, which then is the first column's text. */
  boolean parseString(byte[] bytes, int from, int end, FieldTexts texts) {
    CharBuffer event = begin(bytes, from, end, texts);
    if (event == null) {
      return false;
    }
    try (JsonParser parser = open(event)) {
      boolean read =
          parser.nextToken() == JsonToken.VALUE_STRING
              && !encoder.reset().encode(textOf(parser, event, false), values, true).isError();
      texts.set(0, Likeness.EXACT, 0, values.position());
      return read && parser.nextToken() == null;
    } catch (JacksonException _) {
      return false;
    }
  }

  private @Nullable CharBuffer begin(byte[] bytes, int from, int end, FieldTexts texts) {
    if (values.capacity() < end - from + MAX_BYTES_PER_CHAR) {
      values = ByteBuffer.allocate(end - from + MAX_BYTES_PER_CHAR);
    }
    values.clear();
    texts.clear();
    texts.bytes = values.array();
    return utf8.decode(bytes, from, end);
  }

  private static JsonParser open(CharBuffer event) {
    // A byte-order mark becomes white space.
    if (event.limit() > 0 && event.get(0) == '\uFEFF') {
      event.put(0, ' ');
    }
    return JSON.createParser(ObjectReadContext.empty(), event.array(), 0, event.limit());
  }

  /** Returns a scalar's text, or the JSON of an object or array as it was written. */
  private static CharBuffer textOf(JsonParser parser, CharBuffer event, boolean keepsQuotes) {
    if (keepsQuotes && parser.currentToken() == JsonToken.VALUE_STRING) {
      int quote = (int) parser.currentTokenLocation().getCharOffset();
      parser.finishToken();
      return event.slice(quote, (int) parser.currentLocation().getCharOffset() - quote);
    } else if (!parser.currentToken().isStructStart()) {
      return CharBuffer.wrap(
          parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength());
    }
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren();
    int end = (int) parser.currentTokenLocation().getCharOffset() + 1;
    return event.slice(start, end - start);
  }
}
