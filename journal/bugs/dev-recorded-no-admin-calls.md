# `audit` listed no admin calls of `landfall dev`

**Found by** a tester.

**How it showed.** After `landfall retention` on `landfall dev --data`, `audit --only admin` printed an empty list and exited with 0. Five nodes listed the call.

**Cause.** The development node had the default trail, which keeps nothing and answers as if nothing had happened.

**Fix.** It keeps a trail in its folder, as a real node does, and notes there when its clock goes back. To refuse instead would have failed every plain `audit` there, since that lists admin calls first.

**Cost.** One synced write for each admin call, for which no call waits.

**Test.** `DevTest.itSaysWhatItIsAndLeavesNothingBehind`.
