package dev.hawser.launch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.server.host.ServerMain;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A server's log, name, address and disk may each be late or stuck, and none of them may keep it down. */
@Timeout(180)
class UnreadySurroundingsTest {
    @TempDir
    Path folder;

    /** Runs a server whose standard error takes nothing, as a full pipe does. */
    static final class WithStalledLog {
        private WithStalledLog() {}

        public static void main(String[] arguments) throws InterruptedException {
            System.setErr(new PrintStream(new OutputStream() {
                @Override
                public void write(int unused) {
                    while (true) {
                        LockSupport.park();
                    }
                }
            }));
            ServerMain.main(arguments);
        }
    }

    @Test
    void aServerStartsAndStopsThoughNobodyReadsItsLog() throws Exception {
        ClusterPlan plan = ClusterPlan.servers(1).groups(1).jvmOptions("-XX:TieredStopAtLevel=1");
        try (var cluster = LocalCluster.start(folder, plan)) {
            ServerProcess server = cluster.server(1);
            server.stop();
            Process stalled = ChildJvm.of(
                            WithStalledLog.class, cluster.folder().configFile(1).toString())
                    .jvmOptions("-Xmx256m", "-D" + ServerMain.WARM_UP_PROPERTY + "=false")
                    .start();
            try {
                while (!server.isReady()) {
                    assertThat(stalled.isAlive()).isTrue();
                    Thread.sleep(100);
                }
                stalled.destroy();
                assertThat(stalled.waitFor()).isEqualTo(143);
            } finally {
                stalled.destroyForcibly();
            }
        }
    }

    @Test
    void whatMayPassEndsWithAStatusThatAsksForAnotherStart() throws Exception {
        Files.writeString(folder.resolve("file"), "");
        String free = "listen = '" + FreePorts.nextAddress() + "'";
        try (var taken = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String address = "'127.0.0.1:" + taken.getLocalPort() + "'";

            assertEnds("data = 'a'\nlisten = 'port-1:7400'", ServerMain.TRY_AGAIN, "unknown host");
            assertEnds("data = 'b'\nlisten = " + address, ServerMain.TRY_AGAIN, "Cannot listen");
            assertEnds("data = 'c'\n" + free + "\nmonitor.listen = " + address, ServerMain.TRY_AGAIN, "monitor.listen");
            assertEnds("data = 'file/d'\n" + free, ServerMain.TRY_AGAIN, "data folder");
            assertEnds("data = 'e'\nlisten = 'port-1:7400'\nmemroy = '1g'", ServerMain.WRONG_CONFIGURATION, "memroy");
        }
    }

    private void assertEnds(String settings, int status, String words) throws IOException, InterruptedException {
        Path config = Files.writeString(folder.resolve("hawser.toml"), "id = 1\n" + settings);
        Path log = Files.createTempFile(folder, "server", ".log");
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 localhost");
        Process server = ChildJvm.of(ServerMain.class, config.toString())
                .jvmOptions("-Xmx256m", "-Djdk.net.hosts.file=" + hosts, "-D" + ServerMain.WARM_UP_PROPERTY + "=false")
                .logTo(log)
                .start();

        assertThat(server.waitFor()).as(settings).isEqualTo(status);
        assertThat(log).content().contains(words);
    }
}
