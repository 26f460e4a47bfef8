# A PEM file lost a key in silence

**How it showed.** A change of authority appends one file to another. If the first had no final newline, or the second was cut within its first line, the node read one key of two, and refused the other's tokens with no cause.

**Cause.** Bouncy Castle's reader goes by lines. It takes a line that starts with the end mark for that mark, whatever follows, and skips all that is not a whole start mark.

**Fix.** `Pem` finds blocks wherever they are, and refuses what is left of a mark between them, with its line. Refusing all text between blocks was weighed, but OpenSSL writes comments there.

**Left.** A file that is cut exactly between two blocks is a whole file.

**Test.** `PemTest` cuts at every byte, and removes each line.

**The clients** gave their CA file to a TLS library as it was. Each now finds the blocks by the same rule, and passes them on with lines of their own. A file that is cut while it is replaced counts as unreadable, so the last whole one stays.
`CaFileTest`, `test_new_authority.py` and `security.test.ts` cut it at every byte.
