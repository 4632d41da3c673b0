package io.tidemark.gateway.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.gateway.copy.CopyWriter;
import io.tidemark.gateway.format.BinaryFormat;
import io.tidemark.gateway.format.RowSize;
import io.tidemark.gateway.session.Session;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.WireType;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the server's messages into a buffer. */
abstract class MessageWriter {
  private static final ThreadLocal<BytesVector> SCRATCH =
      ThreadLocal.withInitial(CopyWriter::newRowText);

  ByteBuf out = Unpooled.EMPTY_BUFFER;

  /** Where the last whole message ends. An error may interrupt the one after it. */
  int complete;

  /** Is called for the first message after {@link #out} has been emptied. */
  abstract ByteBuf newBuffer();

  /** Is called after a message that the client waits for. */
  abstract void flushSoon();

  /** Returns the room to make for a row's text at once. An array that grows is there twice. */
  int expectedRowBytes() {
    return 0;
  }

  /** Answers a request for encryption, with a lone byte and no message around it. */
  void answerEncryption(boolean accepted) {
    buffer().writeByte(accepted ? 'S' : 'N');
    complete = out.writerIndex();
    flushSoon();
  }

  void negotiateProtocol(int version, List<String> unknownOptions) {
    begin('v').writeInt(version).writeInt(unknownOptions.size());
    unknownOptions.forEach(this::string);
    end();
  }

  void askForPassword(List<String> mechanisms) {
    begin('R').writeInt(10);
    mechanisms.forEach(this::string);
    out.writeByte(0);
    end();
    flushSoon();
  }

  void challenge(String text) {
    begin('R').writeInt(11).writeCharSequence(text, StandardCharsets.UTF_8);
    end();
    flushSoon();
  }

  void acceptPassword(String signature) {
    begin('R').writeInt(12).writeCharSequence(signature, StandardCharsets.UTF_8);
    end();
  }

  void authenticated() {
    begin('R').writeInt(0);
    end();
  }

  void cancelKey(long key) {
    begin('K').writeLong(key);
    end();
  }

  void parameterStatus(String name, String value) {
    begin('S');
    string(name);
    string(value);
    end();
  }

  void readyForQuery(Session.Status status) {
    begin('Z')
        .writeByte(
            switch (status) {
              case IMPLICIT -> 'I';
              case IN_BLOCK -> 'T';
              case FAILED -> 'E';
            });
    end();
    flushSoon();
  }

  /** The messages that have no fields. */
  enum Signal {
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    COPY_DONE('c'),
    EMPTY_QUERY('I'),
    NO_DATA('n'),
    PORTAL_SUSPENDED('s');

    private final char type;

    Signal(char type) {
      this.type = type;
    }
  }

  void signal(Signal signal) {
    begin(signal.type);
    end();
  }

  void commandComplete(String tag) {
    begin('C');
    string(tag);
    end();
  }

  void parameterDescription(List<SqlType> types) {
    begin('t').writeShort(types.size());
    types.forEach(type -> out.writeInt(WireType.oidOf(type)));
    end();
  }

  void rowDescription(@Nullable List<Column> columns, FormatCodes formats) {
    if (columns == null) {
      signal(Signal.NO_DATA);
      return;
    }
    begin('T').writeShort(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      SqlType type = columns.get(i).type();
      string(columns.get(i).name());
      out.writeInt(0).writeShort(0); // No table, and no position in one.
      out.writeInt(WireType.oidOf(type)).writeShort(WireType.sizeOf(type));
      out.writeInt(WireType.modifierOf(type)).writeShort(formats.isBinary(i) ? 1 : 0);
    }
    end();
  }

  void dataRow(List<Column> columns, FormatCodes formats, Zone zone, Batch batch, int row) {
    BytesVector text = SCRATCH.get();
    begin('D').writeShort(columns.size());
    try {
      text.reserveBytes(expectedRowBytes());
      for (int i = 0; i < columns.size(); i++) {
        SqlType type = columns.get(i).type();
        Vector vector = batch.column(i);
        if (formats.isBinary(i) || vector.isNull(row)) {
          BinaryFormat.write(type, vector, row, out);
        } else {

          TextFormat.format(type, vector, row, zone, text);
          out.writeInt(text.lengths[0]).writeBytes(text.data, text.starts[0], text.lengths[0]);
          text.clear();
        }
        RowSize.check(out.writerIndex() - complete);
      }
    } finally {
      text.clearAndShrink();
    }
    end();
  }

  void startCopyIn(int columnCount, boolean binary) {
    startCopy('G', columnCount, binary);
    flushSoon();
  }

  void startCopyOut(CopyWriter writer) {
    startCopy('H', writer.columns().size(), writer.isBinary());
    if (writer.hasHeader()) {
      writer.writeHeader(begin('d'));
      end();
    }
  }

  void endCopyOut(CopyWriter writer) {
    if (writer.isBinary()) {
      writer.writeTrailer(begin('d'));
      end();
    }
    signal(Signal.COPY_DONE);
  }

  void copyRow(CopyWriter writer, Batch batch, int row) {
    writer.expect(expectedRowBytes());
    writer.writeRow(batch, row, begin('d'));
    end();
  }

  /** Returns the messages that an action writes, for other connections to {@link #repeat}. */
  byte[] record(Runnable writing) {
    int start = complete;
    writing.run();
    return messagesFrom(start);
  }

  /** Returns the whole messages from an earlier value of {@link #complete} on. */
  byte[] messagesFrom(int start) {
    return ByteBufUtil.getBytes(out, start, complete - start);
  }

  void repeat(byte[] messages) {
    complete = buffer().writeBytes(messages).writerIndex();
  }

  void error(String severity, SqlException error) {
    GatewayMetrics.ERRORS.labelValues(error.state().code()).inc();
    report('E', severity, error);
  }

  void warning(SqlException warning) {
    report('N', "WARNING", warning);
  }

  private void report(char type, String severity, SqlException error) {
    begin(type);
    field('S', severity);
    field('V', severity);
    field('C', error.state().code());
    field('M', error.getMessage());
    if (error.origin() == SqlException.Origin.REVALIDATION) {
      // The name of the routine in PostgreSQL, by which drivers recognise this error.
      field('R', "RevalidateCachedQuery");
    }
    out.writeByte(0);
    end();
    flushSoon();
  }

  private void startCopy(char type, int columnCount, boolean binary) {
    // The format comes first for the whole and then for each column.
    int format = binary ? 1 : 0;
    begin(type).writeByte(format).writeShort(columnCount);
    for (int i = 0; i < columnCount; i++) {
      out.writeShort(format);
    }
    end();
  }

  private void field(char code, String value) {
    out.writeByte(code);
    // A message may quote bad input, in which a zero would end the field early.
    string(value.replace('\0', ' '));
  }

  private void string(String text) {
    out.writeCharSequence(text, StandardCharsets.UTF_8);
    out.writeByte(0);
  }

  private ByteBuf buffer() {
    if (out.capacity() == 0) {
      out = newBuffer();
    }
    return out.writerIndex(complete);
  }

  private ByteBuf begin(char type) {
    return buffer().writeByte(type).writeInt(0);
  }

  private void end() {
    out.setInt(complete + 1, out.writerIndex() - complete - 1);
    complete = out.writerIndex();
  }
}
