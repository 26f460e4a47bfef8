# A copy of a local cluster's folder passed for the original

**Who found it.** The developer who mended [`--dir`](dir-reaches-another-cluster.md), and left this open.

**How it showed.** A `changes --follow --dir D` outlived its cluster, and printed the changes of a copy that was started on the same ports. An `import` would have written to the copy.

**Cause.** Calls named only the cluster's ID or founding, and a copy has both.

**Fix.** They also carry a digest of the folder's real path. Each node is given its own at launch, and refuses another. Nothing stored would do, since it is copied too.

**Cost.** One more header when a session opens, and a method of `Credentials`. A node that was started by hand has no digest, and is judged by its ID as before.

**Test.** `CopiedFolderTest`, which was expected to fail.
