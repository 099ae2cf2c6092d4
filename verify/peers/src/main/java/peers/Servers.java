package peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** The three server processes, by the files of process ids that {@code run.sh} leaves in a folder. */
record Servers(Path dir) {
    void kill(int node) throws IOException {
        process(node).orElseThrow().destroyForcibly();
    }

    /** Returns the user plus system time of the servers and their live child processes. */
    double cpuSeconds() throws IOException {
        double sum = 0;
        for (int node = 0; node < 3; node++) {
            sum += process(node).stream()
                    .flatMap(server -> Stream.concat(Stream.of(server), server.descendants()))
                    .mapToDouble(Servers::cpuSecondsOf)
                    .sum();
        }
        return sum;
    }

    static double cpuSecondsOf(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    }

    private Optional<ProcessHandle> process(int node) throws IOException {
        return ProcessHandle.of(
                Long.parseLong(Files.readString(dir.resolve(node + ".pid")).trim()));
    }
}
