package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackupManifestTest {
  @Test
  void aClusterKnowsItsManifestAfterMoreRecoveriesThanItRemembers() {
    Lineage early = lineage(1000, 3);
    var author = new BackupManifest.Author(3, early.idOf(3), 0, "", "b", early.lastingId());

    assertThat(author.isRememberedBy(lineage(1000, 300))).isFalse();
    assertThat(author.isOf(lineage(1000, 300))).isTrue();
    assertThat(author.isOf(lineage(2000, 300))).isFalse();
  }

  @Test
  void soItDoesIfRelease040HasWrittenIt() {
    Lineage upgraded = Lineage.NONE.then(1, 0).naming(1, 77);
    for (int number = 2; number <= 300; number++) {
      upgraded = upgraded.then(number, number).naming(number, 1000 + number).withLastingId();
    }
    var author = new BackupManifest.Author(1, 77, 0, "", null, Lineage.NO_ID);

    assertThat(author.isOf(upgraded)).isTrue();
    assertThat(author.isOf(lineage(2000, 300))).isFalse();
  }

  private static Lineage lineage(long firstId, int generations) {
    Lineage lineage = Lineage.NONE;
    for (int number = 1; number <= generations; number++) {
      lineage = lineage.then(number, number).naming(number, firstId + number).withLastingId();
    }
    return lineage;
  }
}
