package dev.hawser.cli;

import static dev.hawser.cli.Ran.hawser;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.Hawser;
import dev.hawser.cli.admin.Operator;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.kernel.wire.Versions;
import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.Folders;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.net.channel.Addresses;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real servers go over to a release that the test builds: this one, with each format's newest version raised. */
class RollingUpgradeTest {
    private static final Path VERSIONS = Path.of("../core/kernel/src/main/java/dev/hawser/kernel/wire/Versions.java");
    private static final int NEXT = Versions.CLUSTER.newest() + 1;

    /** Classes in this folder take the place of a server's own when it starts. */
    private final Path installed;

    RollingUpgradeTest(@TempDir Path installed) {
        this.installed = installed;
    }

    @Test
    void noCallFailsAndThereIsAWayBackUntilTheSwitch() throws IOException {
        try (var cluster = LocalCluster.start(ClusterPlan.servers(3).jvmOptions("-Xbootclasspath/a:" + installed));
                var client = Hawser.connect(cluster.addresses());
                var tellers = new Tellers(client, 6)) {
            installNextRelease();
            restart(cluster.server(1), tellers);
            installThisRelease();
            restart(cluster.server(1), tellers);

            installNextRelease();
            restart(cluster.server(2), tellers);
            restart(cluster.server(3), tellers);
            var operator = new Operator(client);
            operator.await(status -> status.awaitingUpgrade().equals(List.of(1)), Duration.ofMinutes(1), doing -> {});
            assertThat(hawser("status", "-c", cluster.addresses()).output()).contains("until servers [1] have been");
            assertThat(welcomeOfANewClient(cluster.server(2)).version()).isZero();

            restart(cluster.server(1), tellers);
            try (var viaSecond = new Operator(Hawser.connect(cluster.server(2).address()))) {
                viaSecond.await(status -> status.version() == NEXT, Duration.ofMinutes(1), doing -> {});
            }
            assertThat(welcomeOfANewClient(cluster.server(2)).version()).isEqualTo(Versions.CLIENT.newest() + 1);

            installThisRelease();
            assertThatThrownBy(() -> restart(cluster.server(2), tellers)).hasMessageContaining("has format " + NEXT);
            installNextRelease();
            restart(cluster.server(2), tellers);
            tellers.finishWithoutFailures();
        }
    }

    @Test
    void aClusterThatHasNotSwitchedRefusesTheReleaseAfterNextUnlessAllItsServersStop() throws Exception {
        try (var cluster = LocalCluster.start(ClusterPlan.servers(3).jvmOptions("-Xbootclasspath/a:" + installed))) {
            try (var client = Hawser.connect(cluster.addresses())) {
                var lifts = client.create("yard").counter("lifts");
                client.run(tx -> lifts.add(tx, 7));
            }
            installNextRelease();
            for (int id : List.of(2, 3)) {
                cluster.server(id).stop();
                cluster.server(id).start();
                cluster.server(id).awaitReady();
            }
            ServerProcess last = cluster.server(1);
            last.stop();
            Map<Path, ByteBuffer> before = filesIn(last.dataFolder());
            install("CLUSTER", "$2 + 1, $2 + 2");

            assertRefused(last);
            assertThat(filesIn(last.dataFolder())).isEqualTo(before);

            Path keptAside = Files.move(last.dataFolder(), last.dataFolder().resolveSibling("aside"));
            Files.createDirectory(last.dataFolder());
            assertRefused(last);
            // A store makes its empty log before it has heard of any cluster.
            assertThat(filesIn(last.dataFolder()).keySet()).allMatch(file -> file.endsWith("log-extent"));
            Folders.delete(last.dataFolder());
            Files.move(keptAside, last.dataFolder());

            cluster.server(2).stop();
            cluster.server(3).stop();
            cluster.startAll();
            try (var client = Hawser.connect(cluster.addresses())) {
                new Operator(client).await(status -> status.version() == NEXT + 1, Duration.ofMinutes(1), doing -> {});
                var lifts = client.open("yard").counter("lifts");
                assertThat(client.<Long>transact(lifts::get)).isEqualTo(7);
            }
        }
    }

    /** Such a gateway would be of release 0.5.0, which finds a subject only by its 'sub'. */
    @Test
    void aSubjectIsNotSaidToBeRevokedWhileAGatewayHasOnlyVersion10() throws Exception {
        String release = "-Xbootclasspath/a:" + installed;
        try (var cluster = LocalCluster.start(ClusterPlan.servers(1).gateways(1).jvmOptions(release))) {
            cluster.servers().forEach(ServerProcess::wipe);
            install("CLIENT|CLUSTER", "10, 10");
            ChildJvm init = ChildJvm.of(
                    HawserCommand.class,
                    "init",
                    "--replicas",
                    "1",
                    "--config",
                    cluster.folder().configFile(1).toString());
            assertThat(init.jvmOptions(release).start().waitFor()).isZero();
            cluster.startAll();

            Ran revoke = hawser("revoke", "-c", cluster.addresses(), "--subject", "ann@port.example");

            assertThat(revoke.failed()).contains("is recorded", "] have release 0.5.0");
        }
    }

    private static void assertRefused(ServerProcess server) {
        assertThatThrownBy(() -> {
                    server.start();
                    server.awaitReady();
                })
                .hasMessageContainingAll("still speaks version " + Versions.CLUSTER.newest(), "Upgrading");
    }

    private static Map<Path, ByteBuffer> filesIn(Path folder) throws IOException {
        Map<Path, ByteBuffer> contents = new TreeMap<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.filter(each -> !each.endsWith("lock")).toList()) {
                contents.put(file, ByteBuffer.wrap(Files.readAllBytes(file)));
            }
        }
        return contents;
    }

    private static void restart(ServerProcess server, Tellers tellers) {
        server.stop();
        server.start();
        server.awaitReady();
        tellers.awaitProgress();
    }

    private void installNextRelease() throws IOException {
        install("CLIENT|CLUSTER", "$2, $2 + 1");
    }

    /** Replaces the ranges that have these names. {@code $2} stands for this release's newest version. */
    private void install(String names, String range) throws IOException {
        String raised = Pattern.compile("(" + names + ") = new Versions\\(\\d+, (\\d+)\\)")
                .matcher(Files.readString(VERSIONS))
                .replaceAll("$1 = new Versions(" + range + ")");
        Path source = Files.writeString(installed.resolve("Versions.java"), raised);
        String[] arguments = {"-proc:none", "--release", "17", "-d", installed.toString(), source.toString()};
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .isZero();
    }

    private void installThisRelease() {
        Folders.delete(installed.resolve("dev"));
    }

    private static ToProcess.Welcome welcomeOfANewClient(ServerProcess gateway) throws IOException {
        byte[] hello = new ToGateway.Hello(Versions.CLIENT.newest(), 0, "", 0, List.of())
                .speakingUpTo(Versions.CLIENT.newest() + 1)
                .encode();
        try (var socket = new Socket()) {
            socket.connect(Addresses.resolve(gateway.address()));
            var out = new DataOutputStream(socket.getOutputStream());
            out.writeBytes("HWC1");
            out.writeInt(hello.length);
            out.write(hello);
            var in = new DataInputStream(socket.getInputStream());
            return (ToProcess.Welcome) ToProcess.read(new ByteReader(in.readNBytes(in.readInt())));
        }
    }
}
