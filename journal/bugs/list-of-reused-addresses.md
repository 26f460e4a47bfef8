# A true list started a former cluster at reused addresses

**Who found it.** A tester of `resume`, on real nodes. Another broke the first fix.

**How it showed.** Three nodes were drained, and three joined at their addresses. After a power cut the retired machines came up from old copies in their place, beside two empty disks. `resume` passed, and a confirmed write was lost.

**Cause.** The list holds addresses, and the argument for it is about nodes. So is the model.

**Fix.** No node ever gets an API address that another has had, and whoever answers for an entry must be the node that the catalog has at that address. A later node's entry is then one that no former cluster knows, whatever runs there.

| Other ways | Why not |
| --- | --- |
| `resume` notes which IDs it has seen. This was the first fix | There is no note unless it ran since the join, on that machine and in that folder. A typed command passed where the timer had just refused |
| An ID in the list where an address was reused | The former cluster does not know of the reuse, so it cannot ask for one |
| IDs in every list | An operator who has none at a power cut copies them from `status`, and a former cluster prints its own |
| Keep the directory off reused addresses | The zones can force it onto one |

**Cost.** A machine that joins anew needs another API port, and a node that an earlier build let reuse an address stops until it has one. A list must spell each node as its `--api` does.
A node whose `--api` changes during a power cut needs a person, who writes `OLD=NEW`. `proceed-without` at first took each node's word for its address, which let an old disk pass behind a later node's name. Its `--cluster` is now read as `resume` reads its list.

**Tests.** `ReusedAddressesTest`, `NodeListCheckTest`, `PeerAddressesTest`, `ColdStartTest`.
