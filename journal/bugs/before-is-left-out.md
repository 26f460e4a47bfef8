# `before` was left out of a small change

A tester of the protocol found it: of 1,500 deleted texts of 20 bytes, 495 had no `before`.

`PriorValues.lookUp` charged 1 KiB for each earlier revision against its megabyte. It now counts only the values. One change can then take 10,000 lookups, off the loop, where it took 1,000.
The test is `ClusterStreamTest.aSmallChangeHasEveryEarlierValueHoweverManyTransactionsWroteThem`.
