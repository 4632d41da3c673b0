package io.tidemark.connectors.kafka;

/** The same gaps pass and stop where the leader answers the reader's questions. */
class LedGapRuleTest extends GapRuleTest {
  LedGapRuleTest() {
    isLed = true;
  }
}
