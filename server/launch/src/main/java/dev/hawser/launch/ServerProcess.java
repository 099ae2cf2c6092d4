package dev.hawser.launch;

import dev.hawser.server.host.ServerMain;
import dev.hawser.server.host.config.ServerConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One server of a {@link LocalCluster}, through all its restarts. Any thread may call it. */
public final class ServerProcess {
    private static final int HISTOGRAM_TRIES = 5;
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(90);
    private static final int STOP_TIMEOUT_SECONDS = 30;
    private static final int HTTP_TIMEOUT_MILLIS = 10_000;
    private static final int POLL_MILLIS = 50;
    private static final int LOG_TAIL_CHARS = 4_000;

    private final ClusterFolder folder;
    private final ServerConfig config;
    private final List<String> jvmOptions;
    private final boolean detached;
    private volatile @Nullable ProcessHandle process;
    private volatile boolean frozen;

    ServerProcess(ClusterFolder folder, int id, List<String> jvmOptions, boolean detached) {
        this.folder = folder;
        this.config = folder.config(id);
        this.jvmOptions = jvmOptions;
        this.detached = detached;
        this.process = findRunning();
    }

    public int id() {
        return config.id();
    }

    /** Returns the {@code host:port} for clients and peers, which stays the same across restarts. */
    public String address() {
        return config.advertise();
    }

    /** Returns the zone, which is empty if none was given. */
    public String zone() {
        return config.member().zone();
    }

    public boolean isStore() {
        return config.store();
    }

    public Path dataFolder() {
        return config.data();
    }

    public Path logFile() {
        return folder.serverFolder(id()).resolve("server.log");
    }

    public boolean isAlive() {
        ProcessHandle current = process;
        return current != null && current.isAlive();
    }

    public long pid() {
        return Objects.requireNonNull(process, "the server was never started").pid();
    }

    /** Returns the CPU time used since the last start, or zero if the server is not running. */
    public Duration cpuTime() {
        return Optional.ofNullable(process)
                .flatMap(current -> current.info().totalCpuDuration())
                .orElse(Duration.ZERO);
    }

    /** Returns the size of all reachable objects. Counting them pauses the server, so do it outside a measurement. */
    public long liveHeapBytes() {
        try {
            String histogram = "";
            // A JVM that is busy collecting may answer with no histogram at all.
            for (int tries = 0; tries < HISTOGRAM_TRIES; tries++) {
                Process jcmd = new ProcessBuilder(
                                Jdk.newest().tool("jcmd").toString(), "" + pid(), "GC.class_histogram")
                        .redirectErrorStream(true)
                        .start();
                histogram = new String(jcmd.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
                var total = Pattern.compile("Total +\\d+ +(\\d+)").matcher(histogram);
                if (total.find()) {
                    return Long.parseLong(total.group(1));
                }
            }
            throw new IOException("jcmd did not count the heap: " + histogram);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns the address of the server's {@code /metrics}, {@code /health} and {@code /ready}. */
    public URI monitor() {
        return URI.create("http://" + config.monitor());
    }

    /** Starts the server unless it is running, and returns without waiting for it. */
    public synchronized void start() {
        if (isAlive()) {
            return;
        }
        ChildJvm child = ChildJvm.of(ServerMain.class, configArgument())
                .jvmOptions(marker())
                .jvmOptions(jvmOptions)
                .logTo(logFile());
        process = (detached ? child.detached() : child).start().toHandle();
        try {
            Files.writeString(pidFile(), Long.toString(pid()));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Tells whether the server says that it is ready for work. */
    public boolean isReady() {
        try {
            var request =
                    (HttpURLConnection) monitor().resolve("/ready").toURL().openConnection();
            request.setReadTimeout(HTTP_TIMEOUT_MILLIS);
            int status = request.getResponseCode();
            request.disconnect();
            return status == HttpURLConnection.HTTP_OK;
        } catch (IOException notListening) {
            return false;
        }
    }

    /** Waits until the server is ready, and throws with the end of its log if it dies or takes too long. */
    public void awaitReady() {
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        while (!isReady()) {
            if (!isAlive() || System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("Server " + id() + (isAlive() ? " is not ready" : " has stopped")
                        + ". Its log, " + logFile() + ", ends:\n" + logTail());
            }
            pause();
        }
    }

    /** Ends the server as a crash would, and waits until it is gone. */
    public synchronized void kill() {
        ProcessHandle current = process;
        if (current != null) {
            current.destroyForcibly();
            awaitExit();
        }
        frozen = false;
    }

    /** Asks the server to hand over its leaderships and end, and kills it if it does not. */
    public synchronized void stop() {
        ProcessHandle current = process;
        if (current != null && !frozen) {
            current.destroy();
            awaitExit();
        }
        kill();
    }

    /** Makes the server go silent without closing its sockets. */
    public synchronized void freeze() {
        Signals.freeze(pid());
        frozen = true;
    }

    public synchronized void thaw() {
        if (frozen) {
            Signals.thaw(pid());
            frozen = false;
        }
    }

    /** Kills the server and leaves it an empty disk. */
    public synchronized void wipe() {
        kill();
        Folders.delete(dataFolder());
    }

    /** Copies the data folder as a crash would leave it. A running server is frozen meanwhile. */
    public synchronized void copyDataTo(Path copy) {
        boolean mustFreeze = isAlive() && !frozen;
        if (mustFreeze) {
            freeze();
        }
        try {
            Folders.copy(dataFolder(), copy);
        } finally {
            if (mustFreeze) {
                thaw();
            }
        }
    }

    /** Kills the server and gives it an old disk. */
    public synchronized void restoreDataFrom(Path copy) {
        kill();
        Folders.copy(copy, dataFolder());
    }

    /** Returns the end of the log, for a report of what went wrong. */
    public String logTail() {
        try {
            String log = new String(Files.readAllBytes(logFile()), StandardCharsets.UTF_8);
            return log.substring(Math.max(0, log.length() - LOG_TAIL_CHARS));
        } catch (IOException unreadable) {
            return unreadable.toString();
        }
    }

    @Override
    public String toString() {
        return "server " + id() + " at " + address();
    }

    private void awaitExit() {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(STOP_TIMEOUT_SECONDS);
        // A process that is not our child lingers until somebody reaps it, but has no command by then.
        while (isAlive() && (!detached || findRunning() != null) && System.nanoTime() - deadlineNanos < 0) {
            pause();
        }
    }

    /** Finds a process that an earlier command started. A pid may have been reused, so the arguments must match too. */
    private @Nullable ProcessHandle findRunning() {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
                    .filter(found -> found.info().commandLine().orElse("").contains(marker()))
                    .orElse(null);
        } catch (IOException | NumberFormatException neverStarted) {
            return null;
        }
    }

    private String marker() {
        return "-Dhawser.server=" + folder.serverFolder(id());
    }

    private String configArgument() {
        return folder.configFile(id()).toString();
    }

    private Path pidFile() {
        return folder.serverFolder(id()).resolve("server.pid");
    }

    private static void pause() {
        try {
            Thread.sleep(POLL_MILLIS);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted while waiting for a server", interrupted);
        }
    }
}
