package io.landfall.replication;

import io.landfall.replication.loop.Loop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/// This node's members of many Raft groups. Any thread may call; a group runs on one loop, [#loopOf].
public interface Groups {
    /// Where a group should live.
    ///
    /// @param founders the voters that it started with, which never change
    /// @param members the voters that it should have; its leader moves it there, one member at a time
    /// @param home the member that should lead whenever it is healthy
    record Placement(List<Integer> founders, List<Integer> members, int home) {}

    /// @param leader a node, or -1 if none is known
    /// @param voters includes one that has left, until a cold start would no longer wait for it
    /// @param catchingUp whether this member is unconfirmed, or is copying state
    /// @param waitingFor the members that a cold start has yet to hear from
    record Status(
            int group,
            int leader,
            int term,
            List<Integer> voters,
            long appliedIndex,
            boolean catchingUp,
            List<Integer> waitingFor) {}

    /// The loop numbered `floorMod(group, loops)`.
    Loop loopOf(int group);

    /// Starts this node's member, or tells a running one of a new placement. Members found in the log start by
    /// themselves.
    ///
    /// Until [#vouch] is called on a disk that is not known to be current, a group with nothing in the log may be
    /// one that this node has forgotten, so it starts unconfirmed like the others. Afterwards it is new.
    void place(int group, Placement placement);

    /// Says that every group that this node can ever have taken part in has been placed.
    void vouch();

    /// Whether the disk was found current, or has been vouched for since.
    boolean isVouchedFor();

    /// Lets a cold start go on without these nodes, at the operator's risk.
    void proceedWithout(Set<Integer> nodes);

    /// Says how to bring this node's placements up to date. `refresh` must run its argument, on any thread, only after
    /// it
    /// has placed every group as the directory had it when it was called, and it may never do so.
    void refreshPlacementsBy(Consumer<Runnable> refresh);

    /// Hands the leadership of every group that this node leads to another member.
    CompletableFuture<Void> stepDown();

    /// The same, but cutting off whatever the state machines are doing. It is a fault, for tests.
    void stepDownAbruptly();

    CompletableFuture<List<Status>> status();

    /// For each other node: the most committed entries that it lacks of any group that this node leads.
    CompletableFuture<Map<Integer, Long>> lags();

    /// How often each notable event has happened since this node started, by name.
    Map<String, Long> counters();
}
