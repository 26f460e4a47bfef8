package io.landfall.core.collection;

import io.landfall.core.model.Part;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.JointPart;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.runtime.RowCache;
import org.jspecify.annotations.Nullable;

/// A collection's side of fusing. A joint's part is judged as any new part is, but only once, and nothing is logged
/// until it commits. If it would have to wait or be refused, it is *hindered*, and its transaction takes two rounds.
/// So no loss is ever decided here.
///
/// Invariants:
/// - A part that has passed holds its keys as a staged one does. But nothing revokes it, is staged behind it, or reads
///   tentatively from it.
/// - No part is revoked while a joint holds keys here, and no joint passes while a revoked part may land. So a joint
///   never overtakes or contests, which would take more than a share can hold.
final class JointParts {
    private final class Claim implements JointPart.Claim {
        private final JointPart joint;
        private final LivePart part;

        Claim(JointPart joint, LivePart part) {
            this.joint = joint;
            this.part = part;
        }

        void judgeOnceLoaded() {
            if (!part.isLoaded()) {
                cache.whenLoaded(part.locks(), this::judgeOnceLoaded);
            } else if (part.isNew()) {
                boolean passes = parts.takesJoints() && lockManager.passesAtOnce(part);
                if (passes) {
                    parts.reserveForJoint(part);
                } else {
                    parts.releaseJoint(part);
                }
                joint.checked(passes);
            }
        }

        /// The caller's turn ends only now, so that it keeps its place if the transaction takes two rounds after all.
        @Override
        public long commit() {
            turns.endFor(part);
            turns.committing(part.name);
            context.mark(Metric.FUSED_PART);
            return parts.land(part);
        }

        /// It logs nothing, so nothing else would wake those who wait for its keys.
        @Override
        public void release() {
            if (!part.partState.isFinal()) {
                parts.releaseJoint(part);
                proposals.request();
            }
        }
    }

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final RowCache<KeyLock> cache;
    private final PartTable parts;
    private final LockManager lockManager;
    private final TurnTable turns;

    JointParts(
            GroupContext context,
            ProposalBatcher proposals,
            RowCache<KeyLock> cache,
            PartTable parts,
            LockManager lockManager,
            TurnTable turns) {
        this.context = context;
        this.proposals = proposals;
        this.cache = cache;
        this.parts = parts;
        this.lockManager = lockManager;
        this.turns = turns;
    }

    JointPart.@Nullable Claim check(JointPart joint) {
        long bytes = Part.stagedBytes(joint.body());
        if (proposals.isFull() || !context.memory().tryCharge(joint.client(), bytes)) {
            joint.checked(false);
            return null;
        }
        LivePart part = parts.addJoint(joint.header(), joint.body());
        part.client = joint.client();
        part.chargedBytes = bytes;
        Claim claim = new Claim(joint, part);
        claim.judgeOnceLoaded();
        return claim;
    }
}
