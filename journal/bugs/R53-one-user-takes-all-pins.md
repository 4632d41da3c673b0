# R53: one user could take all pins

**Found by** a tester of the guards.

**How it showed.** An ordinary user's `SUBSCRIBE … PIN EVERY '1s'` held all 112 pins of such users after two minutes, and another user's `pin_epoch()` got `53000`. A loop of `pin_epoch()` does the same.

**Cause.** The coordinators counted pins, but did not know whose they were.

**Fix.** A pin names the ordinary users who took it. A user gets another only while more are free than they hold, so 56 at most, and the next user 28.

| Option | Verdict |
| --- | --- |
| A stream releases its earlier pins | Not built. Its client may be minutes behind, and was promised each pin for ten. It would not stop a loop either. |
| A fixed number for each user | Not built. It is too small for one application's user, or too large for ten. |

**Cost.** One ordinary user has 56 pins where it had 112, so its stream needs an interval of 14 s where 7 s did. Seven users who each take all that they can still leave none, except to administrators.

**Test.** `PinLifeTest.aUserGetsOnlyHalfOfThePinsThatOthersLeave`.
