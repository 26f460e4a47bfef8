# A Node.js function that caught a failed read could not commit

**How it showed.** A tester's function read a collection that does not exist, caught the error, and wrote elsewhere. It got "the part for 'nosuch' is empty".

**Cause.** A read made its part before the answer came.

**Fix.** A part with no answered read and no action is left out, as in Java.

**Test.** "a function that catches a failed read commits the rest", in `cluster.test.ts`, failed before. The fix costs nothing.

A second tester found that a `giveUp` still named that collection, and so threw if its name was malformed. That is mended too, and "…can give up" failed before.
