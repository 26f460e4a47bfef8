# `import` committed a check that a rival had overtaken

**Found by** a tester of the operator's tools.

**How it showed.** T wrote `a/y` if `b/x` was absent, and R the reverse. T's check had been revoked when all nodes stopped. An import of five sound disks committed both, which no serial order allows.

**Cause.** Only revoked parts that write were compared with their rivals.

**Fix.** `StagedVerdicts.overtaken` judges every revoked part, and T is partial. A rival that only checks now counts also if its outcome was recorded.

**Cost.** None.

**Test.** `ExportSetTest.aRevokedCheckIsOvertakenByARivalForItsKey`.
