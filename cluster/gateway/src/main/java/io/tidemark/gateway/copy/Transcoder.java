package io.tidemark.gateway.copy;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Turns data of another encoding, in chunks that may end inside a character, into UTF-8. */
final class Transcoder {
  private final CharsetDecoder decoder;
  private final Consumer<byte[]> sink;
  private final CharBuffer text = CharBuffer.allocate(4096);
  private ByteBuffer rest = ByteBuffer.allocate(0);

  Transcoder(Charset encoding, Consumer<byte[]> sink) {
    decoder = encoding.newDecoder();
    this.sink = sink;
  }

  /** Returns false at bytes that the encoding lacks. The sink has then got all before them. */
  boolean read(byte[] chunk, boolean last) {
    rest = ByteBuffer.allocate(rest.remaining() + chunk.length).put(rest).put(chunk).flip();
    CoderResult result;
    do {
      result = decoder.decode(rest, text.clear(), last);
      sink.accept(text.flip().toString().getBytes(StandardCharsets.UTF_8));
    } while (result.isOverflow());
    return !result.isError();
  }
}
