# A worker ended, or forgot a partial, on an error that is no `Exception`

**Found by** two testers.

**How it showed.** A `StackOverflowError` in a Java handler ended `consume`. The consumer was listed as `ok`, and its change could not be skipped.
In Python, a repair that awaited a cancelled task was never tried again, with nothing logged, and a handler that did so ended `consume`.

**Cause.** Each caught only `Exception`.

**Fix.** Java catches `Throwable`. Python takes a `CancelledError` for a failure unless the worker itself is being cancelled, and likewise `SystemExit` on a repair's own thread.
Python 3.10 cannot tell who was cancelled, so there `consume` still ends with that error, and passes nothing over.

**Test.** `ConsumingTest` and `test_workers.py`.
