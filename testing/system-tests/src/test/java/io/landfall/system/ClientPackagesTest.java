package io.landfall.system;

import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.landfall.junit.LandfallDev;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// Follows `docs/clients.md`: installs each client outside the checkout, from its package and from a git URL, and runs
/// the booking that its manual shows.
@SuppressWarnings("NullAway.Init")
class ClientPackagesTest {
    @RegisterExtension
    static final LandfallDev dev =
            LandfallDev.withCollections("orders", "capacity").withCommand(Command.LANDFALL);

    @TempDir
    static Path temp;

    /// The repository has the files as they are now, committed or not.
    @BeforeAll
    static void publishTheRepository() {
        Command.installed("git");
        assumeTrue(Files.exists(Command.ROOT.resolve(".git")), "this is no git checkout");
        shell(temp, """
                git init -q origin
                (cd "$ROOT" && git ls-files -z -co --exclude-standard -- . ':!journal' | xargs -0 ls -d 2>/dev/null \
                  | tar -c -T - -f -) | tar -x -C origin -f -
                cd origin && git add -A
                git -c user.name=test -c user.email=test@localhost -c commit.gpgsign=false commit -qm all""");
        dev.client().transact("stock", tx -> tx.put("capacity", "lane/HAM-LIS", 1_000));
    }

    @Test
    void python() throws IOException {
        ClientTools.requirePython("grpc", "google.protobuf", "build", "setuptools", "pip", "mypy");
        Path work = Files.createDirectory(temp.resolve("python"));
        shell(work, """
                git clone -q "$URL" clone && "$PYTHON" -m build --no-isolation --outdir dist clone/clients/python
                rm -rf clone
                "$PYTHON" -m pip install --no-index --dry-run dist/*.whl""");

        String program = exampleIn("clients/python/README.md", "python");
        for (String source : List.of("../dist/*.tar.gz", "\"git+$URL#subdirectory=clients/python\"", "../dist/*.whl")) {
            Path app = Files.createTempDirectory(work, "app");
            shell(app, "\"$PYTHON\" -m pip install --no-index --no-deps --no-build-isolation --target lib " + source);
            assertBooks(app, "book.py", program, "PYTHONPATH=lib \"$PYTHON\" book.py");
            if (source.endsWith(".whl")) {
                shell(app, "PYTHONPATH=lib \"$PYTHON\" -m mypy --strict book.py");
            }
        }
    }

    @Test
    void node() throws IOException {
        ClientTools.requireNode();
        Path work = Files.createDirectory(temp.resolve("node"));
        shell(work, """
                git clone -q "$URL" clone
                (cd clone/clients/node && npm ci && npm pack --pack-destination ../../..)
                rm -rf clone""");

        for (String source : List.of("../landfall-client-*.tgz", "\"git+$URL\"")) {
            Path app = Files.createTempDirectory(work, "app");
            shell(app, "echo {} > package.json && npm install " + source);
            assertBooks(app, "book.mjs", exampleIn("clients/node/README.md", "ts"), "node book.mjs");
            shell(app, "find node_modules/@landfall -name index.d.ts | grep -q .");
        }
    }

    @Test
    void npmsTwoManifestsAgree() throws IOException {
        JsonNode root = Http.json(Files.readString(Command.ROOT.resolve("package.json")));
        JsonNode own = Http.json(Files.readString(Command.ROOT.resolve("clients/node/package.json")));
        for (String field : List.of("name", "version", "engines", "dependencies")) {
            assertThat(root.get(field)).as(field).isNotNull().isEqualTo(own.get(field));
        }
    }

    @Test
    void java() throws IOException {
        Path work = Files.createDirectory(temp.resolve("java"));
        String mvn = privateMaven(work);
        shell(work, """
                git clone -q "$URL" clone && cd clone
                %s -Dquick -Dmaven.test.skip -pl clients/junit -am deploy -DaltDeploymentRepository=yours::file://%s/yours
                cd .. && rm -rf clone""".formatted(mvn, work));
        Path app = work.resolve("app");
        Files.createDirectories(app.resolve("src/main/java"));
        Files.writeString(app.resolve("pom.xml"), """
                <project>
                  <modelVersion>4.0.0</modelVersion>
                  <groupId>example</groupId><artifactId>app</artifactId><version>1</version>
                  <properties><maven.compiler.release>17</maven.compiler.release></properties>
                  <repositories><repository><id>yours</id><url>file://%s/yours</url></repository></repositories>
                  <dependencies>%s</dependencies>
                </project>""".formatted(work, exampleIn("docs/clients.md", "xml")));
        String run = mvn + " org.apache.maven.plugins:maven-compiler-plugin:3.14.1:compile"
                + " org.apache.maven.plugins:maven-dependency-plugin:3.8.1:build-classpath -Dmdep.outputFile=path"
                + " && \"$JAVA_HOME/bin/java\" -cp \"target/classes:$(cat path)\" Book";

        assertBooks(app, "src/main/java/Book.java", exampleIn("docs/clients.md", "java"), run);

        // Now only the deployed artifacts are left, without the clone's install or their parent.
        shell(work, "rm -r local/io/landfall yours/io/landfall/landfall app/path app/target");
        assertBooks(app, "src/main/java/Book.java", exampleIn("docs/clients.md", "java"), run);
        shell(work, "ls yours/io/landfall/landfall-client/*/*-sources.jar");
    }

    /// Installs nothing in the user's own local repository, which only saves it from downloading.
    private static String privateMaven(Path work) throws IOException {
        String cache = "<id>cache</id><url>%s</url><releases><checksumPolicy>ignore</checksumPolicy></releases>"
                .formatted(Path.of(System.getProperty(
                                "localRepository", System.getProperty("user.home") + "/.m2/repository"))
                        .toUri());
        Files.writeString(work.resolve("settings.xml"), """
                <settings><profiles><profile>
                  <id>cache</id>
                  <repositories><repository>%s</repository></repositories>
                  <pluginRepositories><pluginRepository>%s</pluginRepository></pluginRepositories>
                </profile></profiles><activeProfiles><activeProfile>cache</activeProfile></activeProfiles></settings>
                """.formatted(cache, cache));
        return "mvn -B -q -s %s/settings.xml -Dmaven.repo.local=%s/local".formatted(work, work);
    }

    private static void assertBooks(Path app, String file, String program, String command) throws IOException {
        String number = unique("83");
        // The address goes in last, since its port can end like the booking's number.
        Files.writeString(
                app.resolve(file),
                program.replace("83\"", number + "\"").replaceAll("127\\.0\\.0\\.1:7400[^\"]*", dev.address()));
        long before = dev.client().read("capacity", "lane/HAM-LIS").getInt();

        assertThat(shell(app, command)).containsIgnoringCase("committed");

        assertThat(dev.client().read("orders", "order/" + number).getTransaction())
                .matches("\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}(~\\d+)?");
        assertThat(dev.client().read("capacity", "lane/HAM-LIS").getInt()).isEqualTo(before - 2);
    }

    private static String exampleIn(String page, String language) throws IOException {
        Matcher block = Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(Files.readString(Command.ROOT.resolve(page)));
        assertThat(block.find()).as("%s has an example in %s", page, language).isTrue();
        return block.group(1);
    }

    private static String shell(Path folder, String script) {
        Map<String, String> environment = Map.of(
                "ROOT",
                Command.ROOT.toString(),
                "URL",
                "file://" + temp.resolve("origin"),
                "PYTHON",
                ClientTools.PYTHON,
                "JAVA_HOME",
                System.getProperty("java.home"),
                "npm_config_prefer_offline",
                "true",
                "npm_config_audit",
                "false");
        return Command.run(environment, "sh", "-ec", "cd \"$0\"\n" + script, folder.toString())
                .succeeded()
                .out();
    }
}
