# Two tenants could have one share

**How it showed.** One address held as many idle connections as it was allowed. Another, with nothing open, had every call refused.

**The cause.** A tenant's number was a hash of its name, one of 4,095. Among 75 tenants, two probably have the same.

**The fix.** `TenantNumbers` gives each tenant with a connection or a call open its hash if that is free, and otherwise the next free number. It costs a lock when a connection or a token's request begins and ends, and nothing for a call in a session.
Beside 2,047 held connections, 20 of 20 calls of the other tenant now succeed.

**Not chosen.** A keyed hash only hides who collides. More numbers make it rarer, and lengthen the tables that each gateway sweeps.

**At a remote leader.** It knew other nodes' tenants by number alone, so two that called different nodes could still have one share there. Now a request carries a 32-bit fingerprint of its tenant's name, and the receiver gives it a number of its own.
That costs four bytes in a PEND or a forwarded call, and one array read at each end. Only a tenant whose numbers differ takes a lock. Numbering by the directory was not chosen: a connection would wait for it.

**What is left.** One pair of names in four billion has one fingerprint.
Beyond 4,095 tenants at one node, the rest share by hash.

**The tests.** `CollidingTenantsTest` and `TenantNumbersTest`.
