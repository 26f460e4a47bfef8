package io.landfall.system;

import static io.landfall.system.ClientTools.PYTHON;
import static io.landfall.system.ClientTools.PYTHON_CLIENT;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

/// The drivers of all clients, shared by the tests of one class. One whose language is missing is left out, and that
/// is said. Under `.ci/run` none is.
final class EveryClient implements BeforeAllCallback, AfterAllCallback {
    private static final String PYTHON_DRIVER = "clients/python/tests/conformance_driver.py";

    private final Map<String, ClientDriver> drivers = new LinkedHashMap<>();

    /// Those, and the manual's `transact` over plain HTTP, whose driver has no other call and only the plainest steps.
    private final Map<String, ClientDriver> transactors = new LinkedHashMap<>();

    @Override
    public void beforeAll(ExtensionContext context) {
        drivers.put("java", new JavaDriver());
        unlessMissing(() -> {
            ClientTools.buildNodeClient();
            drivers.put("node", new ProcessDriver(Map.of(), "node", "clients/node/dist/test/conformance-driver.js"));
        });
        unlessMissing(() -> {
            ClientTools.requirePython("grpc", "google.protobuf");
            drivers.put("python", new ProcessDriver(PYTHON_CLIENT, PYTHON, PYTHON_DRIVER));
            drivers.put("asyncio", new ProcessDriver(PYTHON_CLIENT, PYTHON, PYTHON_DRIVER, "asyncio"));
        });
        transactors.putAll(drivers);
        unlessMissing(() -> {
            ClientTools.requirePython("http.client");
            transactors.put("http", new ProcessDriver(Map.of(), PYTHON, "clients/http_driver.py"));
        });
    }

    private static void unlessMissing(Runnable start) {
        try {
            start.run();
        } catch (TestAbortedException missing) {
            System.err.println("A client is left out of the conformance tests. " + missing.getMessage());
        }
    }

    List<DrivenClient> of(ClientDriver.Settings settings) {
        return driven(drivers, settings);
    }

    List<DrivenClient> withPlainHttp(ClientDriver.Settings settings) {
        return driven(transactors, settings);
    }

    private static List<DrivenClient> driven(Map<String, ClientDriver> some, ClientDriver.Settings settings) {
        return some.entrySet().stream()
                .map(each -> new DrivenClient(each.getKey(), each.getValue(), settings))
                .toList();
    }

    /// Runs the scene for all of them at once, so that one fault meets them all. A failure names its client.
    static void play(List<DrivenClient> clients, Consumer<DrivenClient> scene) {
        var scenes = clients.stream()
                .map(client -> CompletableFuture.runAsync(() -> scene.accept(client), Thread::startVirtualThread))
                .toList();
        for (int i = 0; i < scenes.size(); i++) {
            try {
                scenes.get(i).join();
            } catch (CompletionException e) {
                throw new AssertionError(clients.get(i).language() + ": " + e.getCause(), e);
            }
        }
    }

    @Override
    public void afterAll(ExtensionContext context) {
        transactors.values().forEach(ClientDriver::close);
    }
}
