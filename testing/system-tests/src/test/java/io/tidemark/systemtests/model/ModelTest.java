package io.tidemark.systemtests.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The models keep their promises, and stop keeping them when any one guard is switched off. */
class ModelTest {
  @ParameterizedTest
  @CsvSource({
    "commit,  EPOCHS=2 GENERATIONS=2",
    "commit,  EPOCHS=1 GENERATIONS=3",
    "commit,  EPOCHS=2 GENERATIONS=2 MOVES=1",
    "commit,  EPOCHS=3 GENERATIONS=1 MOVES=2",
    "partitions, EPOCHS=5",
    "rising,  EPOCHS=2 SHORTENED=1",
    "restart, TERMS=3 RECORDS=2",
    "eras,    EPOCHS=1 SHORTENED=1",
    "serving, EPOCHS=4",
  })
  void noInterleavingBreaksAPromise(String model, String bounds) throws IOException {
    assertThat(Spin.brokenPromise(model, List.of(bounds.split(" ", -1)))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "commit,  WITHOUT_FSYNC,               committedEpochIsOnDisk",
    "commit,  WITHOUT_TWO_COPIES,          committedEpochIsOnDisk",
    "commit,  WITHOUT_STAMPED_READS,       answerIsCommittedHistory",
    "commit,  WITHOUT_INCARNATIONS,        answerIsCommittedHistory",
    "commit,  WITHOUT_BASE_CHECKS,         countedCopyIsRight",
    "commit,  WITHOUT_FENCE,               answerIsCommittedHistory",
    "commit,  WITHOUT_PREDECESSOR,         answerIsCommittedHistory",
    "commit,  WITHOUT_LINEAGE EPOCHS=1 GENERATIONS=3, countedCopyIsRight",
    "commit,  WITHOUT_TAKEOVER_WAIT MOVES=1 GENERATIONS=1, countedCopyIsRight",
    "commit,  WITHOUT_LEAD_IN_PLAN MOVES=1 GENERATIONS=1, answerIsCommittedHistory",
    "commit,  WITHOUT_HEIRS_END MOVES=2 GENERATIONS=1, answerIsCommittedHistory",
    "partitions, WITHOUT_REST,         eventsCountOnce",
    "partitions, WITHOUT_REWIND,       eventsCountOnce",
    "rising,  WITHOUT_MAJORITY,            servedEpochsRise",
    "rising,  WITHOUT_TELLING,             servedEpochsRise",
    "rising,  WITHOUT_ASKING,              servedEpochsRise",
    "rising,  WITHOUT_FRESH_ROUND,         servedEpochsRise",
    "rising,  WITHOUT_CATCHING_UP,         servedEpochsRise",
    "rising,  WITHOUT_NAMED_EPOCH SHORTENED=1, servedEpochsRise",
    "rising,  WITHOUT_SAME_QUERIES SHORTENED=1, servedEpochsRise",
    "eras,    WITHOUT_WITHDRAWAL,          servedEpochsRise",
    "eras,    WITHOUT_ERA_IN_ANSWERS,      servedEpochsRise",
    "eras,    WITHOUT_NEW_ROUND,           servedEpochsRise",
    "eras,    WITHOUT_FOUNDING_STATE,      servedEpochsRise",
    "restart, WITHOUT_NEWEST_LOG,          leaderHasEveryCommit",
    "restart, WITHOUT_ALL_REPORTS,         termHasOneLeader",
    "restart, WITHOUT_HIGHEST_TERM,        termHasOneLeader",
    "restart, WITHOUT_SPENT_VOTE,          termHasOneLeader",
    "restart, WITHOUT_COMMITTED_ADMISSION, termHasOneLeader",
    "serving, WITHOUT_STAMPED_READS,       answerIsCommittedHistory",
    "serving, WITHOUT_PREDECESSOR,         answerIsCommittedHistory",
    "serving, WITHOUT_ROLLBACK,            answerIsCommittedHistory",
    "serving, WITHOUT_SPARING,             heldEpochStays",
    "serving, WITHOUT_SUPERSEDED,          heldEpochStays",
    "serving, WITHOUT_WAITING_DROPS,       answerHasItsTable",
    "serving, WITHOUT_WORKERS_EPOCHS,      pinIsReadable",
  })
  void eachGuardIsNeeded(String model, String macros, String promise) throws IOException {
    assertThat(Spin.brokenPromise(model, List.of(macros.split(" ", -1)))).contains(promise);
  }
}
