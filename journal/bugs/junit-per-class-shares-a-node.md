# With one test instance for each class, JUnit tests shared a node

**Found by** a tester of the clients.

**How it showed.** Under `@TestInstance(PER_CLASS)`, a `LandfallDev` in a field that is not static gave the second test the first one's data.

**The cause.** JUnit then calls `beforeAll` for the instance's fields too, which the extension took to mean a static one.

**The fix.** It looks whether it is in a field of the test's instance, and then starts with each test.

**Test.** `JunitExtensionTest.WithOneInstanceForTheClass`.
