package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.records.LastRecord;
import io.tidemark.connectors.records.RawRecord;
import io.tidemark.connectors.records.TailPrint;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * In a log, a letter is a record, and its capital is the same with another time. A dot is an offset
 * without one, and a dash has expired.
 */
class MirroredTailTest {
  private static final long BASE = (1L << 32) - 2;

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          abcd,  abcdef,   false, passes,     passes
          abcd,  xbcd,     true,  differs,    differs
          abcd,  abc.d,    false, differs,    differs
          abcd,  ----,     false, passes,     passes
          abcd,  ----ef,   false, unproven,   unproven
          abcd,  -----f,   false, unproven,   unproven
          abcd,  --cdef,   false, passes,     unproven
          abcd,  --bcde,   false, differs,    unproven
          abcd,  a..d,     true,  passes,     unproven
          abcd,  a..d,     false, differs,    differs
          abcd,  a..x,     true,  differs,    unproven
          abcd,  abc.e,    true,  unproven,   unproven
          ab.c., ab.c.d,   false, passes,     passes
          ab.c., xb.c.d,   true,  differs,    unproven
          ab.c., ab.cd,    false, differs,    differs
          ab.c., a..cd,    true,  differs,    unproven
          abcd,  abcdecde, false, unproven,   unproven
          abcd,  abcdD,    false, passes,     passes
          aaaa,  aaaaaa,   false, passes,     passes
          abcd,  ABCD,     false, restamped,  passes
          abcd,  A..D,     true,  restamped,  unproven
          ....,  ....a,    false, passes,     passes
          ....,  a...,     false, unproven,   unproven
          """)
  void aMirrorMayLackOnlyWhatRetentionOrCompactionHasTaken(
      String original, String mirror, boolean compacts, String verdict, String byOldRelease) {
    TailPrint print = new TailPrint();
    forEach(original, print::add);

    assertThat(judge(original, print, print.last(), mirror, compacts)).isEqualTo(verdict);
    assertThat(judge(original, print, new LastRecord(0), mirror, compacts)).isEqualTo(byOldRelease);
  }

  private static String judge(
      String original, TailPrint print, LastRecord last, String mirror, boolean compacts) {
    MirroredTail tail =
        new MirroredTail(
            new MirroredTail.Counted(0, BASE, BASE + original.length(), print.packed(), last),
            BASE + mirror.lastIndexOf('-') + 1,
            BASE + mirror.length(),
            compacts);
    forEach(mirror, tail::add);
    MirroredTail.Objection objection = tail.objection();
    if (objection == null) {
      return tail.hasOtherTime() ? "restamped" : "passes";
    }
    return objection.isCertain() ? "differs" : "unproven";
  }

  private static void forEach(String log, Consumer<RawRecord> visitor) {
    for (int i = 0; i < log.length(); i++) {
      char letter = log.charAt(i);
      if (Character.isLetter(letter)) {
        RawRecord record = new RawRecord();
        record.bytes = new byte[] {(byte) Character.toLowerCase(letter)};
        record.offset = BASE + i;
        record.timeMillis = Character.isUpperCase(letter) ? 86_400_000 : 0;
        record.keyLength = -1;
        record.valueLength = 1;
        visitor.accept(record);
      }
    }
  }
}
