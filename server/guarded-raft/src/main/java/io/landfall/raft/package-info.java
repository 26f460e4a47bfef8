/// MicroRaft 0.9 with guards for its known defects. `journal/raft-library.md` numbers and explains the defects.
///
/// Most guards are [patches][io.landfall.raft.Patch], which the build weaves into MicroRaft's classes. The rest are
/// the host's duty:
///
/// - Call [io.landfall.raft.Guarded#require] before starting any replica.
/// - Pass every message through [io.landfall.raft.TransportGuards], in both directions.
/// - Restart a replica from [io.landfall.raft.RestoreGuard#restore].
/// - Halt when the state machine or the disk throws, because MicroRaft would carry on (defect 3).
/// - Never read under a lease (defect 4), take snapshots from followers, or run a group with one voter.
/// - Give a replica that lost its disk a new identity.
package io.landfall.raft;
