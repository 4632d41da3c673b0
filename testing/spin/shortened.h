/*
 * A coordinator that has named an epoch counts as told of it in the gateway's next round
 * (EpochConfirmer.Round.takeAnswersOf). Among three, one answer is carried over at most. So the
 * gateway keeps any one that names a later epoch than it told: `namer` is that coordinator as a set.
 */
#ifndef SHORTENED
#define SHORTENED 0
#endif

inline keepAnswer(c) {
  if
  :: SHORTENED && highest[c] > told && told < needed -> namer = 1 << c; named = highest[c]
  :: skip
  fi
}

inline forgetAnswer() {
  namer = 0;
  named = 0
}

inline shortenRound() {
  answered = namer;
#ifdef WITHOUT_NAMED_EPOCH
  select (told : named .. latest);
#else
  told = named;
#endif
  forgetAnswer()
}
