package io.landfall.system;

import java.nio.file.Path;
import java.util.Map;

/// Libraries for `LD_PRELOAD`, from the C files among the resources.
final class Shim {
    private Shim() {}

    /// Returns the library's path.
    static String compile(String name, Path folder) {
        String library = folder.resolve(name + ".so").toString();
        String source = "testing/system-tests/src/test/resources/" + name + ".c";
        Command.run(Map.of(), "cc", "-shared", "-fPIC", "-o", library, source).succeeded();
        return library;
    }
}
