package io.tidemark.gateway.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import org.junit.jupiter.api.Test;

/** The expected bytes are those of PostgreSQL 15's send functions. */
class BinaryFormatTest {
  @Test
  void numerics() {
    check(SqlType.NUMERIC, "NaN", "00000000c0000000");
    check(SqlType.NUMERIC, "0.00", "0000000000000002");
    check(SqlType.NUMERIC, "-12345.678", "0003000140000003000109291a7c");
    check(SqlType.NUMERIC, "0.00001", "0001fffe0000000503e8");
    check(SqlType.NUMERIC, "100000000", "00010002000000000001");
  }

  @Test
  void json() {
    check(SqlType.JSONB, "[1, 2]", "015b312c20325d");
    check(SqlType.JSON, "[1,2]", "5b312c325d");
    check(
        SqlType.arrayOf(SqlType.JSONB),
        "{1}",
        "000000010000000000000eda0000000100000001000000020131");
  }

  @Test
  void times() {
    check(SqlType.TIMESTAMPTZ, "1999-12-31 23:59:59.5+00", "fffffffffff85ee0");
    check(SqlType.DATE, "infinity", "7fffffff");
    check(SqlType.TIMESTAMP, "-infinity", "8000000000000000");
    check(SqlType.DATE, "2027-01-04", "00002689");
    check(SqlType.INTERVAL, "1 year -2 days +00:00:03", "00000000002dc6c0fffffffe0000000c");
  }

  @Test
  void arrays() {
    check(
        SqlType.arrayOf(SqlType.INTEGER),
        "{1,NULL}",
        "00000001000000010000001700000002000000010000000400000001ffffffff");
    check(SqlType.arrayOf(SqlType.TEXT), "{}", "000000000000000000000019");
  }

  @Test
  void refusesBytesThatAreNoValue() {
    assertThatThrownBy(() -> read(SqlType.INTEGER, "0001")).isInstanceOf(SqlException.class);
    assertThatThrownBy(() -> read(SqlType.TEXT, "ff")).isInstanceOf(SqlException.class);
    assertThatThrownBy(() -> read(SqlType.NUMERIC, "00020000000000000001"))
        .isInstanceOf(SqlException.class);
    assertThatThrownBy(() ->
            read(SqlType.arrayOf(SqlType.INTEGER), "0000000100000000000000177fffffff00000001"))
        .isInstanceOf(SqlException.class);
  }

  private static void check(SqlType type, String text, String hex) {
    ByteBuf out = Unpooled.buffer();
    BinaryFormat.write(type, TextFormat.parse(type, text), 0, out);
    assertThat(out.readInt()).isEqualTo(hex.length() / 2);
    assertThat(ByteBufUtil.hexDump(out)).isEqualTo(hex);
    assertThat(read(type, hex)).isEqualTo(text);
  }

  private static String read(SqlType type, String hex) {
    Vector value = Vector.of(type);
    BinaryFormat.read(type, Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex)), value);
    return TextFormat.format(type, value, 0);
  }
}
