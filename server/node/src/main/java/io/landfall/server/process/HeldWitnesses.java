package io.landfall.server.process;

import io.landfall.core.directory.Catalog;
import io.landfall.core.ledger.LandedPart;
import io.landfall.core.ledger.OfflineShard;
import io.landfall.core.model.Roster;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Decoder;
import io.landfall.server.process.StagedVerdicts.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Settles held blocks by what other copies have applied, for when those have forgotten the convoy. A block says which
/// ID got which revision in which collection. The ledger is the witness for a collection's block, and the collections
/// are for a shard's.
///
/// A transaction of a discarded block may be sent again, and get the same revision. So a match says nothing of the
/// block's number or of its other shares, and each copy's blocks are judged by themselves. It may even have
/// other writes, but its shard has then taken a new term.
///
/// Invariant: a block lands only if all that it and those before it say is confirmed. It is left out only if nothing
/// that it or a later one says is.
public final class HeldWitnesses {
    private enum Testimony {
        CONFIRMED,
        DENIED,
        NONE
    }

    private final int shards;
    private final Set<TransactionId> asked = new HashSet<>();

    /// These two have only the IDs that were asked about. An outcome comes with its term.
    private final Map<LandedPart, Integer> inOutcomes = new HashMap<>();

    private final Set<LandedPart> inWriters = new HashSet<>();

    private final Set<TransactionId> open = new HashSet<>();

    /// The groups whose copies have applied all that was confirmed.
    private final Set<Integer> complete = new HashSet<>();

    private final Map<Integer, Long> horizonsMillis = new HashMap<>();
    private final Map<Integer, Long> unlistedThrough = new HashMap<>();

    /// @param blocks all that will be judged
    public HeldWitnesses(int shards, List<HeldBlock> blocks) {
        this.shards = shards;
        blocks.forEach(block -> claimsOf(block).forEach(claim -> asked.add(claim.id())));
    }

    /// Takes in the best copy of a group. Its pages go to [#addPage].
    ///
    /// @param facts of its file
    /// @param isComplete whether it has applied all that was confirmed
    public void addCopy(int group, List<UnderWay> facts, boolean isComplete) {
        if (isComplete) {
            complete.add(group);
        }
        for (UnderWay fact : facts) {
            if (fact instanceof UnderWay.Horizon horizon && horizon.shard() == group) {
                horizonsMillis.put(group, horizon.millis());
            } else if (fact instanceof UnderWay.Binding begin && begin.ticket().shard() == group) {
                open.add(OfflineShard.decode(begin.decoded()).header().id());
            }
        }
    }

    public void addPage(byte[] page, int group) {
        if (isShard(group)) {
            LandedPart.readOutcomes(
                    new Decoder(page),
                    (parts, term) -> parts.stream().filter(this::isAsked).forEach(part -> inOutcomes.put(part, term)));
        } else {
            LandedPart.readWriters(
                    group,
                    new Decoder(page),
                    this::noteWriter,
                    revision -> unlistedThrough.merge(group, revision, Math::max));
        }
    }

    private void noteWriter(LandedPart part) {
        if (isAsked(part)) {
            inWriters.add(part);
        }
    }

    private boolean isAsked(LandedPart part) {
        return asked.contains(part.id());
    }

    /// @param run one copy's blocks that are in doubt, in their order
    public List<Verdict> of(List<HeldBlock> run, Roster roster) {
        List<List<Testimony>> heard = run.stream()
                .map(block -> claimsOf(block).stream()
                        .map(claim -> isShard(block.group()) ? ofCollection(claim) : ofLedger(claim, roster))
                        .toList())
                .toList();
        int landing = 0;
        for (int at = 0; at < run.size() && heard.get(at).stream().allMatch(Testimony.CONFIRMED::equals); at++) {
            landing = heard.get(at).isEmpty() ? landing : at + 1;
        }
        int firstLeftOut = run.size();
        for (int at = run.size() - 1; at >= 0 && !heard.get(at).contains(Testimony.CONFIRMED); at--) {
            firstLeftOut = heard.get(at).contains(Testimony.DENIED) ? at : firstLeftOut;
        }
        List<Verdict> verdicts = new ArrayList<>();
        for (int at = 0; at < run.size(); at++) {
            verdicts.add(at < landing ? Verdict.LANDS : at < firstLeftOut ? Verdict.IN_DOUBT : Verdict.LEFT_OUT);
        }
        return verdicts;
    }

    private Testimony ofLedger(LandedPart claim, Roster roster) {
        int shard = Catalog.shardOf(claim.id().name(), shards);
        if (inOutcomes.get(claim) instanceof Integer term) {
            boolean mayHaveRunAgain = roster.groups().contains(shard) && term > roster.termOf(shard);
            return mayHaveRunAgain ? Testimony.NONE : Testimony.CONFIRMED;
        }
        boolean wouldKnow = complete.contains(shard)
                && !open.contains(claim.id())
                && !claim.mayHaveExpired(horizonsMillis.getOrDefault(shard, 0L))
                && !inOutcomes.containsKey(new LandedPart(claim.id(), claim.collection(), 0));
        return wouldKnow ? Testimony.DENIED : Testimony.NONE;
    }

    private Testimony ofCollection(LandedPart claim) {
        if (inWriters.contains(claim)) {
            return Testimony.CONFIRMED;
        }
        boolean wouldKnow = complete.contains(claim.collection())
                && claim.revision() > unlistedThrough.getOrDefault(claim.collection(), 0L);
        return wouldKnow ? Testimony.DENIED : Testimony.NONE;
    }

    /// A check leaves no trace, so it goes with its transaction's writes. If there are none, nothing can confirm it.
    private List<LandedPart> claimsOf(HeldBlock block) {
        List<LandedPart> claims = new ArrayList<>();
        for (byte[] page : block.pages()) {
            if (isShard(block.group())) {
                LandedPart.readOutcomes(new Decoder(page), (parts, _) -> {
                    List<LandedPart> writes =
                            parts.stream().filter(part -> part.revision() > 0).toList();
                    claims.addAll(writes.isEmpty() ? parts : writes);
                });
            } else {
                LandedPart.readWriters(block.group(), new Decoder(page), claims::add, _ -> {});
            }
        }
        return claims;
    }

    private boolean isShard(int group) {
        return group <= shards;
    }
}
