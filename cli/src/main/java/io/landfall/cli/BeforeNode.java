package io.landfall.cli;

import io.landfall.local.NodeCache;
import io.landfall.local.NodeJvm;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/// What the launcher runs before `landfall node`, with the same arguments, to learn the flags of the node's JVM.
public final class BeforeNode {
    private BeforeNode() {}

    public static void main(String[] args) throws InterruptedException {
        if (NodeCache.isDue() && startsANode(args)) {
            NodeCache.prepare();
        }
        NodeJvm.main(args);
    }

    /// Help, and the refusal of a wrong option, wait for no training.
    private static boolean startsANode(String[] args) {
        try {
            ParseResult parsed = Main.commandLine().parseArgs(args);
            return !parsed.subcommand().isUsageHelpRequested();
        } catch (ParameterException _) {
            return false;
        }
    }
}
