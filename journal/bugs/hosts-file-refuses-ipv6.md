# A hosts file refused IPv6 addresses

**How it showed.** A tester of deployments wrote `[::1]:9000 east 5`, and was told that the line was wrong, though `node`, `certs` and `init` take such an address.

**Cause.** `Hosts` split the host from its port at every colon.

**Fix.** It takes an address in brackets, and `host up --name` finds it with or without them.

**Test.** `HostsTest.anIpv6AddressIsWrittenInBrackets`.
