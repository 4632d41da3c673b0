package io.tidemark.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutdatedPlansTest {
  @Test
  void aPlainViewKeepsItsFunctionAlthoughAReplacementHasPutItAfterACloserOne() {
    OldCluster cluster =
        new OldCluster()
            .under(3)
            .run("CREATE FUNCTION fee(numeric) RETURNS int RETURN 1")
            .run("CREATE VIEW base AS SELECT 1::bigint AS n")
            .run("CREATE VIEW fees AS SELECT fee(n) FROM base")
            .run("CREATE FUNCTION fee(bigint) RETURNS int RETURN 2")
            .run("CREATE OR REPLACE VIEW base AS SELECT 2::bigint AS n");

    assertThat(OutdatedPlans.withOtherCalls(cluster.backup().catalog())).isEmpty();
  }
}
