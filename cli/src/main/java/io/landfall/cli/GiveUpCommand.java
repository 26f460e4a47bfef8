package io.landfall.cli;

import io.landfall.api.GiveUpRequest;
import io.landfall.api.NodeInfo;
import io.landfall.local.Admins;
import io.landfall.local.ClusterException;
import io.landfall.local.Health;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "give-up",
        description = {
            "Gives up a group that is dead for good, so that the groups and transactions which wait for it go on.",
            "It NEVER SERVES AGAIN, even if its members come back. Their disks keep what they have, for `export`.",
            "It is refused while that group has a leader, or a majority of sound members."
        },
        footer = "%nExample: landfall give-up orders --for-good")
final class GiveUpCommand implements Runnable {
    @Parameters(paramLabel = "GROUP", description = "A collection or a ledger shard, as status names it.")
    String group = "";

    @Option(names = "--for-good", required = true, description = "Confirms that nothing will bring it back.")
    boolean forGood;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Override
    public void run() {
        if (!forGood) {
            throw new ClusterException("nothing was given up: confirm it with --for-good");
        }
        try (Admins admins = new Admins()) {
            Health health = Health.ask(admins, cluster.addresses());
            ConvoyAdvice convoys = new ConvoyAdvice(health);
            if (!convoys.givenUp().contains(group)) {
                if (convoys.isAlive(group)) {
                    throw new ClusterException("'" + Words.printable(group) + "' is not dead, so nothing was given up:"
                            + " enough of its members run, and it serves once they have caught up");
                }
                var _ = admins.at(convoys.nodeThatWaitsFor(group)
                                .map(NodeInfo::getApi)
                                .orElseGet(health::takingOrders))
                        .giveUp(GiveUpRequest.newBuilder().setGroup(group).build());
            }
            System.out.println(group + " is given up. The groups that waited only for it serve again within seconds.");
            System.out.println("`landfall partials` lists the transactions that this leaves unknown.");
        }
    }
}
