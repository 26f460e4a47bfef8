package io.landfall.cli;

import io.landfall.local.NodeCache;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

@Command(
        name = "train",
        description = "Lets this build's nodes reach their full speed sooner, after a start and in a failure.",
        footer = "%nSee docs/operating/deploy.md.")
final class TrainCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException, InterruptedException {
        System.out.println("Trained. The result is in " + NodeCache.make());
        return 0;
    }
}
