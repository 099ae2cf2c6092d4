package dev.hawser.audit.fault;

import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.launch.ChildJvm;
import dev.hawser.launch.ClusterFolder;
import dev.hawser.launch.FreePorts;
import dev.hawser.launch.ServerProcess;
import dev.hawser.server.host.ServerMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A second server, started by mistake from a copy of a running one's disk and configuration. It must exit. */
final class Twin {
    private Twin() {}

    static void startBeside(ServerProcess original, ClusterFolder cluster, Evidence evidence, Duration patience) {
        Path home = cluster.serverFolder(original.id());
        original.copyDataTo(home.resolve("twin-data"));
        Path config = home.resolve("twin.toml");
        try {
            Files.writeString(
                    config,
                    Files.readString(cluster.configFile(original.id()))
                            .replaceAll("(?m)^data = .*", "data = 'twin-data'")
                            .replaceAll("(?m)^listen = .*", "listen = '" + FreePorts.nextAddress() + "'")
                            .replaceAll("(?m)^monitor.listen = .*", ""));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Process twin = ChildJvm.of(ServerMain.class, config.toString())
                .jvmOptions("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
                .logTo(home.resolve("twin.log"))
                .start();
        twin.onExit()
                .completeOnTimeout(twin, patience.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        String got = twin.isAlive() ? "runs on" : "exit " + twin.exitValue();
        twin.destroyForcibly().onExit().join();
        evidence.add(new Event.Probed(Topic.TWINS, "the twin of " + original, "exit 78", got));
        evidence.add(
                new Event.Probed(Topic.TWINS, original.toString(), "alive", original.isAlive() ? "alive" : "ended"));
    }
}
