# `import` could land two attempts of one name

**How it showed.** Its developer found it by reading. A copy that lagged had one attempt staged, and another copy had the next. With both in doubt, `--in-doubt include` loaded both.

**Cause.** `StagedVerdicts` kept the last ticket of each ID, and not of each name.

**Fix.** It keeps it by name, since an attempt begins only once those before it are lost. This costs nothing.

**Test.** `ExportSetTest.ofTwoAttemptsOfOneNameOnlyTheLaterLands`.
