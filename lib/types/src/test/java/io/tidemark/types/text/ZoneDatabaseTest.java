package io.tidemark.types.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ibm.icu.util.BasicTimeZone;
import com.ibm.icu.util.TimeZone;
import com.ibm.icu.util.TimeZoneTransition;
import io.tidemark.types.SqlException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Named zones have the rules that ship with Tidemark, whatever the JDK's are. */
class ZoneDatabaseTest {
  @Test
  void theRulesAreThoseThatTheManualNames() {
    // Other rules change the protocol version, and fail views. The changelog must name the zones.
    assertThat(Zone.rulesVersion()).isEqualTo("2026e");
    // Release 2026a still had winter time there.
    assertThat(Zone.named("America/Vancouver").offsetAt(1000 * millis("2027-01-15")))
        .isEqualTo(-7 * 3600);
  }

  @Test
  void everyZoneHasIcusOffsetsOnBothSidesOfEveryChange() {
    List<String> names = ZoneDatabase.names().filter(name -> !name.matches("[EMH]ST")).toList();
    assertThat(names).hasSizeGreaterThan(590);
    for (String name : names) {
      BasicTimeZone icu = (BasicTimeZone) TimeZone.getTimeZone(name);
      Zone zone = Zone.named(name);
      assertThat(1000 * zone.offsetAt(0)).as(name).isEqualTo(icu.getOffset(0));
      long endMillis = millis("2130-01-01");
      for (TimeZoneTransition change = icu.getNextTransition(millis("1700-01-01"), false);
          change != null && change.getTime() < endMillis;
          change = icu.getNextTransition(change.getTime(), false)) {
        for (long at : new long[] {change.getTime() - 1000, change.getTime()}) {
          assertThat(1000 * zone.offsetAt(1000 * at))
              .as("%s at %d", name, at)
              .isEqualTo(icu.getOffset(at));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Africa/Cairo,ee4a112c01d35d6a",
    "America/New_York,501a050fd48e149e",
    "Asia/Gaza,41ff62f616e4e4e8",
    "Australia/Lord_Howe,4d63015d9a417a88",
    "EST,ffffffffffffb9b0",
    "Europe/Amsterdam,f02a13748ab4582a",
    "Europe/Berlin,a4fe73ad471cae60",
    "ROC,288a53e564a4d440"
  })
  void anUnchangedZoneHasTheChecksumThatTheThirdReleaseNoted(String name, String noted) {
    assertThat(Zone.named(name).rulesChecksum()).isEqualTo(noted);
  }

  @Test
  void icusOwnAliasesAreNoZones() {
    assertThatThrownBy(() -> Zone.named("BST")).isInstanceOf(SqlException.class);
    assertThat(Zone.named("etc/gmt").isUtc()).isTrue();
  }

  private static long millis(String day) {
    return Instant.parse(day + "T00:00:00Z").toEpochMilli();
  }
}
