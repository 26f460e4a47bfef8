# Two tenants could have one share

**How it showed.** One address held as many idle connections as it was allowed. Another, with nothing open, had every call refused.

**The cause.** A tenant's number was a hash of its name, one of 4,095. Among 75 tenants, two probably have the same.

**The fix.** `TenantNumbers` gives each tenant with a connection or a call open its hash if that is free, and otherwise the next free number. It costs a lock when a connection or a token's request begins and ends, and nothing for a call in a session.
Beside 2,047 held connections, 20 of 20 calls of the other tenant now succeed.

**Not chosen.** A keyed hash only hides who collides. More numbers make it rarer, and lengthen the tables that each gateway sweeps.

**What is left.** A leader knows other nodes' tenants by number alone. Two that call different nodes can still have one share of its time and of its memory for staged parts. Ending that needs the directory to number tenants, or their names in each message.
Beyond 4,095 tenants at one node, the rest share by hash.

**The tests.** `CollidingTenantsTest` and `TenantNumbersTest`.
