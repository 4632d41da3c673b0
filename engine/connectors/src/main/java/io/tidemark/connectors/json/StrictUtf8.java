package io.tidemark.connectors.json;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Decodes UTF-8 into a reusable buffer, and replaces nothing. */
final class StrictUtf8 {
  private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
  private CharBuffer chars = CharBuffer.allocate(256);

  /** Returns null if the bytes are not UTF-8. The next call overwrites the result. */
  @Nullable CharBuffer decode(byte[] bytes, int from, int end) {
    if (chars.capacity() < end - from) {
      chars = CharBuffer.allocate(end - from);
    }
    ByteBuffer input = ByteBuffer.wrap(bytes, from, end - from);
    return decoder.reset().decode(input, chars.clear(), true).isError() ? null : chars.flip();
  }
}
