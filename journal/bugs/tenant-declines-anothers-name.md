# One tenant could decline another's future booking

**How it showed.** A tester made two default tokens for disjoint collections. One declined a name that the other had yet to use, and that booking was told "sold out". Resolving or submitting the name took it as well.

**Cause.** An unknown name has no collections, so any writer "could have submitted" it. `--ids` closed that, and was off by default.

| Option | Why not |
| --- | --- |
| The node keeps each tenant's names apart, under a hidden prefix | A replacement under another name would not see the earlier ones, and a retry would land twice. Streams, repairs and stored outcomes all show IDs |
| A decline binds only its own token's collections | A submit would still take the name |
| IDs start with the token's name | Two applications may give their tokens one name, and `shop` begins `shop-eu`. Bare UUIDs would be refused, and by default only those expire |
| **IDs start as the token's write grants do** | Chosen. Tokens then share names only where they share data, and the rule needs no state |

Three things were added, each for a program that the bare rule broke. A bare random UUID needs no owner, since nobody can guess it, and nor do the names of `import`. A name outside the token's own is looked up, and passes if it has been used only in collections that the token may write: a replacement finishes its predecessor's work, and another team can repair a partial.
And `token create` stops if the default would narrow what the last token of that name could use, since the application would otherwise fail only when its token was swapped.

**Cost.** A booking under the token's own prefix pays a `startsWith` for each grant, and one under a UUID a pattern's match. A foreign name pays a lookup.

**Left.** A token without the new claim keeps every ID until it is replaced, and nodes of an earlier build ignore the claim. A tenant that is told another's bare UUID in advance can take it. Any token can still learn that an ID exists.

**What a tester found in that.** Each needed a default token and one more feature.

| Case | What happened | Fix |
| --- | --- | --- |
| A function gives up or throws after two reads, under a UUIDv4 or a name that another token began | 403 in place of "sold out". The reads are confirmed under `NAME/check-RANDOM`, which was neither a UUID nor a used name | That ID belongs to whoever its name does. Freeing every ID with that ending was shorter, but an application may number its cheques so |
| A plain `decline` of a name that another token began | It took effect, and answered 403, since a reason without collections is only for the ID's owner | The node gives the decline the collections of the name's attempts |
| Another tenant submits the name of an import's batch | An administrator's `import` loaded nothing, said that an earlier run had, and exited with 0. The digest is no secret: it follows from the file, and every loaded key shows it | `import` stops if a batch's name was used in another collection. Other names would have made a resumed import of an earlier release load twice |

**Tests.** Four in `SecureClusterTest`.
