package io.tidemark.connectors.json;

import static io.tidemark.connectors.json.Tokens.DECLINED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** A stretch of bytes that should hold one JSON value, without the white space around it. */
final class JsonValue {
  private static final byte[] NULL_TEXT = "null".getBytes(UTF_8);
  static final JsonValue NULL = new JsonValue(NULL_TEXT, 0, NULL_TEXT.length);

  final byte[] bytes;
  final int from;
  final int end;

  /** A field of an object. */
  record Member(String name, JsonValue value) {}

  JsonValue(byte[] bytes, int from, int end) {
    this.bytes = bytes;
    this.from = Tokens.skipSpace(bytes, from, end);
    int last = end;
    while (last > this.from && Tokens.isSpace(bytes[last - 1])) {
      last--;
    }
    this.end = last;
  }

  /** Returns the last field of that name, or JSON's null. */
  static JsonValue field(List<Member> members, String name) {
    for (Member member : members.reversed()) {
      if (member.name.equals(name)) {
        return member.value;
      }
    }
    return NULL;
  }

  boolean startsWith(char first) {
    return from < end && bytes[from] == first;
  }

  boolean isNull() {
    return hasText(NULL_TEXT);
  }

  boolean hasText(byte[] text) {
    return Arrays.equals(text, 0, text.length, bytes, from, end);
  }

  byte[] copy() {
    return Arrays.copyOfRange(bytes, from, end);
  }

  /** Returns the fields in order, or null unless this is an object of at most 32 levels. */
  @Nullable List<Member> members() {
    Tokens tokens = new Tokens();
    List<Member> members = new ArrayList<>();
    if (Tokens.closes(bytes, Tokens.expect(bytes, from, end, '{'), end)) {
      return members;
    }
    for (int at = from; at == from || !Tokens.closes(bytes, at, end); ) {
      int nameStart = Tokens.nameStart(bytes, at, end, at == from ? '{' : ',');
      int nameEnd = tokens.stringEnd(bytes, nameStart, end);
      int colon = Tokens.expect(bytes, nameEnd, end, ':');
      at = tokens.valueEnd(bytes, colon, end, 0);
      if (at == DECLINED) {
        return null;
      }
      String name = new JsonValue(bytes, nameStart - 1, nameEnd).text();
      members.add(new Member(name, new JsonValue(bytes, colon, at)));
    }
    return members;
  }

  /** Returns the elements of a well-formed array. Any other value has none. */
  List<JsonValue> elements() {
    return Json.of(bytes, from, end).elements().stream()
        .map(element -> new JsonValue(bytes, element.from, element.to))
        .toList();
  }

  /** Returns what a well-formed string holds, or any other value as it is written. */
  String text() {
    if (!startsWith('"')) {
      return new String(bytes, from, end - from, UTF_8);
    }
    String inside = new String(bytes, from + 1, end - from - 2, UTF_8);
    return inside.indexOf('\\') < 0 ? inside : tree().asString("");
  }

  /** Returns the whole value, or a missing node if it is not JSON. */
  JsonNode tree() {
    try {
      return JsonMapper.shared().readTree(new String(bytes, from, end - from, UTF_8));
    } catch (JacksonException | NumberFormatException _) {
      return MissingNode.getInstance();
    }
  }
}
