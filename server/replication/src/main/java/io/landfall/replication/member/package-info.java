/// One node's members of Raft groups: the only code that knows MicroRaft.
///
/// A [RaftWorker] runs the members of one loop. Start reading at [RaftMember], which names its parts.
/// Messages enter at [MemberInbox], and [MemberStatus] is what the node sees.
///
/// - Raft itself: [MicroRaftAdapter], [Elections], [RaftLeader] and [ProgressTracker].
/// - The fast path for appends: [AppendPipeline], [AppendBatcher] and [AppendReceiver].
/// - Changes of members and of leader: [ConfigChanger], [PlannedHandover] and [LeadershipTransfer].
/// - What is durable: [MemberLog], [HardState], [LogWriter], [LogReplay] and [Checkpointer].
/// - Members that are behind: [LogCatchUp], [CatchUpPass], [SnapshotSender] and [SnapshotReceiver].
/// - Disks that may be old or empty: [NodeIncarnation], [MemberRecovery], [RecoveryProbe] and [Fencing].
/// - Nodes that are sick: [DiskMonitor], [Backpressure], [Evacuation] and [LeaderFitness], beside the package
///   `health`.
package io.landfall.replication.member;
