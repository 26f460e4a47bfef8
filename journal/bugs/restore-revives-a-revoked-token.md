# A revoked token worked again after a restore

**How it showed.** A tester backed up, revoked a token, lost the cluster and restored. The token read the restored data, and `restore` said nothing. An export is as old, if its cluster is started again.

**Cause.** A restore carried over the revocations that its backup had, and took every other token for good. A backup that follows narrows that gap, and cannot close it.

| Option | Why not |
| --- | --- |
| Tokens name their cluster | Every documented setup makes its tokens before there is a cluster, and earlier tokens name none |
| `token revoke` also notes the ID in the authority's folder, and `restore` reads that | The API revokes too, and so do machines without that folder. The list would look complete and not be |
| Refuse tokens from before the new cluster was formed | A standby may be months old, and a token made and revoked since would pass |
| A new key for tokens after each restore | Right, but a step in a manual is no default |
| **Refuse every token that is older than the restore, until an administrator keeps it** | Chosen |

**Fix.** A token says when it was made, and one that does not say is old. The step that shuts the new cluster ends only once the directory has recorded the time, so that event comes before any collection in every catalog.
It is the node that does this, so `import` and earlier builds of `restore` get it too. It follows the shutting, because that step is what refuses a cluster in use: in the other order a mistaken restore would have ended all its tokens.
The token that runs the restore is kept, or the command would lock itself out. What was kept is not backed up, since it may have been revoked later too.

**Cost.** One more step in a disaster: `token keep`, or new tokens. Each check of a token compares one more number.

**Left.** A token passes if its maker's clock was ahead by more than the time from its making to the restore. An import of keys alone is no restore, and may go into a cluster in use, so it ends no token. It says that it loads no revocations.

**Tests.** `RestoredTokensTest`, and `PermissionsTest.aTokenFromBeforeARestoreIsToldHowToGoOn`.
