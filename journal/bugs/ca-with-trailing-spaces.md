# A CA file with spaces at the ends of its lines was refused

- **Found by** a tester. OpenSSL and curl take the same file.
- **Cause.** The Java client passed each block to the JDK as it stood.
- **Fix.** It writes each block out again with plain line ends. The Node.js and Python clients do so too, for lines that end in a bare CR. The nodes already decoded without white space.
- **Test:** `CaFileTest.aCertificateIsTheSameHoweverItsLinesEnd`.
