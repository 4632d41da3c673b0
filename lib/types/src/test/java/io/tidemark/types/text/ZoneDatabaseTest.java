package io.tidemark.types.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ibm.icu.util.BasicTimeZone;
import com.ibm.icu.util.TimeZone;
import com.ibm.icu.util.TimeZoneTransition;
import io.tidemark.types.SqlException;
import java.time.Instant;
import java.util.ArrayList;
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
  void everyZoneHasIcusOffsetsOnBothSidesOfEveryChangeButThree() {
    List<String> names = ZoneDatabase.names().filter(name -> !name.matches("[EMH]ST")).toList();
    assertThat(names).hasSizeGreaterThan(590);
    List<String> differences = new ArrayList<>();
    for (String name : names) {
      BasicTimeZone icu = (BasicTimeZone) TimeZone.getTimeZone(name);
      Zone zone = Zone.named(name);
      assertThat(1000 * zone.offsetAt(0)).as(name).isEqualTo(icu.getOffset(0));
      long endMillis = millis("2130-01-01");
      for (TimeZoneTransition change = icu.getNextTransition(millis("1700-01-01"), false);
          change != null && change.getTime() < endMillis;
          change = icu.getNextTransition(change.getTime(), false)) {
        for (long at : new long[] {change.getTime() - 1000, change.getTime()}) {
          if (1000 * zone.offsetAt(1000 * at) != icu.getOffset(at)) {
            differences.add(name + " " + Instant.ofEpochMilli(at));
          }
        }
      }
    }
    assertThat(differences)
        .containsExactlyInAnyOrder(
            "Europe/Dublin 1925-09-20T02:00:00Z",
            "Eire 1925-09-20T02:00:00Z",
            "Asia/Tehran 1979-05-25T20:30:00Z",
            "Iran 1979-05-25T20:30:00Z",
            "America/Bogota 1992-05-02T05:00:00Z");
  }

  @ParameterizedTest
  @CsvSource({
    "Africa/Cairo,ee4a112c01d35d6a",
    "America/New_York,501a050fd48e149e",
    "Asia/Gaza,41ff62f616e4e4e8",
    "Australia/Lord_Howe,4d63015d9a417a88",
    "America/Bogota,ff4f237d01fdbbb0",
    "Asia/Tehran,13980046136c7a48",
    "Eire,e7514b45e8d1dc4c",
    "Europe/Dublin,e7514b45e8d1dc4c",
    "Iran,13980046136c7a48",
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
