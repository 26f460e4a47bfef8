package io.landfall.cli;

import io.landfall.local.NodeCache;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
        name = "train",
        description = "Prepares this build's nodes for failures, which their first start would otherwise wait for.",
        footer = "%nSee docs/operating/deploy.md.")
final class TrainCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException, InterruptedException {
        System.out.println("Trained. The result is in " + NodeCache.make());
        return 0;
    }
}
