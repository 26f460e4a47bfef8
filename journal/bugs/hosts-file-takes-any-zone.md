# A hosts file took any word for a zone

**How it showed.** A tester typed 14 slips by hand, and six were read in silence as something else. `db1.example 8` was one node in the zone `8`. So were a line of `/etc/hosts`, two hosts on a line, the header `host zone`,
`East` beside `east`, and `DB1.example` beside `db1.example`. A node keeps its zone until it is drained.

| Option | Verdict |
| --- | --- |
| Read `db1.example 8` as eight nodes | Some clouds number their zones. A running cluster would start seven more nodes on each machine |
| Fold the case of zones | Nodes that have joined keep the spelling that they had, so the file would no longer say what runs |
| Demand all three words, or `zone=east` | Exact, but it breaks every plain `a east` |
| **Refuse the likely slips, and never doubt a line of three words** | Chosen. The manual's files have one word or three, and every zone can still be written |

**What is left.** `alpha beta` is a host and a zone, even if two hosts were meant. Nothing in the file tells them apart.

**Tests.** `HostsTest.aSlipIsRefusedWithItsCause`. All its 14 files failed before.
