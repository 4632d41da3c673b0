package io.tidemark.bench.wire;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Writes a client's messages. Parameters and results are text. */
public final class Messages {
  private static final int PROTOCOL_3_0 = 3 << 16;
  private static final int TLS_REQUEST = 80877103;

  private Messages() {}

  static void askForTls(ByteBuf out) {
    out.writeInt(2 * Integer.BYTES).writeInt(TLS_REQUEST);
  }

  static void firstProof(ByteBuf out, String mechanism, String message) {
    int start = begin(out, 'p');
    string(out, mechanism);
    out.writeInt(message.length()).writeCharSequence(message, StandardCharsets.US_ASCII);
    end(out, start);
  }

  static void lastProof(ByteBuf out, String message) {
    int start = begin(out, 'p');
    out.writeCharSequence(message, StandardCharsets.US_ASCII);
    end(out, start);
  }

  static void startup(ByteBuf out) {
    int start = out.writerIndex();
    out.writeInt(0).writeInt(PROTOCOL_3_0);
    for (String word : List.of("user", Gateway.ACCOUNT, "database", Gateway.ACCOUNT, "")) {
      string(out, word);
    }
    end(out, start);
  }

  /** Prepares a statement. A {@link #sync} must follow. */
  public static void parse(ByteBuf out, String name, String sql, int[] parameterTypes) {
    int start = begin(out, 'P');
    string(out, name);
    string(out, sql);
    out.writeShort(parameterTypes.length);
    for (int type : parameterTypes) {
      out.writeInt(type);
    }
    end(out, start);
  }

  /** Runs a prepared statement. */
  public static void execute(ByteBuf out, String name, List<String> parameters) {
    int start = begin(out, 'B');
    string(out, "");
    string(out, name);
    out.writeShort(0).writeShort(parameters.size());
    for (String parameter : parameters) {
      out.writeInt(parameter.length()).writeCharSequence(parameter, StandardCharsets.US_ASCII);
    }
    end(out.writeShort(0), start);
    start = begin(out, 'E');
    string(out, "");
    end(out.writeInt(0), start);
    sync(out);
  }

  public static void query(ByteBuf out, String sql) {
    int start = begin(out, 'Q');
    string(out, sql);
    end(out, start);
  }

  public static void sync(ByteBuf out) {
    end(out, begin(out, 'S'));
  }

  private static int begin(ByteBuf out, char type) {
    return out.writeByte(type).writeInt(0).writerIndex() - Integer.BYTES;
  }

  private static void end(ByteBuf out, int start) {
    out.setInt(start, out.writerIndex() - start);
  }

  private static void string(ByteBuf out, String text) {
    out.writeCharSequence(text, StandardCharsets.UTF_8);
    out.writeByte(0);
  }
}
