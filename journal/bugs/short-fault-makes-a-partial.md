# A fault that was shorter than the hold made partials

- **Found by** a tester, with 32 transactions whose COMMITs met a network fault of 9.3 to 9.5 s. Four ended partial, at a hold of 10 s.
- **Cause.** A part is protected for its window, its hold and half a second more, because a lost COMMIT was repeated every half second. `Resends` later made all but four probes wait for evidence, or for 3 s. A COMMIT that was lost at 9 s went again at 12.
- **Fix.** A COMMIT or FINISH of a transaction that has a hold is repeated every half second again. A successor's INQUIRE and RESTAGE race the same hold. They follow once they have waited for a quarter of it.
- **Tried.** Repeating those two from the start failed `CoordinatorTest.aSuccessorWithThousandsOfTicketsDoesNotFloodCollectionsThatAreSlow`. One extra copy at the hold's end would cover one fault, but not two with a gap between them.
  A longer protection would make every rival of a dead coordinator wait longer than is promised.
- **Cost.** A collection that takes over half a second to answer a COMMIT gets it again, at a few bytes each.
- **Left.** A successor that starts more than 8 s into a hold, and whose first questions are lost too, has only its four probes in each half second.
- **Tests:** `ResendsTest.everyCommitIsRepeatedInEachHalfSecondThoughNoneIsAnswered` and `soIsEveryQuestionOfASuccessorAfterAQuarterOfTheHold`.
