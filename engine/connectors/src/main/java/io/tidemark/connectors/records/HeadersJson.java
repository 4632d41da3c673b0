package io.tidemark.connectors.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Utf8;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Spells a record's headers as a JSON object. Of several with one name, the last counts. */
final class HeadersJson {
  /** Spelled out, headers take many times the memory that their record was granted. */
  private static final int MAX_BYTES = 1 << 20;

  private HeadersJson() {}

  /** Throws a {@link SqlException} if the headers are damaged or too large. */
  static String of(RawRecord record) {
    Map<String, @Nullable String> headers = new HashMap<>();
    if (record.headerBytes() > MAX_BYTES
        || !record.forEachHeader(
            (name, value) -> headers.put(text(name), value == null ? null : text(value)))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "the record's headers are damaged or have over 1 MiB");
    }
    return JsonMapper.shared().writeValueAsString(headers);
  }

  /** Bytes that are no text are written as a {@code bytea} is. So is text that looks like one. */
  private static String text(ByteBuffer buffer) {
    byte[] bytes = Utils.toArray(buffer);
    String text = new String(bytes, UTF_8);
    return Utf8.isValid(bytes, 0, bytes.length) && text.indexOf(0) < 0 && !text.startsWith("\\x")
        ? text
        : "\\x" + HexFormat.of().formatHex(bytes);
  }
}
