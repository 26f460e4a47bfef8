package io.landfall.server.process;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/// Gives a node's `--max-hold`, for example, the value of `LANDFALL_NODE_MAX_HOLD`. The command line wins.
public final class EnvironmentDefaults implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option) || option.usageHelp()) {
            return null;
        }
        String name = option.longestName().substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
        String value = System.getenv("LANDFALL_NODE_" + name);
        // Templates set a variable that has no value to the empty text.
        return value == null || value.isBlank() ? null : value.strip();
    }
}
