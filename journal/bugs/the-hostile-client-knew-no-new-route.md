# The hostile client knew no new route

**How it showed.** Testers ran a node out of heap through `transact`, consumers and drops, while the torture's hostile client passed. Its routes were listed by hand, and none had been added.

**Fix.** `ExampleCalls` has a legal call of every kind, and `Inflated` makes from each one call for every text and list that the descriptors give it. The hostile client sends both beside each hand of its other abuses, and has 1,000 consumers.
`EveryFieldTest` fails if a route or a message has no example, if an example is refused, if an answer repeats a long field, or if such a field is taken and the test gives no reason why it is not kept.

Random messages from the descriptors alone were not used. Nearly all would be refused for their first field, and show nothing of the others.

**What it found.** A finish's `locked` came back twice in its answer, and a long key under `replaced` once. Both are now refused by their size.

**What is left.** The administrator's routes get only bodies that must be refused, since a legal one changes the cluster. The hostile client has no TLS or token.
