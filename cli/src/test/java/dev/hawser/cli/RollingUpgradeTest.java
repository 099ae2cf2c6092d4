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
import dev.hawser.launch.ClusterPlan;
import dev.hawser.launch.Folders;
import dev.hawser.launch.LocalCluster;
import dev.hawser.launch.ServerProcess;
import dev.hawser.net.channel.Addresses;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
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

    private static void restart(ServerProcess server, Tellers tellers) {
        server.stop();
        server.start();
        server.awaitReady();
        tellers.awaitProgress();
    }

    private void installNextRelease() throws IOException {
        String raised = Pattern.compile("new Versions\\(\\d+, (\\d+)\\)")
                .matcher(Files.readString(VERSIONS))
                .replaceAll("new Versions($1, $1 + 1)");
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
