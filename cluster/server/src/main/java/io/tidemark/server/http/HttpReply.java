package io.tidemark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

/** An answer to an HTTP request. */
record HttpReply(int status, String type, byte[] body) {
  static HttpReply text(int status, String line) {
    return new HttpReply(status, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
  }
}
