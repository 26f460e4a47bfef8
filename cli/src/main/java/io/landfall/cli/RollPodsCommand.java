package io.landfall.cli;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "roll-pods",
        hidden = true,
        description = "Replaces the outdated pods of a StatefulSet, one at a time. The Helm chart runs it in a pod.")
final class RollPodsCommand implements Callable<Integer> {
    private static final Path ACCOUNT = Path.of("/var/run/secrets/kubernetes.io/serviceaccount");
    private static final Duration PAUSE = Duration.ofSeconds(2);

    @Parameters(paramLabel = "NAME", description = "The StatefulSet, in this pod's namespace.")
    String name = "";

    @Option(names = "--wait", paramLabel = "S", description = "Seconds after which it leaves the rest to its next run.")
    int waitSeconds = 45;

    @Override
    public Integer call() throws IOException, GeneralSecurityException, InterruptedException {
        String host = System.getenv("KUBERNETES_SERVICE_HOST");
        String port = System.getenv("KUBERNETES_SERVICE_PORT");
        if (host == null || port == null) {
            throw new IllegalStateException("roll-pods runs only in a pod; see docs/operating/containers.md");
        }
        long end = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
        try (HttpClient http = HttpClient.newBuilder()
                .sslContext(trusting(ACCOUNT.resolve("ca.crt")))
                .build()) {
            PodRoll roll = new PodRoll(
                    http,
                    URI.create("https://" + HostAndPort.fromParts(host, Integer.parseInt(port))),
                    Files.readString(ACCOUNT.resolve("token")).strip(),
                    Files.readString(ACCOUNT.resolve("namespace")).strip(),
                    name);
            String said = "";
            while (true) {
                PodRoll.Step step = roll.step();
                if (!step.words().equals(said)) {
                    System.out.println(step.words());
                    said = step.words();
                }
                if (step.isLast() || System.nanoTime() - end > 0) {
                    return 0;
                }
                Thread.sleep(PAUSE);
            }
        }
    }

    private static SSLContext trusting(Path authorities) throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        try (InputStream in = Files.newInputStream(authorities)) {
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                store.setCertificateEntry("authority-" + store.size(), authority);
            }
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
