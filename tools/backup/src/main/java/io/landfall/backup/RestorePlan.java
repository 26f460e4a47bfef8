package io.landfall.backup;

import io.landfall.core.ledger.LedgerRecords;
import io.landfall.core.model.Cut;
import io.landfall.core.wire.Bytes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// A verified chain, and the cut of it to restore.
public final class RestorePlan {
    final Chain chain;
    final Cut cut;

    /// How much of the chain is read.
    final long bytes;

    final Target target;

    RestorePlan(Chain chain, Cut cut, long bytes, Target target) {
        this.chain = chain;
        this.cut = cut;
        this.bytes = bytes;
        this.target = target;
    }

    /// Takes the newest chain that has the target. It never passes over a damaged one that may have it.
    public static RestorePlan choose(BackupFolder folder, Target target, Reporter reporter) {
        boolean anyFinished = false;
        for (Supplier<Chain> each : folder.chains().reversed()) {
            Chain chain = each.get();
            anyFinished |= chain.isFinished();
            if (chain.isFinished() && mayHave(chain, target)) {
                reporter.begin("Verified", chain.bytes());
                chain.verify(reporter::advance);
                Cut cut = chain.lastCut(chain.bytes(), test(chain, target));
                if (cut != null) {
                    return new RestorePlan(chain, cut, chain.bytes(), target);
                }
            }
        }
        if (!anyFinished) {
            throw new BackupException("the backup in " + folder
                    + " is unfinished, so nothing can be restored from it; `landfall backup --to " + folder
                    + "` finishes it");
        }
        String wanted = switch (target) {
            case Target.Latest _ -> "cut";
            case Target.AtCut(long number) -> "cut " + number;
            case Target.AtTime(Instant time) -> "cut as early as " + time;
            case Target.Before(String id) -> "cut that is followed by the landing of '" + id + "'";
        };
        throw new BackupException("the backup has no %s; `landfall backup %s %s` shows what it has"
                .formatted(wanted, target instanceof Target.Before ? "transactions" : "list", folder));
    }

    public int ledgerShards() {
        return chain.ledgerShards();
    }

    public RestorePoint point() {
        return new RestorePoint(cut.number(), cut.millis());
    }

    private static boolean mayHave(Chain chain, Target target) {
        return switch (target) {
            case Target.Latest _, Target.Before _ -> true;
            case Target.AtCut(long number) ->
                number >= chain.first().cut() && number <= chain.last().cut();
            case Target.AtTime(Instant time) -> !chain.first().time().isAfter(time);
        };
    }

    private static Predicate<Cut> test(Chain chain, Target target) {
        return switch (target) {
            case Target.Latest _ -> _ -> true;
            case Target.AtCut(long number) -> cut -> cut.number() == number;
            case Target.AtTime(Instant time) ->
                cut -> !Instant.ofEpochMilli(cut.millis()).isAfter(time);
            case Target.Before(String id) -> lacks(chain, id);
        };
    }

    private static Predicate<Cut> lacks(Chain chain, String id) {
        Bytes wanted = Bytes.of(id);
        List<Predicate<Cut>> found = new ArrayList<>();
        chain.forEachEntry(chain.bytes(), _ -> true, (shard, position, entry) -> {
            if (entry instanceof LedgerRecords.Landed landed
                    && (landed.id().name().equals(wanted) || landed.id().bytes().equals(wanted))) {
                found.add(cut -> !cut.feedOf(shard).has(position));
            }
        });
        return found.isEmpty() ? _ -> false : found.getFirst();
    }
}
