package io.tidemark.upgrade;

/** The releases whose state can be opened, from the oldest. */
enum Release {
  V0_1,
  V0_2,
  V0_3,
  V0_4,
  V0_5,
  V0_6
}
