package io.landfall.server.api;

import com.google.common.io.Resources;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.server.ServerBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/// The console's page, styles and scripts. They hold no data, so they need no token: the page asks for one.
final class ConsoleFiles {
    private static final List<String> SCRIPTS =
            List.of("main", "api", "dom", "chart", "overview", "nodes", "collections", "attention", "transaction");
    /// The browser itself then refuses outside assets, inline scripts and framing.
    private static final String POLICY =
            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private ConsoleFiles() {}

    static void addTo(ServerBuilder server) {
        add(server, "/", "index.html", MediaType.HTML_UTF_8);
        add(server, "/console/style.css", "style.css", MediaType.CSS_UTF_8);
        add(server, "/console/icon.svg", "icon.svg", MediaType.SVG_UTF_8);
        SCRIPTS.forEach(name -> add(server, "/console/" + name + ".js", name + ".js", MediaType.JAVASCRIPT_UTF_8));
    }

    private static void add(ServerBuilder server, String path, String file, MediaType type) {
        ResponseHeaders headers = ResponseHeaders.builder(HttpStatus.OK)
                .contentType(type)
                .add("content-security-policy", POLICY)
                .add("x-content-type-options", "nosniff")
                .add("cache-control", "no-cache")
                .build();
        byte[] content = read(file);
        server.route().get(path).build((_, _) -> HttpResponse.of(headers, HttpData.wrap(content)));
    }

    private static byte[] read(String file) {
        try {
            return Resources.toByteArray(Resources.getResource(ConsoleFiles.class, "/console/" + file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
