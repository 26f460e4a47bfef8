# A sold-out name was told to ask for less, and asking for less replayed the loss

**How it showed.** Take 2 from an empty lane: "ask for less, or give up". Restock 10, and take 1 under the same name: the same loss, with the same advice.

**Cause.** `transact` cannot tell a changed request from a second delivery, so it repeats a loss that is not retryable. The advice left out that a changed request
needs a new name. So did the advice for `NOT_AN_INTEGER` and `OVERFLOW`. Every interface shows the text of `RetryAdvice`.

**Options.**

- *Run the function again after a sold-out loss.* The advice would then work as it stood. But a queue that delivers a request twice would book it after the shipper
  had been told "sold out", and the manual promises the same answer to a second delivery.
- *Run it again only if its transaction differs.* A function may write a time or a random key, so it differs on a plain second delivery too.
- *Say what works.* Chosen: "give up, or ask for less (or wait for more) and send it under a new name". A repair is told to repair again under its next ID, since
  a new name would leave its partial open.

**Tests.** `NamesTest.followingTheAdviceAboutAFailedAddWorks`, which failed before, and `RetryAdviceTest.aRepairThatIsSoldOutKeepsItsName`.
