package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Speaks the protocol message by message, and renders each answer as a short line of text. */
final class WireClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream in;
  private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
  private long cancelKey;
  private String lastRoutine = "";
  private String lastMessage = "";

  WireClient(InetSocketAddress address) throws IOException {
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(20_000);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** Encodes strings with their final zero, and numbers by the width of their Java type. */
  static byte[] encode(Object... fields) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (Object field : fields) {
      bytes.writeBytes(
          switch (field) {
            case String text -> (text + "\0").getBytes(StandardCharsets.UTF_8);
            case Character letter -> new byte[] {(byte) letter.charValue()};
            case Short number -> ByteBuffer.allocate(2).putShort(number).array();
            case Integer number -> ByteBuffer.allocate(4).putInt(number).array();
            case Long number -> ByteBuffer.allocate(8).putLong(number).array();
            default -> (byte[]) field;
          });
    }
    return bytes.toByteArray();
  }

  WireClient raw(Object... fields) {
    unsent.writeBytes(encode(fields));
    return this;
  }

  WireClient untyped(Object... fields) {
    byte[] body = encode(fields);
    return raw(body.length + 4, body);
  }

  WireClient message(char type, Object... fields) {
    return raw(type).untyped(fields);
  }

  WireClient startup(String user) {
    return untyped(3 << 16, "user", user, "");
  }

  WireClient parse(String name, String sql) {
    return message('P', name, sql, (short) 0);
  }

  WireClient bind(String portal, String statement, String... parameters) {
    List<Object> fields =
        new ArrayList<>(List.of(portal, statement, (short) 0, (short) parameters.length));
    for (String parameter : parameters) {
      byte[] text = parameter.getBytes(StandardCharsets.UTF_8);
      fields.addAll(List.of(text.length, text));
    }
    fields.add((short) 0);
    return message('B', fields.toArray());
  }

  WireClient execute(String portal, int maxRows) {
    return message('E', portal, maxRows);
  }

  /** Adds Parse, Bind and Execute without names. */
  WireClient run(String sql) {
    return parse("", sql).bind("", "").execute("", 0);
  }

  List<String> sync() throws IOException {
    return message('S').untilReady();
  }

  List<String> query(String sql) throws IOException {
    return message('Q', sql).untilReady();
  }

  /** Returns the first row's text. */
  String value(String sql) throws IOException {
    List<String> answer = query(sql);
    assertThat(answer).element(1).asString().startsWith("row ");
    return answer.get(1).substring("row ".length());
  }

  void send() throws IOException {
    unsent.writeTo(socket.getOutputStream());
    unsent.reset();
  }

  void sendByteByByte() throws IOException {
    socket.setTcpNoDelay(true);
    for (byte b : unsent.toByteArray()) {
      socket.getOutputStream().write(b);
    }
    unsent.reset();
  }

  List<String> untilReady() throws IOException {
    List<String> answers = new ArrayList<>();
    do {
      answers.add(next());
    } while (!answers.getLast().startsWith("ready") && !answers.getLast().equals("closed"));
    return answers;
  }

  char nextByte() throws IOException {
    send();
    return (char) in.readByte();
  }

  String next() throws IOException {
    try {
      char type = nextByte();
      return render(type, ByteBuffer.wrap(in.readNBytes(in.readInt() - 4)));
    } catch (EOFException e) {
      return "closed";
    }
  }

  long cancelKey() {
    return cancelKey;
  }

  /** Sends a cancel request on a connection of its own, and waits for that to be closed. */
  void cancel(long key) throws IOException {
    try (WireClient other = new WireClient((InetSocketAddress) socket.getRemoteSocketAddress())) {
      assertThat(other.untyped(80877102, key).next()).isEqualTo("closed");
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String render(char type, ByteBuffer body) {
    return switch (type) {
      case '1' -> "parsed";
      case '2' -> "bound";
      case 'C' -> string(body);
      case 'D' -> "row " + row(body);
      case 'E' -> error(body);
      case 'G' -> "copy in";
      case 'H' -> "copy out";
      case 'I' -> "empty";
      case 'K' -> {
        cancelKey = body.getLong();
        yield "key";
      }
      case 'S' -> string(body) + "=" + string(body);
      case 'T' -> "columns";
      case 'Z' -> "ready " + (char) body.get();
      case 'c' -> "copy done";
      case 'd' -> StandardCharsets.UTF_8.decode(body).toString();
      case 's' -> "suspended";
      default -> String.valueOf(type);
    };
  }

  /** Returns the routine that the last error named, or nothing. */
  String lastRoutine() {
    return lastRoutine;
  }

  String lastMessage() {
    return lastMessage;
  }

  private String error(ByteBuffer body) {
    Map<Character, String> fields = new HashMap<>();
    for (byte code = body.get(); code != 0; code = body.get()) {
      fields.put((char) code, string(body));
    }
    lastRoutine = fields.getOrDefault('R', "");
    lastMessage = fields.getOrDefault('M', "");
    return fields.get('S')
        + " "
        + fields.get('C')
        + (fields.containsKey('D') ? " with detail" : "");
  }

  private static String row(ByteBuffer body) {
    List<String> values = new ArrayList<>();
    for (int left = body.getShort(); left > 0; left--) {
      int length = body.getInt();
      values.add(length < 0 ? "NULL" : text(body, length));
    }
    return String.join("|", values);
  }

  private static String string(ByteBuffer body) {
    int length = 0;
    while (body.get(body.position() + length) != 0) {
      length++;
    }
    return text(body, length + 1).substring(0, length);
  }

  private static String text(ByteBuffer body, int length) {
    byte[] bytes = new byte[length];
    body.get(bytes);
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}
